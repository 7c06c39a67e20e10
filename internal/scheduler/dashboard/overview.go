package dashboard

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Limits on the rows of the overview's tables.
const (
	maxChangeRows  = 10
	maxSummaryRows = 6
)

type overviewPage struct {
	Status *pb.GetStatusResponse
	// Changes holds the oldest pending changes.
	Changes []*pb.Change
	// EndedChanges holds the changes that ended last.
	EndedChanges []*pb.Change
	// ChunksBelowFloor holds the first of them, unavailable ones first.
	ChunksBelowFloor  []*pb.ChunkInfo
	OmittedChunkCount int64
	Conditions        []conditionCount
	Grid              fleetGrid
	Histogram         fillHistogram
	Budget            budgetSummary
	// LaggingNodes holds the first of the LaggingNodeCount lagging nodes, furthest behind first.
	LaggingNodes     []laggingNode
	LaggingNodeCount int
	// SilentWorkers holds the first of the SilentWorkerCount workers that are suspect or dead and still have replicas.
	SilentWorkers     []string
	SilentWorkerCount int
	// Each failure of a call replaces the sections that need it.
	NodesFailure, ChangesFailure, EndedChangesFailure, ChunksFailure string
}

type conditionCount struct {
	Name  string
	Count int
}

type laggingNode struct {
	Name       string
	IsWorker   bool
	Applied    uint64
	LagSeconds float64
}

// budgetSummary sums download budgets and measured rates over the alive workers, in bytes per second.
type budgetSummary struct {
	Total, InUse     float64
	Use              float64
	DownloadingCount int
	// Slowest holds the downloading workers whose observed rate is the lowest share of their budget.
	Slowest []worker
}

func loadOverview(source Source, request *http.Request) (any, error) {
	ctx, cancel := context.WithTimeout(request.Context(), sectionTimeout)
	defer cancel()
	var changes, recent *pb.ListChangesResponse
	var belowFloor *pb.ListChunksResponse
	var changesErr, recentErr, belowFloorErr error
	var calls sync.WaitGroup
	calls.Go(func() {
		changes, changesErr = source.ListChanges(ctx, &pb.ListChangesRequest{OldestPending: true, Limit: maxChangeRows})
	})
	calls.Go(func() {
		recent, recentErr = source.ListChanges(ctx, &pb.ListChangesRequest{LatestEnded: true, Limit: maxChangeRows})
	})
	calls.Go(func() {
		belowFloor, belowFloorErr = source.ListChunks(ctx, &pb.ListChunksRequest{BelowFloor: true, Limit: maxChangeRows})
	})
	nodes, nodesErr := source.ListNodes(request.Context(), &pb.ListNodesRequest{})
	status, err := source.GetStatus(request.Context(), &pb.GetStatusRequest{})
	if calls.Wait(); err != nil {
		return nil, err
	}
	workers := describeWorkers(nodes.GetWorkers())
	laggingNodes := listLaggingNodes(workers, nodes.GetGateways())
	silentWorkers := listSilentWorkers(workers)
	return &overviewPage{
		Status: status, Changes: changes.GetChanges(), Conditions: countConditions(workers),
		EndedChanges: recent.GetChanges(), ChunksBelowFloor: belowFloor.GetChunks(),
		OmittedChunkCount: max(status.GetChunksBelowFloor()-int64(len(belowFloor.GetChunks())), 0),
		Grid:              buildGrid(workers), Histogram: buildHistogram(workers), Budget: summarizeBudget(workers),
		NodesFailure: describeFailure(nodesErr), ChangesFailure: describeFailure(changesErr),
		EndedChangesFailure: describeFailure(recentErr), ChunksFailure: describeFailure(belowFloorErr),
		LaggingNodes: truncateRows(laggingNodes, maxSummaryRows), LaggingNodeCount: len(laggingNodes),
		SilentWorkers: truncateRows(silentWorkers, maxSummaryRows), SilentWorkerCount: len(silentWorkers),
	}, nil
}

func countConditions(workers []worker) []conditionCount {
	counts := make([]conditionCount, len(conditions))
	for index, name := range conditions {
		counts[index].Name = name
	}
	for _, current := range workers {
		counts[slices.Index(conditions, current.Condition)].Count++
	}
	return counts
}

// listSilentWorkers omits a dead worker once its replicas are replaced.
func listSilentWorkers(workers []worker) (names []string) {
	for _, current := range workers {
		if (current.Condition == conditionSuspect || current.Condition == conditionDead) && current.GetListedBytes() > 0 {
			names = append(names, current.GetName())
		}
	}
	return names
}

func listLaggingNodes(workers []worker, gateways []*pb.GatewayInfo) []laggingNode {
	var laggingNodes []laggingNode
	for _, current := range workers {
		if current.GetLagging() && current.GetStatus().GetLiveness() != pb.Liveness_LIVENESS_DEAD {
			laggingNodes = append(laggingNodes, laggingNode{current.GetName(), true, current.GetApplied(), current.GetLagSeconds()})
		}
	}
	for _, gateway := range gateways {
		if gateway.GetLagging() && !gateway.GetSilent() {
			laggingNodes = append(laggingNodes, laggingNode{gateway.GetName(), false, gateway.GetApplied(), gateway.GetLagSeconds()})
		}
	}
	slices.SortStableFunc(laggingNodes, func(a, b laggingNode) int { return cmp.Compare(a.Applied, b.Applied) })
	return laggingNodes
}

func summarizeBudget(workers []worker) budgetSummary {
	var summary budgetSummary
	for _, current := range workers {
		if !current.isAlive() {
			continue
		}
		summary.Total += current.GetSpec().GetDownloadBudget()
		if !current.IsDownloading() {
			continue
		}
		summary.DownloadingCount++
		// The leader has no rate for a worker until it has downloaded for several cycles.
		if current.HasRate() {
			summary.InUse += current.GetDownloadRate()
			summary.Slowest = append(summary.Slowest, current)
		}
	}
	slices.SortStableFunc(summary.Slowest, func(a, b worker) int { return cmp.Compare(a.BudgetUse, b.BudgetUse) })
	summary.Use, summary.Slowest = getRatio(summary.InUse, summary.Total), truncateRows(summary.Slowest, maxSummaryRows)
	return summary
}
