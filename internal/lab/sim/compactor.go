package sim

import (
	"math"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/chunk/compaction"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file models `compact --watch` at the origin's site, with its real selection.

const (
	// passCycleCount is client.Compact's interval with the default cycle.
	passCycleCount = 2
	// sourceReadCount chunks are read at once, and compactorRate bytes a second are read, merged and uploaded.
	sourceReadCount = 160
	compactorRate   = 100e6
	// firstMergedObject is above the objects of every scenario and test, and below firstPartObject.
	firstMergedObject = 1 << 29
)

type compactor struct {
	p       *publisher
	dataset int
	// openKey is the start of the first chunk that can still be merged.
	openKey int64
	// busyUntil is when the last pass has submitted its changes.
	busyUntil time.Duration
}

func startCompactor(p *publisher, dataset int) {
	k := &compactor{p: p, dataset: dataset, openKey: p.s.catalog.GetFinalizedKey(dataset)}
	p.s.runPeriodically(passCycleCount*p.s.settings.Cycle, k.runPass)
}

// runPass does nothing until the changes of the previous pass have ended.
func (k *compactor) runPass() {
	s := k.p.s
	spec, leader := s.scenario.Datasets[k.dataset], s.log.leader
	if leader == nil || leader.state.IsRestoring() || s.now <= k.busyUntil || s.now < s.originDownUntil {
		return
	}
	dataset := leader.state.Dataset(spec.Name)
	finalizedKey := dataset.ToProto().GetFinalizedKey()
	for range dataset.IteratePendingChanges(k.openKey, finalizedKey) {
		return
	}
	var versions []catalog.Version
	var chunks []compaction.Chunk
	for version := range dataset.IterateVisibleVersions(k.openKey, math.MaxInt64) {
		if version.End() > finalizedKey {
			break
		}
		versions = append(versions, version)
		chunks = append(chunks, compaction.Chunk{Start: version.Start(), End: version.End(), Size: version.Size()})
	}
	groups, firstOpen := compaction.Policy{ChunkSize: spec.Writer.CompactedSize, IsGrowing: true}.SelectGroups(chunks)
	if len(groups) == 0 && firstOpen < len(chunks) {
		// After a group it stays, so that a lost call is repeated.
		k.openKey = chunks[firstOpen].Start
	}
	roundTrip := s.getRoundTrip(scenario.OriginSite, leader.site) + s.scenario.OriginFirstByte
	k.busyUntil = s.now + 2*roundTrip
	for index, group := range groups {
		if index == 0 {
			k.openKey = chunks[min(group.Start, firstOpen)].Start
		}
		change, request := k.buildChange(versions[group.Start:group.End])
		k.busyUntil += time.Duration(1+(group.End-group.Start)/sourceReadCount)*roundTrip +
			convertSeconds(float64(change.Add[0].Size)/compactorRate)
		leader.runAfter(k.busyUntil-s.now, func() {
			if outcomes := map[*trackedChange]catalog.Outcome{}; leader == s.log.leader {
				changes, requests := []*trackedChange{change}, []*pb.ChangeRequest{request}
				entries := k.p.resolveChanges(leader.state, changes, requests, outcomes)
				// A pass can overlap the commit of the previous one's last change.
				if err := outcomes[change].Err; catalog.GetConflict(err) == nil {
					s.abort(err)
				}
				k.p.proposeEntries(leader, entries, outcomes, func() {})
			}
		})
	}
	k.busyUntil += roundTrip
}

func (k *compactor) buildChange(sources []catalog.Version) (*trackedChange, *pb.ChangeRequest) {
	c := k.p.s.checker
	object := uint64(firstMergedObject + len(c.mergedVersions))
	merged := scenario.Chunk{
		Object: object, Content: object, Dataset: k.dataset,
		Start: sources[0].Start(), End: sources[len(sources)-1].End(),
	}
	var ids []uint64
	for _, source := range sources {
		merged.Size, ids = merged.Size+source.Size()/scenario.RowSize*scenario.RowSize, append(ids, source.ID())
	}
	merged.Size, c.mergedVersions = max(merged.Size, 1), append(c.mergedVersions, ids)
	change := &scenario.Change{Dataset: sources[0].Dataset().Name(), Add: []scenario.Chunk{merged}}
	request := change.BuildRequest(describeObject)
	request.Compaction, request.ExpectedVersions, request.NewObjects = true, ids, true
	request.Priority, request.Add[0].OriginChecksum = pb.ChangePriority_CHANGE_PRIORITY_BULK, object
	return &trackedChange{Change: change}, request
}

func (v submittedVersion) isMerged() bool { return v.object >= firstMergedObject }

// checkCompaction requires that a merged chunk replaces exactly the versions whose rows it has.
func (c *checker) checkCompaction(previous *snapshot.Snapshot, chunk *pb.RoutingChunk) {
	var replaced []uint64
	for former := range previous.Chunks(chunk.Dataset, chunk.Start, chunk.End) {
		replaced = append(replaced, former.Version)
	}
	sources := &c.mergedVersions[c.getVersion(chunk.Version).object-firstMergedObject]
	if !slices.Equal(replaced, *sources) {
		c.addViolation("P8", "the compaction to version %d has the rows of versions %v, and replaces %v",
			chunk.Version, *sources, replaced)
	}
	*sources = nil
	c.s.recorder.CountCompaction()
}
