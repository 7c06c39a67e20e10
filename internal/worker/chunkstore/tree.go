package chunkstore

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/base/pagecache"
	"github.com/fathom-archive/chunksched/internal/chunk/proof"
)

// A tree file is a treeHeader with its CRC-32C, and then the nodes of proof.Builder. It can
// be derived from the copy, so a missing or damaged one is built again.

const (
	treeMagic = 0x31545343 // "CST1"
	// maxCachedTreeSize bytes at the end of an open tree, its top, stay in memory. A proof then
	// reads no page of the tree of a copy of up to 15 MiB, and one page for up to 496 MiB.
	maxCachedTreeSize = 64 << 10
)

type treeHeader struct {
	Magic uint32
	// SHA256 binds the file to the copy's bytes.
	SHA256 [sha256.Size]byte
	Root   proof.Root
}

var treeHeaderSize = int64(binary.Size(treeHeader{}) + checksumSize)

func encodeTree(sum [sha256.Size]byte, root proof.Root, nodes []byte) []byte {
	return append(encodeRecord(treeHeader{treeMagic, sum, root}), nodes...)
}

// tree is the Merkle tree of an open copy. Its other fields are valid once loaded is closed.
type tree struct {
	loaded chan struct{}
	err    error
	root   proof.Root
	// cachedNodes is nodes for PinCached.
	nodes, cachedNodes io.ReaderAt
	// file is nil if the disk has refused the tree.
	file *trackedFile
	// memorySize counts the bytes of nodes that are in memory.
	memorySize int
}

// treeFile reports every failed read as damage, because a tree can be built again.
type treeFile struct{ file io.ReaderAt }

func (f treeFile) ReadAt(data []byte, offset int64) (int, error) {
	count, err := f.file.ReadAt(data, offset)
	if err != nil {
		err = fmt.Errorf("%w: %w", proof.ErrCorruptTree, err)
	}
	return count, err
}

// OpenTree returns the copy's tree in the form that proof.Encode reads. It is valid until
// Release. A missing tree is built, which reads the whole copy and outlives ctx.
func (p *Pin) OpenTree(ctx context.Context) (io.ReaderAt, error) {
	if err := p.waitForTree(ctx); err != nil {
		return nil, err
	}
	if p.isCachedOnly {
		return p.tree.cachedNodes, nil
	}
	return p.tree.nodes, nil
}

// DiscardTree says that the result of OpenTree is damaged, and starts to build it again.
func (p *Pin) DiscardTree() {
	p.store.mutex.Lock()
	defer p.store.mutex.Unlock()
	// Other pins may still read the damaged file, so the garbage collector closes it.
	if p.reader.tree == p.tree {
		p.startTreeLoad((*Pin).buildTree)
	}
}

