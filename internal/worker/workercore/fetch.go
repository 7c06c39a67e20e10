package workercore

import (
	"cmp"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
)

// fetch is a range in flight.
type fetch struct {
	download  *download
	sourceKey sourceKey
	// part is nil unless the range comes from a holder of a part.
	part *joinedPart
	// attempt is the download's source.attempt, or part.failureCount, at the time of the request.
	attempt                  int
	offset, length, received int64
	// overhead is the budget that is reserved for the range's proof, and errorReserve that for an error response above both.
	overhead, errorReserve int64
	requestedAt            time.Duration
	// firstByteDelay is at least a round trip. Until a byte has arrived, it is the
	// source's lowest response delay, or zero if that is unknown.
	firstByteDelay time.Duration
	// deadline is Never once the range is cancelled.
	deadline time.Duration
	// hasFixedDeadline means that progress does not extend the deadline.
	hasFixedDeadline     bool
	isFromPeer, timedOut bool
}

func (f *fetch) isCancelled() bool { return f.deadline == timeline.Never }

func (f *fetch) getPeerVersion() uint64 {
	if f.part != nil {
		return f.part.Version
	}
	return f.download.version
}

func (c *Core) formatTimeout(f *fetch) string {
	return "a range timed out after " + c.getFetchTimeout(f).String()
}

// getFetchTimeout returns how long f may go without a byte or, with a fixed deadline, take.
func (c *Core) getFetchTimeout(f *fetch) time.Duration {
	const maxDoublings = 5
	if f.hasFixedDeadline {
		return c.getSlowTimeout()
	}
	return c.getSilenceTimeout() << min(f.download.retries.timeoutCount, maxDoublings)
}

// getSilenceTimeout includes the two cycles that a peer can wait for its own budget.
func (c *Core) getSilenceTimeout() time.Duration {
	return 2*c.settings.Cycle + c.settings.SilenceTimeout()
}

func (c *Core) beginFetch(d *download, length, overhead, errorReserve int64, now time.Duration) {
	f := &fetch{
		download: d, attempt: d.source.attempt, offset: d.getNextExtent().start, length: length, overhead: overhead, errorReserve: errorReserve,
		requestedAt: now, firstByteDelay: c.getDelays(d).lowestResponse, isFromPeer: d.isFromPeer(), sourceKey: d.getSourceKey(),
	}
	request := FetchRequest{Version: d.version, Order: d.order, Offset: f.offset, Length: length, Source: d.getTransferSource(), Copy: d.getPeerCopy()}
	if f.isFromPeer {
		request.Peer, request.peerFailureCount, request.Proven = d.source.plannedPeer, d.retries.peerFailureCount+d.retries.slowPeerCount, c.isProven(d)
		if f.part = d.getNextPart(); f.part != nil {
			request.Peer, request.peerFailureCount, f.attempt = nil, f.part.failureCount, f.part.failureCount
		}
		request.site, request.session = c.spec.Site, c.session.id
		// The origin has not been tried yet, so a slow peer is worth leaving.
		f.hasFixedDeadline = request.Peer != nil || f.part != nil
	}
	f.deadline = now + c.getFetchTimeout(f)
	d.takeBytes(length)
	c.recordRequest(f.sourceKey, now)
	d.fetches, c.fetches = append(d.fetches, f), append(c.fetches, f)
	c.budget.downloads.outstanding += length + overhead + errorReserve
	c.output.Fetch(request)
}

func (c *Core) cancelFetches(d *download) {
	hasRunningFetch := false
	for _, f := range d.fetches {
		hasRunningFetch = hasRunningFetch || !f.isCancelled()
		f.deadline = timeline.Never
	}
	if hasRunningFetch {
		c.forgetDelays(d)
		c.output.CancelFetch(d.version)
	}
}

func (c *Core) cancelHungFetches(now time.Duration) {
	for _, f := range c.fetches {
		if now >= f.deadline {
			f.timedOut = true
			c.cancelFetches(f.download)
		}
	}
}

func (c *Core) findFetch(version uint64, offset int64) *fetch {
	for _, f := range c.fetches {
		if f.download.version == version && f.offset == offset {
			return f
		}
	}
	return nil
}

