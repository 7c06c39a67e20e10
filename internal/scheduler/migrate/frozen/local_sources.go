package frozen

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"math"

	"github.com/tidwall/btree"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// This file finds the workers that can build a version from copies they already hold:
// one with the same bytes, or every base of its patch. Such copies belong to former
// versions, which a pending or visible change has removed from the catalog.

// maxSameContents bounds a search among many versions with equal bytes, such as empty ones.
const maxSameContents = 8

const maxPatchBaseCount = 64

// Patch is the decoded pb.Patch. It is never modified.
type Patch struct {
	Bases [][sha256.Size]byte
	URL   string
	Size  int64
}

func parsePatch(message *pb.Patch) (*Patch, error) {
	if message == nil {
		return nil, nil
	}
	patch := &Patch{URL: message.GetUrl(), Size: message.GetSize(), Bases: make([][sha256.Size]byte, len(message.GetBaseSha256()))}
	switch {
	case len(patch.Bases) == 0 || len(patch.Bases) > maxPatchBaseCount:
		return nil, Errorf(Invalid, "the patch has %d bases, expected 1 to %d", len(patch.Bases), maxPatchBaseCount)
	case patch.URL == "" || len(patch.URL) > maxURLLength:
		return nil, Errorf(Invalid, "the patch's url must have 1 to %d characters", maxURLLength)
	case patch.Size <= 0 || patch.Size > maxChunkSize:
		return nil, Errorf(Invalid, "the patch's size %d must be from 1 to %d bytes", patch.Size, maxChunkSize)
	}
	for i, text := range message.GetBaseSha256() {
		if err := parseDigest(&patch.Bases[i], "base_sha256", text); err != nil {
			return nil, err
		}
	}
	return patch, nil
}

func (p *Patch) toProto() *pb.Patch {
	if p == nil {
		return nil
	}
	message := &pb.Patch{Url: p.URL, Size: p.Size}
	for _, base := range p.Bases {
		message.BaseSha256 = append(message.BaseSha256, hex.EncodeToString(base[:]))
	}
	return message
}

func newFormerIndex() *btree.BTreeG[*Version] {
	isLess := func(a, b *Version) bool {
		return cmp.Or(bytes.Compare(a.SHA256[:], b.SHA256[:]), cmp.Compare(a.ID, b.ID)) < 0
	}
	return btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true})
}

// enterHead and leaveHead keep the index of former versions in step with a dataset's head.

func (s *State) enterHead(version *Version) {
	version.Dataset.head.Set(version.Start, version)
	s.former.Delete(version)
}

func (s *State) leaveHead(version *Version) {
	version.Dataset.head.Delete(version.Start)
	s.former.Set(version)
}

// listFormerVersions returns the newest former versions that have this hash.
func (s *State) listFormerVersions(digest [sha256.Size]byte) []*Version {
	var versions []*Version
	s.former.Descend(&Version{SHA256: digest, ID: math.MaxUint64}, func(version *Version) bool {
		if version.SHA256 != digest {
			return false
		}
		versions = append(versions, version)
		return len(versions) < maxSameContents
	})
	return versions
}

// LocalSource is a worker that needs less than the whole object to get a version.
type LocalSource struct {
	Worker *Worker
	// TransferSize is zero if it holds the same bytes, and otherwise the size of the patch.
	TransferSize int64
}
