package workercore

import (
	"slices"
	"sort"
	"time"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file reads a whole copy from the holders of its parts, in order, so that the file is hashed
// as it arrives and can be resumed. A part whose holders fail comes from the sources of source.go.

// After maxJoinTimeouts, the holders are slower than the origin, or unreachable from this worker.
const maxJoinTimeouts = 2 * peersPerRound

type joinState struct {
	parts        []*joinedPart
	timeoutCount int
	// lastFound is the last result of findNextPart.
	lastFound *joinedPart
	// holdsPart says whether the worker had a complete copy of a part at checkedRevision of its contentIndex.
	holdsPart       bool
	checkedRevision uint64
}

type joinedPart struct {
	PeerCopy
	// failureCount selects the holder. Of the ranges in flight, only the first to fail counts.
	failureCount int
	// needsProbe is that of source.
	needsProbe bool
}

// newJoinState ignores parts that do not tile the chunk.
func newJoinState(order *pb.DownloadOrder) (join joinState) {
	var offset int64
	for _, part := range order.Parts {
		if part.Size <= 0 || part.Size > order.Chunk.Size-offset {
			return joinState{}
		}
		join.parts = append(join.parts, &joinedPart{PeerCopy: PeerCopy{Version: part.Version, Size: part.Size, Root: part.Root, Offset: offset}})
		offset += part.Size
	}
	if offset < order.Chunk.Size {
		return joinState{}
	}
	return join
}

// getNextPart returns the part from whose holders the next range comes, or nil for another source.
func (d *download) getNextPart() *joinedPart {
	if part := d.findNextPart(); part != nil && part.failureCount < peersPerRound {
		return part
	}
	return nil
}

// findNextPart returns the part with the next byte to request, or nil unless d is a join. After a
// failed verification, only the origin's bytes alone can show whether the object is wrong.
func (d *download) findNextPart() *joinedPart {
	parts := d.join.parts
	if len(parts) == 0 || d.method != VerifyDownload || d.hasFailedVerification || d.join.timeoutCount >= maxJoinTimeouts {
		return nil
	}
	offset := d.getNextExtent().start
	if last := d.join.lastFound; last == nil || offset < last.Offset || offset >= last.Offset+last.Size {
		d.join.lastFound = parts[sort.Search(len(parts)-1, func(index int) bool { return offset < parts[index+1].Offset })]
	}
	return d.join.lastFound
}

// judgeHolder is judgeSource for a range of a part.
func (c *Core) judgeHolder(f *fetch, result FetchResult, now time.Duration) {
	d, part := f.download, f.part
	switch {
	case f.attempt != part.failureCount:
	case result.Fault == FaultNone:
		part.needsProbe = false
		c.recordSuccess(f, now)
	case f.timedOut:
		d.join.timeoutCount++
		part.failureCount, part.needsProbe, d.lastError = part.failureCount+1, true, c.formatTimeout(f)
	case result.Fault == FaultDisk:
		d.fail(pb.FailureKind_FAILURE_KIND_DISK, result.Message)
	case result.Fault == FaultNoPeer:
		part.failureCount = peersPerRound
	case !f.isCancelled():
		part.failureCount, part.needsProbe, d.lastError = part.failureCount+1, true, truncateMessage(result.Message)
	}
}

// GetNextPartRequest returns a request whose Copy.Version and SelectPeer are those of the part that follows r's.
// A range holds its budget during lookups and handshakes, so the driver should make them in advance.
func (r FetchRequest) GetNextPartRequest() (next FetchRequest, found bool) {
	parts := r.Order.Parts
	index := slices.IndexFunc(parts, func(part *pb.JoinedPart) bool { return part.Version == r.Copy.Version })
	if index < 0 || index+1 == len(parts) {
		return next, false
	}
	return FetchRequest{Copy: PeerCopy{Version: parts[index+1].Version}, session: r.session, site: r.site}, true
}

// getJoinWindow returns how many more bytes d may await from holders. Two workers that each awaited
// their whole budget from the other could upload nothing until their ranges timed out. The limit slows
// a distant join, so it applies only to a worker that the other joins of this chunk read from.
func (c *Core) getJoinWindow(d *download) int64 {
	if d.getNextPart() == nil || !c.holdsPartOf(&d.join) {
		return maxOutstandingBytes
	}
	return (c.getCycleBudget()+1)/2 - c.budget.downloads.outstanding
}

func (c *Core) holdsPartOf(join *joinState) bool {
	if join.checkedRevision != c.contents.revision {
		isHeld := func(part *joinedPart) bool { return c.replicas[part.Version].file == fileComplete }
		join.holdsPart, join.checkedRevision = slices.ContainsFunc(join.parts, isHeld), c.contents.revision
	}
	return join.holdsPart
}
