package objectcore

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// StoredChunk describes a version's bytes.
type StoredChunk struct {
	Version  uint64
	Spec     *pb.ChunkSpec
	KeyField string
}

// DescribeStoredChunk returns values that need no lock.
func DescribeStoredChunk(version placement.Version) StoredChunk {
	return StoredChunk{Version: version.ID(), Spec: version.ToSpec(), KeyField: version.GetKeyField()}
}

// describeVersions returns the object, the range and the tables of each version.
func describeVersions(versions []catalog.Version) (specs []*pb.ChunkSpec) {
	for _, version := range versions {
		specs = append(specs, version.ToSpecWithTables())
	}
	return specs
}

// Check requests a scheduler's check of the existence and the size of a version's object.
type Check struct {
	StoredChunk
	// ReadsContents also requests the object's hash, root and format. If Spec has an
	// OriginChecksum, the origin's attestation of its own checksum is enough.
	ReadsContents bool
	// HashTimeout, unless zero, ends the read of the contents with catalog.ObjectUnchecked, unless it has shown a wrong
	// object.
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
	// Holders is empty unless the version is visible without a root. If the check fails, one of their copies supplies
	// the root.
	Holders []Holder
}

// Holder says how to reach a worker that has a copy.
type Holder struct {
	Name, Address, Operator string
	Relays                  []*pb.Relay
}

// listRootHolders returns Check.Holders.
func listRootHolders(version placement.Version) (holders []Holder) {
	if version.Phase() != catalog.Visible || version.HasRoot() {
		return nil
	}
	for replica := range version.Replicas() {
		if worker := replica.Worker(); replica.IsComplete() && worker.IsConnected() {
			holders = append(holders, describeHolder(worker))
		}
	}
	return holders
}
