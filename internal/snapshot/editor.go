package snapshot

import (
	"errors"
	"fmt"
	"slices"
	"unique"

	"github.com/tidwall/btree"

	"github.com/fathom-archive/chunksched/internal/settings"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// editor applies one delta to a copy-on-write clone of a snapshot's content.
type editor struct {
	*content
	number uint64
	owner  *treeOwner
	// clonedDatasets are the datasets that this editor may modify.
	clonedDatasets map[string]*Dataset
	// replicaChanges batches the updates of replicaCounts.
	replicaChanges map[uint32]int
}

// cloneTree returns a copy-on-write clone. The library's Copy writes to its
// receiver, so it runs on a shallow copy: a published tree is never written.
func cloneTree[T any, P interface {
	*T
	Copy() P
}](tree P) P {
	shallow := *tree
	return P(&shallow).Copy()
}

func newEditor(base *content, number uint64) *editor {
	next := *base
	next.datasets = cloneTree(base.datasets)
	next.workers = cloneTree(base.workers)
	next.replicaCounts = cloneTree(base.replicaCounts)
	return &editor{content: &next, number: number, owner: new(treeOwner), clonedDatasets: map[string]*Dataset{}, replicaChanges: map[uint32]int{}}
}

func (e *editor) applyDelta(delta *pb.SnapshotDelta) error {
	e.partial = delta.MorePages
	e.historyStart = max(e.historyStart, delta.HistoryStart)
	e.lastVersion = max(e.lastVersion, delta.LastVersion)
	if delta.Settings != nil {
		if err := e.setConfig(delta.Settings, delta.RevokedNodes); err != nil {
			return err
		}
	}
	for _, message := range delta.Datasets {
		if err := e.putDataset(message); err != nil {
			return err
		}
	}
	for _, message := range delta.Workers {
		worker := &Worker{ID: message.GetId(), Name: message.GetName(), Address: message.GetAddress(), Liveness: message.GetLiveness()}
		if old, replaced := e.workers.Set(worker.ID, worker); replaced {
			e.entrySum -= hashWorker(old)
		}
		e.entrySum += hashWorker(worker)
	}
	if err := e.updateChunks(delta); err != nil {
		return err
	}
	return e.updateReplicaCounts(delta.RemovedWorkers)
}

func (e *editor) setConfig(message *pb.Settings, revokedNodes []string) error {
	decoded, err := settings.FromProto(message)
	if err != nil {
		return err
	}
	revokedNodes = slices.Sorted(slices.Values(revokedNodes))
	e.config = &clusterConfig{settings: decoded, message: message, revokedNodes: revokedNodes, hash: hashConfig(message, revokedNodes)}
	return nil
}

// editDataset returns a modifiable clone of the dataset, or nil if it is unknown.
func (e *editor) editDataset(name string) *Dataset {
	if dataset := e.clonedDatasets[name]; dataset != nil {
		return dataset
	}
	shared, found := e.datasets.Get(name)
	if !found {
		return nil
	}
	dataset := *shared
	dataset.replaced = cloneTree(shared.replaced)
	e.datasets.Set(name, &dataset)
	e.clonedDatasets[name] = &dataset
	return &dataset
}

func (e *editor) putDataset(message *pb.Dataset) error {
	name := message.GetName()
	if name == "" {
		return errors.New("dataset name is empty")
	}
	dataset := e.editDataset(name)
	if dataset != nil {
		e.entrySum -= hashDataset(dataset)
	} else {
		dataset = &Dataset{
			Name:     name,
			handle:   unique.Make(name),
			replaced: btree.NewBTreeGOptions(isBeforeByEnd, btree.Options{NoLocks: true}),
		}
		e.datasets.Set(name, dataset)
		e.clonedDatasets[name] = dataset
	}
	dataset.KeyField, dataset.Replicas = message.KeyField, message.Replicas
	e.entrySum += hashDataset(dataset)
	return nil
}

func isBeforeByEnd(a, b *Chunk) bool {
	return a.End < b.End || a.End == b.End && a.Version < b.Version
}

func (e *editor) updateChunks(delta *pb.SnapshotDelta) error {
	// Every old entry goes first, because a replacement can precede the update
	// that hides the chunk it overlaps.
	if !delta.Full {
		for _, message := range delta.Chunks {
			e.removeChunk(message.GetVersion())
		}
	}
	for _, message := range delta.Chunks {
		if err := e.insertChunk(message); err != nil {
			return fmt.Errorf("version %d: %w", message.GetVersion(), err)
		}
	}
	for _, columns := range delta.ChunkColumns {
		if err := readColumns(columns, e.insertChunk); err != nil {
			return err
		}
	}
	for _, version := range delta.ExpiredVersions {
		chunk := e.removeChunk(version)
		if chunk == nil {
			continue
		}
		if chunk.ReplacedAt == 0 {
			return fmt.Errorf("expired version %d is visible", version)
		}
		e.historyStart = max(e.historyStart, chunk.ReplacedAt)
	}
	return nil
}

func (e *editor) removeChunk(version uint64) *Chunk {
	chunk := e.versions.getChunk(int64(version))
	if chunk == nil {
		return nil
	}
	e.versions.deleteChunk(int64(version), e.owner)
	dataset := e.editDataset(chunk.Dataset())
	if chunk.ReplacedAt == 0 {
		dataset.visible.deleteChunk(chunk.Start, e.owner)
		dataset.removeCoverage(chunk.Start, chunk.End, e.owner)
		dataset.visibleSize -= chunk.Size
	} else {
		dataset.replaced.Delete(chunk)
	}
	for _, id := range chunk.Replicas {
		e.replicaChanges[id]--
	}
	e.entrySum -= hashChunk(chunk)
	return chunk
}

func (e *editor) validateChunk(message *pb.RoutingChunk) error {
	switch {
	case message.GetVersion() == 0:
		return errors.New("version ID is zero")
	case message.Start >= message.End:
		return fmt.Errorf("key range [%d, %d) is empty", message.Start, message.End)
	case message.Size < 0:
		return fmt.Errorf("size %d is negative", message.Size)
	case max(message.VisibleFrom, message.ReplacedAt) > e.number:
		return fmt.Errorf("visible_from %d or replaced_at %d is above the snapshot number", message.VisibleFrom, message.ReplacedAt)
	}
	for index := 1; index < len(message.Replicas); index++ {
		if message.Replicas[index-1] >= message.Replicas[index] {
			return fmt.Errorf("replicas %v are not ascending", message.Replicas)
		}
	}
	return nil
}

func (e *editor) insertChunk(message *pb.RoutingChunk) error {
	if err := e.validateChunk(message); err != nil {
		return err
	}
	dataset := e.editDataset(message.Dataset)
	if dataset == nil {
		return fmt.Errorf("unknown dataset %q", message.Dataset)
	}
	chunk := &Chunk{
		Version: message.Version, Start: message.Start, End: message.End, Size: message.Size,
		VisibleFrom: message.VisibleFrom, ReplacedAt: message.ReplacedAt,
		Replicas: slices.Clone(message.Replicas), dataset: dataset.handle,
	}
	if !e.versions.putChunk(int64(chunk.Version), chunk, e.owner) {
		return errors.New("version ID is repeated")
	}
	if chunk.ReplacedAt == 0 {
		if _, other := dataset.visible.findFloor(chunk.End - 1); other != nil && other.End > chunk.Start {
			return fmt.Errorf("key range [%d, %d) overlaps [%d, %d) of version %d", chunk.Start, chunk.End, other.Start, other.End, other.Version)
		}
		dataset.visible.putChunk(chunk.Start, chunk, e.owner)
		dataset.addCoverage(chunk.Start, chunk.End, e.owner)
		dataset.visibleSize += chunk.Size
	} else {
		dataset.replaced.Set(chunk)
	}
	for _, id := range chunk.Replicas {
		e.replicaChanges[id]++
	}
	e.entrySum += hashChunk(chunk)
	e.lastChange = max(e.lastChange, chunk.VisibleFrom, chunk.ReplacedAt)
	return nil
}

// updateReplicaCounts removes the workers, and checks that no chunk names an absent one.
func (e *editor) updateReplicaCounts(removedWorkers []uint32) error {
	var unknownWorkers []uint32
	for id, change := range e.replicaChanges {
		if _, known := e.workers.Get(id); !known {
			unknownWorkers = append(unknownWorkers, id)
		}
		if count, _ := e.replicaCounts.Get(id); count+change == 0 {
			e.replicaCounts.Delete(id)
		} else if change != 0 {
			e.replicaCounts.Set(id, count+change)
		}
	}
	if len(unknownWorkers) > 0 {
		return fmt.Errorf("a replica names unknown worker %d", slices.Min(unknownWorkers))
	}
	for _, id := range removedWorkers {
		if count, _ := e.replicaCounts.Get(id); count > 0 {
			return fmt.Errorf("removed worker %d is still a replica of %d versions", id, count)
		}
		if worker, found := e.workers.Delete(id); found {
			e.entrySum -= hashWorker(worker)
		}
	}
	return nil
}
