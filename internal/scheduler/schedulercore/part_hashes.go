package schedulercore

import (
	"crypto/sha256"
	"encoding/hex"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// requirePartHashes adds the parts of a new version to the spec of its check. The origin attests
// only the whole object, which does not suffice if a worker may reuse the bytes of a part.
func (l *leader) requirePartHashes(version placement.Version, spec *pb.ChunkSpec) {
	if version.HasPublishedBytes() {
		return
	}
	addPart := func(size int64, digest [sha256.Size]byte) {
		spec.Parts = append(spec.Parts, &pb.ChunkPart{Size: size, Sha256: hex.EncodeToString(digest[:])})
		if l.state.IsHeldForOtherContents(digest, version) {
			spec.OriginChecksum = 0
		}
	}
	for _, part := range version.PartSpecs() {
		addPart(part.GetSize(), [sha256.Size]byte(part.GetSha256()))
	}
	for _, part := range version.Parts() {
		addPart(part.Size(), part.SHA256())
	}
}
