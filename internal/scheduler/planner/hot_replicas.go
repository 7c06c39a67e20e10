package planner

import (
	"math"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/planning"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// The extras shrink only after the need has stayed below shrinkShare of the
	// replicas for coolingDelays times repair_delay.
	shrinkShare      = 0.6
	coolingDelays    = 5
	maxExtraReplicas = 1000
	// maxReportedVersions limits what is kept of one gateway's report.
	maxReportedVersions = 64
)

// hotReplicas sizes the extra replicas of the versions that are read most.
type hotReplicas struct {
	*planning.Context
	fleet   *fleet.Fleet
	reads   *readRates
	tasks   *taskTable
	changes *changeTracker
	// reviewSites takes a version whose quota at a site may have changed.
	reviewSites func(placement.Version)

	// tracked holds the versions with extra replicas, by ID.
	tracked     btree.Map[uint64, *hotVersion]
	evaluatedAt time.Duration
	// measuredUplinks holds the bytes per second of one replica, for the versions in use whose holders have refused reads.
	measuredUplinks map[uint64]float64
	// spaceAboveFloors is as of evaluatedAt, and unusedBytes the part of it into which extras may still grow.
	spaceAboveFloors, unusedBytes int64
	claim                         spaceClaim
	extraReduction                extraReduction
}

type hotVersion struct {
	version placement.Version
	// NeededAt is when the load last justified its extra replicas.
	neededAt time.Duration
	// shrunkAt is when they were last reduced to its load.
	shrunkAt time.Duration
	// predecessors pass NeededAt on to it while it is pending.
	predecessors []*hotVersion
}

// inheritNeed keeps a correction from restarting the time after which the extras shrink.
func (v *hotVersion) inheritNeed(now time.Duration) {
	if len(v.predecessors) == 0 && v.version.Phase() == catalog.Pending {
		v.neededAt = now
	}
	for _, predecessor := range v.predecessors {
		v.neededAt = max(v.neededAt, predecessor.neededAt)
	}
	if v.version.Phase() != catalog.Pending {
		v.predecessors = nil
	}
}

func (h *hotReplicas) trackSuccessor(added, removed placement.Version) {
	predecessor, found := h.tracked.Get(removed.ID())
	if !found {
		return
	}
	successor, found := h.tracked.Get(added.ID())
	if !found {
		successor = &hotVersion{version: added}
		h.tracked.Set(added.ID(), successor)
	}
	successor.predecessors = append(successor.predecessors, predecessor)
}

func (h *hotReplicas) track(version placement.Version, now time.Duration) {
	if version.ExtraReplicas() == 0 {
		return
	}
	if _, found := h.tracked.Get(version.ID()); !found {
		h.tracked.Set(version.ID(), &hotVersion{version: version, neededAt: now})
	}
}

// adjustExtraReplicas compares read rates with replica counts, twice a heartbeat.
func (h *hotReplicas) adjustExtraReplicas() {
	if h.Now-h.evaluatedAt < h.Settings.HeartbeatInterval/2 {
		return
	}
	h.evaluatedAt = h.Now
	h.reads.sumReadRates()
	h.reviewReadReplacedVersions()
	if h.limitExtraSpace() {
		return
	}
	replicaLoad := h.fleet.GetReplicaLoad()
	h.addByteDemand(replicaLoad)
	var busyIDs []uint64
	for id, rate := range h.reads.rates {
		if rate > replicaLoad/2 {
			busyIDs = append(busyIDs, id)
		}
	}
	busyIDs = append(busyIDs, h.passDemandToAppends(busyIDs)...)
	slices.Sort(busyIDs)
	busyIDs = slices.Compact(busyIDs)
	h.updateHotQuotas(busyIDs)
	for _, id := range busyIDs {
		version := h.State.Version(id)
		if version.IsZero() || version.Phase() != catalog.Visible {
			continue
		}
		if version.IsPart() {
			h.reviewBusyPart(version)
			continue
		}
		if needed := h.reads.rates[id] / replicaLoad; needed > float64(getTarget(version)) || h.sumHotQuotas(version) > getTarget(version) {
			h.resizeExtras(version, needed)
		}
	}
	for _, tracked := range h.tracked.Values() {
		version := tracked.version
		tracked.inheritNeed(h.Now)
		switch needed := h.reads.rates[version.ID()] / replicaLoad; {
		case !version.IsLive() || version.ExtraReplicas() == 0:
			h.tracked.Delete(version.ID())
		case version.Phase() == catalog.Pending:
			// Its predecessors have the reads.
		case needed >= shrinkShare*float64(getTarget(version)):
			tracked.neededAt = h.Now
		case h.Now-max(tracked.neededAt, tracked.shrunkAt) > coolingDelays*h.Settings.RepairDelay:
			tracked.shrunkAt = h.Now
			h.resizeExtras(version, needed)
		}
	}
}

// resizeExtras sets the extra replicas for a load that needs this many replicas in all.
func (h *hotReplicas) resizeExtras(version placement.Version, needed float64) {
	target := int(min(math.Ceil(needed), float64(h.fleet.Members.Len())))
	target = max(target, h.sumHotQuotas(version))
	fittingCount := int64(version.ExtraReplicas()) + h.unusedBytes/max(h.fleet.GetCharge(version), 1)
	if extra := min(int64(max(target-version.Floor(), 0)), maxExtraReplicas, fittingCount); extra != int64(version.ExtraReplicas()) {
		h.unusedBytes -= (extra - int64(version.ExtraReplicas())) * h.fleet.GetCharge(version)
		h.Step.Add(&pb.Operation{Kind: placement.OpSetExtraReplicas, Version: version.ID(), Amount: extra})
	}
}
