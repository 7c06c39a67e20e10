// Package snapshotfile keeps a gateway's snapshot on its disk, so that a restart needs only deltas.
//
// The file holds the pages of a full snapshot and then the later deltas, each with its length and
// checksum. A reader stops at the first damaged record, and a gateway serves the result only after a
// scheduler has confirmed it. A relay uses the revoked names at once, so only their writes are flushed.
package snapshotfile

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/base/fsync"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Name is that of the file in the data directory.
const Name = "snapshot"

const (
	headerSize = 16
	// The file is rewritten once its deltas exceed minDeltaBytes and an eighth of its pages, whose
	// replay takes about as long as loading those.
	minDeltaBytes    = 1 << 20
	deltaSizeDivisor = 8
	// maxQueuedBytes bounds the memory during a hang of the disk.
	maxQueuedBytes = 32 << 20
	retryDelay     = time.Minute
)

// File is safe for concurrent use.
type File struct {
	path string
	// wakeups has capacity 1.
	wakeups chan struct{}
	// pageBytes and size, the end of the last valid record, belong to Run.
	pageBytes, size int64
	// flushedNames are the revoked names of the last flush. They belong to Run too.
	flushedNames []string
	syncPath     func(path string) error

	mutex sync.Mutex
	// newest results from the file and the records in queue, unless needsRewrite.
	newest       *snapshot.Snapshot
	queue        []byte
	needsRewrite bool
}

// Open also returns the stored snapshot, or nil if the file is missing or has no intact one.
func Open(directory string) (*File, *snapshot.Snapshot) {
	f := &File{path: filepath.Join(directory, Name), wakeups: make(chan struct{}, 1), syncPath: fsync.SyncPath}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	records, current := make(chan record, 4), snapshot.Empty()
	go readRecords(ctx, f.path, records)
	for next := range records {
		var err error
		if current, err = current.Apply(next.delta); err != nil {
			break
		}
		if next.delta.GetFull() {
			f.pageBytes = next.endOffset
		}
		if !current.IsPartial() {
			f.newest, f.size = current, next.endOffset
		}
	}
	return f, f.newest
}

type record struct {
	delta     *pb.SnapshotDelta
	endOffset int64
}

// readRecords closes records at the first error.
func readRecords(ctx context.Context, path string, records chan<- record) {
	defer close(records)
	file, err := os.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return
	}
	reader, header, data := bufio.NewReader(file), make([]byte, headerSize), []byte(nil)
	for offset := int64(0); ctx.Err() == nil; {
		_, err := io.ReadFull(reader, header)
		length := binary.LittleEndian.Uint64(header)
		if err != nil || length > uint64(info.Size()-offset) {
			return
		}
		data, offset = slices.Grow(data[:0], int(length))[:length], offset+headerSize+int64(length)
		delta := new(pb.SnapshotDelta)
		if _, err := io.ReadFull(reader, data); err != nil || xxhash.Sum64(data) != binary.LittleEndian.Uint64(header[8:]) || proto.Unmarshal(data, delta) != nil {
			return
		}
		select {
		case records <- record{delta, offset}:
		case <-ctx.Done():
		}
	}
}

func appendRecord(buffer []byte, delta *pb.SnapshotDelta) ([]byte, error) {
	start := len(buffer) + headerSize
	buffer, err := proto.MarshalOptions{}.MarshalAppend(append(buffer, make([]byte, headerSize)...), delta)
	if err != nil {
		return nil, err
	}
	binary.LittleEndian.PutUint64(buffer[start-headerSize:], uint64(len(buffer)-start))
	binary.LittleEndian.PutUint64(buffer[start-8:], xxhash.Sum64(buffer[start:]))
	return buffer, nil
}

// RecordUpdate takes the update that turned base into next. It does not wait for the disk.
func (f *File) RecordUpdate(base, next *snapshot.Snapshot, delta *pb.SnapshotDelta) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if next == f.newest {
		return
	}
	if f.needsRewrite = f.needsRewrite || base != f.newest || delta.GetFull() || delta.GetBase() != base.Number(); !f.needsRewrite {
		var err error
		f.queue, err = appendRecord(f.queue, delta)
		f.needsRewrite = err != nil || len(f.queue) > maxQueuedBytes
	}
	f.newest = next
	select {
	case f.wakeups <- struct{}{}:
	default:
	}
}

// Run writes the updates until ctx ends.
func (f *File) Run(ctx context.Context, logger *slog.Logger) {
	for isRunning := true; isRunning; {
		select {
		case <-f.wakeups:
		case <-ctx.Done():
			isRunning = false
		}
		if err := f.writeUpdates(); err != nil {
			logger.Warn("cannot store the snapshot, so the next start may take longer and lack recent revocations", "error", err)
			f.mutex.Lock()
			f.needsRewrite = true
			f.mutex.Unlock()
			// An idle cluster sends no update, and the end of ctx gets one more attempt.
			ctxtime.Sleep(ctx, retryDelay)
			select {
			case f.wakeups <- struct{}{}:
			default:
			}
		}
	}
}

func (f *File) writeUpdates() error {
	f.mutex.Lock()
	newest, queue, needsRewrite := f.newest, f.queue, f.needsRewrite
	f.queue, f.needsRewrite = nil, false
	f.mutex.Unlock()
	if needsRewrite || len(queue) > 0 && f.size+int64(len(queue))-f.pageBytes > max(minDeltaBytes, f.pageBytes/deltaSizeDivisor) {
		return f.rewriteFile(newest)
	}
	if len(queue) == 0 {
		return nil
	}
	file, err := os.OpenFile(f.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	// This overwrites a damaged tail.
	_, err = file.WriteAt(queue, f.size)
	f.size += int64(len(queue))
	if err := errors.Join(err, file.Truncate(f.size), file.Close()); err != nil {
		return err
	}
	if slices.Equal(newest.RevokedNodes(), f.flushedNames) {
		return nil
	}
	return f.flushFile(newest)
}

// flushFile makes the file, which holds stored, and its directory entry durable.
func (f *File) flushFile(stored *snapshot.Snapshot) error {
	if err := errors.Join(f.syncPath(f.path), f.syncPath(filepath.Dir(f.path))); err != nil {
		return err
	}
	f.flushedNames = stored.RevokedNodes()
	return nil
}

// rewriteFile uses a constant temporary name, so that crashes leave at most one such file.
func (f *File) rewriteFile(full *snapshot.Snapshot) error {
	file, err := os.Create(f.path + ".new")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	f.size, err = writePages(file, full)
	f.pageBytes = f.size
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if len(full.RevokedNodes()) == 0 && len(f.flushedNames) == 0 {
		return os.Rename(file.Name(), f.path)
	}
	// A rename can become durable before the contents, which would lose the earlier revocations too.
	if err := f.syncPath(file.Name()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), f.path); err != nil {
		return err
	}
	return f.flushFile(full)
}

func writePages(writer io.Writer, full *snapshot.Snapshot) (size int64, err error) {
	var buffer []byte
	for page := range full.TransientPages() {
		if buffer, err = appendRecord(buffer[:0], page); err == nil {
			_, err = writer.Write(buffer)
		}
		if size += int64(len(buffer)); err != nil {
			break
		}
	}
	return size, err
}
