package planner

import (
	"math"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// replicaLoadShare is the share of a worker's query capacity that one replica
	// should take, and hotLoadShare the share for all of its hot replicas.
	replicaLoadShare = 0.3
	hotLoadShare     = 0.5
	// growthMargin places more extras than needed, so that noise does not add them one by one.
	growthMargin = 1.15
	// The extras shrink only after the need has stayed below shrinkShare of the
	// replicas for coolingDelays times repair_delay.
	shrinkShare      = 0.6
	coolingDelays    = 5
	maxExtraReplicas = 1000
	// maxReportedVersions limits what is kept of one gateway's report.
	maxReportedVersions = 64
)

// hotspots sums the read rates that gateways report, to size extra replicas.
type hotspots struct {
	// samples holds each gateway's latest report, by name.
	samples btree.Map[string, readSample]
	// tracked holds the versions with extra replicas, by ID.
	tracked btree.Map[uint64, *hotVersion]
	// loaded holds the nodes that had a hot load at the last evaluation.
	loaded      []*node
	rates       map[uint64]float64
	evaluatedAt time.Duration
	// unservedAt holds when a gateway last reported each version as unserved.
	unservedAt map[uint64]time.Duration
	// readReplacedIDs holds the replaced versions of rates and unservedAt, as of evaluatedAt.
	readReplacedIDs map[uint64]bool
	// spaceAboveFloors is as of evaluatedAt, and unusedBytes the part of it into which extras may still grow.
	spaceAboveFloors, unusedBytes int64
	claim                         spaceClaim
}

type readSample struct {
	site       string
	rates      []readRate
	receivedAt time.Duration
}

type readRate struct {
	version   uint64
	perSecond float64
}

