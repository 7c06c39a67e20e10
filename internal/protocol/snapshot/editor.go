package snapshot

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"unique"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/btree"

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// editor applies one delta to a copy-on-write clone of a snapshot's content.
type editor struct {
	*content
	number uint64
	owner  *treeOwner
	// isFull is true for a page of a full snapshot.
	isFull bool
	*chunkBuffers
	// datasetEdits has the datasets that this editor may modify. lastEdit is the one that it used last.
	datasetEdits map[string]*datasetEdit
	lastEdit     *datasetEdit
	// These batch the updates of replicaCounts and of versions.
	replicaChanges  map[uint32]int
	removedVersions []int64
	addedLocations  []versionLocation
}

// datasetEdit is a clone of a dataset, with the edits of visible chunks that its blocks still lack.
type datasetEdit struct {
	*Dataset
	removedStarts []int64
	addedChunks   []Chunk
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
	next.datasets, next.datasetNames = cloneTree(base.datasets), slices.Clip(base.datasetNames)
	return &editor{content: &next, number: number, owner: new(treeOwner), datasetEdits: map[string]*datasetEdit{}, replicaChanges: map[uint32]int{}}
}

func (e *editor) applyDelta(delta *pb.SnapshotDelta, applyChunks func(*editor, *pb.SnapshotDelta) error) error {
	e.isFull, e.partial = delta.Full, delta.MorePages
	e.historyStart = max(e.historyStart, delta.HistoryStart)
	if len(delta.SkippedNumbers) > 0 {
		e.skippedNumbers = delta.SkippedNumbers
	}
	e.lastVersion = max(e.lastVersion, delta.LastVersion)
	e.proofsRequired = e.proofsRequired || delta.ProofsRequired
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
		worker := newWorker(message)
		if old, found := e.workers.getValue(int64(worker.ID)); found {
			e.entrySum.subtract(hashWorker(old))
		}
		e.workers.putValue(int64(worker.ID), worker, e.owner)
		e.entrySum.add(hashWorker(worker))
	}
	if err := applyChunks(e, delta); err != nil {
		return err
	}
	return e.updateReplicaCounts(delta.RemovedWorkers)
}

func (e *editor) applyChunks(delta *pb.SnapshotDelta) error {
	e.chunkBuffers = chunkBufferPool.Get().(*chunkBuffers)
	defer chunkBufferPool.Put(e.chunkBuffers)
	if err := e.updateParts(delta); err != nil {
		return err
	}
	return e.updateChunks(delta)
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
func (e *editor) editDataset(name string) *datasetEdit {
	if e.lastEdit != nil && e.lastEdit.Name == name {
		return e.lastEdit
	}
	if e.lastEdit = e.datasetEdits[name]; e.lastEdit != nil {
		return e.lastEdit
	}
	shared, found := e.datasets.Get(name)
	if !found {
		return nil
	}
	dataset := *shared
	dataset.replaced, dataset.replacedByNumber, dataset.blockStamps = cloneTree(shared.replaced), cloneTree(shared.replacedByNumber), cloneTree(shared.blockStamps)
	return e.beginDatasetEdit(&dataset)
}

func (e *editor) beginDatasetEdit(dataset *Dataset) *datasetEdit {
	e.datasets.Set(dataset.Name, dataset)
	e.datasetEdits[dataset.Name] = &datasetEdit{Dataset: dataset}
	return e.datasetEdits[dataset.Name]
}

func (e *editor) putDataset(message *pb.Dataset) error {
	name := message.GetName()
	if name == "" {
		return errors.New("dataset name is empty")
	}
	dataset := e.editDataset(name)
	if dataset != nil {
		e.entrySum.subtract(hashDataset(dataset.Dataset))
	} else {
		options := btree.Options{NoLocks: true}
		dataset = e.beginDatasetEdit(&Dataset{
			Name: name, handle: unique.Make(name), nameHash: xxhash.Sum64String(name), index: int64(len(e.datasetNames)),
			replaced:         btree.NewBTreeGOptions(isBeforeByEnd, options),
			replacedByNumber: btree.NewBTreeGOptions(isReplacedBefore, options),
			blockStamps:      btree.NewBTreeGOptions(isStampBefore, options),
		})
		e.datasetNames = append(e.datasetNames, name)
	}
	dataset.KeyField, dataset.formerKeyFields, dataset.Replicas = message.KeyField, message.FormerKeyFields, message.Replicas
	dataset.Format, dataset.Deleted, dataset.CreatedAt, dataset.Indexes = message.Format, message.Deleted, message.CreatedAt, message.Indexes
	dataset.FinalizedKey = message.FinalizedKey
	e.entrySum.add(hashDataset(dataset.Dataset))
	return nil
}

func isBeforeByEnd(a, b *Chunk) bool {
	return a.End < b.End || a.End == b.End && a.Version < b.Version
}

// updateReplicaCounts removes the workers, and checks that no chunk names an absent one.
func (e *editor) updateReplicaCounts(removedWorkers []uint32) error {
	maps.DeleteFunc(e.replicaChanges, func(_ uint32, change int) bool { return change == 0 })
	for _, id := range slices.Sorted(maps.Keys(e.replicaChanges)) {
		key, change := int64(id), e.replicaChanges[id]
		if _, known := e.workers.getValue(key); !known {
			return fmt.Errorf("a replica names unknown worker %d", id)
		}
		if count, _ := e.replicaCounts.getValue(key); count+change == 0 {
			e.replicaCounts.deleteKey(key, e.owner)
		} else {
			e.replicaCounts.putValue(key, count+change, e.owner)
		}
	}
	for _, id := range removedWorkers {
		if count, _ := e.replicaCounts.getValue(int64(id)); count > 0 {
			return fmt.Errorf("removed worker %d is still a replica of %d versions", id, count)
		}
		if worker, found := e.workers.getValue(int64(id)); found {
			e.workers.deleteKey(int64(id), e.owner)
			e.entrySum.subtract(hashWorker(worker))
		}
	}
	return nil
}
