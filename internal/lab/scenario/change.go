package scenario

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/fathom-archive/chunksched/internal/chunk/replacement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Change is one atomic change that the publisher submits. A key has at most one pending
// change, so it must wait until the chunks in Remove are visible.
type Change struct {
	// IdempotencyKey is unique within a run.
	IdempotencyKey string
	Dataset        string
	// Action and Background are those of the event that caused the change.
	Action     Action
	Background bool
	// Add and Remove are in key order. In a correction, a reorganization or a revert, Add[i] replaces Remove[i].
	Add, Remove []Chunk
	// ChangedFraction is the share of the bytes of each corrected chunk that differ.
	ChangedFraction float64
	// allowsShrink is Scenario.AllowShrink.
	allowsShrink bool
	// Reverted is the correction that a revert undoes, or nil.
	Reverted *Change
}

// IsEdit reports whether the change is a correction that is published with patches.
func (c *Change) IsEdit() bool { return c.Action == CorrectChunks && c.ChangedFraction < 1 }

// BuildRevertRequest returns a revert as an API request. revertedID is the
// cluster's ID of c.Reverted, which must be visible.
func (c *Change) BuildRevertRequest(revertedID uint64) *pb.ChangeRequest {
	return &pb.ChangeRequest{Dataset: c.Dataset, IdempotencyKey: c.IdempotencyKey, RevertChange: revertedID, SkipConflicts: true}
}

// BuildRequest returns a change other than a revert as an API request. describe
// sets the URL, the SHA-256 and the format of each added chunk.
func (c *Change) BuildRequest(describe func(chunk Chunk, spec *pb.ChunkSpec)) *pb.ChangeRequest {
	request := &pb.ChangeRequest{Dataset: c.Dataset, IdempotencyKey: c.IdempotencyKey, AllowShrink: c.allowsShrink}
	for _, chunk := range c.Add {
		spec := &pb.ChunkSpec{Start: chunk.Start, End: chunk.End, Size: chunk.Size}
		describe(chunk, spec)
		request.Add = append(request.Add, spec)
	}
	if c.Action == RepartitionChunks {
		request.Replace = []*pb.KeyRange{{Start: c.Add[0].Start, End: c.Add[len(c.Add)-1].End}}
		request.AllowShrink = c.allowsShrink || c.shrinksKeyRange()
	}
	return request
}

// shrinksKeyRange reports whether the guard against incomplete input would refuse the bytes or the
// rows of the change. A repartition of chunks with unequal sizes can do that.
func (c *Change) shrinksKeyRange() bool {
	var added, removed []*pb.ChunkSpec
	for _, chunk := range c.Add {
		added = append(added, &pb.ChunkSpec{Start: chunk.Start, End: chunk.End, Size: chunk.CountRows() * RowSize})
	}
	for _, chunk := range c.Remove {
		removed = append(removed, &pb.ChunkSpec{Start: chunk.Start, End: chunk.End, Size: chunk.Size})
	}
	return len(replacement.New(added, nil).CompareWith(removed)) > 0
}

// ApplyEvent applies an event whose action is a change, and returns the changes to submit. An event uses
// a random dataset of FindDatasets, except that background corrections without one draw from all of them.
func (c *Catalog) ApplyEvent(event Event) ([]*Change, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.growTables()
	random := event.NewRandom()
	dataset := c.scenario.FindDatasets(event.Dataset).draw(random)
	switch {
	case event.Action == AppendChunks:
		return c.appendChunks(event, dataset, random), nil
	case event.Action == RevertChange:
		return c.revertLatestAtomic(event), nil
	case event.Background && event.Action == CorrectChunks && event.Dataset == "":
		if len(c.ranking) == 0 {
			return nil, nil
		}
		slot := c.getSlotByRank(c.correctionZipf.drawRank(random, len(c.ranking)))
		return []*Change{c.correctSlots(event, []int32{slot})}, nil
	case (event.Background || event.Action == ReorganizeHead) && len(c.keyOrder[dataset]) == c.countFinalChunks(dataset):
		return nil, nil
	case event.Action == ReorganizeHead:
		order := c.keyOrder[dataset]
		return []*Change{c.correctSlots(event, order[max(c.countFinalChunks(dataset), len(order)-event.Count):])}, nil
	case event.Count > len(c.keyOrder[dataset]):
		return nil, newLineError(event.Line, "%s: count %d exceeds the %d chunks of dataset %q",
			event.Action, event.Count, len(c.keyOrder[dataset]), c.scenario.Datasets[dataset].Name)
	case event.Action == RepartitionChunks:
		return c.repartitionChunks(event, dataset, random)
	}
	slots := drawItems(random, slices.Clone(c.keyOrder[dataset]), event.Count)
	if event.Atomic {
		slices.SortFunc(slots, func(a, b int32) int { return cmp.Compare(c.chunks[a].Start, c.chunks[b].Start) })
		c.latestAtomic, c.latestAtomicSlots = c.correctSlots(event, slots), slices.Clone(slots)
		return []*Change{c.latestAtomic}, nil
	}
	var changes []*Change
	for slot := range slices.Chunk(slots, 1) {
		changes = append(changes, c.correctSlots(event, slot))
	}
	return changes, nil
}

