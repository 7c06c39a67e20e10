package catalog

// This file maintains a sum of hashes of the versions, pending changes and datasets. It covers the
// stamps and flags, which no counter and no routing checksum reveals. A checkpoint has all its inputs.

// Digest is equal on identical catalogs.
func (c *Catalog) Digest() uint64 { return c.digest }

// hashFields continues hash with fields.
func hashFields(hash uint64, fields ...uint64) uint64 {
	const goldenRatio = 0x9e3779b97f4a7c15
	for _, field := range fields {
		hash = (hash ^ field + 1) * goldenRatio
		hash ^= hash >> 32
	}
	return hash
}

func packFlags(flags ...bool) (bits uint64) {
	for index, isSet := range flags {
		if isSet {
			bits |= 1 << index
		}
	}
	return bits
}

func (v Version) computeDigest() uint64 {
	if v.phase == Expired {
		return 0
	}
	states := uint64(v.phase) | uint64(v.format)<<8 | uint64(v.object)<<16 | uint64(v.rootSource)<<24 | packFlags(v.needsSchemaCheck, v.needsTableCheck)<<32
	return hashFields(0, v.id, v.stamp.number, v.stamp.change, states)
}

func (r stampedRange) computeDigest() uint64 {
	return hashFields(0, uint64(r.start), uint64(r.end), r.stamp.number, r.stamp.change)
}

func (c Change) computeDigest() uint64 {
	if !c.IsPending() {
		return 0
	}
	hash := hashFields(0, c.id, c.decidedSequence, c.reverts, packFlags(c.newObjects, c.isWithdrawn, c.needsRows))
	hash += c.generation
	for _, keys := range []keySet{c.requestedKeys, c.unstampedKeys} {
		hash = hashFields(hash, uint64(len(keys)))
		for _, element := range keys {
			hash = hashFields(hash, uint64(element.start), uint64(element.end))
		}
	}
	return hash
}

func (d Dataset) computeDigest() uint64 {
	return hashFields(0, d.id, d.deletedRangeDigest, packFlags(d.hasExplicitFormat, d.allowsParts != nil, d.allowsParts != nil && *d.allowsParts))
}

// updateChangeDigest follows each modification of an input of Change.computeDigest.
func (c *Catalog) updateChangeDigest(change Change) {
	digest := change.computeDigest()
	c.digest, change.digest = c.digest-change.digest+digest, digest
}

// updateDatasetDigest follows each modification of an input of Dataset.computeDigest.
func (c *Catalog) updateDatasetDigest(dataset Dataset) {
	digest := dataset.computeDigest()
	c.digest, dataset.digest = c.digest-dataset.digest+digest, digest
}
