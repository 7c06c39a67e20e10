package snapshot

import (
	"iter"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// maxPageBytes bounds the estimated encoding of a page's entries.
	maxPageBytes = 1 << 20
	// maxColumnPageBytes does the same for a page of columns, whose real size is
	// about a sixth of the estimate.
	maxColumnPageBytes = 3 << 20
	// entryOverheadBytes bounds the encoding of an entry without its strings and replicas.
	entryOverheadBytes = 80
	// replicaBytes bounds the encoding of one worker ID.
	replicaBytes = 5
)

// pager splits the entries of a full snapshot into pages.
type pager struct {
	page      *pb.SnapshotDelta
	pageBytes int
	maxBytes  int
	yield     func(*pb.SnapshotDelta) bool
	// columns is nil unless chunks are written as columns.
	columns *columnWriter
}

// reserveEntry makes space for one entry in p.page. It returns false once the consumer has stopped.
func (p *pager) reserveEntry(variableBytes int) bool {
	if p.pageBytes >= p.maxBytes {
		number := p.page.Number
		p.page.MorePages = true
		if !p.yield(p.page) {
			return false
		}
		p.page, p.pageBytes = &pb.SnapshotDelta{Number: number, Full: true}, 0
	}
	p.pageBytes += entryOverheadBytes + variableBytes
	return true
}

func (p *pager) addChunk(chunk *Chunk) bool {
	if !p.reserveEntry(len(chunk.Dataset()) + replicaBytes*len(chunk.Replicas)) {
		return false
	}
	if p.columns != nil {
		p.columns.appendChunk(p.page, chunk)
		return true
	}
	p.page.Chunks = append(p.page.Chunks, &pb.RoutingChunk{
		Version: chunk.Version, Dataset: chunk.Dataset(), Start: chunk.Start, End: chunk.End, Size: chunk.Size,
		Replicas: chunk.Replicas, VisibleFrom: chunk.VisibleFrom, ReplacedAt: chunk.ReplacedAt,
	})
	return true
}

// Pages returns the full snapshot as pages of about 1 MiB at most. Datasets and
// workers precede the chunks that name them.
func (s *Snapshot) Pages() iter.Seq[*pb.SnapshotDelta] { return s.iteratePages(false) }

// ColumnPages is Pages with the chunks in pb.ChunkColumns, and pages of about 3 MiB at most.
func (s *Snapshot) ColumnPages() iter.Seq[*pb.SnapshotDelta] { return s.iteratePages(true) }

func (s *Snapshot) iteratePages(useColumns bool) iter.Seq[*pb.SnapshotDelta] {
	return func(yield func(*pb.SnapshotDelta) bool) {
		p := pager{yield: yield, maxBytes: maxPageBytes, page: &pb.SnapshotDelta{
			Number: s.number, Full: true, Settings: s.config.message, RevokedNodes: s.config.revokedNodes,
			HistoryStart: s.historyStart, LastVersion: s.lastVersion,
		}}
		if useColumns {
			p.columns, p.maxBytes = &columnWriter{}, maxColumnPageBytes
		}
		for dataset := range s.Datasets() {
			if !p.reserveEntry(len(dataset.Name) + len(dataset.KeyField)) {
				return
			}
			p.page.Datasets = append(p.page.Datasets, &pb.Dataset{Name: dataset.Name, Replicas: dataset.Replicas, KeyField: dataset.KeyField})
		}
		for worker := range s.Workers() {
			if !p.reserveEntry(len(worker.Name) + len(worker.Address)) {
				return
			}
			p.page.Workers = append(p.page.Workers, &pb.RoutingWorker{Id: worker.ID, Name: worker.Name, Address: worker.Address, Liveness: worker.Liveness})
		}
		// Key order lets the receiver insert whole blocks.
		for dataset := range s.Datasets() {
			running := true
			addChunk := func(chunk *Chunk) bool {
				running = running && p.addChunk(chunk)
				return running
			}
			dataset.visible.scanAll(addChunk)
			dataset.replaced.Scan(addChunk)
			if !running {
				return
			}
		}
		p.page.Checksum = s.Checksum()
		yield(p.page)
	}
}
