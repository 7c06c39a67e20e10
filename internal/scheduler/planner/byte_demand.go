package planner

import (
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file converts bytes and refusals into the reads per second that need as many replicas
// (journal/replicas-by-bytes.md).

const (
	// replicaUplinkShare is the share of a holder's uplink that one version should take.
	replicaUplinkShare = 0.6
	// From minRefusedShare of the reads on, the holders send all that they can. A refused read may succeed
	// later, so the demand is estimated from at most maxRefusedShare.
	minRefusedShare, maxRefusedShare = 0.1, 0.6
	// One gateway's bytes count for at most maxGatewayFactor times the others'. One client's download or
	// scan ends before a new replica would help, and a crowd at one gateway is served from its cache.
	maxGatewayFactor = 3
	// Bytes multiply the serving replicas by at most maxReplicaGrowth at a time, because a crowd that fills the
	// gateways' caches may end before the first copies do.
	maxReplicaGrowth = 3
)

// byteLoad sums the reports of one version and its parts. Its rates are per second.
type byteLoad struct{ byteRate, maxGatewayByteRate, refusalRate float64 }

// addByteDemand follows sumReadRates.
func (h *hotReplicas) addByteDemand(replicaLoad float64) {
	measuredUplinks := map[uint64]float64{}
	for id, load := range h.reads.byteLoads {
		byteRate := min(load.byteRate, (1+maxGatewayFactor)*(load.byteRate-load.maxGatewayByteRate))
		version := h.State.Version(id)
		if byteRate <= 0 || version.IsZero() || version.Phase() != catalog.Visible {
			continue
		}
		refusedShare := min(load.refusalRate/max(h.reads.rates[id], 1), maxRefusedShare)
		uplink, servingCount := h.measuredUplinks[id], float64(max(CountServingReplicas(version), 1))
		if refusedShare >= minRefusedShare {
			// A report that precedes the newest replicas gives too low a value, so the highest one stays.
			uplink = max(uplink, load.byteRate/servingCount)
		}
		if uplink > 0 {
			measuredUplinks[id] = uplink
		} else {
			uplink = getMeanUploadLimit(version)
		}
		if uplink > 0 {
			needed := min(byteRate/(1-refusedShare)/(replicaUplinkShare*uplink), maxReplicaGrowth*servingCount)
			h.raiseReadRate(version, needed*replicaLoad)
		}
	}
	h.measuredUplinks = measuredUplinks
}

// raiseReadRate raises the rates of the version's parts in proportion.
func (h *hotReplicas) raiseReadRate(version placement.Version, rate float64) {
	rates := h.reads.rates
	previous := rates[version.ID()]
	if rate <= previous {
		return
	}
	rates[version.ID()] = rate
	for _, part := range version.Parts() {
		if partRate, isRead := rates[part.ID()]; isRead {
			rates[part.ID()] = rate * min(partRate/max(previous, 1), 1)
		}
	}
}

// getMeanUploadLimit returns that of the holders of the version, or of its first part, or zero.
func getMeanUploadLimit(version placement.Version) float64 {
	if parts := version.Parts(); len(parts) > 0 {
		version = parts[0]
	}
	var sum, count float64
	for replica := range version.Replicas() {
		if limit := replica.Worker().Spec().GetUploadLimit(); limit > 0 {
			sum, count = sum+limit, count+1
		}
	}
	return sum / max(count, 1)
}

// passDemandToAppends gives a new last chunk the rate of the one before it, until reports can show its own.
// Its publication does not wait for those replicas.
func (h *hotReplicas) passDemandToAppends(busyIDs []uint64) (appendedIDs []uint64) {
	for _, id := range busyIDs {
		version := h.State.Version(id)
		if version.IsZero() || version.Phase() != catalog.Visible || version.IsPart() {
			continue
		}
		_, last := version.Dataset().FindOuterVersions()
		isNewAppend := !last.IsZero() && last.Start() == version.End() && last.ID() > id &&
			h.State.GetCommitAge(last.VisibleFrom()) < h.Settings.SilenceTimeout()
		if isNewAppend && h.reads.rates[last.ID()] < h.reads.rates[id] {
			h.reads.rates[last.ID()], appendedIDs = h.reads.rates[id], append(appendedIDs, last.ID())
		}
	}
	return appendedIDs
}

// reviewBusyPart lets a part get the extra replicas that its version has gained since the part was placed.
func (h *hotReplicas) reviewBusyPart(part placement.Version) {
	if part.CountEligible(placement.Listed)+part.CountEligible(placement.Assigned) < getTarget(part) {
		h.tasks.MarkVersion(part)
	}
}

// isBusy reports whether the reads of the version need more replicas than its floor.
func (t *taskTable) isBusy(version placement.Version) bool {
	return t.reads.rates[version.ID()] > float64(version.Floor())*t.fleet.GetReplicaLoad()
}

// areReadsRefused reports whether the holders of the version, or of its chunk's parts, send all that they can. A copy
// from them would be slow, and would take half of what they have for reads.
func (t *taskTable) areReadsRefused(version placement.Version) bool {
	if version.IsPart() && version.IsLive() {
		version = version.Parent()
	}
	return t.reads.byteLoads[version.ID()].refusalRate >= 1
}

// getExtraReason lets a busy part overtake the join of its version, which takes many times as long.
func (t *taskTable) getExtraReason(version placement.Version) pb.Reason {
	if version.IsPart() && t.isBusy(version) {
		return priority.SmallChange
	}
	return priority.Hot
}
