package proof

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"

	"lukechampine.com/blake3/guts"
)

// A stored tree is a sequence of pages. A page holds five levels of one subtree, the
// lowest first, so a proof in a 500 MB object reads three pages. The pages whose
// lowest level is that of the groups form tier 0, and the roots of a tier's pages
// are the lowest level of the next tier. An object of one group has no page.
const (
	pageSize   = 2048
	pageHeight = 5
	pageFanout = 1 << pageHeight

	// A page ends with the format version and a CRC-32C, seeded with the page's index.
	treeFormatVersion  = 1
	pageVersionOffset  = pageSize - 5
	pageChecksumOffset = pageSize - 4

	maxTierCount = maxTreeHeight/pageHeight + 1
)

// ErrCorruptTree means that a stored tree is damaged or truncated.
var ErrCorruptTree = errors.New("corrupt Merkle tree")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func computePageChecksum(page []byte, pageIndex int64) uint32 {
	return crc32.Update(uint32(pageIndex), castagnoli, page[:pageChecksumOffset])
}

// getHashOffset returns the offset in a page of a node on one of the page's levels.
func getHashOffset(level, index int) int {
	return (2*pageFanout - 2*pageFanout>>level + index) * hashSize
}

// countPages returns the number of pages in the tiers below tierLimit.
func countPages(size int64, tierLimit int) (pageCount int64) {
	nodeCount := (size + GroupSize - 1) / GroupSize
	for tier := 0; tier < tierLimit && nodeCount > 1; tier++ {
		nodeCount = (nodeCount + pageFanout - 1) / pageFanout
		pageCount += nodeCount
	}
	return pageCount
}

// GetTreeSize returns the size of the stored tree of an object of size bytes: about 0.4% of it.
func GetTreeSize(size int64) int64 { return countPages(size, maxTierCount) * pageSize }

// Builder is an io.Writer that computes the root and the tree of an object. The zero
// value is ready. It keeps 32 bytes for each group.
type Builder struct {
	// offset is that of the first group in the object.
	offset int64
	groups []chainingValue
	// lastGroup is the root if the object has one group.
	lastGroup guts.Node
	// buffer holds an incomplete group.
	buffer []byte
}

// Write consumes the next bytes. It never fails.
func (b *Builder) Write(data []byte) (int, error) {
	for remaining := data; len(remaining) > 0; {
		count := min(len(remaining), GroupSize-len(b.buffer))
		if count == GroupSize {
			b.addGroup(remaining[:count])
		} else {
			b.buffer = append(b.buffer, remaining[:count]...)
		}
		if len(b.buffer) == GroupSize {
			b.addGroup(b.buffer)
		}
		remaining = remaining[count:]
	}
	return len(data), nil
}

func (b *Builder) addGroup(data []byte) {
	b.lastGroup = hashLeaves(data, b.offset+int64(len(b.groups))*GroupSize)
	b.groups = append(b.groups, guts.ChainingValue(b.lastGroup))
	b.buffer = b.buffer[:0]
}

// Finish ends the object. It returns the root, and the tree in the form that Encode reads.
func (b *Builder) Finish() (Root, []byte) {
	if len(b.buffer) > 0 || len(b.groups) == 0 {
		b.addGroup(b.buffer)
	}
	tree := make([]byte, 0, GetTreeSize(int64(len(b.groups))*GroupSize))
	top, nodes := b.lastGroup, b.groups
	for len(nodes) > 1 {
		var pageRoots []chainingValue
		for start := 0; start < len(nodes); start += pageFanout {
			pageNodes := nodes[start:min(start+pageFanout, len(nodes))]
			tree = appendPage(tree, pageNodes)
			for len(pageNodes) > 2 {
				pageNodes = joinPairs(pageNodes)
			}
			if len(pageNodes) == 2 {
				top = joinChildren(pageNodes[0], pageNodes[1])
			}
			pageRoots = append(pageRoots, joinPairs(pageNodes)...)
		}
		nodes = pageRoots
	}
	return finalizeRoot(top), tree
}

// appendPage appends the page whose lowest level is nodes.
func appendPage(tree []byte, nodes []chainingValue) []byte {
	var page [pageSize]byte
	for level := range pageHeight {
		if level > 0 {
			nodes = joinPairs(nodes)
		}
		for index, node := range nodes {
			*(*[hashSize]byte)(page[getHashOffset(level, index):]) = encodeHash(node)
		}
	}
	page[pageVersionOffset] = treeFormatVersion
	binary.LittleEndian.PutUint32(page[pageChecksumOffset:], computePageChecksum(page[:], int64(len(tree)/pageSize)))
	return append(tree, page[:]...)
}

// joinPairs returns the level above nodes. A last node without a sibling moves up unchanged.
func joinPairs(nodes []chainingValue) []chainingValue {
	parents := make([]chainingValue, 0, (len(nodes)+1)/2)
	for ; len(nodes) >= 2; nodes = nodes[2:] {
		parents = append(parents, guts.ChainingValue(joinChildren(nodes[0], nodes[1])))
	}
	return append(parents, nodes...)
}

// treeReader reads hashes from a stored tree. It caches one page of each tier.
type treeReader struct {
	tree  io.ReaderAt
	size  int64
	pages [maxTierCount][pageSize]byte
	// pageIndexes names the cached pages, or holds -1.
	pageIndexes [maxTierCount]int64
}

func (r *treeReader) reset(tree io.ReaderAt, size int64) {
	r.tree, r.size = tree, size
	for tier := range r.pageIndexes {
		r.pageIndexes[tier] = -1
	}
}

// readHash returns the hash of a subtree of whole groups, other than the root.
func (r *treeReader) readHash(subtree byteRange) ([]byte, error) {
	height := bits.Len64(uint64((subtree.getSize() - 1) / GroupSize))
	tier, level := height/pageHeight, height%pageHeight
	nodeIndex, nodesPerPage := subtree.start/GroupSize>>height, int64(pageFanout>>level)
	if err := r.loadPage(tier, countPages(r.size, tier)+nodeIndex/nodesPerPage); err != nil {
		return nil, err
	}
	return r.pages[tier][getHashOffset(level, int(nodeIndex%nodesPerPage)):][:hashSize], nil
}

func (r *treeReader) loadPage(tier int, pageIndex int64) error {
	if r.pageIndexes[tier] == pageIndex {
		return nil
	}
	page := r.pages[tier][:]
	count, err := r.tree.ReadAt(page, pageIndex*pageSize)
	switch {
	case count < pageSize && errors.Is(err, io.EOF):
		return fmt.Errorf("%w: page %d is missing", ErrCorruptTree, pageIndex)
	case count < pageSize:
		return fmt.Errorf("read page %d of the Merkle tree: %w", pageIndex, err)
	case binary.LittleEndian.Uint32(page[pageChecksumOffset:]) != computePageChecksum(page, pageIndex):
		return fmt.Errorf("%w: checksum mismatch in page %d", ErrCorruptTree, pageIndex)
	case page[pageVersionOffset] != treeFormatVersion:
		return fmt.Errorf("the Merkle tree has format version %d, expected %d", page[pageVersionOffset], treeFormatVersion)
	}
	r.pageIndexes[tier] = pageIndex
	return nil
}
