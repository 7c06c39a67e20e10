package client

import (
	"bytes"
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
	"slices"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/origin"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// markerTimeout is how long the hashing for a marker continues after the context of Put has ended.
const markerTimeout = 500 * time.Millisecond

// unknownStart precedes every change.
var unknownStart = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

// startMarker is a file beside the credentials. It stores the beginning of a put or submission until its
// outcome is known, so that a rerun has the date of a first run of which the schedulers have no record.
// A read-only directory fails no call.
type startMarker struct {
	hashing     sync.WaitGroup
	stopHashing context.CancelFunc
	// The other fields are valid after hashing. paths has two files for compressed content.
	paths     []string
	startedAt time.Time
	isRerun   bool
	// records has the results of hashRecord and hashRecordObject for each chunk of a submission, and optionally replacementRecord.
	records        []byte
	earlierMarkers []earlierMarker
	// hasPassedChecks means that an upload has begun, or that a part of an import was submitted.
	hasPassedChecks bool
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
		// The first digest is faster, so it has a file even if the decompression exceeds markerTimeout.
		for _, computeDigest := range []func(context.Context, File) (string, error){computeSHA256, computeDecompressedDigest} {
			if digest, err := computeDigest(hashContext, io.NewSectionReader(object.Content, 0, object.Size)); err == nil && digest != "" {
				name := fmt.Sprintf("put-%s_%d_%d_%.32s", url.PathEscape(dataset), object.Start, object.End, digest)
				marker.openFile(filepath.Join(c.config.credentialsDirectory, name))
			}
		}
	})
	return marker
}

// computeDecompressedDigest identifies a rerun whose gzip header has another time. It returns "" if file
// is not compressed, or its decompressed size exceeds origin.MaxObjectSize.
func computeDecompressedDigest(ctx context.Context, file File) (string, error) {
	prefix, err := format.ReadPrefix(file)
	if err != nil || !format.IsCompressed(prefix) {
		return "", err
	}
	decompressor, err := format.NewDecompressor(io.NewSectionReader(contextReaderAt{ctx, file}, 0, file.Size()), prefix)
	if err != nil {
		return "", err
	}
	defer decompressor.Close()
	hash := sha256.New()
	if _, err := io.CopyN(hash, decompressor, origin.MaxObjectSize+1); !errors.Is(err, io.EOF) {
		return "", err
	}
	return hex.EncodeToString(hash.Sum(nil)), nil
}

// openSubmissionMarker takes the result of hashChunks, and its chunks.
func (c *Client) openSubmissionMarker(dataset string, importHash uint64, options ChangeOptions, chunks ...*pb.ChunkSpec) *startMarker {
	marker := &startMarker{startedAt: cmp.Or(options.StartedAt, time.Now()), stopHashing: func() {}}
	// Put sets newObjects, and has its own marker.
	if c.config.credentialsDirectory == "" || options.newObjects {
		return marker
	}
	path := filepath.Join(c.config.credentialsDirectory, fmt.Sprintf("change-%s_%016x", url.PathEscape(dataset), importHash))
	if options.DryRun {
		// Without an element in paths, recordOutcome does not remove the file.
		timeLine, _ := readMarkerFile(path)
		if firstStart, err := parseMarkerTime(timeLine); err == nil && firstStart.Before(correctClockStep(marker.startedAt)) {
			marker.startedAt, marker.isRerun = firstStart, true
		}
		return marker
	}
	for _, chunk := range chunks {
		marker.records = append(marker.records, hashRecord(chunk)+hashRecordObject(chunk)...)
	}
	isReplacement := len(options.Replace) > 0
	if isReplacement {
		marker.records = append(marker.records, hashRanges(options.Replace)+replacementRecord...)
	}
	marker.openFile(path)
	marker.earlierMarkers = marker.findEarlierMarkers(chunks, isReplacement)
	return marker
}

// getElapsedMicroseconds is positive. It also reads the wall clock, because the monotonic one stops while the machine is suspended.
func getElapsedMicroseconds(startedAt time.Time) int64 {
	return max(time.Since(startedAt), time.Since(startedAt.Round(0)), time.Microsecond).Microseconds()
}

func encodeMarker(timeLine string, records []byte) []byte {
	return slices.Concat([]byte(timeLine+"\n"), records)
}

// readMarkerFile returns an empty timeLine, which parseMarkerTime refuses, if the file is unreadable.
func readMarkerFile(path string) (timeLine string, records []byte) {
	content, _ := os.ReadFile(path)
	line, records, _ := bytes.Cut(content, []byte("\n"))
	return string(line), records
}

func (m *startMarker) openFile(path string) {
	timeLine, _ := readMarkerFile(path)
	firstStart, err := parseMarkerTime(timeLine)
	ownStart := correctClockStep(m.startedAt)
	outdatedPaths := []string{path}
	if err == nil && !firstStart.After(ownStart) {
		outdatedPaths = nil
	}
	if err == nil && firstStart.Before(ownStart) {
		m.startedAt, m.isRerun, outdatedPaths = firstStart, true, m.paths
	}
	for _, outdatedPath := range outdatedPaths {
		_ = os.WriteFile(outdatedPath, encodeMarker(formatMarkerTime(m.startedAt), m.records), 0o600)
	}
	m.paths = append(m.paths, path)
}

func (m *startMarker) getStartTime() time.Time {
	m.hashing.Wait()
	return m.startedAt
}

// recordOutcome keeps the file after a transient failure. A call that its checks refuse is no first run, unless its beginning is the cause.
func (m *startMarker) recordOutcome(ctx context.Context, err error) {
	defer m.stopHashing()
	isFirstRun := isTransientFailure(ctx, err) || errors.As(err, new(unorderedError)) || m.hasPassedChecks
	if !isFirstRun {
		m.stopHashing()
	}
	if m.hashing.Wait(); err == nil || !isFirstRun && !m.isRerun {
		m.removeFile()
	}
	if err == nil {
		for _, earlier := range m.earlierMarkers {
			earlier.removeSharedRecords()
		}
	}
}

func (m *startMarker) removeFile() {
	for _, path := range m.paths {
		_ = os.Remove(path) // A scheduler keeps only the first beginning, so a remaining file has no effect.
	}
}
