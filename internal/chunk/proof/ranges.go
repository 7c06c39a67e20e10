package proof

import "slices"

// This file lets several machines hash one object of more than one group.

// RangeHasher is an io.Writer that hashes consecutive groups of an object.
type RangeHasher struct{ builder Builder }

// NewRangeHasher takes the offset of the first byte, which is a multiple of GroupSize.
func NewRangeHasher(offset int64) *RangeHasher { return &RangeHasher{Builder{offset: offset}} }

// Write consumes the next bytes. It never fails.
func (h *RangeHasher) Write(data []byte) (int, error) { return h.builder.Write(data) }

// Finish returns the concatenated hashes of the groups. Only the object's last group may be incomplete.
func (h *RangeHasher) Finish() (groupHashes []byte) {
	if len(h.builder.buffer) > 0 {
		h.builder.addGroup(h.builder.buffer)
	}
	for _, group := range h.builder.groups {
		hash := encodeHash(group)
		groupHashes = append(groupHashes, hash[:]...)
	}
	return groupHashes
}

// JoinRanges returns the root of an object, given the results of Finish for ranges that tile it, in order.
func JoinRanges(ranges [][]byte) Root {
	var builder Builder
	for groupHashes := slices.Concat(ranges...); len(groupHashes) >= hashSize; groupHashes = groupHashes[hashSize:] {
		var group chainingValue
		decodeHash(&group, (*[hashSize]byte)(groupHashes))
		builder.groups = append(builder.groups, group)
	}
	root, _ := builder.Finish()
	return root
}
