package gateway

import (
	"bytes"
	"context"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/fathom-archive/chunksched/internal/chunk/scan"
	"github.com/fathom-archive/chunksched/router"
)

const maxReasonCount = 8

// explanation is the answer with explain=true. The query runs, and its rows are counted instead of sent.
// Its methods are safe for concurrent use, and accept a nil receiver.
type explanation struct {
	mutex    sync.Mutex
	Snapshot uint64 `json:"snapshot"`
	RowCount int    `json:"row_count"`
	Size     int    `json:"size"`
	// Index is the path through workers' scans, and Pages that through the gateway's own.
	Index pathUsage `json:"index"`
	Pages pathUsage `json:"pages"`
	// Reasons are the first distinct causes of reading pages.
	Reasons []string `json:"reasons"`
}

type pathUsage struct {
	ChunkCount int   `json:"chunk_count"`
	Size       int64 `json:"size"`
	// RequestCount counts round trips, many of which overlap. A cache may have answered a read of pages.
	RequestCount int64 `json:"request_count"`
	versions     map[uint64]bool
}

func (u *pathUsage) addChunk(chunk *router.Chunk) {
	if u.versions == nil {
		u.versions = map[uint64]bool{}
	}
	u.versions[chunk.Version] = true
	u.ChunkCount = len(u.versions)
}

func (x *explanation) update(change func()) {
	if x != nil {
		x.mutex.Lock()
		defer x.mutex.Unlock()
		change()
	}
}

func (x *explanation) recordIndexScan(chunk *router.Chunk) {
	x.update(func() { x.Index.addChunk(chunk) })
}

// recordReason takes a scan.ErrNeedsPages.
func (x *explanation) recordReason(err error) {
	x.update(func() {
		reason := strings.TrimPrefix(err.Error(), scan.ErrNeedsPages.Error()+": ")
		if len(x.Reasons) < maxReasonCount && !slices.Contains(x.Reasons, reason) {
			x.Reasons = append(x.Reasons, reason)
		}
	})
}

// countRows implements scan.Request.Write.
func (x *explanation) countRows(rows []byte, _ bool) error {
	x.update(func() { x.RowCount, x.Size = x.RowCount+bytes.Count(rows, []byte("\n")), x.Size+len(rows) })
	return nil
}

// countBytes replaces the sending of an Arrow stream.
func (x *explanation) countBytes(data []byte) error {
	x.update(func() { x.Size += len(data) })
	return nil
}

func (x *explanation) recordRead(requestCount, size int) {
	x.update(func() {
		x.Pages.RequestCount, x.Pages.Size = x.Pages.RequestCount+int64(requestCount), x.Pages.Size+int64(size)
	})
}

// countReads returns a source that records the reads of a chunk's pages.
func (x *explanation) countReads(chunk *router.Chunk, source scan.Source) scan.Source {
	x.update(func() {
		x.Pages.addChunk(chunk)
		source.File = io.NewSectionReader(countedFile{source.File, x}, 0, source.File.Size())
		if openRows := source.OpenRows; openRows != nil {
			source.OpenRows = func(ctx context.Context, from, to int64) (io.ReadCloser, error) {
				stream, err := openRows(ctx, from, to)
				if x.recordRead(1, 0); err != nil {
					return nil, err
				}
				return countedStream{stream, x}, nil
			}
		}
	})
	return source
}

type countedFile struct {
	io.ReaderAt
	explanation *explanation
}

func (f countedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.explanation.recordRead(1, len(buffer))
	return f.ReaderAt.ReadAt(buffer, offset)
}

type countedStream struct {
	io.ReadCloser
	explanation *explanation
}

func (s countedStream) Read(buffer []byte) (int, error) {
	count, err := s.ReadCloser.Read(buffer)
	s.explanation.recordRead(0, count)
	return count, err
}
