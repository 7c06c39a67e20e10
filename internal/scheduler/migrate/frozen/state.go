// Package frozen is the state machine of command versions 1 to 3, as release 43b8777 had it. It replays
// the logs, and reads the checkpoints and backups, of b376605, 673dc45 and 43b8777.
//
// Its results must equal theirs, defects included, so it never changes, and it imports nothing else of
// this module. Only package migrate imports it.
package frozen

import (
	"iter"
	"slices"
	"time"

	"github.com/tidwall/btree"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

const (
	// maxEpoch keeps numbers below 2^53.
	maxEpoch = 1<<(53-epochShift) - 1
)

// State is the state machine. It is not safe for concurrent use.
type State struct {
	clusterID string
	number    uint64
	// term is the Raft term of the last command.
	term      uint64
	watermark uint64
	restoring bool

	isRestoreForced, areRevocationsUnknown, arePublishersPaused bool
	// restoreStart and restoreEnd mirror pb.CheckpointHeader, and are never modified.
	restoreStart, restoreEnd *pb.HistoryPosition
	// lastUndatedChange is the last change below command version 3.
	lastUndatedChange uint64
	epochChanges      []*pb.EpochChange

	// lostNumber is described in lost_commits.go.
	lostNumber uint64

	commandVersion uint32
	proofsRequired bool
	// usesSecondReleaseRules is not in a checkpoint: it follows from the entries after it.
	usesSecondReleaseRules bool
	// These are not in a checkpoint either; see digest.go.
	hasUsedFirstReleaseRule, contradictsLeader bool

	// See elapsed.go. The elements of commitTimes are never modified.
	elapsed     time.Duration
	commitTimes []*pb.CommitTime
	suspects    map[*Worker]bool

	settings Settings
	// heldRetention is a former, longer retention that is still in force. It was
	// lowered by commit heldSince.
	heldRetention time.Duration
	heldSince     uint64

	datasets     btree.Map[string, *Dataset]
	versions     idMap[uint64, *Version]
	replaced     btree.Map[uint64, *Version]
	former       *btree.BTreeG[*Version] // see local_sources.go
	lastVersion  uint64
	historyStart uint64

	pendingChanges btree.Map[uint64, *Change]
	history        changeHistory
	lastChange     uint64
	staged         btree.Map[uint64, staging]

	// See calls.go.
	calls               callReceipts
	lastAmbiguousChange uint64

	// uploads is by the last segment of the URL; see uploads.go.
	uploads btree.Map[string, upload]

	workers       idMap[uint32, *Worker]
	workersByName map[string]*Worker
	lastWorker    uint32
	totals        Usage

	// These are sorted, and replaced rather than modified.
	revoked, gateways, silentGateways []string
	// drainedWorkers is replaced rather than modified; see pb.CheckpointHeader.
	drainedWorkers []string

	transaction transaction
	checkpoints []*Checkpoint
}

// New returns the state of a cluster that is not yet initialized.
func New() *State {
	return &State{
		commandVersion: firstCommandVersion,
		suspects:       map[*Worker]bool{},
		former:         newFormerIndex(),
		settings:       getDefaultSettings(),
		history:        newChangeHistory(),
		calls:          newCallReceipts(),
		workersByName:  map[string]*Worker{},
	}
}

// ClusterID is empty until the cluster is initialized.
func (s *State) ClusterID() string { return s.clusterID }

// Number is the newest commit number.
func (s *State) Number() uint64 { return s.number }

// Watermark is the highest number known to be applied by a quorum of workers.
func (s *State) Watermark() uint64 { return s.watermark }

// LastVersion is the highest version ID issued.
func (s *State) LastVersion() uint64 { return s.lastVersion }

// Settings returns the cluster settings.
func (s *State) Settings() Settings { return s.settings }

// Retention is the retention in force, which lags behind a lowered setting.
func (s *State) Retention() time.Duration { return max(s.settings.Retention(), s.heldRetention) }

// IsRevoked reports whether the node name is revoked.
func (s *State) IsRevoked(name string) bool {
	_, found := slices.BinarySearch(s.revoked, name)
	return found
}

// RevokedNodes returns the revoked names, sorted. The slice is never modified.
func (s *State) RevokedNodes() []string { return s.revoked }

// Gateways returns the sorted names of the gateways that were last in contact.
func (s *State) Gateways() []string { return s.gateways }

// SilentGateways returns the sorted names of the gateways that have lost contact, and
// have been neither marked dead nor revoked since.
func (s *State) SilentGateways() []string { return s.silentGateways }

// Dataset returns the named dataset, or nil.
func (s *State) Dataset(name string) *Dataset {
	if dataset, found := s.datasets.Get(name); found && !dataset.isDeleted {
		return dataset
	}
	return nil
}

// Version returns the version with this ID, or nil.
func (s *State) Version(id uint64) *Version {
	version, _ := s.versions.Get(id)
	return version
}

// Worker returns the worker with this ID, or nil.
func (s *State) Worker(id uint32) *Worker {
	worker, _ := s.workers.Get(id)
	return worker
}

// WorkerByName returns the named worker, or nil.
func (s *State) WorkerByName(name string) *Worker { return s.workersByName[name] }

// PendingChange returns the pending change with this ID, or nil.
func (s *State) PendingChange(id uint64) *Change {
	change, _ := s.pendingChanges.Get(id)
	return change
}

// Datasets iterates in name order over those that are not deleted.
func (s *State) Datasets() iter.Seq[*Dataset] {
	return func(yield func(*Dataset) bool) {
		s.datasets.Scan(func(_ string, dataset *Dataset) bool { return dataset.isDeleted || yield(dataset) })
	}
}

// Versions iterates in ID order.
func (s *State) Versions() iter.Seq[*Version] { return iterateValues(s.versions.ordered.Scan) }

// ReplacedVersions iterates over the retained replaced versions in ID order.
func (s *State) ReplacedVersions() iter.Seq[*Version] { return iterateValues(s.replaced.Scan) }

// Workers iterates in ID order.
func (s *State) Workers() iter.Seq[*Worker] { return iterateValues(s.workers.ordered.Scan) }

// PendingChanges iterates in submission order.
func (s *State) PendingChanges() iter.Seq[*Change] { return iterateValues(s.pendingChanges.Scan) }

func iterateValues[K, V any](scan func(func(K, V) bool)) iter.Seq[V] {
	return func(yield func(V) bool) {
		scan(func(_ K, value V) bool { return yield(value) })
	}
}
