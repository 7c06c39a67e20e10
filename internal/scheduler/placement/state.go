// Package placement is the replicated state machine of the schedulers: the workers, their
// replicas and the retention, on top of the catalog.
//
// It has no I/O and no clock. Apply is deterministic and is the only mutator. The planner only proposes:
// each safety rule of the protocol is checked here, when the command is applied.
package placement

import (
	"iter"
	"time"

	"github.com/tidwall/btree"

	"github.com/fathom-archive/chunksched/internal/base/idtable"
	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Dataset has no state outside the catalog.
type Dataset = catalog.Dataset

// State is the state machine. It is not safe for concurrent use.
type State struct {
	catalog *catalog.Catalog
	// unarchived holds the catalog's last records. Its elements are never modified.
	unarchived []*pb.CatalogRecord
	// routedSettings are those of the snapshot; see updateRoutedSettings.
	routedSettings settings.Settings

	number uint64
	// fenceNumber is the least base of a pipelined cycle; see pb.CheckpointHeader.
	fenceNumber uint64
	// commitCount is that of pb.CheckpointHeader.
	commitCount uint64
	// reservations is described in generations.go.
	reservations generation.Queue
	// term is the Raft term of the last command.
	term      uint64
	watermark uint64
	restoring bool
	// recoveryEnd is that of pb.CheckpointHeader.
	recoveryEnd uint64

	// See elapsed.go. The elements of commitTimes are never modified.
	elapsed     time.Duration
	commitTimes []*pb.CommitTime
	suspects    map[Worker]bool
	// extendedLeaseEnd is the elapsed time at which the last extended witness lease ends.
	extendedLeaseEnd time.Duration

	versions      idtable.Table[Version]
	replaced      idtable.Table[Version]
	irregular     idtable.Table[Version]     // see unsettled.go
	splitVersions btree.Map[uint64, Version] // see parts.go
	former        formerIndex                // see local_sources.go
	contents      contentIndex               // see content_index.go
	historyStart  uint64

	pendingChanges btree.Map[uint64, Change]
	decidedChanges btree.Map[uint64, Change]
	staged         btree.Map[uint64, *pb.StagedEffect]

	workers       idtable.Table[Worker]
	context       *replicaContext
	workersByName map[string]Worker
	lastWorker    uint32
	totals        Usage
	savedBytes    savedCharges
	// engineWorkerCount decides the default of a dataset's parts; see countEngineWorker.
	engineWorkerCount int

	// These are described in pb.CheckpointHeader. servedBatches is replaced rather than modified.
	usageHour     int64
	servedBatches []*pb.ServedBatch

	// These are sorted, and replaced rather than modified.
	gateways, silentGateways []string

	transaction transaction
	checkpoints []*Checkpoint
	// lastUndo is empty, and nil until the first RoutingView.
	lastUndo *undoNode
}

// New returns the state of a cluster that is not yet initialized.
func New() *State { return NewFromCatalog(catalog.New()) }

// Catalog returns the catalog, which only Apply may modify.
func (s *State) Catalog() *catalog.Catalog { return s.catalog }

// ClusterID is empty until the cluster is initialized.
func (s *State) ClusterID() string { return s.catalog.ClusterID() }

// Number is the newest commit number.
func (s *State) Number() uint64 { return s.number }

// Term is the Raft term of the last command.
func (s *State) Term() uint64 { return s.term }

// CommitCount rises by one with each number, and is equal on all schedulers.
func (s *State) CommitCount() uint64 { return s.commitCount }

// Watermark is the highest number known to be applied by a quorum of workers.
func (s *State) Watermark() uint64 { return s.watermark }

// LastVersion is the highest version ID issued.
func (s *State) LastVersion() uint64 { return s.catalog.LastVersion() }

// Settings returns the cluster settings.
func (s *State) Settings() settings.Settings { return s.catalog.Settings() }

// Retention is the retention in force, which lags behind a lowered setting.
func (s *State) Retention() time.Duration { return s.catalog.Retention() }

// IsRevoked reports whether the node name is revoked.
func (s *State) IsRevoked(name string) bool { return s.catalog.IsRevoked(name) }

// RevokedNodes returns the revoked names, sorted. The slice is never modified.
func (s *State) RevokedNodes() []string { return s.catalog.RevokedNodes() }

// Gateways returns the sorted names of the gateways that were last in contact.
func (s *State) Gateways() []string { return s.gateways }

// SilentGateways returns the sorted names of the gateways that have lost contact, and
// have been neither marked dead nor revoked since.
func (s *State) SilentGateways() []string { return s.silentGateways }

// Totals is the usage summed over all workers.
func (s *State) Totals() *Usage { return &s.totals }

// Dataset returns the named dataset, or zero.
func (s *State) Dataset(name string) Dataset { return s.catalog.Dataset(name) }

// Datasets iterates in name order over those that are not deleted.
func (s *State) Datasets() iter.Seq[Dataset] { return s.catalog.Datasets() }

// Version returns the version with this ID, or zero.
func (s *State) Version(id uint64) Version { return s.versions.Get(id) }

// Worker returns the worker with this ID, or zero.
func (s *State) Worker(id uint32) Worker { return s.workers.Get(uint64(id)) }

// WorkerByName returns the named worker, or zero.
func (s *State) WorkerByName(name string) Worker { return s.workersByName[name] }

// PendingChange returns the pending change with this ID, or zero.
func (s *State) PendingChange(id uint64) Change {
	change, _ := s.pendingChanges.Get(id)
	return change
}

// PendingChangeCount returns the number of pending changes.
func (s *State) PendingChangeCount() int { return s.pendingChanges.Len() }

// Versions iterates in ID order.
func (s *State) Versions() iter.Seq[Version] { return s.versions.Values() }

// ReplacedVersions iterates over the retained replaced versions in ID order.
func (s *State) ReplacedVersions() iter.Seq[Version] { return s.replaced.Values() }

// Workers iterates in ID order.
func (s *State) Workers() iter.Seq[Worker] { return s.workers.Values() }

// PendingChanges iterates in submission order.
func (s *State) PendingChanges() iter.Seq[Change] { return iterateValues(s.pendingChanges.Scan) }

func iterateValues[K, V any](scan func(func(K, V) bool)) iter.Seq[V] {
	return func(yield func(V) bool) {
		scan(func(_ K, value V) bool { return yield(value) })
	}
}
