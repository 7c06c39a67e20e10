package workercore

import (
	"cmp"
	"math"
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
)

// This file selects the cheapest way to make a copy: a link, an adopted file, a patch,
// or the whole object. A failure of any but the last only selects the next.

// contentIndex lists the complete copies.
type contentIndex struct {
	// keys are sorted by fingerprint and version.
	keys []contentKey
	// revision is positive, and rises with each change.
	revision uint64
}

type contentKey struct{ fingerprint, version uint64 }

func compareContentKeys(a, b contentKey) int {
	if a.fingerprint != b.fingerprint {
		return cmp.Compare(a.fingerprint, b.fingerprint)
	}
	return cmp.Compare(a.version, b.version)
}

func (x *contentIndex) search(fingerprint, version uint64) int {
	index, _ := slices.BinarySearchFunc(x.keys, contentKey{fingerprint, version}, compareContentKeys)
	return index
}

func (x *contentIndex) insert(fingerprint, version uint64) {
	x.keys = slices.Insert(x.keys, x.search(fingerprint, version), contentKey{fingerprint, version})
	x.revision++
}

func (x *contentIndex) remove(fingerprint, version uint64) {
	index := x.search(fingerprint, version)
	x.keys = slices.Delete(x.keys, index, index+1)
	x.revision++
}

// findCopy returns the newest complete copy with this SHA-256: an older one may be a separate file that
// a restore discarded, whose charge a link does not share. A copy in DROPPING is not complete.
func (c *Core) findCopy(sha256 string) (version uint64, found bool) {
	fingerprint := nodeprotocol.ComputeFingerprint(sha256)
	index := c.contents.search(fingerprint, math.MaxUint64) - 1
	if index < 0 || c.contents.keys[index].fingerprint != fingerprint {
		return 0, false
	}
	return c.contents.keys[index].version, true
}

// findCopies returns a copy for each hash, or nil if one is missing.
func (c *Core) findCopies(hashes ...string) []uint64 {
	var versions []uint64
	for _, sha256 := range hashes {
		version, found := c.findCopy(sha256)
		if !found {
			return nil
		}
		versions = append(versions, version)
	}
	return versions
}

// selectMethod returns the method, and its bases, for a download that has no file.
func (c *Core) selectMethod(d *download) (Method, []uint64) {
	chunk := d.order.Chunk
	identical := c.findCopies(chunk.Sha256)
	if identical != nil && !d.order.GetNeedsObjectRead() && !d.failedMethods[VerifyLink] {
		return VerifyLink, identical
	}
	if !d.failedMethods[VerifyAdopted] && c.hasLocalFile != nil && c.hasLocalFile(chunk) {
		return VerifyAdopted, nil
	}
	bases := c.findCopies(chunk.Patch.GetBaseSha256()...)
	if bases != nil && !d.failedMethods[VerifyPatch] && chunk.Patch.Size < chunk.Size {
		return VerifyPatch, bases
	}
	return VerifyDownload, nil
}

// updateMethod takes d out of the queue if its method changes.
func (c *Core) updateMethod(d *download) {
	method, bases := c.selectMethod(d)
	if method != d.method {
		c.setQueued(d, false)
	}
	d.method, d.bases = method, bases
}

func (d *download) abandonMethod() {
	d.failedMethods[d.method], d.restarting = true, true
}