func (c *Catalog) newChange(event Event, add, remove []Chunk) *Change {
	c.changeCount++
	return &Change{
		IdempotencyKey: fmt.Sprintf("scenario-%d-%d", c.scenario.Seed, c.changeCount),
		Dataset:        c.scenario.Datasets[add[0].Dataset].Name,
		Action:         event.Action, Background: event.Background, Add: add, Remove: remove, ChangedFraction: event.ChangedFraction,
		allowsShrink: c.scenario.AllowShrink,
	}
}

func (c *Catalog) correctSlots(event Event, slots []int32) *Change {
	removed := c.copyChunks(slots)
	for _, slot := range slots {
		c.lastObject++
		c.chunks[slot].Object, c.chunks[slot].Content = c.lastObject, c.lastObject
	}
	return c.newChange(event, c.copyChunks(slots), removed)
}

// revertLatestAtomic returns no change if every chunk of the correction has changed since.
func (c *Catalog) revertLatestAtomic(event Event) []*Change {
	var added, removed []Chunk
	for index, slot := range c.latestAtomicSlots {
		corrected := c.latestAtomic.Add[index]
		if c.chunks[slot] != corrected {
			continue
		}
		c.lastObject++
		c.chunks[slot].Object, c.chunks[slot].Content = c.lastObject, c.latestAtomic.Remove[index].Content
		added, removed = append(added, c.chunks[slot]), append(removed, corrected)
	}
	if len(added) == 0 {
		return nil
	}
	change := c.newChange(event, added, removed)
	change.Reverted = c.latestAtomic
	return []*Change{change}
}

func (c *Catalog) appendChunks(event Event, dataset int, random *rand.Rand) []*Change {
	changes := make([]*Change, event.Count)
	for index := range changes {
		slot := c.appendChunk(dataset, random)
		if !c.scenario.isReadByRecency(dataset) && c.scenario.Datasets[dataset].Writer == nil {
			c.insertRank(slot, random)
		}
		changes[index] = c.newChange(event, []Chunk{c.chunks[slot]}, nil)
	}
	return changes
}

// insertRank ranks a new chunk without reordering the others.
func (c *Catalog) insertRank(slot int32, random *rand.Rand) {
	index := len(c.ranking)
	if !c.scenario.Queries.NewestFirst {
		index = random.IntN(index + 1)
	}
	c.ranking = slices.Insert(c.ranking, index, slot)
}

func (c *Catalog) repartitionChunks(event Event, dataset int, random *rand.Rand) ([]*Change, error) {
	order := c.keyOrder[dataset]
	first := random.IntN(len(order) - event.Count + 1)
	oldSlots := order[first : first+event.Count]
	removed := c.copyChunks(oldSlots)
	var totalSize int64
	for _, chunk := range removed {
		totalSize += chunk.Size
	}
	start, end, into := removed[0].Start, removed[len(removed)-1].End, int64(event.Into)
	if into > end-start || into > totalSize {
		return nil, newLineError(event.Line, "into: cannot split %d keys and %d bytes into %d chunks", end-start, totalSize, into)
	}
	// getPart spreads the remainder of total/into over the first parts.
	getPart := func(total int64, index int) int64 { return (total + into - 1 - int64(index)) / into }
	newSlots := make([]int32, into)
	for index, key := 0, start; index < len(newSlots); index++ {
		chunk := Chunk{Dataset: dataset, Start: key, End: key + getPart(end-start, index), Size: getPart(totalSize, index)}
		newSlots[index], key = c.addSlot(chunk), chunk.End
	}
	// Each new chunk takes the rank of the old chunk at the same relative position.
	successors := make(map[int32][]int32, len(oldSlots))
	for index, slot := range oldSlots {
		c.chunks[slot] = Chunk{}
		successors[slot] = newSlots[index*len(newSlots)/len(oldSlots) : (index+1)*len(newSlots)/len(oldSlots)]
	}
	ranking := make([]int32, 0, len(c.ranking)+len(newSlots))
	for _, slot := range c.ranking {
		if replacement, isReplaced := successors[slot]; isReplaced {
			ranking = append(ranking, replacement...)
		} else {
			ranking = append(ranking, slot)
		}
	}
	c.ranking = ranking
	c.keyOrder[dataset] = slices.Replace(order, first, first+event.Count, newSlots...)
	return []*Change{c.newChange(event, c.copyChunks(newSlots), removed)}, nil
}
