// Package nodeprotocol holds the rules of the node protocol that schedulers and nodes
// must compute identically: its versions, names, checksums, download priorities and epochs.
package nodeprotocol

import (
	"encoding/hex"
	"strings"

	"github.com/cespare/xxhash/v2"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// ProtocolVersion is the version that this build sends in Hello and Welcome.
	ProtocolVersion = 1
	// MinProtocolVersion is the oldest version that this build accepts from a peer.
	MinProtocolVersion = 1
	// FeatureLevel identifies a release within ProtocolVersion: v0.4.0 and v0.5.0 send 3.
	// A scheduler refuses a worker or gateway with a lower one.
	FeatureLevel = 4
	// PartsFeatureLevel is the first whose workers download parts, and whose gateways read them.
	PartsFeatureLevel = 3
	// MaxReportEntries limits each list of a worker report.
	MaxReportEntries = 2048
)

// HashEntry returns one entry's term of the assignment checksum, which is the
// sum of these terms modulo 2^64.
func HashEntry(version uint64, state pb.ReplicaState, replaced bool) uint64 {
	if state == pb.ReplicaState_REPLICA_STATE_UNSPECIFIED {
		return 0
	}
	// Version IDs have 53 bits, so the packing is injective. The rest is the
	// SplitMix64 finalizer.
	hash := version<<8 | uint64(state)<<1
	if replaced {
		hash |= 1
	}
	hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>27) * 0x94d049bb133111eb
	return hash ^ hash>>31
}

// ComputeFingerprint shortens a hexadecimal SHA-256, to tell a copy from another
// object under the same version ID.
func ComputeFingerprint(sha256 string) uint64 { return xxhash.Sum64String(strings.ToLower(sha256)) }

// ComputeDigestFingerprint is ComputeFingerprint for a binary SHA-256.
func ComputeDigestFingerprint(digest [32]byte) uint64 {
	var text [2 * len(digest)]byte
	hex.Encode(text[:], digest[:])
	return xxhash.Sum64(text[:])
}

// FeatureLevelHeader has FeatureLevel in the request for a worker's stream. A scheduler reads it before it accepts any stream.
const FeatureLevelHeader = "Chunksched-Feature-Level"
