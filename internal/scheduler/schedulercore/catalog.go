package schedulercore

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// ListDatasets lists the datasets by name.
func (c *Core) ListDatasets() *pb.ListDatasetsResponse {
	response, partSize := &pb.ListDatasetsResponse{}, c.getPartSize()
	for dataset := range c.state.Datasets() {
		response.Datasets = append(response.Datasets, &pb.DatasetInfo{
			Dataset: c.describeDataset(dataset, partSize), VisibleChunks: dataset.VisibleChunks(), VisibleBytes: dataset.VisibleBytes(),
			Writers: c.state.Catalog().ListWriters(dataset), EndKey: dataset.GetEndKey(),
		})
	}
	return response
}

// DescribeDataset is ListDatasets for one dataset, in constant time. Its part size is that of the last periodic barrier.
func (c *Core) DescribeDataset(dataset catalog.Dataset) *pb.Dataset {
	if c.partSize == 0 || c.partSizeElapsed != c.state.Elapsed() {
		c.partSize, c.partSizeElapsed = c.getPartSize(), c.state.Elapsed()
	}
	return c.describeDataset(dataset, c.partSize)
}

func (c *Core) describeDataset(dataset catalog.Dataset, partSize int64) *pb.Dataset {
	definition := dataset.ToProto()
	// A client then checks its file against the first chunk, even while that is pending.
	definition.Format = dataset.GetExpectedFormat()
	if c.state.AllowsParts(dataset) {
		definition.PartSize = partSize
	}
	return definition
}

// ListChunks returns a page of visible chunks.
func (c *Core) ListChunks(request *pb.ListChunksRequest, now time.Duration) (*pb.ListChunksResponse, error) {
	const maxLimit = 1000
	if c.leader == nil {
		return nil, ErrNotLeader
	}
	limit := int(min(cmp.Or(request.GetLimit(), maxLimit), maxLimit))
	if request.GetBelowFloor() && request.GetDataset() == "" {
		return c.listChunksBelowFloor(catalog.Dataset{}, limit, now), nil
	}
	dataset, err := c.state.Catalog().RequireDataset(request.GetDataset())
	if err != nil {
		return nil, err
	}
	if request.GetBelowFloor() {
		return c.listChunksBelowFloor(dataset, limit, now), nil
	}
	keys := cmp.Or(request.GetRange(), &pb.KeyRange{Start: math.MinInt64, End: math.MaxInt64})
	if err := catalog.ValidateRange(keys.GetStart(), keys.GetEnd()); err != nil {
		return nil, err
	}
	response, observed := &pb.ListChunksResponse{Snapshot: c.state.Number()}, c.leader.observeWorkers(now)
	for chunk := range dataset.IterateVisibleVersions(keys.GetStart(), keys.GetEnd()) {
		if len(response.Chunks) == limit {
			response.NextRange = &pb.KeyRange{Start: chunk.Start(), End: keys.GetEnd()}
			break
		}
		info := c.summarizeVersion(c.state.Version(chunk.ID()), observed, now)
		if correction := c.state.Catalog().FindCorrection(chunk); correction != nil {
			age := c.config.ReadWallClock().Sub(time.UnixMilli(correction.GetEndedAtUnixMilliseconds()))
			info.CorrectionAgeSeconds = new(max(age, 0).Seconds())
		}
		response.Chunks = append(response.Chunks, info)
	}
	return response, nil
}

// listChunksBelowFloor covers every dataset if dataset is zero.
func (c *Core) listChunksBelowFloor(dataset placement.Dataset, limit int, now time.Duration) *pb.ListChunksResponse {
	response := &pb.ListChunksResponse{Snapshot: c.state.Number()}
	isListed, observed := map[placement.Version]bool{}, c.leader.observeWorkers(now)
	for _, endangered := range c.leader.listEndangered(observed) {
		if version := endangered.GetWhole(); len(response.Chunks) < limit && !isListed[version] && (dataset.IsZero() || version.Dataset() == dataset) {
			response.Chunks, isListed[version] = append(response.Chunks, c.summarizeVersion(version, observed, now)), true
		}
	}
	return response
}

// ExplainChunk describes the versions that contain a key: the visible one, the pending
// ones, and then the retained ones, newest first.
func (c *Core) ExplainChunk(request *pb.ExplainChunkRequest, now time.Duration) (*pb.ExplainChunkResponse, error) {
	if c.leader == nil {
		return nil, ErrNotLeader
	}
	dataset, err := c.state.Catalog().RequireDataset(request.GetDataset())
	if err != nil {
		return nil, err
	}
	key, response := request.GetKey(), &pb.ExplainChunkResponse{Snapshot: c.state.Number()}
	observed := c.leader.observeWorkers(now)
	addIfContaining := func(version placement.Version) {
		if version.Dataset() == dataset && !version.IsPart() && version.Start() <= key && key < version.End() {
			response.Versions = append(response.Versions, c.describeVersion(version, observed, now))
		}
	}
	if chunk := dataset.FindVisible(key); !chunk.IsZero() {
		addIfContaining(c.state.Version(chunk.ID()))
	}
	for change := range c.state.PendingChanges() {
		for _, version := range placement.FindOverlapping(change.Adds(), key, key+1) {
			addIfContaining(version)
		}
	}
	liveCount := len(response.Versions)
	for version := range c.state.ReplacedVersions() {
		addIfContaining(version)
	}
	slices.Reverse(response.Versions[liveCount:])
	if len(response.Versions) == 0 {
		return nil, catalog.Errorf(catalog.NotFound, "no chunk of dataset %q contains key %d", dataset.Name(), key)
	}
	return response, nil
}

