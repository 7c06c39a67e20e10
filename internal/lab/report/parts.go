package report

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Parts holds the price of serving chunks from their parts.
type Parts struct {
	// ChunkCount is the number of chunks that became visible in parts.
	ChunkCount int `json:"chunks"`
	// WholeCopySeconds lasts from a chunk's submission until its whole copies are listed.
	WholeCopySeconds Distribution `json:"whole_copy_seconds"`
	// RepairSeconds is apart from that of whole copies, because a join ends it early.
	RepairSeconds Distribution `json:"repair_seconds"`
	// BytesPeak and FreeSpaceSharePeak include retained parts.
	BytesPeak          int64   `json:"bytes_peak"`
	FreeSpaceSharePeak float64 `json:"free_space_share_peak"`
}

func (p *Parts) observeGauges(gauges Gauges) {
	p.BytesPeak = max(p.BytesPeak, gauges.PartBytes)
	p.FreeSpaceSharePeak = max(p.FreeSpaceSharePeak, float64(gauges.PartBytes)/float64(max(1, gauges.PartBytes+gauges.FreeBytes)))
}

// observeParts notes the chunks that become visible in parts.
func (r *Recorder) observeParts(chunks []*pb.RoutingChunk) {
	p := &r.placement
	for _, part := range chunks {
		if _, isKnown := p.splitSince[part.Parent]; part.Parent != 0 && part.ReplacedAt == 0 && !isKnown {
			p.splitSince[part.Parent] = r.findSubmissionTime(part)
			if p.isMeasuring {
				r.report.Parts.ChunkCount++
			}
		}
	}
}

// findSubmissionTime returns when the earliest unfinished change of the part's keys was submitted.
func (r *Recorder) findSubmissionTime(part *pb.RoutingChunk) time.Duration {
	earliest := r.placement.now
	for change, submitted := range r.submitted {
		index, _ := slices.BinarySearchFunc(change.Add, part.Start, func(chunk scenario.Chunk, key int64) int { return cmp.Compare(chunk.End-1, key) })
		if change.Dataset == part.Dataset && index < len(change.Add) && change.Add[index].Start <= part.Start {
			earliest = min(earliest, submitted)
		}
	}
	return earliest
}

// ListSplitVersions returns the visible versions that are served from parts, in no particular order.
func (r *Recorder) ListSplitVersions() []uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Keys(r.placement.splitSince))
}

func (p *placement) finishJoin(version uint64) {
	if p.isMeasuring {
		p.wholeCopies = append(p.wholeCopies, (p.now - p.splitSince[version]).Seconds())
	}
	delete(p.splitSince, version)
}
