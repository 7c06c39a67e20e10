package snapshot

import (
	"iter"

	"google.golang.org/protobuf/proto"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// maxPageBytes bounds the estimated encoding of a page's entries.
	maxPageBytes = 1 << 20
	// entryOverheadBytes bounds the encoding of an entry without its strings and replicas.
	entryOverheadBytes = 150
	// replicaBytes bounds the encoding of one worker ID.
	replicaBytes = 5
)

// pager splits the entries of a full snapshot into pages.
type pager struct {
	page        *pb.SnapshotDelta
	pageBytes   int
	yield       func(*pb.SnapshotDelta) bool
	columns     columnWriter
	isTransient bool
}

// reserveEntry makes space for one entry in p.page. It returns false once the consumer has stopped.
func (p *pager) reserveEntry(variableBytes int) bool {
	if p.pageBytes >= maxPageBytes {
		number, index := p.page.Number, p.page.PageIndex
		p.page.MorePages = true
		if !p.yield(p.page) {
			return false
		}
		if count := len(p.page.ChunkColumns); p.isTransient && count > 0 {
			p.columns.spare = p.page.ChunkColumns[count-1]
		}
		p.page, p.pageBytes = &pb.SnapshotDelta{Number: number, Full: true, PageIndex: index + 1}, 0
	}
	p.pageBytes += entryOverheadBytes + variableBytes
	return true
}

func (p *pager) addChunk(chunk *Chunk) bool {
	if !p.reserveEntry(len(chunk.Dataset()) + replicaBytes*len(chunk.Replicas)) {
		return false
	}
	if chunk.IsPart() {
		p.page.Chunks = append(p.page.Chunks, chunk.toPartMessage())
	} else {
		p.columns.appendChunk(p.page, chunk)
	}
	return true
}

// Pages returns the full snapshot as pages of about 1 MiB at most. Datasets and
// workers precede the chunks that name them.
func (s *Snapshot) Pages() iter.Seq[*pb.SnapshotDelta] { return s.iteratePages(false, s.scanChunks) }

// TransientPages is Pages with little garbage: each page is valid only until the next.
func (s *Snapshot) TransientPages() iter.Seq[*pb.SnapshotDelta] {
	return s.iteratePages(true, s.scanChunks)
}

func (s *Snapshot) iteratePages(isTransient bool, chunks iter.Seq[*Chunk]) iter.Seq[*pb.SnapshotDelta] {
	return func(yield func(*pb.SnapshotDelta) bool) {
		p := pager{yield: yield, isTransient: isTransient, page: &pb.SnapshotDelta{
			Number: s.number, Full: true, Settings: s.config.message, RevokedNodes: s.config.revokedNodes,
			HistoryStart: s.historyStart, LastVersion: s.lastVersion, ProofsRequired: s.proofsRequired,
			SkippedNumbers: s.skippedNumbers,
		}}
		for dataset := range s.Datasets() {
			size := len(dataset.Name) + len(dataset.KeyField)
			for _, former := range dataset.formerKeyFields {
				size += entryOverheadBytes + len(former.GetName())
			}
			for _, declared := range dataset.Indexes {
				size += entryOverheadBytes + proto.Size(declared)
			}
			if !p.reserveEntry(size) {
				return
			}
			p.page.Datasets = append(p.page.Datasets, &pb.Dataset{
				Name: dataset.Name, Replicas: dataset.Replicas, KeyField: dataset.KeyField, Format: dataset.Format, Deleted: dataset.Deleted, CreatedAt: dataset.CreatedAt,
				FormerKeyFields: dataset.formerKeyFields, Indexes: dataset.Indexes, FinalizedKey: dataset.FinalizedKey,
			})
		}
		for worker := range s.Workers() {
			if !p.reserveEntry(len(worker.Name) + len(worker.Address) + len(worker.Operator) + len(worker.Site) + worker.relays.getTextSize()) {
				return
			}
			p.page.Workers = append(p.page.Workers, worker.toProto())
		}
		for chunk := range chunks {
			if !p.addChunk(chunk) {
				return
			}
		}
		s.writeChecksums(p.page)
		yield(p.page)
	}
}

// scanChunks yields chunks that are valid until the next, and then the parts. Key order lets the receiver insert whole blocks.
func (s *Snapshot) scanChunks(yield func(*Chunk) bool) {
	buffer := new(Chunk)
	for dataset := range s.Datasets() {
		for _, block := range dataset.blocks.scanAll {
			if !dataset.scanBlock(&block, buffer, yield) {
				return
			}
		}
		for chunk := range dataset.replaced.Scan {
			if !yield(chunk) {
				return
			}
		}
	}
	s.parts.scanAll(func(_ int64, part *Chunk) bool { return yield(part) })
}
