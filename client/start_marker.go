package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/origin"
)

// markerTimeout is how long the hashing for a marker continues after the context of Put has ended.
const markerTimeout = 500 * time.Millisecond

// startMarker is a file beside the credentials. It stores the beginning of a put or submission until a scheduler
// has recorded it, so that a rerun has the date of a first run that reached no scheduler.
// A read-only directory fails no call.
type startMarker struct {
	hashing     sync.WaitGroup
	stopHashing context.CancelFunc
	// The other fields are valid after hashing. path is empty if there is no file.
	path      string
	startedAt time.Time
	isRerun   bool
}

// openPutMarker hashes in the background, because the put's own hashing needs an answer of a scheduler.
func (c *Client) openPutMarker(ctx context.Context, dataset string, object Object, options PutOptions) *startMarker {
	hashContext, stopHashing := context.WithCancel(context.WithoutCancel(ctx))
	marker := &startMarker{startedAt: cmp.Or(options.StartedAt, time.Now()), stopHashing: stopHashing}
	if c.config.credentialsDirectory == "" || options.DryRun || object.Content == nil || object.Size < 0 {
		return marker
	}
	marker.hashing.Go(func() {
		defer context.AfterFunc(ctx, func() { time.AfterFunc(markerTimeout, stopHashing) })()
		if digest, err := computeMarkerDigest(hashContext, io.NewSectionReader(object.Content, 0, object.Size)); err == nil {
			name := fmt.Sprintf("put-%s_%d_%d_%.32s", url.PathEscape(dataset), object.Start, object.End, digest)
			marker.openFile(filepath.Join(c.config.credentialsDirectory, name))
		}
	})
	return marker
}

// computeMarkerDigest hashes the decompressed bytes, because a rerun's gzip header can have another time.
func computeMarkerDigest(ctx context.Context, file File) (string, error) {
	if prefix, err := format.ReadPrefix(file); err == nil && format.IsCompressed(prefix) {
		if decompressor, err := format.NewDecompressor(io.NewSectionReader(contextReaderAt{ctx, file}, 0, file.Size()), prefix); err == nil {
			defer decompressor.Close()
			hash := sha256.New()
			if _, err := io.CopyN(hash, decompressor, origin.MaxObjectSize+1); errors.Is(err, io.EOF) {
				return hex.EncodeToString(hash.Sum(nil)), nil
			}
		}
	}
	// An opaque object need not be a valid archive.
	return computeSHA256(ctx, file)
}

// openSubmissionMarker takes the result of hashChunks.
func (c *Client) openSubmissionMarker(dataset string, importHash uint64, options ChangeOptions) *startMarker {
	marker := &startMarker{startedAt: cmp.Or(options.StartedAt, time.Now()), stopHashing: func() {}}
	// Put sets newObjects, and has its own marker.
	if c.config.credentialsDirectory != "" && !options.DryRun && !options.newObjects {
		marker.openFile(filepath.Join(c.config.credentialsDirectory, fmt.Sprintf("change-%s_%016x", url.PathEscape(dataset), importHash)))
	}
	return marker
}

// getElapsedMicroseconds is positive. It also reads the wall clock, because the monotonic one stops while the machine is suspended.
func getElapsedMicroseconds(startedAt time.Time) int64 {
	return max(time.Since(startedAt), time.Since(startedAt.Round(0)), time.Microsecond).Microseconds()
}

func (m *startMarker) openFile(path string) {
	text, _ := os.ReadFile(path)
	firstStart, err := time.Parse(time.RFC3339Nano, string(text))
	if m.path, m.isRerun = path, err == nil && firstStart.Before(m.startedAt); m.isRerun {
		m.startedAt = firstStart
	} else {
		_ = os.WriteFile(path, []byte(m.startedAt.Format(time.RFC3339Nano)), 0o600)
	}
}

func (m *startMarker) getStartTime() time.Time {
	m.hashing.Wait()
	return m.startedAt
}

// recordOutcome keeps the file after a transient failure. A refused call is no first run.
func (m *startMarker) recordOutcome(ctx context.Context, err error) {
	defer m.stopHashing()
	isTransient := err != nil && (ctx.Err() != nil || errors.Is(err, ErrUnavailable) || isCredentialsRefusal(err))
	if !isTransient {
		m.stopHashing()
	}
	if m.hashing.Wait(); err == nil || !isTransient && !m.isRerun {
		m.removeFile()
	}
}

func (m *startMarker) removeFile() {
	if m.path != "" {
		_ = os.Remove(m.path) // A scheduler keeps only the first beginning, so a remaining file has no effect.
	}
}
