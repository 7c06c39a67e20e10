// Package observer follows the published snapshots through gateway subscriptions
// of its own. It applies deltas with its own code, not the product's, and takes
// each number from whichever scheduler delivers it first.
package observer

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/tidwall/btree"

	"github.com/fathom-archive/chunksched/internal/lab/bench/eventlog"
	"github.com/fathom-archive/chunksched/internal/lab/checker"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Replica is one version on one worker.
type Replica struct {
	Worker  string
	Version uint64
}

// Update describes a newly observed snapshot.
type Update struct {
	// Delta leads from the snapshot Previous, or is a full snapshot in one page.
	Delta    *pb.SnapshotDelta
	Previous uint64
	// After is a time at which Previous was still the newest.
	After            checker.Time
	Listed, Unlisted []Replica
}

// Observer holds the newest snapshot. It is safe for concurrent use.
type Observer struct {
	log      *eventlog.Log
	settings settings.Settings
	onUpdate func(Update)
	// datasets is nil if every dataset is observed.
	datasets []string

	// updateMutex orders the updates, and is held during onUpdate.
	updateMutex sync.Mutex
	// newestAt is the latest time at which no snapshot above number existed.
	newestAt checker.Time

	mutex         sync.RWMutex
	number        uint64
	workers       map[uint32]*pb.RoutingWorker
	workersByName map[string]*pb.RoutingWorker
	// visible holds the visible versions, and byStart indexes them by dataset and key.
	visible map[uint64]*checker.Chunk
	byStart map[string]*btree.Map[int64, *checker.Chunk]
	// parts holds every part that a snapshot has shown. byStart has none.
	parts map[uint64]*checker.Chunk
	// isListed is false for a replica that was listed and no longer is.
	isListed map[Replica]bool
}

// New returns an observer that calls onUpdate for each snapshot, in order.
func New(log *eventlog.Log, clusterSettings settings.Settings, onUpdate func(Update)) *Observer {
	return &Observer{
		log: log, settings: clusterSettings, onUpdate: onUpdate,
		workers: map[uint32]*pb.RoutingWorker{}, workersByName: map[string]*pb.RoutingWorker{}, visible: map[uint64]*checker.Chunk{},
		byStart: map[string]*btree.Map[int64, *checker.Chunk]{}, isListed: map[Replica]bool{}, parts: map[uint64]*checker.Chunk{},
	}
}

// SelectDatasets hides the chunks of every other dataset. Call it before Subscribe.
func (o *Observer) SelectDatasets(names []string) { o.datasets = names }

func (o *Observer) isHidden(chunk *pb.RoutingChunk) bool {
	return o.datasets != nil && !slices.Contains(o.datasets, chunk.Dataset)
}

// Subscribe follows the schedulers of one gateway identity until ctx ends.
func (o *Observer) Subscribe(ctx context.Context, credentials *pki.Credentials) error {
	subscription, err := newSubscription(o, credentials)
	if err == nil {
		subscription.run(ctx)
	}
	return err
}

// confirmNewest takes a heartbeat: number was the newest at some time after sent.
func (o *Observer) confirmNewest(number uint64, sent checker.Time) {
	o.updateMutex.Lock()
	defer o.updateMutex.Unlock()
	if number <= o.number {
		o.newestAt = max(o.newestAt, sent)
	}
}

// offerSnapshot takes the state that a subscription reached by delta.
func (o *Observer) offerSnapshot(state *table, delta *pb.SnapshotDelta) {
	o.updateMutex.Lock()
	defer o.updateMutex.Unlock()
	if delta.Number <= o.number {
		return
	}
	if delta.Full || delta.Base != o.number {
		delta = &pb.SnapshotDelta{
			Number: delta.Number, Full: true,
			Workers: slices.Collect(maps.Values(state.workers)), Chunks: slices.Collect(maps.Values(state.chunks)),
		}
	}
	update := Update{Delta: delta, Previous: o.number, After: o.newestAt}
	o.mutex.Lock()
	chunks := o.applyDelta(&update, state)
	o.mutex.Unlock()
	o.log.Record(checker.Event{Snapshot: &checker.Snapshot{Number: delta.Number, After: update.After, Full: delta.Full, Chunks: chunks}})
	o.onUpdate(update)
}

