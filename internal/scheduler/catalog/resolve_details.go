package catalog

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/chunk/parts"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file selects the descriptions of parts and the checksums that enter the log. Both only save time.

func (r *resolver) resolveDetails(change Change) {
	requested := map[int64]*pb.ChunkSpec{}
	for _, chunk := range r.request.GetAdd() {
		if len(chunk.GetParts()) > 0 || chunk.GetOriginChecksum() != 0 {
			requested[chunk.GetStart()] = chunk
		}
	}
	partSpecs := r.selectPartSpecs(change, requested)
	for _, version := range change.adds {
		var checksum uint64
		if len(change.removes) > 0 || version.Patch() != nil || partSpecs[version] != nil {
			// Workers read the whole objects of an append, which can have millions.
			checksum = requested[version.Start()].GetOriginChecksum()
		}
		if specs := partSpecs[version]; specs != nil || checksum != 0 {
			version.setDetails(&pb.VersionDetails{PartSpecs: specs, OriginChecksum: checksum})
		}
	}
}

// selectPartSpecs returns none above the limits, because a change waits for its slowest addition.
func (r *resolver) selectPartSpecs(change Change, requested map[int64]*pb.ChunkSpec) map[Version][]*pb.CatalogVersion {
	if change.IsBulk() || !r.dataset.AllowsParts(true) {
		return nil
	}
	selected := map[Version][]*pb.CatalogVersion{}
	remainingCount := (parts.MaxPendingCount - r.catalog.partSpecCount) / 2
	for _, version := range change.adds {
		parts := parseParts(version, requested[version.Start()])
		if reverted := r.catalog.Version(r.revertedIDs[version.Start()]); !reverted.IsZero() {
			parts = r.catalog.listParts(reverted)
		}
		r.work += len(parts)
		if remainingCount -= len(parts); remainingCount < 0 {
			return nil
		}
		for _, part := range parts {
			var details *pb.VersionDetails
			if claims := part.PartClaims(); claims != nil {
				details = &pb.VersionDetails{PartClaims: claims}
			}
			selected[version] = append(selected[version], &pb.CatalogVersion{
				Start: part.Start(), End: part.End(), Size: part.Size(), Format: part.Format(), Sha256: slices.Clone(part.SHA256Bytes()), Root: slices.Clone(part.RootBytes()),
				Details: details,
			})
		}
	}
	return selected
}

// parseParts returns nil unless the parts of requested are valid for version, whose format is resolved.
// If that is still unknown, applySetRoot keeps them only for an opaque object.
func parseParts(version Version, requested *pb.ChunkSpec) (versions []Version) {
	if len(requested.GetParts()) == 0 {
		return nil
	}
	chunk := version.ToSpecWithTables()
	if chunk.Parts, chunk.PartsDigest = requested.GetParts(), requested.GetPartsDigest(); !version.HasRoot() || parts.Validate(chunk) != nil {
		return nil
	}
	claims := parts.ListClaims(chunk)
	for index := range chunk.GetParts() {
		part, err := parseChunk(version.Dataset(), parts.ToSpec(chunk, index))
		if err != nil || !part.HasRoot() {
			return nil
		}
		if claims != nil {
			part.setDetails(&pb.VersionDetails{PartClaims: claims[index]})
		}
		versions = append(versions, part)
	}
	return versions
}
