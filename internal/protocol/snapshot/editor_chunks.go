package snapshot

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"unique"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

var errRepeatedVersion = errors.New("version ID is repeated")

// maxPageBatch is the number of chunks of a full snapshot that are inserted together.
const maxPageBatch = 8 * maxBlockLength

// chunkBuffers holds the temporary memory of an edit.
type chunkBuffers struct {
	blockEditor tableEditor[Chunk, chunkBlock]
	indexEditor *tableEditor[versionLocation, indexBlock]
	replicaIDs  []uint32
}

var chunkBufferPool = sync.Pool{New: func() any { return &chunkBuffers{indexEditor: newIndexEditor()} }}

// updateChunks removes before it adds: a replacement can precede the update that hides the chunk it overlaps.
func (e *editor) updateChunks(delta *pb.SnapshotDelta) error {
	for _, update := range delta.ReplicaUpdates {
		if err := e.replaceReplicas(update); err != nil {
			return fmt.Errorf("version %d: %w", update.GetVersion(), err)
		}
	}
	seenVersions := map[uint64]bool{}
	for _, message := range delta.Chunks {
		if isPartMessage(message) {
			continue
		}
		if seenVersions[message.GetVersion()] {
			return fmt.Errorf("version %d: %w", message.GetVersion(), errRepeatedVersion)
		}
		if !e.isFull {
			seenVersions[message.GetVersion()] = true
		}
		if err := e.putChunk(message); err != nil {
			return fmt.Errorf("version %d: %w", message.GetVersion(), err)
		}
	}
	for _, columns := range delta.ChunkColumns {
		if err := readColumns(columns, e.putChunk); err != nil {
			return err
		}
	}
	if err := e.flushEdits(); err != nil {
		return err
	}
	if e.isFull && !e.partial {
		if err := e.finishFullSnapshot(); err != nil {
			return err
		}
	}
	return e.expireVersions(delta.ExpiredVersions)
}

func (e *editor) expireVersions(versions []uint64) error {
	for _, version := range versions {
		chunk := e.findVersion(version)
		if chunk == nil {
			continue
		}
		if chunk.ReplacedAt == 0 {
			return fmt.Errorf("expired version %d is visible", version)
		}
		e.removeChunk(chunk)
		e.historyStart = max(e.historyStart, chunk.ReplacedAt)
	}
	return e.flushEdits()
}

// setFromMessage shares the message's replicas.
func (c *Chunk) setFromMessage(message *pb.RoutingChunk, dataset unique.Handle[string]) {
	*c = Chunk{
		Version: message.Version, Start: message.Start, End: message.End, Size: message.Size, Replicas: message.Replicas, Format: message.Format,
		VisibleFrom: message.VisibleFrom, ReplacedAt: message.ReplacedAt, dataset: dataset, parent: message.Parent, offset: message.Offset,
		rowsChangedAt: message.RowsChangedAt,
	}
	copy(c.SHA256[:], message.Sha256)
	copy(c.Root[:], message.Root)
}

func newChunk(message *pb.RoutingChunk, dataset *Dataset) *Chunk {
	chunk := new(Chunk)
	chunk.setFromMessage(message, dataset.handle)
	chunk.Replicas = append(chunk.inlineReplicas[:0], message.Replicas...)
	return chunk
}

func (e *editor) putChunk(message *pb.RoutingChunk) error {
	if err := e.validateChunk(message); err != nil {
		return err
	}
	dataset := e.editDataset(message.Dataset)
	if dataset == nil {
		return fmt.Errorf("unknown dataset %q", message.Dataset)
	}
	var chunk Chunk
	chunk.setFromMessage(message, dataset.handle)
	if !e.isFull {
		if old := e.findVersion(chunk.Version); old != nil {
			e.removeChunk(old)
		}
		e.addedLocations = append(e.addedLocations, versionLocation{int64(chunk.Version), dataset.index, chunk.End})
	}
	e.addToTotals(dataset.Dataset, &chunk, 1)
	if chunk.ReplacedAt != 0 {
		retained := newChunk(message, dataset.Dataset)
		dataset.replacedByNumber.Set(retained)
		if _, isRepeated := dataset.replaced.Set(retained); isRepeated {
			return errRepeatedVersion
		}
	} else if dataset.addedChunks = append(dataset.addedChunks, chunk); e.isFull && len(dataset.addedChunks) == maxPageBatch-dataset.chunkCount%maxBlockLength {
		return e.flushDataset(dataset)
	}
	return nil
}

func (e *editor) replaceReplicas(update *pb.ReplicaUpdate) error {
	location, found := e.findLocation(update.GetVersion())
	if !found || e.isFull {
		return errors.New("replica_updates names an unknown version")
	}
	dataset := e.editDataset(e.datasetNames[location.datasetIndex]).Dataset
	key, block, index := dataset.findPosition(location.end - 1)
	var chunk Chunk
	if block != nil {
		block.readDescription(&chunk, index)
	}
	if chunk.Version != update.Version {
		return errors.New("replica_updates names a replaced version")
	}
	e.replicaIDs, _ = readReplicaList(e.replicaIDs[:0], skipReplicaLists(block.replicas, index))
	chunk.Replicas = e.replicaIDs
	e.addToTotals(dataset, &chunk, -1)
	chunk.Replicas = update.Replicas
	e.addToTotals(dataset, &chunk, 1)
	dataset.blocks.putValue(key, block.replaceReplicas(index, chunk.Replicas), e.owner)
	return validateReplicas(update.Replicas)
}