func (o *Observer) applyDelta(update *Update, state *table) []checker.Chunk {
	o.number = update.Delta.Number
	for _, worker := range update.Delta.Workers {
		o.workers[worker.Id], o.workersByName[worker.Name] = worker, worker
	}
	if update.Delta.Full {
		for version, chunk := range o.visible {
			if state.chunks[version] == nil {
				o.replaceChunk(update, chunk, nil)
			}
		}
	}
	chunks := make([]checker.Chunk, len(update.Delta.Chunks))
	for index, routing := range update.Delta.Chunks {
		chunk := &chunks[index]
		*chunk = checker.Chunk{
			Version: routing.Version, Dataset: routing.Dataset, Start: routing.Start, End: routing.End, Size: routing.Size,
			VisibleFrom: routing.VisibleFrom, ReplacedAt: routing.ReplacedAt, Parent: routing.Parent, Offset: routing.Offset,
		}
		for _, id := range routing.Replicas {
			chunk.Replicas = append(chunk.Replicas, o.workers[id].GetName())
		}
		if chunk.Parent != 0 {
			o.parts[chunk.Version] = chunk
		}
		if chunk.ReplacedAt != 0 {
			chunk = nil
		}
		o.replaceChunk(update, o.visible[routing.Version], chunk)
	}
	return chunks
}

// replaceChunk changes the entry of one visible version. Either side may be nil.
func (o *Observer) replaceChunk(update *Update, before, after *checker.Chunk) {
	if before != nil {
		delete(o.visible, before.Version)
		if indexed, _ := o.byStart[before.Dataset].Get(before.Start); indexed == before {
			o.byStart[before.Dataset].Delete(before.Start)
		}
		for _, worker := range before.Replicas {
			replica := Replica{worker, before.Version}
			if after == nil || !slices.Contains(after.Replicas, worker) {
				o.isListed[replica], update.Unlisted = false, append(update.Unlisted, replica)
			}
		}
	}
	if after == nil {
		return
	}
	if o.byStart[after.Dataset] == nil {
		o.byStart[after.Dataset] = new(btree.Map[int64, *checker.Chunk])
	}
	o.visible[after.Version] = after
	if after.Parent == 0 {
		o.byStart[after.Dataset].Set(after.Start, after)
	}
	for _, worker := range after.Replicas {
		if replica := (Replica{worker, after.Version}); !o.isListed[replica] {
			o.isListed[replica], update.Listed = true, append(update.Listed, replica)
		}
	}
}

// GetNumber returns the newest snapshot number.
func (o *Observer) GetNumber() uint64 {
	o.mutex.RLock()
	defer o.mutex.RUnlock()
	return o.number
}

// GetVisibleChunk returns a version, or nil if it is not visible. The caller must not modify it.
func (o *Observer) GetVisibleChunk(version uint64) *checker.Chunk {
	o.mutex.RLock()
	defer o.mutex.RUnlock()
	return o.visible[version]
}

// GetPart returns a visible or retired part, or nil. The caller must not modify it.
func (o *Observer) GetPart(version uint64) *checker.Chunk {
	o.mutex.RLock()
	defer o.mutex.RUnlock()
	return o.parts[version]
}

// FindChunks returns the visible chunks that overlap [from, to), in key order.
func (o *Observer) FindChunks(dataset string, from, to int64) (chunks []*checker.Chunk) {
	o.mutex.RLock()
	defer o.mutex.RUnlock()
	if index := o.byStart[dataset]; index != nil {
		index.Descend(to-1, func(_ int64, chunk *checker.Chunk) bool {
			if chunk.End > from {
				chunks = append(chunks, chunk)
			}
			return chunk.Start > from
		})
	}
	slices.Reverse(chunks)
	return chunks
}

// IsRetired tells whether a replica was listed and no longer is.
func (o *Observer) IsRetired(replica Replica) bool {
	o.mutex.RLock()
	defer o.mutex.RUnlock()
	isListed, wasListed := o.isListed[replica]
	return wasListed && !isListed
}

// GetWorker returns the named worker, or nil. The caller must not modify it.
func (o *Observer) GetWorker(name string) *pb.RoutingWorker {
	o.mutex.RLock()
	defer o.mutex.RUnlock()
	return o.workersByName[name]
}
