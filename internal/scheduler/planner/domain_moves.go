package planner

import (
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/planning"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
)

const (
	// minSiteChecksPerStep is the number of replicas that a scan examines, twice a cycle. A
	// larger fleet examines one for every four workers.
	minSiteChecksPerStep = 256
	// maxSiteVisitsPerStep ends a step's search once most workers are busy.
	maxSiteVisitsPerStep = 10_000
)

// domainMover finds the chunks whose replicas are at the wrong sites or at one provider, as after
// a fleet gets labels or a lost site returns, and moves them at the lowest priority. It scans
// the replicas until one whole scan finds none.
type domainMover struct {
	*planning.Context
	fleet    *fleet.Fleet
	tasks    *taskTable
	changes  *changeTracker
	selector *selector
	balancer *balancer

	// candidates holds the versions whose replicas or quotas have changed. They go first.
	candidates btree.Map[uint64, placement.Version]
	// unscanned holds the rest of the current scan, which has reached the replica
	// nextIndex of its first worker.
	unscanned []fleet.IndexItem
	nextIndex int
	// hasMisplaced means that another scan must follow.
	hasMisplaced bool
	// changeCount sums those of the sites and the providers at the start of the scan.
	changeCount uint64
	nextRunAt   time.Duration
}

// addCandidate leaves the version to a scan if too many wait, as while moves are paused.
func (m *domainMover) addCandidate(version placement.Version) {
	const maxCandidates = 1 << 16
	if m.candidates.Len() >= maxCandidates {
		m.hasMisplaced = true
		return
	}
	m.candidates.Set(version.ID(), version)
}

func (m *domainMover) moveBetweenDomains() {
	f := m.fleet
	if !f.HasSites() && !f.HasProviders() || m.Now < m.nextRunAt {
		return
	}
	m.nextRunAt = m.Now + m.Settings.Cycle/2
	changeCount := f.Sites.ChangeCount + f.Providers.ChangeCount
	if len(m.unscanned) == 0 && (m.hasMisplaced || m.changeCount != changeCount) {
		m.unscanned, m.hasMisplaced, m.changeCount = f.Members.Items(), false, changeCount
	}
	m.VisitsLeft = min(m.VisitsLeft, maxSiteVisitsPerStep)
	for range max(minSiteChecksPerStep, f.Members.Len()/4) {
		if !m.CanContinue() {
			return
		}
		version := m.popVersion()
		if version.IsZero() {
			return
		}
		if version.Phase() != catalog.Visible || version.IsPart() {
			continue
		}
		if holders := listHolders(version); !m.improveSites(version, holders) {
			m.improveProviders(version, holders)
		}
	}
}

// popVersion returns zero at the end of a scan.
func (m *domainMover) popVersion() placement.Version {
	if _, version, found := m.candidates.PopMin(); found {
		return version
	}
	for len(m.unscanned) > 0 {
		worker := m.unscanned[0].Node.Worker
		if m.nextIndex < worker.VersionCount() {
			m.nextIndex++
			return worker.VersionAt(m.nextIndex - 1)
		}
		m.unscanned, m.nextIndex = m.unscanned[1:], 0
	}
	return placement.Version{}
}

// recordMisplaced requests another scan, and reports whether a move of the version can start.
func (m *domainMover) recordMisplaced(version placement.Version) bool {
	m.hasMisplaced = true
	return m.tasks.byVersion[version] == nil && m.changes.getSpareBytes(true) >= version.Size()
}

// newMoveRequest describes a replica that joins those of the workers others.
func (m *domainMover) newMoveRequest(version placement.Version, others []placement.Worker) request {
	r := request{version: version, reason: priority.Balance}
	if operators := listOperators(others); len(operators) < version.Floor() {
		r.excludedOperators = operators
	}
	return r
}

// improveSites starts a move of one misplaced replica of the version, if a worker is idle, and reports whether it has.
func (m *domainMover) improveSites(version placement.Version, holders []placement.Worker) bool {
	spread := m.fleet.GetSiteSpread(version, holders)
	if spread.MisplacedCount == 0 || !m.recordMisplaced(version) {
		return false
	}
	source := m.selectMisplacedHolder(version, holders)
	others := removeWorker(holders, source.Worker)
	r := m.newMoveRequest(version, others)
	var destination *fleet.Node
	for _, current := range m.fleet.Pools {
		if !slices.Contains(spread.Lacking, current.Site) && slices.Contains(spread.Occupied, current.Site) {
			continue
		}
		candidate := current.ByCost[priority.Balance].FindFirst(func(candidate *fleet.Node) bool {
			return m.selector.canHold(&r, candidate) && candidate.Entry.IsAvailable
		})
		// A worker that this takes beyond the band sheds a chunk that its site does not need.
		if candidate == nil || m.fleet.IsAboveBand(candidate) {
			continue
		}
		isImprovement := m.fleet.GetSiteSpread(version, others, []placement.Worker{candidate.Worker}).MisplacedCount < spread.MisplacedCount
		if isImprovement && (destination == nil || candidate.Entry.Fill < destination.Entry.Fill) {
			destination = candidate
		}
	}
	return destination != nil && m.balancer.startMove(version, source, destination)
}

// selectMisplacedHolder returns the holder without which the others are best placed, and the fullest of those.
func (m *domainMover) selectMisplacedHolder(version placement.Version, holders []placement.Worker) (selected *fleet.Node) {
	lowestCount := 0
	for _, worker := range holders {
		current := m.fleet.GetNode(worker)
		count := m.fleet.GetSiteSpread(version, removeWorker(holders, worker)).MisplacedCount
		if selected == nil || count < lowestCount || (count == lowestCount && current.Entry.Fill > selected.Entry.Fill) {
			selected, lowestCount = current, count
		}
	}
	return selected
}
