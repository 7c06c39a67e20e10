package core

import (
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// peersPerRound is the number of peers tried before the origin is tried again.
	peersPerRound = 3
	// maxMessageLength keeps a report with every list full below the message limit.
	maxMessageLength = 512
)

// download is the progress of one version from its order to a complete copy.
type download struct {
	version uint64
	// order is nil only for a partial file that has had no ASSIGNED entry.
	order *pb.DownloadOrder
	// received is the length of the partial file before the range in flight.
	received int64
	fetch    fetch
	queued   bool
	// verifying means that a Verify is in flight; verifyingLocal, of a local file.
	verifying, verifyingLocal bool
	triedLocalFile            bool
	// untrusted means that some bytes come from a peer or an earlier process, so a
	// wrong hash does not prove that the object is at fault.
	untrusted bool
	restarted bool

	fromPeer bool
	// peerFailureCount selects the peer.
	peerFailureCount int
	// roundCount is the number of times that every source has failed, and
	// timeoutCount the number of timeouts, since the last successful range.
	roundCount, timeoutCount int
	retryAt                  time.Duration
	lastError                string
	// originResult is the last failure of the origin.
	originResult FetchResult
	failure      *pb.DownloadFailure
}

// fetch is a range in flight.
type fetch struct {
	active, timedOut bool
	length, received int64
	requestedAt      time.Duration
	// firstByteDelay is at least a round trip. Until a byte has arrived, it is that
	// of the origin's previous range, or zero if unknown.
	firstByteDelay time.Duration
	// deadline is Never once the range is cancelled.
	deadline time.Duration
}

func (d *download) getReceived() int64 { return d.received + d.fetch.received }

// getOrigin returns the host, or the bucket, of the chunk's URL.
func (d *download) getOrigin() string {
	_, location, _ := strings.Cut(d.order.GetChunk().GetUrl(), "://")
	host, _, _ := strings.Cut(location, "/")
	return host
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
	// The order is the sort key of the queue.
	c.setQueued(d, false)
	if d.order.GetNumber() != order.Number {
		// The entry has left ASSIGNED in an assignment that this worker skipped.
		d.failure, d.restarted = nil, false
	}
	d.order = order
}

func (c *Core) getFetchTimeout(d *download) time.Duration {
	// A peer can wait two cycles for its own budget.
	return (c.settings.SilenceTimeout() + 2*c.settings.Cycle) << min(d.timeoutCount, 5)
}

func (c *Core) beginFetch(d *download, length int64, now time.Duration) {
	d.fetch = fetch{active: true, length: length, requestedAt: now, deadline: now + c.getFetchTimeout(d)}
	if !d.fromPeer {
		d.fetch.firstByteDelay = c.budget.originDelays[d.getOrigin()]
	}
	c.fetching = append(c.fetching, d)
	c.budget.downloads.outstanding += length
	c.output.Fetch(FetchRequest{
		Version: d.version, Order: d.order, Offset: d.received, Length: length,
		// The session spreads the workers that download one version over its holders.
		FromPeer: d.fromPeer, PeerIndex: int((c.session.id+d.version)%(1<<20)) + d.peerFailureCount,
	})
}

func (c *Core) cancelFetch(d *download) {
	if d.fetch.active && d.fetch.deadline != timeline.Never {
		d.fetch.deadline = timeline.Never
		c.output.CancelFetch(d.version)
	}
}

func (c *Core) cancelHungFetches(now time.Duration) {
	for _, d := range c.fetching {
		if now >= d.fetch.deadline {
			d.fetch.timedOut = true
			c.cancelFetch(d)
		}
	}
}

// FetchProgressed says that the version's Fetch has appended received bytes in
// total. Those bytes leave the budget one cycle from now, not from the end of the
// range, which matters when a range takes more than a small part of a cycle.
func (c *Core) FetchProgressed(version uint64, received int64, now time.Duration) {
	d := c.downloads[version]
	if d == nil || !d.fetch.active || received <= d.fetch.received {
		return
	}
	c.recordReceived(d, received, now)
	if d.fetch.deadline != timeline.Never {
		d.fetch.deadline = now + c.getFetchTimeout(d)
	}
	c.scheduleDownloads(now)
}

func (c *Core) recordReceived(d *download, received int64, now time.Duration) {
	added := max(0, min(received, d.fetch.length)-d.fetch.received)
	if added > 0 && d.fetch.received == 0 {
		d.fetch.firstByteDelay = max(1, now-d.fetch.requestedAt)
		if !d.fromPeer {
			c.budget.recordOriginDelay(d.getOrigin(), d.fetch.firstByteDelay)
		}
	}
	d.fetch.received += added
	c.session.receivedBytes += added
	c.budget.downloads.settle(added, c.settings.Cycle, now)
}

