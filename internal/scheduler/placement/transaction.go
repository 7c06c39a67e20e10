package placement

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
)

// transaction records what the current command changes. Every mutation is
// preceded by the matching touch method.
type transaction struct {
	// number is the one that the command takes if numbered becomes true, which
	// any change that a worker or gateway can see causes. A publication raises it, so the command's earlier
	// effects can have a lower one. Each is above base, the number before the command.
	base     uint64
	number   uint64
	numbered bool
	// generation is the one that the command has reserved, or zero.
	generation uint64
	// unixMilliseconds is that of catalog.Commit.
	unixMilliseconds int64
	result           *Result
	workers          []Worker
	// addedVersions are those of the current effect.
	addedVersions []Version
	// finalizedDatasets have a new finalized key. They are not in result.Datasets, whose chunks the planner reviews.
	finalizedDatasets []Dataset
	// routed holds the routing entry of each of result.Versions before the command.
	routed []routingEntry
}

type workerDelta struct {
	versions      []Version
	statusChanged bool
}

func (s *State) beginTransaction() *Result {
	s.transaction = transaction{base: s.number, number: s.number + 1, result: &Result{}}
	return s.transaction.result
}

func (s *State) touchVersion(version Version) {
	if version.touched {
		return
	}
	version.touched = true
	s.preserveVersion(version)
	s.transaction.result.Versions = append(s.transaction.result.Versions, version)
	s.transaction.routed = append(s.transaction.routed, routingEntry{})
	s.readRoutingEntry(&s.transaction.routed[len(s.transaction.routed)-1], version)
	if parent := version.Parent(); !parent.IsZero() {
		s.touchVersion(parent)
	}
}

func (s *State) preserveVersion(version Version) {
	for _, checkpoint := range s.checkpoints {
		checkpoint.preserveVersion(version)
	}
}

func (s *State) touchWorker(worker Worker) *workerDelta {
	s.transaction.numbered = true
	if worker.delta == nil {
		worker.delta, worker.openUsage = &workerDelta{}, s.getOpenUsage(worker)
		s.transaction.workers = append(s.transaction.workers, worker)
	}
	return worker.delta
}

func (s *State) touchEntry(version Version, worker Worker) {
	s.touchVersion(version)
	delta := s.touchWorker(worker)
	// A version can still appear twice. Both entries then show the final state.
	if count := len(delta.versions); count == 0 || delta.versions[count-1] != version {
		delta.versions = append(delta.versions, version)
	}
}

func (s *State) touchStatus(worker Worker) { s.touchWorker(worker).statusChanged = true }

func (s *State) touchChange(change Change) {
	s.transaction.result.Changes = append(s.transaction.result.Changes, change)
}

func (s *State) touchDataset(dataset Dataset) {
	s.transaction.numbered = true
	if result := s.transaction.result; !slices.Contains(result.Datasets, dataset) {
		result.Datasets = append(result.Datasets, dataset)
	}
}

func (s *State) touchSettings() {
	s.transaction.numbered = true
	s.transaction.result.SettingsChanged = true
}

func (s *State) commitTransaction() {
	result := s.transaction.result
	if s.transaction.numbered {
		if s.number = s.transaction.number; s.catalog.HasGenerations() {
			s.commitCount++
		}
		result.Delta = s.buildSnapshotDelta(s.transaction.base)
		result.Assignments = s.buildAssignmentDeltas()
	}
	s.indexIrregular(slices.Values(result.Versions))
	for _, version := range result.Versions {
		version.touched = false
		if version.Phase() == catalog.Expired && len(version.replicas) == 0 {
			s.removeVersion(version)
		}
	}
	for _, worker := range s.transaction.workers {
		if len(worker.delta.versions) > 0 {
			worker.entriesNumber = s.number
		}
		worker.delta = nil
	}
	s.transaction = transaction{}
}