func (e *editor) removeChunk(chunk *Chunk) {
	dataset := e.editDataset(chunk.Dataset())
	e.removedVersions = append(e.removedVersions, int64(chunk.Version))
	if chunk.ReplacedAt == 0 {
		dataset.removedStarts = append(dataset.removedStarts, chunk.Start)
		dataset.removeCoverage(chunk.Start, chunk.End, e.owner)
	} else {
		dataset.replaced.Delete(chunk)
		dataset.replacedByNumber.Delete(chunk)
	}
	e.addToTotals(dataset.Dataset, chunk, -1)
}

// addToTotals subtracts the chunk if sign is -1.
func (e *editor) addToTotals(dataset *Dataset, chunk *Chunk, sign int) {
	sums, identity := hashChunk(chunk, dataset.nameHash)
	if chunk.ReplacedAt == 0 {
		dataset.visibleSize += int64(sign) * chunk.Size
		dataset.fingerprint += uint64(sign) * identity
	}
	e.totals.addHashedChunk(chunk, sums, sign)
	if !e.isFull || chunk.ReplacedAt != 0 {
		e.countReplicas(chunk.Replicas, sign)
	}
}

func (e *editor) countReplicas(replicas []uint32, change int) {
	for _, id := range replicas {
		e.replicaChanges[id] += change
	}
}

// finishFullSnapshot counts the replicas of the visible chunks while it indexes all chunks.
func (e *editor) finishFullSnapshot() error {
	var counting sync.WaitGroup
	defer counting.Wait()
	counting.Go(func() {
		// An array is several times faster than the map, which takes the IDs beyond it.
		lastID, _ := e.workers.findFloor(1 << 22)
		counts, ids := make([]int, min(lastID, 1<<22)+1), []uint32(nil)
		for _, dataset := range e.datasets.Scan {
			for _, block := range dataset.blocks.scanAll {
				for ids = ids[:0]; len(block.replicas) > 0; {
					ids, block.replicas = readReplicaList(ids, block.replicas)
				}
				for _, id := range ids {
					if int(id) < len(counts) {
						counts[id]++
					} else {
						e.replicaChanges[id]++
					}
				}
			}
		}
		for id, count := range counts {
			if count > 0 {
				e.replicaChanges[uint32(id)] += count
			}
		}
	})
	return e.indexAllChunks()
}

func (e *editor) validateChunk(message *pb.RoutingChunk) error {
	switch {
	case message.GetVersion() == 0:
		return errors.New("version ID is zero")
	case message.Start >= message.End:
		return fmt.Errorf("key range [%d, %d) is empty", message.Start, message.End)
	case !isOptionalDigest(message.Sha256) || !isOptionalDigest(message.Root):
		return fmt.Errorf("sha256 has %d bytes and root %d, expected 0 or %d", len(message.Sha256), len(message.Root), digestSize)
	case message.Size < 0:
		return fmt.Errorf("size %d is negative", message.Size)
	case max(message.VisibleFrom, message.ReplacedAt) > e.number:
		return fmt.Errorf("visible_from %d or replaced_at %d is above the snapshot number", message.VisibleFrom, message.ReplacedAt)
	}
	return validateReplicas(message.Replicas)
}

func validateReplicas(ids []uint32) error {
	for index := 1; index < len(ids); index++ {
		if ids[index-1] >= ids[index] {
			return fmt.Errorf("replicas %v are not ascending", ids)
		}
	}
	return nil
}

func isOptionalDigest(digest []byte) bool { return len(digest) == 0 || len(digest) == digestSize }

// flushEdits writes the collected removals and additions to the tables.
func (e *editor) flushEdits() error {
	for _, dataset := range e.datasetEdits {
		if err := e.flushDataset(dataset); err != nil {
			return err
		}
	}
	slices.Sort(e.removedVersions)
	slices.SortFunc(e.addedLocations, compareLocations)
	e.indexEditor.editRows(&e.versions, e.removedVersions, e.addedLocations, e.owner)
	e.removedVersions, e.addedLocations = nil, nil
	return nil
}

func (e *editor) flushDataset(dataset *datasetEdit) error {
	added := dataset.addedChunks
	for index := 1; index < len(added); index++ {
		// The sort copies the chunks for each comparison, even if they are in order.
		if added[index].Start < added[index-1].Start {
			slices.SortFunc(added, func(a, b Chunk) int { return cmp.Compare(a.Start, b.Start) })
			break
		}
	}
	if err := dataset.coverChunks(added, e.owner); err != nil {
		return err
	}
	slices.Sort(dataset.removedStarts)
	blocks := &e.blockEditor
	blocks.blockLength, blocks.getKey = maxBlockLength, func(chunk *Chunk) int64 { return chunk.Start }
	blocks.takeRows = func(rows []Chunk, block chunkBlock) []Chunk {
		if len(blocks.newRows) == 0 {
			e.replicaIDs = e.replicaIDs[:0]
		}
		for index, lists := 0, block.replicas; index < block.getLength(); index++ {
			idCount := len(e.replicaIDs)
			e.replicaIDs, lists = readReplicaList(e.replicaIDs, lists)
			rows = append(rows, Chunk{Replicas: e.replicaIDs[idCount:]})
			block.readDescription(&rows[index], index)
		}
		dataset.blockStamps.Delete(newBlockStamp(rows))
		return rows
	}
	blocks.buildBlock = func(rows []Chunk) chunkBlock {
		dataset.blockStamps.Set(newBlockStamp(rows))
		return newChunkBlock(rows)
	}
	blocks.editRows(&dataset.blocks, dataset.removedStarts, added, e.owner)
	// The pool must not retain this snapshot.
	blocks.takeRows, blocks.buildBlock = nil, nil
	dataset.chunkCount += len(added) - len(dataset.removedStarts)
	dataset.removedStarts, dataset.addedChunks = nil, added[:0]
	return nil
}
