package schedulercore

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Inspector is the part of Output that reads chunks. The driver answers every
// request exactly once, in bounded time, even after StepDown.
type Inspector interface {
	// CheckObject reads from the origin. The driver answers with ObjectChecked, and
	// calls DemoteObjectCheck before that if the origin is slow.
	CheckObject(check ObjectCheck)
	// AuditWorker makes proven reads from a worker. The driver answers with AuditFinished.
	AuditWorker(audit Audit)
}

// StoredChunk describes a version's bytes.
type StoredChunk struct {
	Version  uint64
	Spec     *pb.ChunkSpec
	KeyField string
}

func describeStoredChunk(version placement.Version) StoredChunk {
	return StoredChunk{Version: version.ID(), Spec: version.ToSpec(), KeyField: version.GetKeyField()}
}

// DescribeVersions returns the object, the range and the tables of each version.
func DescribeVersions(versions []catalog.Version) (specs []*pb.ChunkSpec) {
	for _, version := range versions {
		specs = append(specs, version.ToSpecWithTables())
	}
	return specs
}

// ObjectCheck requests a check of the existence and the size of a version's object.
type ObjectCheck struct {
	StoredChunk
	// ReadsContents also requests the object's hash, root and format. If Spec has an
	// OriginChecksum, the origin's attestation of its own checksum is enough.
	ReadsContents bool
	// HashTimeout, unless zero, ends the read of the contents with catalog.ObjectUnchecked, unless it has shown a wrong object.
	HashTimeout time.Duration
	// AcceptsOriginSHA256 lets the origin attest the SHA-256 of a reverted object, which has no OriginChecksum.
	AcceptsOriginSHA256 bool
	// DetectsFormat requests the format that the first bytes show.
	DetectsFormat bool
	// NeedsSHA256 means that no worker ties the root to the SHA-256, so the root does not prove the contents.
	NeedsSHA256 bool
	// Tables, unless nil, is checked first.
	Tables *TableCheck
	// NeedsRows is as in pb.DownloadOrder.
	NeedsRows bool
	// IsBackground means that the version is visible, so that no change waits for the check.
	IsBackground bool
	// IsAwaited exempts a background check from the bandwidth limit, because a caller waits for it.
	IsAwaited bool
	// IsPublished is as in pb.DownloadOrder.
	IsPublished bool
	// References are objects of visible versions on the same host, and Siblings those of
	// the same change. If the origin refuses them all, its refusal says nothing about this object.
	References, Siblings []*pb.ChunkSpec
	// Holders is empty unless the version is visible without a root. If the check fails, one of their copies supplies the root.
	Holders []Holder
}

// Holder says how to reach a worker that has a copy.
type Holder struct {
	Name, Address string
	Relays        []*pb.Relay
}

// listRootHolders returns ObjectCheck.Holders.
func listRootHolders(version placement.Version) (holders []Holder) {
	if version.Phase() != catalog.Visible || version.HasRoot() {
		return nil
	}
	for replica := range version.Replicas() {
		if worker := replica.Worker(); isCompleteCopy(replica) && worker.IsConnected() {
			holders = append(holders, describeHolder(worker))
		}
	}
	return holders
}

// Audit requests a proven read of each of a worker's Copies. All have a root.
// An audit without copies passes.
type Audit struct {
	Worker        uint32
	Session       uint64
	Name, Address string
	Relays        []*pb.Relay
	Copies        []StoredChunk
}

// AuditOutcome classifies the end of an audit.
type AuditOutcome string

// The outcomes of an audit.
const (
	AuditPassed AuditOutcome = "passed"
	// AuditFailed means that the worker sent an invalid proof.
	AuditFailed AuditOutcome = "failed"
	// AuditInconclusive means that the worker did not answer a read, as an honest one with an emptied disk may.
	AuditInconclusive AuditOutcome = "inconclusive"
)

// AuditResult answers an Audit.
type AuditResult struct {
	Outcome AuditOutcome
	// Version and Err describe the read that ended an audit which did not pass.
	Version uint64
	Err     error
}

// isCompleteCopy accepts nil.
func isCompleteCopy(replica placement.Replica) bool {
	return !replica.IsZero() && (replica.State() == placement.Confirmed || replica.State() == placement.Listed || replica.State() == placement.Retired)
}
