package planning

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxOperations keeps a cycle's log entry below 512 KiB.
const maxOperations = 12_000

// operationBytes is the space that each of those may take.
const operationBytes = 512 << 10 / maxOperations

// Step is the input and the output of one cycle.
type Step struct {
	Now time.Duration
	// IsPartial limits the step to the starts, first copies, decisions and publications of changes that are not bulk.
	// Any step may follow an unapplied partial one, and only a partial one may follow any other unapplied step.
	IsPartial bool
	// FirstUnapplied is the Number of the oldest earlier step that is neither applied nor rejected, or zero.
	FirstUnapplied uint64
	// Number is set by the planner. So is AwaitsCommit, if it has left work until an earlier step is applied.
	Number       uint64
	AwaitsCommit bool
	// ExpiredNumber is the highest commit that is older than the retention.
	ExpiredNumber uint64
	// OldestReadable, unless zero, is the oldest snapshot that a gateway's query may read.
	OldestReadable uint64
	// ArchivedSequence is the last catalog record that the archive has. The cycle's command must carry it.
	ArchivedSequence uint64
	// MassFailure restricts repairs to last copies.
	MassFailure bool
	// UnplacedVersions, each given once, are those that a recovery downloads before its first snapshot.
	UnplacedVersions []placement.Version
	// FirstCopyBytes is the space that the unassigned first copies of a recovery need. MaxFirstCopyBytes is that of the largest.
	FirstCopyBytes, MaxFirstCopyBytes int64
	// WithholdsPublications keeps complete changes pending.
	WithholdsPublications bool
	// BlockingChanges are decided, lack a replica that counts, and delay another generation or change.
	BlockingChanges []placement.Change
	// WithholdsDecisions limits the rate of generations. HasWithheldDecisions means that it has delayed a change.
	WithholdsDecisions, HasWithheldDecisions bool
	// ExplainMissingValidation, unless nil, returns why the leader's checks do not yet allow a version's decision, or "".
	ExplainMissingValidation func(placement.Version) string
	// ValidatedVersions are those for which its result may have become "".
	ValidatedVersions []placement.Version
	// PendingReadBytes is the size of the large objects that the schedulers have yet to read for changes.
	PendingReadBytes int64
	Operations       []*pb.Operation
	// inventoryBytes sums the sizes of those that list an inventory.
	inventoryBytes int
}

// Add appends an operation.
func (s *Step) Add(operation *pb.Operation) {
	if s.Operations = append(s.Operations, operation); operation.GetKind() == placement.OpListInventory {
		s.inventoryBytes += proto.Size(operation)
	}
}

func (s *Step) getSize() int { return len(s.Operations) + s.inventoryBytes/operationBytes }

// IsFull reports whether further work must wait for the next cycle. A unit of
// work that has begun may still add its operations.
func (s *Step) IsFull() bool { return s.getSize() >= maxOperations }

// IsHalfFull is like IsFull, for the operations that precede the planner's.
func (s *Step) IsHalfFull() bool { return s.getSize() >= maxOperations/2 }

// Small changes follow the reviews and the emergencies of a step. After a failover or a mass failure, those
// would fill many steps, so they stop this many operations before the limit.
const (
	ReviewMargin    = maxOperations / 4
	EmergencyMargin = maxOperations / 8
)

// HasMargin reports whether over operationCount further operations fit.
func (s *Step) HasMargin(operationCount int) bool { return s.getSize()+operationCount < maxOperations }
