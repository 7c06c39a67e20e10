// Package catalog holds the replicated state that no inventory can rebuild: datasets, versions,
// stamps, changes, settings and identities.
//
// It has no I/O and no clock. The leader resolves a request into an effect with the read-only
// Resolve methods, which hold the policy. Apply is deterministic, is the only mutator, and checks
// only stamps and invariants. Callers treat every exported field as read-only.
package catalog

import (
	"cmp"
	"iter"
	"time"

	"github.com/tidwall/btree"

	"github.com/fathom-archive/chunksched/internal/base/idtable"
	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/scheduler/usage"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Catalog is not safe for concurrent use.
type Catalog struct {
	clusterID      string
	commandVersion uint32
	// digest is described in digest.go.
	digest uint64
	// These are described in pb.CatalogHeader.
	sequence, lastNumber, epochStart     uint64
	lastVersion, lastChange, lastDataset uint64
	// lostHistories and archive are replaced rather than modified.
	lostHistories []*pb.LostHistory
	archive       *pb.ArchiveLocation
	// These are described in pb.CatalogHeader, and are constant while the catalog is in use.
	epochEnds        []*pb.EpochEnd
	rolledBackNumber uint64
	// recovery may be nil, and is replaced instead of modified.
	recovery *pb.RecoveryState

	// These are described in pb.CatalogHistory; see generations.go.
	lineage           generation.History
	anchor            generation.Anchor
	nextReservation   time.Duration
	firstSealedNumber uint64
	lastExpiredNumber uint64

	settings settings.Settings
	// heldRetention is a former, longer retention that is still in force. It was lowered by commit heldSince.
	heldRetention time.Duration
	heldSince     uint64
	// commitAges is described in retention.go.
	commitAges *pb.CommitAges
	// servedBatches is replaced rather than modified.
	servedBatches []*pb.ServedBatch
	// revoked is sorted, and replaced rather than modified.
	revoked                              []string
	drained                              boundedSet[string]
	recoveredSequence                    uint64
	roster                               *pb.Roster
	arePartsEnabled, wasCreatedWithParts bool
	hasNodeReported                      bool
	// partSpecCount sums the lengths of Version.PartSpecs.
	partSpecCount int

	datasets btree.Map[uint64, Dataset]
	// datasetsByName has the newest dataset of each name, which may be deleted.
	datasetsByName btree.Map[string, Dataset]
	versions       idtable.Table[Version]
	pendingChanges btree.Map[uint64, Change]
	queueLengths   queueLengths
	// mergedChanges has the pending changes by their mergedIDs.
	mergedChanges btree.Map[uint64, Change]
	// frozenHashes is sorted, and never modified once it is loaded.
	frozenHashes []truncatedHash

	// writers is by getWriterKey. Its messages are replaced rather than modified.
	writers btree.Map[string, *pb.Writer]

	invitations btree.Map[string, *pb.Invitation]
	ledger      usage.Ledger

	history changeHistory
	calls   callReceipts
	// uploads is by object name.
	uploads          btree.Map[string, upload]
	collectedUploads boundedSet[truncatedHash]

	limits      limits
	observer    Observer
	checkpoints []*Checkpoint
	// These belong to the effect that is being applied.
	commit          Commit
	outcome         Outcome
	previousVersion versionRow
}

// limits bound everything that outlives a chunk. They decide what Apply discards, so every scheduler must have the same.
type limits struct {
	deletedRanges                   int
	endedChanges, unchangedChanges  int
	historyBytes                    int
	idempotencyReceipts             int
	collectedUploads, drainedNames  int
	invitationWeight, usageAccounts int
	// Each owner of calls has its own limits, so that no publisher can displace another caller's receipts.
	// Above ownerTextBytes, the oldest refusals lose their texts, but still stand.
	ownerReceipts, ownerTextBytes int
	// recordHashes exceeds every unarchived backlog.
	recordHashes int
}

// baseLimits are those of BaseCommandVersion.
var baseLimits = limits{
	deletedRanges:       1 << 14,
	endedChanges:        500_000, // 34 days at 600 changes an hour.
	unchangedChanges:    1 << 18,
	historyBytes:        512 << 20,
	idempotencyReceipts: 1 << 20,
	collectedUploads:    1 << 18,
	invitationWeight:    1_000_000,
	usageAccounts:       100_000,
	drainedNames:        100_000,
	ownerReceipts:       1 << 18, // More than one call can have.
	ownerTextBytes:      32 << 20,
	recordHashes:        1 << 20,
}

// New returns the catalog of a cluster that is not yet initialized.
func New() *Catalog {
	return &Catalog{commandVersion: BaseCommandVersion, settings: settings.Default(), queueLengths: queueLengths{}, history: newChangeHistory(), calls: newCallReceipts(), ledger: usage.NewLedger(), limits: baseLimits, observer: NopObserver{}}
}

// ClusterID is empty until the cluster is initialized.
func (c *Catalog) ClusterID() string { return c.clusterID }

// Sequence is that of the last record.
func (c *Catalog) Sequence() uint64 { return c.sequence }

// LastNumber is the highest snapshot number that an effect has taken or reserved.
func (c *Catalog) LastNumber() uint64 { return c.lastNumber }

// LastVersion is the highest version ID issued.
func (c *Catalog) LastVersion() uint64 { return c.lastVersion }

// LastChange is the highest change ID issued.
func (c *Catalog) LastChange() uint64 { return c.lastChange }

// ArchiveURL is empty until an archive exists.
func (c *Catalog) ArchiveURL() string { return c.archive.GetUrl() }

// Version returns the unexpired version with this ID, or zero.
func (c *Catalog) Version(id uint64) Version { return c.versions.Get(id) }

// Versions iterates over the unexpired versions in ID order.
func (c *Catalog) Versions() iter.Seq[Version] { return c.versions.Values() }

// ConvertVersions returns a table with the result of convert for each version. It calls convert on several cores.
func ConvertVersions[T any](c *Catalog, convert func(Version, idtable.Reference) T) idtable.Table[T] {
	return idtable.ConvertTable(&c.versions, convert)
}

// TakeVersionView needs the same lock as Apply. Without that lock, only the IDs and hashes of its versions may be read.
func (c *Catalog) TakeVersionView() idtable.View[Version] { return c.versions.TakeView() }

// PendingChange returns the pending change with this ID, or zero.
func (c *Catalog) PendingChange(id uint64) Change {
	change, _ := c.pendingChanges.Get(id)
	return change
}

// findPendingChange also finds the change into which id was merged.
func (c *Catalog) findPendingChange(id uint64) Change {
	merged, _ := c.mergedChanges.Get(id)
	return cmp.Or(c.PendingChange(id), merged)
}

// PendingChanges iterates in submission order.
func (c *Catalog) PendingChanges() iter.Seq[Change] { return iterateValues(c.pendingChanges.Scan) }

// PendingChangeCount includes the decided changes.
func (c *Catalog) PendingChangeCount() int { return c.pendingChanges.Len() }

func iterateValues[K, V any](scan func(func(K, V) bool)) iter.Seq[V] {
	return func(yield func(V) bool) {
		scan(func(_ K, value V) bool { return yield(value) })
	}
}
