package sim

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file has the objects that travel with their submission, and the schedulers' caches of them.

const (
	// cacheLifetime stands for the limit on a cache's bytes.
	cacheLifetime = 10 * time.Second
	// linkConnectionCount is that of package peers.
	linkConnectionCount = 8
)

// isInline reports whether `chunk put` would send the change's object with it.
func (p *publisher) isInline(change *trackedChange) bool {
	return p.s.isLoaded && !p.s.options.OmitsRoots && change.Reverted == nil && !change.IsEdit() &&
		len(change.Add) == 1 && change.Add[0].Size <= nodeprotocol.MaxInlineObjectBytes
}

// getStoreLatency returns the time of a scheduler's small request to the origin.
func (p *schedulerProcess) getStoreLatency() time.Duration {
	return p.s.getRoundTrip(p.site, scenario.OriginSite) + p.s.scenario.OriginFirstByte
}

// storeInlineObject sends chunk to the schedulers that are far from the origin, and returns the time of the leader's PUT.
func (p *schedulerProcess) storeInlineObject(chunk *pb.ChunkSpec) time.Duration {
	s := p.s
	for _, host := range s.log.listVoters() {
		receiver := host.process
		if receiver.getStoreLatency() < nodeprotocol.MinCachedStoreLatency {
			continue
		}
		arrivesAt := s.now
		if receiver != p {
			arrivesAt += p.uplink.bulk.reserve(chunk.GetSize(), schedulerLinkRate, s.now) + s.getLatency(p.site, host.site)
			for window, sent := int64(linkConnectionCount*initialWindow), int64(0); sent+window < chunk.GetSize(); window, sent = 2*window, sent+window {
				arrivesAt += s.getRoundTrip(p.site, host.site)
			}
		}
		if receiver.cachedObjects == nil {
			receiver.cachedObjects = map[string]time.Duration{}
		}
		receiver.cachedObjects[chunk.GetUrl()] = arrivesAt
		s.runAfter(cacheLifetime, func() { delete(receiver.cachedObjects, chunk.GetUrl()) })
	}
	return p.getStoreLatency()
}

// startCachedRange reports whether the worker's scheduler serves the range, over the stream's connection.
func (t *transfer) startCachedRange() bool {
	p := t.process
	if t.request.Source != pb.TransferSource_TRANSFER_SOURCE_ORIGIN || p.stream == nil || p.s.now < p.stream.openedAt+p.s.settings.Cycle {
		return false
	}
	scheduler := p.stream.scheduler
	arrivesAt, isCached := scheduler.cachedObjects[t.request.Order.Chunk.Url]
	if !isCached || scheduler.hasCrashed || scheduler.isPaused() || p.isPartitionedFrom(scheduler.host) {
		return false
	}
	t.isFromScheduler, t.sentAt, t.connectionCount, t.window = true, p.s.now, 1, initialWindow
	t.roundTrip = p.s.drawRoundTrip(p.site, scheduler.site)
	t.responseDelay = max(t.roundTrip, arrivesAt-p.s.now+t.roundTrip/2)
	p.s.schedule(t.sentAt+t.responseDelay, nil, t, nil)
	return true
}