// RangeProgressed says that the Fetch at offset has stored received bytes in total.
// Those bytes leave the budget one cycle from now, not from the end of the range.
func (c *Core) RangeProgressed(version uint64, offset, received int64, now time.Duration) {
	f := c.findFetch(version, offset)
	if f == nil || received <= f.received {
		return
	}
	c.recordReceived(f, received, now)
	if !f.isCancelled() && !f.hasFixedDeadline {
		f.deadline = now + c.getFetchTimeout(f)
	}
	c.scheduleDownloads(now)
}

func (c *Core) recordReceived(f *fetch, received int64, now time.Duration) {
	added := min(received, f.length) - f.received
	if added <= 0 {
		return
	}
	if f.received == 0 {
		f.firstByteDelay = max(1, now-f.requestedAt)
	}
	f.received += added
	f.download.received += added
	f.download.untrusted = f.download.untrusted || f.isFromPeer
	c.session.receivedBytes += added
	c.budget.downloads.settle(added, c.getBucketWidth(), now)
}

// RangeFinished answers the Output.Fetch at offset.
func (c *Core) RangeFinished(version uint64, offset int64, result FetchResult, now time.Duration) {
	f := c.findFetch(version, offset)
	if f == nil {
		return
	}
	d := f.download
	c.recordReceived(f, result.Received, now)
	c.settleRemainder(f, result, now)
	c.chargeErrorResponse(f, result, now)
	d.fetches, c.fetches = removeElement(d.fetches, f), removeElement(c.fetches, f)
	d.returnBytes(extent{f.offset + f.received, f.offset + f.length})
	if result.Fault == FaultInvalidProof {
		c.recordPeerFault(result.PeerID, f.getPeerVersion(), now)
	}
	if result.IsThrottled {
		c.recordThrottling(f, now)
	}
	if result.Fault != FaultNone {
		c.forgetDelays(d)
	}
	if f.part != nil {
		c.judgeHolder(f, result, now)
	} else if f.attempt == d.source.attempt {
		c.judgeSource(f, result, now)
	}
	c.reconcile(version, c.replicas[version])
	if d.awaitsPatch {
		c.supplyPatch(d, now)
	} else if d.queued && (d.isTransferComplete() || c.canBuildEarly(d)) {
		c.beginVerify(d, now)
	}
	c.finishEvent(now)
}

func (d *download) isTransferComplete() bool {
	return len(d.fetches) == 0 && d.received == d.getTransferSize()
}

func (c *Core) judgeSource(f *fetch, result FetchResult, now time.Duration) {
	d := f.download
	switch {
	case result.Fault == FaultNone:
		c.recordDelay(d, result)
		d.source.needsProbe = false
		c.recordSuccess(f, now)
	case f.timedOut:
		message := c.formatTimeout(f)
		if !f.hasFixedDeadline {
			d.retries.timeoutCount++
		}
		c.switchSource(d, FetchResult{Fault: FaultTransient, Message: message}, now)
	case !f.isCancelled():
		c.switchSource(d, result, now)
	}
}

func (c *Core) recordSuccess(f *fetch, now time.Duration) {
	if !c.isOverdue(f, now) {
		delete(c.slowUntil, f.sourceKey)
	}
	d := f.download
	d.lastError, d.retries.backoffCount, d.retries.timeoutCount = "", 0, 0
}

// settleRemainder charges the part of a finished range that recordReceived has not.
func (c *Core) settleRemainder(f *fetch, result FetchResult, now time.Duration) {
	remainder := f.length - f.received + f.overhead
	switch {
	case result.Rejected:
		c.budget.downloads.outstanding -= remainder
	case f.received == f.length:
		c.budget.downloads.settle(remainder, c.getBucketWidth(), now)
	default:
		c.budget.downloads.settle(remainder, c.getBucketWidth(), c.estimateLastArrival(f, result, now))
	}
}

// estimateLastArrival returns until when the unread bytes of an interrupted range
// can arrive: the source sends until it sees the close, so for one round trip.
func (c *Core) estimateLastArrival(f *fetch, result FetchResult, now time.Duration) time.Duration {
	roundTrip := f.firstByteDelay
	switch {
	case f.received > 0:
	case result.Fault == FaultDisk || result.Fault == FaultInvalidProof:
		// The response has only just begun.
		roundTrip = now - f.requestedAt
	case f.isCancelled() && !f.timedOut && now < f.requestedAt+c.getSilenceTimeout():
		// Only the timeout of a range bounds an unknown round trip.
		roundTrip = cmp.Or(roundTrip, c.getSilenceTimeout())
	}
	return now + max(c.settings.Cycle, roundTrip)
}