type hotVersion struct {
	version placement.Version
	// neededAt is when the load last justified its extra replicas.
	neededAt time.Duration
	// shrunkAt is when they were last reduced to its load.
	shrunkAt time.Duration
	// predecessors pass neededAt on to it while it is pending.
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

func (h *hotspots) trackSuccessor(added, removed placement.Version) {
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

func newHotspots() hotspots {
	return hotspots{rates: map[uint64]float64{}, unservedAt: map[uint64]time.Duration{}, readReplacedIDs: map[uint64]bool{}}
}

func (h *hotspots) track(version placement.Version, now time.Duration) {
	if version.ExtraReplicas() == 0 {
		return
	}
	if _, found := h.tracked.Get(version.ID()); !found {
		h.tracked.Set(version.ID(), &hotVersion{version: version, neededAt: now})
	}
}

// ObserveReads takes a gateway's report of its most read and its unserved versions.
func (p *Planner) ObserveReads(report *pb.GatewayReport, now time.Duration) {
	p.observeUnservedVersions(report.GetUnservedVersions(), now)
	window, reads := report.GetHotWindow().AsDuration(), report.GetHotVersions()
	if window <= 0 {
		return
	}
	previous, _ := p.hotspots.samples.Get(report.GetName())
	rates := previous.rates[:0]
	reads = reads[:min(len(reads), maxReportedVersions)]
	for _, entry := range reads {
		rates = append(rates, readRate{entry.GetVersion(), float64(entry.GetReadCount()) / window.Seconds()})
	}
	p.hotspots.samples.Set(report.GetName(), readSample{report.GetSite(), rates, now})
	p.now = now
	p.countSiteReads(report.GetSite(), reads)
}

// getReplicaLoad returns the reads per second that one replica should take.
func (p *Planner) getReplicaLoad() float64 {
	f := &p.fleet
	total := f.queryCapacity + float64(f.defaultedCount)*p.settings.WorkerQueryCapacity
	return max(replicaLoadShare*total/float64(max(f.members.Len(), 1)), math.SmallestNonzeroFloat32)
}

func (p *Planner) isHot(task *task) bool {
	return task.version.ExtraReplicas() > 0 || (task.change != nil && task.change.inheritedExtras[task.version] > 0)
}

func (p *Planner) hasQueryHeadroom(candidate *node) bool {
	capacity := candidate.entry.queryCapacity
	if capacity == 0 {
		capacity = p.settings.WorkerQueryCapacity
	}
	return candidate.hotLoad+p.getReplicaLoad() <= hotLoadShare*capacity
}

// adjustExtraReplicas compares read rates with replica counts, twice a heartbeat.
func (p *Planner) adjustExtraReplicas() {
	h := &p.hotspots
	if p.now-h.evaluatedAt < p.settings.HeartbeatInterval/2 {
		return
	}
	h.evaluatedAt = p.now
	p.sumReadRates()
	p.reviewReadReplacedVersions()
	if p.limitExtraSpace() {
		return
	}
	replicaLoad := p.getReplicaLoad()
	var busyIDs []uint64
	for id, rate := range h.rates {
		if rate > replicaLoad/2 {
			busyIDs = append(busyIDs, id)
		}
	}
	slices.Sort(busyIDs)
	p.updateHotQuotas(busyIDs)
	for _, current := range h.loaded {
		current.hotLoad = 0
	}
	h.loaded = h.loaded[:0]
	for _, id := range busyIDs {
		version := p.state.Version(id)
		if version.IsZero() || version.Phase() != catalog.Visible || version.IsPart() {
			continue
		}
		p.addHotLoad(version, h.rates[id]/float64(getTarget(version)))
		if needed := h.rates[id] / replicaLoad; needed > float64(getTarget(version)) || p.sumHotQuotas(version) > getTarget(version) {
			p.resizeExtras(version, needed)
		}
	}
	for _, tracked := range h.tracked.Values() {
		version := tracked.version
		tracked.inheritNeed(p.now)
		switch needed := h.rates[version.ID()] / replicaLoad; {
		case !version.IsLive() || version.ExtraReplicas() == 0:
			h.tracked.Delete(version.ID())
		case version.Phase() == catalog.Pending:
			p.addHotLoad(version, replicaLoad)
		case needed >= shrinkShare*float64(getTarget(version)):
			tracked.neededAt = p.now
		case p.now-max(tracked.neededAt, tracked.shrunkAt) > coolingDelays*p.settings.RepairDelay:
			tracked.shrunkAt = p.now
			p.resizeExtras(version, needed)
		}
	}
}

func (p *Planner) sumReadRates() {
	h := &p.hotspots
	clear(h.rates)
	var silent []string
	h.samples.Scan(func(name string, sample readSample) bool {
		if p.now-sample.receivedAt > 2*p.settings.SilenceTimeout() {
			silent = append(silent, name)
			return true
		}
		for _, rate := range sample.rates {
			h.rates[rate.version] += rate.perSecond
		}
		return true
	})
	for _, name := range silent {
		h.samples.Delete(name)
	}
}

func (p *Planner) addHotLoad(version placement.Version, load float64) {
	for replica := range version.Replicas() {
		if replica.State() == placement.Assigned || replica.State() == placement.Confirmed || replica.State() == placement.Listed {
			current := p.fleet.getNode(replica.Worker())
			current.hotLoad += load
			p.hotspots.loaded = append(p.hotspots.loaded, current)
		}
	}
}

// resizeExtras sets the extra replicas for a load that needs this many replicas in all.
func (p *Planner) resizeExtras(version placement.Version, needed float64) {
	target := int(min(math.Ceil(needed*growthMargin), float64(p.fleet.members.Len())))
	target = max(target, p.sumHotQuotas(version))
	fittingCount := int64(version.ExtraReplicas()) + p.hotspots.unusedBytes/max(p.getCharge(version), 1)
	if extra := min(int64(max(target-version.Floor(), 0)), maxExtraReplicas, fittingCount); extra != int64(version.ExtraReplicas()) {
		p.hotspots.unusedBytes -= (extra - int64(version.ExtraReplicas())) * p.getCharge(version)
		p.step.Add(&pb.Operation{Kind: placement.OpSetExtraReplicas, Version: version.ID(), Amount: extra})
	}
}
