package objectcore

import (
	"encoding/hex"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// requirePartHashes makes the check of a new version compare its object with the hashes and states of its parts.
func requirePartHashes(version placement.Version, spec *pb.ChunkSpec) {
	if version.HasParts() {
		// The origin attests only the whole object.
		spec.OriginChecksum = 0
	}
	addPart := func(size int64, digest []byte, claims *pb.PartClaims) {
		spec.Parts = append(
			spec.Parts,
			&pb.ChunkPart{
				Size:        size,
				Sha256:      hex.EncodeToString(digest),
				Sha256State: hex.EncodeToString(claims.GetEndState()),
			},
		)
	}
	for _, part := range version.PartSpecs() {
		addPart(part.GetSize(), part.GetSha256(), part.GetDetails().GetPartClaims())
	}
	for _, part := range version.Parts() {
		addPart(part.Size(), part.SHA256Bytes(), part.PartClaims())
	}
}
