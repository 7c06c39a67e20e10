package workercore

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxMessageLength keeps a report with every list full below the message limit.
const maxMessageLength = 512

// download is the progress of one version from its order to a complete copy.
type download struct {
	version uint64
	// order is nil only for a partial file that has had no ASSIGNED entry.
	order *pb.DownloadOrder
	// method, isBrief and order are the sort key of the queue, so they change only outside it.
	method Method
	// isBrief is the result of nodeprotocol.IsBriefDownload, and false for a part.
	isBrief bool
	// failedMethods are not selected again for this order.
	failedMethods [methodCount]bool
	// bases are the copies that a link or a patch reads.
	bases []uint64
	// patchCharge is the share of the capacity that the fetched patch occupies.
	patchCharge int64

	// The bytes to transfer are received, awaited by fetches, in gaps, or at and above
	// nextOffset. A gap is the unreceived part of a range that ended early.
	received, nextOffset int64
	fetches              []*fetch
	gaps                 []extent
	// written is the progress of a patch or a link.
	written int64

	queued, verifying bool
	// awaitsPatch means that the build is running, and the transfer of its patch is too.
	awaitsPatch bool
	// isOrderedDuringPause means that it transfers nothing while pause_downloads is set. Queries may await a join, so that never waits.
	isOrderedDuringPause bool
	// restarting means that the received bytes are discarded once no action is in flight.
	restarting bool
	// untrusted means that some bytes come from a peer or an earlier process, so a
	// wrong hash does not prove that the object is at fault.
	untrusted bool
	// hasFailedVerification means that untrusted bytes have been discarded once.
	hasFailedVerification bool
	// objectError is why the origin's own bytes have failed verification. Only peers are tried then.
	objectError string

	source    source
	join      joinState
	retries   retryState
	lastError string
	failure   *pb.DownloadFailure
}

// extent is the half-open byte range [start, end).
type extent struct{ start, end int64 }

// getTransferSize returns the number of bytes that the method needs from the network.
func (d *download) getTransferSize() int64 {
	switch d.method {
	case VerifyDownload:
		return d.order.Chunk.Size
	case VerifyPatch:
		return d.order.Chunk.Patch.Size
	}
	return 0
}

// getNextExtent returns the first run of bytes that is neither received nor requested.
func (d *download) getNextExtent() extent {
	if len(d.gaps) > 0 {
		return d.gaps[0]
	}
	return extent{d.nextOffset, d.getTransferSize()}
}

func (d *download) countUnrequestedBytes() int64 {
	byteCount := d.getTransferSize() - d.nextOffset
	for _, gap := range d.gaps {
		byteCount += gap.end - gap.start
	}
	return byteCount
}

// takeBytes marks the first length bytes of getNextExtent as requested.
func (d *download) takeBytes(length int64) {
	if len(d.gaps) == 0 {
		d.nextOffset += length
		return
	}
	d.gaps[0].start += length
	if d.gaps[0].start == d.gaps[0].end {
		d.gaps = d.gaps[1:]
	}
}

// returnBytes marks gap as unrequested, and merges it with its neighbors.
func (d *download) returnBytes(gap extent) {
	if gap.start == gap.end {
		return
	}
	index := 0
	for index < len(d.gaps) && d.gaps[index].end < gap.start {
		index++
	}
	for index < len(d.gaps) && d.gaps[index].start <= gap.end {
		gap = extent{min(gap.start, d.gaps[index].start), max(gap.end, d.gaps[index].end)}
		d.gaps = slices.Delete(d.gaps, index, index+1)
	}
	if gap.end == d.nextOffset {
		d.nextOffset = gap.start
	} else {
		d.gaps = slices.Insert(d.gaps, index, gap)
	}
}

func (d *download) resetProgress() {
	d.received, d.nextOffset, d.written, d.gaps = 0, 0, 0, nil
	d.restarting, d.untrusted = false, false
}

func (d *download) getProgress() *pb.DownloadProgress {
	progress := &pb.DownloadProgress{
		Version: d.version, Source: d.getTransferSource(), TransferSize: d.getTransferSize(),
		Received: d.received, Error: d.lastError,
	}
	// The planner derives the speed of a build from Written, so it leaves out one that the network limits.
	if d.method == VerifyDownload {
		progress.Written = d.received
	} else if !d.awaitsPatch {
		progress.Written = d.written
	}
	return progress
}

func (d *download) fail(kind pb.FailureKind, message string) {
	d.failure = &pb.DownloadFailure{Version: d.version, Kind: kind, Message: truncateMessage(message)}
}