func (c *Core) describeVersion(version placement.Version, observed workerObservations, now time.Duration) *pb.ChunkInfo {
	l := c.leader
	info := &pb.ChunkInfo{
		Version: version.ID(), Dataset: version.Dataset().Name(), Chunk: version.ToSpec(), Phase: version.Phase().String(),
		WaitingReason:     joinReasons(l.planner.ExplainVersion(version), l.objects.ExplainVersion(version)),
		AvailableReplicas: uint32(countAvailableReplicas(version, observed)), RemainingBytes: l.planner.GetRemainingBytes(version),
		RepairStartsInSeconds: l.getTimeUntilRepair(version, now).Seconds(),
	}
	if version.IsLive() {
		info.Floor = uint32(version.Floor())
		info.TargetReplicas = info.Floor + uint32(version.ExtraReplicas())
	}
	if !version.Change().IsZero() {
		info.Change = version.Change().ID()
	}
	for replica := range version.Replicas() {
		info.Replicas = append(info.Replicas, &pb.ReplicaInfo{
			Worker: replica.Worker().Name(), Operator: replica.Worker().Operator(), Site: replica.Worker().Spec().GetSite(),
			Provider: replica.Worker().Spec().GetProvider(),
			Liveness: getObservedLiveness(replica.Worker(), observed), State: replica.State(), Reason: replica.Reason(), Since: replica.Since(),
			WaitingReason: c.explainReplica(version, replica, now),
		})
	}
	order := []pb.ReplicaState{placement.Listed, placement.Confirmed, placement.Assigned, placement.Retired, placement.Cancelling, placement.Dropping}
	slices.SortStableFunc(info.Replicas, func(a, b *pb.ReplicaInfo) int {
		return slices.Index(order, a.GetState()) - slices.Index(order, b.GetState())
	})
	c.addPartDescriptions(info, version, observed, now)
	return info
}

// getTimeUntilRepair returns zero if the version has no suspect holder, or already has a download.
func (l *leader) getTimeUntilRepair(version placement.Version, now time.Duration) (earliest time.Duration) {
	if version.CountEligible(placement.Assigned) > 0 {
		return 0
	}
	for replica := range version.Replicas() {
		tracker := l.workers.byName[replica.Worker().Name()]
		if replica.State() == placement.Listed && tracker.Verdict() == placement.Suspect {
			remaining := l.liveness.GetTimeUntilDead(tracker.Tracker, now)
			earliest = min(cmp.Or(earliest, remaining), remaining)
		}
	}
	return earliest
}

func (c *Core) explainReplica(version placement.Version, replica placement.Replica, now time.Duration) string {
	switch replica.State() {
	case placement.Assigned:
		return c.leader.planner.ExplainDownload(version, replica.Worker())
	case placement.Cancelling, placement.Dropping:
		return "waiting for the worker to acknowledge"
	case placement.Confirmed:
		if version.Phase() == catalog.Visible && version.HasParts() {
			return "waiting for the floor of whole copies"
		}
		return "waiting for the change to become visible"
	case placement.Retired:
		switch {
		case replica.Since() > c.getExpiredNumber(now):
			remaining := c.state.Retention() - c.commitTimes.GetAgeAbove(replica.Since()-1, now)
			return fmt.Sprintf("retained for another %s", remaining.Round(time.Second))
		case c.state.Settings().AreDeletionsPaused():
			return "deletions are paused"
		case replica.Since() > c.state.Watermark():
			return fmt.Sprintf("waiting for the watermark %d to reach %d", c.state.Watermark(), replica.Since())
		default:
			return "waiting for the worker, or for the floor of listed replicas"
		}
	default:
		return ""
	}
}

// GetChunkSources returns an unexpired version's origin URLs, as submitted, and the alive
// workers that hold a complete copy. Any scheduler answers.
func (c *Core) GetChunkSources(id uint64) (*pb.GetChunkSourcesResponse, error) {
	version := c.state.Version(id)
	if version.IsZero() || version.Phase() == catalog.Expired {
		return nil, catalog.Errorf(catalog.NotFound, "version %d is neither pending, visible nor retained", id)
	}
	sources := &pb.GetChunkSourcesResponse{Url: version.URL()}
	if !version.Dataset().IsZero() {
		sources.ReplicaFloor = uint32(version.Floor())
	}
	if version.Patch() != nil {
		sources.PatchUrl = version.Patch().URL
	}
	for replica := range version.Replicas() {
		if replica.Worker().Liveness() == placement.Alive && replica.IsComplete() {
			sources.Peers = append(sources.Peers, replica.Worker().ToRouting())
		}
	}
	return sources, nil
}
