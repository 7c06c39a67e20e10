package planner

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Extra replicas get at most half of the space that the floors leave, and less while a waiting
// change needs more than the other half. So they shrink with the fleet, and yield to changes.

// spaceClaim is the largest need among the waiting changes that would fit without extra replicas.
type spaceClaim struct {
	byteCount int64
	expiresAt time.Duration
}

// getSpaceAboveFloors returns the capacity that neither the visible floors nor the headroom of repairs need.
func (h *hotReplicas) getSpaceAboveFloors() int64 {
	space := h.fleet.Capacity - h.fleet.GetHeadroom(false)
	for dataset := range h.State.Datasets() {
		space -= h.estimateVisibleCharge(dataset) * int64(dataset.Replicas())
	}
	return space
}

// getClaimedBytes returns the part of spaceAboveFloors that the change needs.
func (t *changeTracker) getClaimedBytes(change placement.Change) int64 {
	return t.getFootprint(change) + t.getHeadroom(change) - t.fleet.GetHeadroom(false)
}

// claimExtraSpace is called at each postponement of the change.
func (h *hotReplicas) claimExtraSpace(change placement.Change) {
	byteCount := h.changes.getClaimedBytes(change)
	if byteCount <= h.spaceAboveFloors && (byteCount >= h.claim.byteCount || h.Now >= h.claim.expiresAt) {
		h.claim = spaceClaim{byteCount, h.Now + 2*h.Settings.SilenceTimeout() + 2*h.Settings.Cycle}
	}
}

// limitExtraSpace sets unusedBytes. If that is negative, it shrinks all extras in proportion, and returns true.
func (h *hotReplicas) limitExtraSpace() bool {
	h.spaceAboveFloors = h.getSpaceAboveFloors()
	limit := h.spaceAboveFloors / 2
	if h.Now < h.claim.expiresAt {
		limit = min(limit, h.spaceAboveFloors-h.claim.byteCount)
	}
	if h.Now < h.extraReduction.expiresAt {
		limit = min(limit, h.extraReduction.limitBytes)
	}
	limit = max(limit, 0)
	var visible []placement.Version
	var usedBytes int64
	for _, tracked := range h.tracked.Values() {
		if version := tracked.version; version.Phase() == catalog.Visible && version.ExtraReplicas() > 0 {
			visible, usedBytes = append(visible, version), usedBytes+h.fleet.GetCharge(version)*int64(version.ExtraReplicas())
		}
	}
	h.extraReduction.usedBytes, h.extraReduction.bytesByNode = usedBytes, nil
	if h.unusedBytes = limit - usedBytes; h.unusedBytes >= 0 {
		return false
	}
	for _, version := range visible {
		extraCount := int64(float64(version.ExtraReplicas()) * float64(limit) / float64(usedBytes))
		h.Step.Add(&pb.Operation{Kind: placement.OpSetExtraReplicas, Version: version.ID(), Amount: extraCount})
	}
	return true
}

// inheritExtras lets a correction to a hot chunk place its extra replicas along with its floor, whose
// space must be reserved already. Pending extras never shrink, so it gets none if they need over half of
// the spare space, or if an earlier start had some, which may have caused its suspension.
func (h *hotReplicas) inheritExtras(current *changeTask) {
	change, extras := current.change, map[placement.Version]int{}
	var extraBytes int64
	for _, removed := range change.Removes() {
		extraCount := int(removed.ExtraReplicas())
		if extraCount == 0 {
			continue
		}
		successors := placement.FindOverlapping(change.Adds(), removed.Start(), removed.End())
		for _, added := range successors {
			h.trackSuccessor(added, removed)
			count := (extraCount + len(successors) - 1) / len(successors)
			extras[added] += count
			extraBytes += int64(count) * h.fleet.GetCharge(added)
		}
	}
	current.hadExtras = current.hadExtras || slices.ContainsFunc(change.Adds(), func(added placement.Version) bool { return added.ExtraReplicas() > 0 })
	if len(extras) == 0 || current.hadExtras || extraBytes > h.changes.getSpareBytes(change.IsBulk())/2 {
		extras = nil
	}
	current.inheritedExtras = extras
	for _, added := range change.Adds() {
		if extras[added] != int(added.ExtraReplicas()) {
			h.Step.Add(&pb.Operation{Kind: placement.OpSetExtraReplicas, Version: added.ID(), Amount: int64(extras[added])})
		}
	}
}

// estimateVisibleCharge adds the mean overhead of the listed replicas to each visible chunk.
func (h *hotReplicas) estimateVisibleCharge(dataset placement.Dataset) int64 {
	totals := h.State.Totals()
	overhead := (totals.Charges[placement.Listed] - totals.Bytes[placement.Listed]) / max(totals.Count[placement.Listed], 1)
	return dataset.VisibleBytes() + overhead*dataset.VisibleChunks()
}