func (p *Pin) waitForTree(ctx context.Context) error {
	p.store.mutex.Lock()
	if p.reader.tree == nil {
		p.startTreeLoad((*Pin).openOrBuildTree)
	}
	p.tree = p.reader.tree
	p.store.mutex.Unlock()
	select {
	case <-p.tree.loaded:
		return p.tree.err
	default:
		// A request's context can allocate its channel, which a loaded tree does not need.
	}
	if p.isCachedOnly {
		return pagecache.ErrNotCached
	}
	select {
	case <-p.tree.loaded:
		return p.tree.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// startTreeLoad runs load under a pin of its own. The caller holds Store.mutex.
func (p *Pin) startTreeLoad(load func(pin *Pin) error) {
	p.entry.pinCount++
	p.reader.tree = &tree{loaded: make(chan struct{})}
	pin := &Pin{store: p.store, entry: p.entry, reader: p.reader, tree: p.reader.tree}
	go func() {
		pin.tree.err = load(pin)
		if pin.tree.err != nil {
			pin.store.mutex.Lock()
			pin.reader.tree = nil
			pin.store.mutex.Unlock()
		}
		pin.Release()
		close(pin.tree.loaded)
	}()
}

func (p *Pin) openOrBuildTree() error {
	if p.openTreeFile() == nil {
		return nil
	}
	return p.buildTree()
}

func (p *Pin) openTreeFile() error {
	file, err := p.store.openFile(p.store.getContentPath(treesDirectory, p.entry.content), os.O_RDONLY)
	if err != nil {
		return err
	}
	var header treeHeader
	data, nodesSize := make([]byte, treeHeaderSize), proof.GetTreeSize(p.Size())
	top := make([]byte, min(nodesSize, maxCachedTreeSize))
	topOffset := nodesSize - int64(len(top))
	_, headerErr := file.ReadAt(data, 0)
	_, topErr := file.ReadAt(top, treeHeaderSize+topOffset)
	size, sizeErr := file.getSize()
	err = errors.Join(headerErr, topErr, sizeErr, decodeRecord(data, &header))
	isValid := header.Magic == treeMagic && header.SHA256 == p.entry.sha256 && size == treeHeaderSize+nodesSize
	if err != nil || !isValid {
		return errors.Join(proof.ErrCorruptTree, err, file.Close())
	}
	p.tree.root, p.tree.file, p.tree.memorySize = header.Root, file, len(top)
	p.tree.nodes = &proof.CachedObject{Object: io.NewSectionReader(treeFile{file}, treeHeaderSize, nodesSize), Data: top, Start: topOffset}
	p.tree.cachedNodes = &proof.CachedObject{Object: io.NewSectionReader((*cachedFile)(file), treeHeaderSize, nodesSize), Data: top, Start: topOffset}
	return nil
}

// buildTree needs no SHA-256: the block checksums were computed from the verified bytes.
func (p *Pin) buildTree() error {
	var builder proof.Builder
	if err := p.WriteRange(&builder, 0, p.Size()); err != nil {
		return err
	}
	root, nodes := builder.Finish()
	p.entry.content.mutex.Lock()
	defer p.entry.content.mutex.Unlock()
	err := p.store.writeTree(p.entry.content, encodeTree(p.entry.sha256, root, nodes))
	if err == nil {
		err = p.openTreeFile()
	}
	if err != nil {
		p.tree.root, p.tree.nodes, p.tree.memorySize = root, bytes.NewReader(nodes), len(nodes)
		p.tree.cachedNodes = p.tree.nodes
	}
	return nil
}

// createTreesDirectory completes the upgrade of a directory whose disk was full at Open.
func (s *Store) createTreesDirectory() error {
	err := os.Mkdir(filepath.Join(s.directory, treesDirectory), directoryMode)
	if errors.Is(err, os.ErrExist) {
		return nil
	}
	return err
}

// writeTree creates a new file, because the former one can be open. The caller holds the mutex of shared.
func (s *Store) writeTree(shared *content, contents []byte) error {
	path := s.getContentPath(treesDirectory, shared)
	return s.TrackOperation(func() error {
		if err := errors.Join(s.createTreesDirectory(), removeIfExists(path)); err != nil {
			return err
		}
		return writeSynced(path, contents)
	})
}

// BuildMissingTree builds the tree of a copy that has none, such as one stored by an earlier
// release. Calls run one at a time, and leave the disk idle for half of the time.
func (s *Store) BuildMissingTree(ctx context.Context, version uint64) error {
	if s.hasTreeFile(version) {
		return nil
	}
	if err := s.treeBuildSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.treeBuildSlot.Release(1)
	startedAt := time.Now()
	pin, err := s.Pin(version)
	if err != nil {
		return err
	}
	err = pin.waitForTree(ctx)
	pin.Release()
	ctxtime.Sleep(ctx, time.Since(startedAt))
	return err
}

func (s *Store) hasTreeFile(version uint64) bool {
	entry := s.getEntry(version)
	return entry != nil && s.TrackOperation(func() error {
		_, err := os.Stat(s.getContentPath(treesDirectory, entry.content))
		return err
	}) == nil
}