// truncateMessage also makes message valid UTF-8, which a protobuf string must be.
func truncateMessage(message string) string {
	return strings.ToValidUTF8(message[:min(len(message), maxMessageLength)], "?")
}

func (c *Core) setOrder(version uint64, order *pb.DownloadOrder) {
	d := c.downloads[version]
	if d == nil {
		d = &download{version: version}
		c.downloads[version] = d
	}
	c.setQueued(d, false)
	previous := d.order
	d.order, d.isBrief = order, order.ObjectSize == 0 && nodeprotocol.IsBriefDownload(c.spec, order.Chunk.Size, c.settings.Cycle)
	// A new number means that the entry has left ASSIGNED in between.
	isNewOrder := previous == nil || previous.Number != order.Number
	if isNewOrder {
		d.isOrderedDuringPause = c.settings.PauseDownloads && len(order.GetParts()) == 0
		d.failure, d.hasFailedVerification, d.objectError, d.failedMethods = nil, false, "", [methodCount]bool{}
	}
	if isNewOrder || previous.GetSource().GetId() != order.Source.GetId() {
		d.selectPlannedSource()
	}
	if isNewOrder || len(previous.Parts) != len(order.Parts) {
		d.join = newJoinState(order)
		if order.PrefersOrigin {
			// handlePeerFailure starts the join once the origin has failed.
			d.join = joinState{}
		}
	}
	if d.method == VerifyPatch && order.Chunk.Patch == nil {
		d.method, d.restarting = VerifyDownload, true
	}
}

func (c *Core) beginVerify(d *download, now time.Duration) {
	d.verifying, d.awaitsPatch = true, !d.isTransferComplete()
	if !d.awaitsPatch {
		c.verifying = append(c.verifying, d)
	}
	c.reconcile(d.version, c.replicas[d.version])
	request := VerifyRequest{Version: d.version, Order: d.order, Method: d.method, Bases: d.bases, MissingBytes: d.countMissingBytes()}
	if d.method == VerifyPatch || d.method == VerifyLink {
		c.builds.waiting = append(c.builds.waiting, request)
		c.startBuilds(now)
	} else {
		c.output.Verify(request)
	}
}

// VerifyProgressed says that a patch has written, or a link has read, byteCount bytes in total.
func (c *Core) VerifyProgressed(version uint64, byteCount int64) {
	if d := c.downloads[version]; d != nil && d.verifying {
		d.written = byteCount
	}
}

// VerifyFinished answers Output.Verify. The fault is FaultNone, FaultObject or FaultDisk.
func (c *Core) VerifyFinished(version uint64, fault Fault, message string, now time.Duration) {
	d := c.downloads[version]
	if d == nil || !d.verifying {
		return
	}
	d.verifying, d.awaitsPatch = false, false
	c.verifying = removeElement(c.verifying, d)
	c.finishBuild(version, fault, now)
	held := c.replicas[version]
	switch {
	case fault == FaultNone:
		held.file, held.fingerprint = fileComplete, nodeprotocol.ComputeFingerprint(d.order.Chunk.Sha256)
		c.contents.insert(held.fingerprint, version)
		c.shareFile(&held)
		c.setPatchCharge(d, 0)
		c.setShadowedCharge(&held, 0)
		held.shadowed.file = fileNone
	case d.restarting:
		// The build was cancelled, or the order lost its patch, so d.method has not failed.
	case d.method != VerifyDownload:
		d.abandonMethod()
	case fault == FaultDisk:
		d.fail(pb.FailureKind_FAILURE_KIND_DISK, message)
	case d.objectError != "":
		d.fail(pb.FailureKind_FAILURE_KIND_OBJECT, d.objectError)
	case !d.untrusted:
		d.objectError = cmp.Or(message, "the object fails verification")
		d.retries.originResult = FetchResult{Fault: FaultObject, Message: d.objectError}
		c.recordSuspectObject(d, now)
		d.selectNextPeer()
	case d.hasFailedVerification:
		d.fail(pb.FailureKind_FAILURE_KIND_ACCESS, "the origin is unavailable, and the bytes of peers fail verification: "+message)
	default:
		d.hasFailedVerification = true
		d.selectOrigin()
	}
	// Otherwise reconcile cancels the ranges first.
	if fault != FaultNone && len(d.fetches) == 0 {
		c.beginDelete(version, &held, DeletePartial)
	}
	c.reconcile(version, held)
	c.finishEvent(now)
}

func removeElement[T comparable](elements []T, removed T) []T {
	return slices.DeleteFunc(elements, func(element T) bool { return element == removed })
}
