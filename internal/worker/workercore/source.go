package workercore

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file selects where a download's ranges come from. The order's peer, if it has one,
// is tried once. Then each round tries the origin and a few other holders without delay,
// and ends with a backoff. An origin that has sent wrong bytes is left out.

const (
	// peersPerRound is the number of peers tried before the origin is tried again.
	peersPerRound = 3
	// maxPatchAttempts keeps one transient error from costing a whole download.
	maxPatchAttempts = 3
	// maxPeerOnlyRounds without any byte end a download whose object is wrong.
	maxPeerOnlyRounds = 8
)

// source is one attempt to read from the origin or a peer.
type source struct {
	// attempt increases at each failure, so that of the ranges in flight only the first
	// to fail counts.
	attempt int
	isPeer  bool
	// plannedPeer is the order's source, or nil for any other.
	plannedPeer *pb.RoutingWorker
	peerDelays  sourceDelays
	// needsProbe limits the download to one short range until a range has succeeded.
	needsProbe bool
}

type retryState struct {
	// peerFailureCount selects the peer.
	peerFailureCount int
	// backoffCount and timeoutCount are counted since the last successful range.
	backoffCount, timeoutCount int
	// retryAt is the earliest start of the next range.
	retryAt time.Duration
	// slowOriginCount times, the download has left a slow origin. It may again at peersAllowedAt.
	slowOriginCount int
	peersAllowedAt  time.Duration
	// slowPeerCount times, it has left a slow peer. That selects the next peer too.
	slowPeerCount int
	// originResult is the last failure of the origin.
	originResult FetchResult
	// isPatchPostponed means that the patch was abandoned for transient errors only.
	isPatchPostponed bool
}

func (d *download) selectPlannedSource() {
	peer := d.order.Source
	d.source = source{attempt: d.source.attempt + 1, isPeer: peer != nil, plannedPeer: peer, needsProbe: peer != nil}
}

// selectOrigin selects the next peer if the origin has sent wrong bytes.
func (d *download) selectOrigin() {
	d.source = source{attempt: d.source.attempt + 1, isPeer: d.objectError != "", needsProbe: true}
}

func (d *download) selectNextPeer() {
	d.source = source{attempt: d.source.attempt + 1, isPeer: true, needsProbe: true}
}

// isFromPeer, needsProbe and getPeerCopy describe the next range.
func (d *download) isFromPeer() bool {
	return d.method == VerifyDownload && d.source.isPeer || d.getNextPart() != nil
}

func (d *download) needsProbe() bool {
	if part := d.getNextPart(); part != nil {
		return part.needsProbe
	}
	return d.source.needsProbe
}

func (d *download) getPeerCopy() PeerCopy {
	if part := d.getNextPart(); part != nil {
		return part.PeerCopy
	}
	return PeerCopy{Version: d.version, Size: d.order.Chunk.Size, Root: d.order.Chunk.Root}
}

func (d *download) getTransferSource() pb.TransferSource {
	switch {
	case d.isFromPeer():
		return pb.TransferSource_TRANSFER_SOURCE_PEER
	case d.method == VerifyDownload:
		return pb.TransferSource_TRANSFER_SOURCE_ORIGIN
	case d.method == VerifyPatch:
		return pb.TransferSource_TRANSFER_SOURCE_PATCH
	}
	return pb.TransferSource_TRANSFER_SOURCE_LOCAL
}

// getOrigin returns the host, or the bucket, of the URL to fetch.
func (d *download) getOrigin() string {
	if d.method == VerifyPatch {
		return nodeprotocol.GetOriginHost(d.order.Chunk.Patch.Url)
	}
	return nodeprotocol.GetOriginHost(d.order.Chunk.Url)
}

// switchSource handles the first failed range of an attempt.
func (c *Core) switchSource(d *download, result FetchResult, now time.Duration) {
	d.lastError = truncateMessage(result.Message)
	switch {
	case d.method == VerifyPatch:
		c.handlePatchFailure(d, result, now)
	case result.Fault == FaultDisk:
		d.fail(pb.FailureKind_FAILURE_KIND_DISK, result.Message)
	case d.source.plannedPeer != nil:
		d.selectOrigin()
	case d.source.isPeer:
		c.handlePeerFailure(d, result, now)
	default:
		d.retries.originResult = result
		if result.Fault == FaultObject {
			c.recordSuspectObject(d, now)
		}
		d.selectNextPeer()
	}
}

func (c *Core) handlePatchFailure(d *download, result FetchResult, now time.Duration) {
	d.source.attempt++
	d.source.needsProbe = true
	isTransient := result.Fault == FaultTransient
	// The whole object would need more requests of a store that throttles.
	if result.IsThrottled || isTransient && d.retries.backoffCount+1 < maxPatchAttempts {
		c.backOff(d, result.RetryAfter, now)
		return
	}
	d.retries.isPatchPostponed = isTransient
	d.abandonMethod()
}

func (c *Core) handlePeerFailure(d *download, result FetchResult, now time.Duration) {
	origin, hasPeer := d.retries.originResult, result.Fault != FaultNoPeer
	d.lastError = truncateMessage(origin.Message + "; from a peer: " + result.Message)
	d.retries.peerFailureCount++
	if hasPeer && d.retries.peerFailureCount%peersPerRound != 0 {
		d.selectNextPeer()
		return
	}
	d.selectOrigin()
	d.join = newJoinState(d.order)
	switch {
	case origin.Fault == FaultAccess:
		d.fail(pb.FailureKind_FAILURE_KIND_ACCESS, origin.Message)
	case origin.Fault == FaultObject && !hasPeer, d.objectError != "" && d.received == 0 && d.retries.backoffCount >= maxPeerOnlyRounds:
		d.fail(pb.FailureKind_FAILURE_KIND_OBJECT, origin.Message)
	default:
		c.backOff(d, origin.RetryAfter, now)
	}
	if d.retries.isPatchPostponed && d.received == 0 {
		// The object is as unavailable as the patch, so the next round starts with the patch.
		d.failedMethods[VerifyPatch], d.retries.isPatchPostponed, d.restarting = false, false, true
	}
}

func (c *Core) backOff(d *download, retryAfter, now time.Duration) {
	const maxDoublings = 10
	backoff := min(c.settings.Cycle/4<<min(d.retries.backoffCount, maxDoublings), 2*c.settings.HeartbeatInterval)
	d.retries.retryAt = now + retryAfter + c.addJitter(backoff) + 1
	d.retries.backoffCount++
}
