package sim

import (
	"bytes"
	"sort"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file follows each change from its submission until every gateway serves
// it, and checks P2 and P8.

type trackedChange struct {
	*scenario.Change
	writerCall
	batch *changeBatch
	// id is zero until a submission commits.
	id             uint64
	isAcknowledged bool
	// base is the newest snapshot at the first attempt.
	base uint64
	// resolvedCount is the number of additions that became visible, or were replaced
	// by a visible successor. All must be resolved by one commit, number.
	resolvedCount int
	number        uint64
}

// submittedVersion is what the publisher submitted under a version ID.
type submittedVersion struct {
	size int64
	// object and content are those of the scenario.Chunk.
	object, content uint32
}

type changeTracker struct {
	changes      []*trackedChange
	changesByKey map[string]*trackedChange
	// unresolved holds the change that adds each object that is not yet resolved.
	unresolved map[uint64]*trackedChange
	// versions is indexed by the epoch of a version ID, and then by its offset from firstIDs. Epochs without
	// one are omitted.
	versions [][]submittedVersion
	// mergedVersions holds the sources of each merged object, from firstMergedObject, until it is visible.
	mergedVersions [][]uint64
	// parts holds the versions that the cluster has split from those.
	parts map[uint64]submittedVersion
	// firstIDs holds the ID at index 0 of each epoch.
	firstIDs []uint64
	// unserved holds the resolved changes that a gateway does not serve yet, in
	// commit order. The first servingCount gateways serve the first of them.
	unserved     []*trackedChange
	servingCount int
}

func newChangeTracker() changeTracker {
	return changeTracker{changesByKey: map[string]*trackedChange{}, unresolved: map[uint64]*trackedChange{}, parts: map[uint64]submittedVersion{}}
}

func (t *changeTracker) trackChange(change *scenario.Change, batch *changeBatch) *trackedChange {
	tracked := &trackedChange{Change: change, batch: batch}
	t.changes, t.changesByKey[change.IdempotencyKey] = append(t.changes, tracked), tracked
	for _, chunk := range change.Add {
		t.unresolved[chunk.Object] = tracked
	}
	return tracked
}

func (t *changeTracker) isResolved(change *scenario.Change) bool {
	return t.unresolved[change.Add[0].Object] == nil
}

// findEpoch returns the index of the last of firstIDs up to id, or -1.
func (t *changeTracker) findEpoch(id uint64) int {
	return sort.Search(len(t.firstIDs), func(index int) bool { return t.firstIDs[index] > id }) - 1
}

// getVersion returns the zero value for an ID that no submission was given.
func (t *changeTracker) getVersion(id uint64) submittedVersion {
	if epoch := t.findEpoch(id); epoch >= 0 && id-t.firstIDs[epoch] < uint64(len(t.versions[epoch])) {
		if version := t.versions[epoch][id-t.firstIDs[epoch]]; version.content != 0 {
			return version
		}
	}
	return t.parts[id]
}

func extendSlice[T any](items []T, length int) []T {
	return append(items, make([]T, max(0, length-len(items)))...)
}

func (t *changeTracker) addVersions(firstID uint64, chunks []scenario.Chunk) {
	if len(t.firstIDs) == 0 {
		t.versions, t.firstIDs = [][]submittedVersion{nil}, []uint64{0}
	}
	epoch := t.findEpoch(firstID)
	// A seal adds its gap to the last archived ID, which can be below the first one of the former epoch.
	if firstID-t.firstIDs[epoch] >= generation.SealIDGap/2 {
		t.versions, t.firstIDs, epoch = append(t.versions, nil), append(t.firstIDs, firstID), len(t.firstIDs)
	}
	first := int(firstID - t.firstIDs[epoch])
	t.versions[epoch] = extendSlice(t.versions[epoch], first+len(chunks))
	for index, chunk := range chunks {
		t.versions[epoch][first+index] = submittedVersion{size: chunk.Size, object: uint32(chunk.Object), content: uint32(chunk.Content)}
	}
}

// checkSubmissions sees every committed submission, also one whose answer is lost.
func (c *checker) checkSubmissions(changes []*trackedChange, outcomes []catalog.Outcome) {
	for index, change := range changes {
		submission := outcomes[index]
		switch {
		case submission.Err != nil:
		case change.id == 0:
			change.id = submission.Change.Id
			c.addVersions(submission.Change.FirstVersion, change.Add)
		case change.id != submission.Change.Id:
			c.addViolation("P8", "request %q was accepted as change %d and again as change %d", change.IdempotencyKey, change.id, submission.Change.Id)
		}
	}
}

// checkVisibility checks the versions that a delta shows and hides.
func (c *checker) checkVisibility(previous *snapshot.Snapshot, delta *pb.SnapshotDelta) {
	var touched []*trackedChange
	for _, chunk := range delta.Chunks {
		wasVisible := isVisible(previous.Version(chunk.Version))
		switch {
		case chunk.Parent != 0:
			if parent := c.newest.Version(chunk.Parent); chunk.ReplacedAt != 0 && wasVisible && isVisible(parent) {
				c.checkJoin(previous, parent)
			}
		case chunk.ReplacedAt == 0 && !wasVisible:
			c.checkFloors(c.newest.Version(chunk.Version))
			c.checkRoot(chunk)
			if chunk.Dataset != c.gappedDataset {
				touched = c.checkNewVersion(previous, chunk, touched)
			}
		case chunk.ReplacedAt != 0 && wasVisible && chunk.Dataset != c.gappedDataset:
			// No change of a scenario leaves a gap.
			if start, end, hasGap := c.newest.FindGap(chunk.Dataset, chunk.Start, chunk.End); hasGap {
				c.addViolation("P2", "snapshot %d hides version %d and shows no version of keys %d:%d", delta.Number, chunk.Version, start, end)
			}
		}
	}
	for _, change := range touched {
		if change.resolvedCount < len(change.Add) {
			c.addViolation("P2", "snapshot %d shows %d of the %d additions of change %d", delta.Number, change.resolvedCount, len(change.Add), change.id)
		}
	}
	c.checkWriterOrder(touched)
	c.unserved = append(c.unserved, touched...)
}

// checkRoot checks the premise of P10: gateways verify reads against this root.
func (c *checker) checkRoot(chunk *pb.RoutingChunk) {
	if expected := encodeRoot(c.getVersion(chunk.Version).content); !bytes.Equal(chunk.Root, expected) {
		c.addViolation("P10", "version %d became visible with root %x, expected %x", chunk.Version, chunk.Root, expected)
	}
}

func (c *checker) checkNewVersion(previous *snapshot.Snapshot, chunk *pb.RoutingChunk, touched []*trackedChange) []*trackedChange {
	submitted := c.getVersion(chunk.Version)
	if submitted.isMerged() {
		c.checkCompaction(previous, chunk)
		return touched
	}
	if c.unresolved[uint64(submitted.object)] == nil {
		c.addViolation("P8", "snapshot %d shows version %d, which was never submitted, or was already shown or replaced", c.newest.Number(), chunk.Version)
		return touched
	}
	for former := range previous.Chunks(chunk.Dataset, chunk.Start, chunk.End) {
		if isVisible(c.newest.Version(former.Version)) {
			c.addViolation("P2", "snapshot %d shows the overlapping versions %d and %d", c.newest.Number(), former.Version, chunk.Version)
		}
	}
	return c.resolveObject(uint64(submitted.object), touched)
}

// resolveObject marks an object as shown or replaced, and with it every earlier
// object that its change removes. It appends the changes that it reaches to touched.
func (c *checker) resolveObject(object uint64, touched []*trackedChange) []*trackedChange {
	change := c.unresolved[object]
	if change == nil {
		return touched
	}
	delete(c.unresolved, object)
	change.resolvedCount++
	if change.resolvedCount > 1 {
		return touched
	}
	change.number = c.newest.Number()
	for _, removed := range change.Remove {
		touched = c.resolveObject(removed.Object, touched)
	}
	return append(touched, change)
}

// finishServedChanges must follow each new snapshot and each new fault of a gateway.
func (c *checker) finishServedChanges() {
	for len(c.unserved) > 0 {
		change := c.unserved[0]
		for _, gateway := range c.s.gateways[c.servingCount:] {
			if gateway.servedNumber < change.number && !gateway.hasFault() {
				return
			}
			c.servingCount++
		}
		c.s.recorder.FinishChange(change.Change, c.s.now)
		change.batch.finishChange(c.s)
		c.unserved, c.servingCount = c.unserved[1:], 0
	}
}

// checkFinalState checks that the cluster still knows every acknowledged change,
// and that it shows the publisher's catalog once all changes are resolved.
func (c *checker) checkFinalState() {
	c.finishServedChanges()
	for _, change := range c.changes {
		// An unfinished change counts with its time until now. A finished one has no bound left.
		change.batch.finishChange(c.s)
		if err := c.findLoss(change); change.isAcknowledged && err != nil {
			c.addViolation("P8", "acknowledged change %d is lost: %v", change.id, err)
		}
	}
	if len(c.unresolved) > 0 {
		return
	}
	for index, dataset := range c.s.scenario.Datasets {
		for _, expected := range c.s.catalog.ListChunks(index) {
			shown := c.newest.Lookup(dataset.Name, expected.Start)
			if shown != nil && c.getVersion(shown.Version).isMerged() {
				// Its sources were final, and the writer's order makes those the newest.
				continue
			}
			hasSameRange := shown != nil && shown.Start == expected.Start && shown.End == expected.End
			if !hasSameRange || uint64(c.getVersion(shown.Version).object) != expected.Object {
				c.addViolation("P8", "the last snapshot does not show the newest version of keys %d:%d of dataset %q", expected.Start, expected.End, dataset.Name)
			}
		}
	}
}