// FetchFinished answers Output.Fetch.
func (c *Core) FetchFinished(version uint64, result FetchResult, now time.Duration) {
	d := c.downloads[version]
	if d == nil || !d.fetch.active {
		return
	}
	c.recordReceived(d, result.Received, now)
	finished := d.fetch
	if unread := finished.length - finished.received; result.Rejected {
		c.budget.downloads.outstanding -= unread
	} else {
		c.budget.downloads.settle(unread, c.settings.Cycle, c.estimateLastArrival(d, result, now))
	}
	d.fetch = fetch{}
	c.fetching = removeDownload(c.fetching, d)
	d.received += finished.received
	d.untrusted = d.untrusted || d.fromPeer && finished.received > 0

	switch {
	case result.Fault == FaultDisk:
		d.fail(pb.FailureKind_FAILURE_KIND_DISK, result.Message)
	case result.Fault == FaultNone:
		d.roundCount, d.timeoutCount, d.lastError = 0, 0, ""
	case finished.timedOut:
		message := "no data for " + c.getFetchTimeout(d).String()
		d.timeoutCount++
		c.switchSource(d, FetchResult{Fault: FaultTransient, Message: message}, now)
	case finished.deadline != timeline.Never:
		c.switchSource(d, result, now)
	}
	held := c.replicas[version]
	if held.state == stateAssigned && d.failure == nil && d.received == d.order.Chunk.Size {
		c.beginVerify(d, false)
	} else {
		c.reconcile(version, held)
	}
	c.finishEvent(now)
}

// estimateLastArrival returns until when the unread bytes of an interrupted range
// can arrive: the source sends until it sees the close, so for one round trip.
func (c *Core) estimateLastArrival(d *download, result FetchResult, now time.Duration) time.Duration {
	roundTrip := d.fetch.firstByteDelay
	switch {
	case d.fetch.received > 0:
	case result.Fault == FaultDisk:
		// The response has only just begun.
		roundTrip = now - d.fetch.requestedAt
	case roundTrip == 0 && d.fetch.deadline == timeline.Never && !d.fetch.timedOut:
		// Only the timeout of a range bounds an unknown round trip.
		roundTrip = c.getFetchTimeout(d)
	}
	return now + max(c.settings.Cycle, roundTrip)
}

// switchSource handles a failed range. A round tries the origin and then a few
// peers without delay, and ends with a backoff.
func (c *Core) switchSource(d *download, result FetchResult, now time.Duration) {
	if !d.fromPeer {
		d.fromPeer, d.originResult, d.lastError = true, result, truncateMessage(result.Message)
		return
	}
	if result.Fault == FaultNoPeer && d.originResult.Fault == FaultObject {
		d.fail(pb.FailureKind_FAILURE_KIND_OBJECT, d.originResult.Message)
		d.fromPeer = false
		return
	}
	d.lastError = truncateMessage(d.originResult.Message + "; from a peer: " + result.Message)
	d.peerFailureCount++
	if result.Fault == FaultNoPeer || d.peerFailureCount%peersPerRound == 0 {
		backoff := min(c.settings.Cycle/4<<min(d.roundCount, 10), 2*c.settings.HeartbeatInterval)
		d.fromPeer, d.retryAt = false, now+d.originResult.RetryAfter+c.addJitter(backoff)+1
		d.roundCount++
	}
}

func (c *Core) beginVerify(d *download, local bool) {
	d.verifying, d.verifyingLocal = true, local
	d.triedLocalFile = d.triedLocalFile || local
	c.verifying = append(c.verifying, d)
	c.reconcile(d.version, c.replicas[d.version])
	c.output.Verify(VerifyRequest{Version: d.version, Order: d.order, Local: local})
}

// VerifyFinished answers Output.Verify. The fault is FaultNone, FaultObject or FaultDisk.
func (c *Core) VerifyFinished(version uint64, fault Fault, message string, now time.Duration) {
	d := c.downloads[version]
	if d == nil || !d.verifying {
		return
	}
	d.verifying = false
	c.verifying = removeDownload(c.verifying, d)
	held := c.replicas[version]
	switch {
	case fault == FaultNone:
		held.file, held.fingerprint = fileComplete, nodeprotocol.ComputeFingerprint(d.order.Chunk.Sha256)
	case d.verifyingLocal:
		// The download starts, or the reservation is released.
	case fault == FaultDisk:
		d.fail(pb.FailureKind_FAILURE_KIND_DISK, message)
	case d.untrusted && !d.restarted:
		// Damaged bytes can also appear as invalid rows.
		d.restarted, d.fromPeer = true, false
		d.peerFailureCount++
	default:
		d.fail(pb.FailureKind_FAILURE_KIND_OBJECT, message)
	}
	if fault != FaultNone {
		c.beginDelete(version, &held, DeletePartial)
	}
	c.reconcile(version, held)
	c.finishEvent(now)
}
