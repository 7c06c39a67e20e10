package catalog

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"github.com/fathom-archive/chunksched/internal/chunk/patch"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file validates the chunks of a request.

// ParsedChange is a request with its additions, or with their first mistake.
type ParsedChange struct {
	request  *pb.ChangeRequest
	versions []Version
	err      error
}

// ParseChange needs no catalog, and so no lock.
func ParseChange(request *pb.ChangeRequest) ParsedChange {
	versions, err := parseAdditions(request.GetAdd())
	return ParsedChange{request, versions, err}
}

// parseAdditions returns the new versions in key order. They have no ID and no dataset.
func parseAdditions(chunks []*pb.ChunkSpec) ([]Version, error) {
	adds := make([]Version, len(chunks))
	for i, chunk := range chunks {
		if err := ValidateRange(chunk.GetStart(), chunk.GetEnd()); err != nil {
			return nil, err
		}
		version, err := parseChunk(Dataset{}, chunk)
		if err != nil {
			return nil, Errorf(Invalid, "chunk %d:%d: %v", chunk.GetStart(), chunk.GetEnd(), err)
		}
		adds[i] = version
	}
	slices.SortStableFunc(adds, compareStarts)
	for i := 1; i < len(adds); i++ {
		if previous, next := adds[i-1], adds[i]; previous.end > next.start {
			return nil, Errorf(Invalid, "chunks %s and %s of the change overlap", previous.getKeys(), next.getKeys())
		}
	}
	return adds, nil
}

func parseChunk(dataset Dataset, chunk *pb.ChunkSpec) (version Version, err error) {
	version = Version{&versionRow{dataset: dataset, start: chunk.GetStart(), end: chunk.GetEnd(), size: chunk.GetSize(), format: packEnum(chunk.GetFormat())}}
	switch err := parseDigest(&version.sha256, "sha256", chunk.GetSha256()); {
	case err != nil:
		return Version{}, err
	case version.size < 0 || version.size > MaxChunkSize:
		return Version{}, Errorf(Invalid, "size %d must be from 0 to %d bytes", version.size, MaxChunkSize)
	case chunk.GetUrl() == "" || len(chunk.GetUrl()) > maxURLLength:
		return Version{}, Errorf(Invalid, "url must have 1 to %d characters", maxURLLength)
	}
	if chunk.GetRoot() != "" {
		if err := parseDigest(&version.root, "root", chunk.GetRoot()); err != nil {
			return Version{}, err
		}
	}
	if version.HasRoot() {
		version.rootSource = packEnum(pb.RootSource_ROOT_SOURCE_PUBLISHER)
	}
	version.setURL(chunk.GetUrl())
	version.setSchemaHash(chunk.GetSchemaHash())
	patch, err := parsePatch(chunk.GetPatch())
	if version.setRare(rareFields{patch: patch}); patch != nil {
		version.object = packEnum(ObjectUnchecked)
	}
	return version, err
}

func parsePatch(message *pb.Patch) (*Patch, error) {
	if message == nil {
		return nil, nil
	}
	parsed := &Patch{URL: message.GetUrl(), Size: message.GetSize(), Bases: make([][sha256.Size]byte, len(message.GetBaseSha256()))}
	switch {
	case len(parsed.Bases) == 0 || len(parsed.Bases) > patch.MaxBaseCount:
		return nil, Errorf(Invalid, "the patch has %d bases, expected 1 to %d", len(parsed.Bases), patch.MaxBaseCount)
	case parsed.URL == "" || len(parsed.URL) > maxURLLength:
		return nil, Errorf(Invalid, "the patch's url must have 1 to %d characters", maxURLLength)
	case parsed.Size <= 0 || parsed.Size > MaxChunkSize:
		return nil, Errorf(Invalid, "the patch's size %d must be from 1 to %d bytes", parsed.Size, MaxChunkSize)
	}
	for i, text := range message.GetBaseSha256() {
		if err := parseDigest(&parsed.Bases[i], "base_sha256", text); err != nil {
			return nil, err
		}
	}
	return parsed, nil
}

func parseDigest(target *[32]byte, fieldName, text string) error {
	digest, err := hex.AppendDecode(make([]byte, 0, len(target)), []byte(text))
	if err != nil || len(digest) != len(target) {
		return Errorf(Invalid, "%s %.100q is not 64 hexadecimal digits", fieldName, text)
	}
	copy(target[:], digest)
	return nil
}

// parseRanges returns disjoint ranges in key order.
func parseRanges(messages []*pb.KeyRange) ([]keyRange, error) {
	ranges := make([]keyRange, len(messages))
	for index, message := range messages {
		if err := ValidateRange(message.GetStart(), message.GetEnd()); err != nil {
			return nil, err
		}
		ranges[index] = keyRange{message.GetStart(), message.GetEnd()}
	}
	return mergeOverlapping(ranges), nil
}
