package schedulercore

import (
	"crypto/sha256"
	"encoding/hex"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// requirePartHashes makes the check of a new version compare its object with the parts, unless their holders do.
func requirePartHashes(version placement.Version, spec *pb.ChunkSpec) {
	if version.HasPublishedBytes() || version.HasPartClaims() {
		return
	}
	if version.HasParts() {
		// The origin attests only the whole object.
		spec.OriginChecksum = 0
	}
	addPart := func(size int64, digest [sha256.Size]byte) {
		spec.Parts = append(spec.Parts, &pb.ChunkPart{Size: size, Sha256: hex.EncodeToString(digest[:])})
	}
	for _, part := range version.PartSpecs() {
		addPart(part.GetSize(), [sha256.Size]byte(part.GetSha256()))
	}
	for _, part := range version.Parts() {
		addPart(part.Size(), part.SHA256())
	}
}
