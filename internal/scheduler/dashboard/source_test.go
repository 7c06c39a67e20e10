package dashboard_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	snapshotNumber = 481_516
	workerCapacity = 200e9
	workerBudget   = 50e9 / 3600
)

// mockSource answers from fixed messages, or with err.
type mockSource struct {
	status       *pb.GetStatusResponse
	nodes        *pb.ListNodesResponse
	changes      []*pb.Change
	endedChanges []*pb.Change
	belowFloor   []*pb.ChunkInfo
	dataset      string
	explanation  *pb.ExplainChunkResponse
	err          error
}

func (m *mockSource) GetStatus(context.Context, *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	return m.status, m.err
}

func (m *mockSource) ListNodes(context.Context, *pb.ListNodesRequest) (*pb.ListNodesResponse, error) {
	return m.nodes, m.err
}

func (m *mockSource) GetUsage(_ context.Context, request *pb.GetUsageRequest) (*pb.GetUsageResponse, error) {
	response := &pb.GetUsageResponse{}
	for _, worker := range m.nodes.GetWorkers() {
		entry := &pb.UsageEntry{Operator: worker.Operator, StoredByteHours: 720 * float64(worker.UsedBytes), UptimeSeconds: 720 * 3600, ServedBytes: 3e12}
		if !request.GetByOperator() {
			entry.Worker = worker.Name
		}
		response.Entries = append(response.Entries, entry)
	}
	return response, m.err
}

func (m *mockSource) ListChunks(context.Context, *pb.ListChunksRequest) (*pb.ListChunksResponse, error) {
	return &pb.ListChunksResponse{Chunks: m.belowFloor}, m.err
}

func (m *mockSource) ListChanges(_ context.Context, request *pb.ListChangesRequest) (*pb.ListChangesResponse, error) {
	if !request.GetOldestPending() {
		return &pb.ListChangesResponse{Changes: m.endedChanges}, m.err
	}
	return &pb.ListChangesResponse{Changes: m.changes}, m.err
}

func (m *mockSource) ListDatasets(context.Context, *pb.ListDatasetsRequest) (*pb.ListDatasetsResponse, error) {
	return &pb.ListDatasetsResponse{Datasets: []*pb.DatasetInfo{{Dataset: &pb.Dataset{Name: m.dataset}, VisibleChunks: 200_000, VisibleBytes: 100e12}}}, m.err
}

func (m *mockSource) ExplainChunk(_ context.Context, request *pb.ExplainChunkRequest) (*pb.ExplainChunkResponse, error) {
	if request.GetKey() < 0 {
		return nil, connect.Errorf(connect.CodeNotFound, "no chunk contains key %d", request.GetKey())
	}
	return m.explanation, m.err
}

func newWorker(name, operator string, fill float64) *pb.WorkerInfo {
	return &pb.WorkerInfo{
		Name: name, Operator: operator, Applied: snapshotNumber, UsedBytes: int64(fill * workerCapacity),
		Spec:   &pb.WorkerSpec{Address: name + ".example.org:7401", Capacity: workerCapacity, DownloadBudget: workerBudget, SoftwareVersion: "v0.1.0"},
		Status: &pb.WorkerStatus{Liveness: pb.Liveness_LIVENESS_ALIVE, Reconciled: true, Reachable: true},
	}
}

// generateWorker returns a worker of a fleet under churn, in which one operator is silent and one drains.
func generateWorker(index int, random *rand.Rand) *pb.WorkerInfo {
	operator := fmt.Sprintf("op%03d", index/14)
	worker := newWorker(fmt.Sprintf("%s-%02d", operator, index%14), operator, 0.775+0.025*random.NormFloat64())
	switch draw := random.Float64(); {
	case operator == "op037":
		worker.Status.Liveness = pb.Liveness_LIVENESS_SUSPECT
	case operator == "op101":
		worker.Status.Draining = true
	case draw < 0.002:
		worker.Status.Liveness = pb.Liveness_LIVENESS_DEAD
	case draw < 0.004:
		worker.Status.Reachable, worker.Status.ProbeError, worker.UsedBytes = false, "dial tcp: connection refused", 0
	case draw < 0.008:
		worker.Lagging, worker.Applied = true, snapshotNumber-7-random.Uint64N(60)
	case draw < 0.09:
		worker.UsedBytes, worker.DownloadCount, worker.DownloadRate = random.Int64N(0.7*workerCapacity), 2, new(workerBudget*min(0.4+6*random.Float64(), 1))
	}
	return worker
}

// generateFleet returns synthetic data with the shape of a production cluster.
func generateFleet(workerCount int) *mockSource {
	random := rand.New(rand.NewPCG(7, 7))
	m := &mockSource{dataset: "blocks", nodes: &pb.ListNodesResponse{Gateways: []*pb.GatewayInfo{{Name: "edge-114", Applied: snapshotNumber - 9, Lagging: true}}}}
	m.status = &pb.GetStatusResponse{
		Leader: "scheduler-2", Snapshot: snapshotNumber, Watermark: snapshotNumber - 2, WatermarkAgeSeconds: 1.8, Gateways: 300, LaggingGateways: 1,
		VisibleChunks: 200_000, ChunksBelowFloor: 4_871, PendingChanges: 6, OldestChangeSeconds: 1312, RetiredBytes: 610e9,
	}
	for index, state := range []string{"follower", "leader", "follower"} {
		m.status.Schedulers = append(m.status.Schedulers, &pb.SchedulerInfo{Name: fmt.Sprint("scheduler-", index+1), State: state})
	}
	for index := range workerCount {
		worker := generateWorker(index, random)
		worker.ReplicaCount = uint32(worker.UsedBytes / 500e6)
		m.nodes.Workers = append(m.nodes.Workers, worker)
		m.status.UsedBytes, m.status.CapacityBytes = m.status.UsedBytes+worker.UsedBytes, m.status.CapacityBytes+workerCapacity
	}
	for index, reason := range []string{
		"chunk 9120000:9121000: queued for download", "chunk 77000:78000: worker op012-03 is downloading, 462 MB of 500 MB",
		"waiting for change 90212, which overlaps it", "chunk 5310000:5311000: worker op088-11 is downloading, 208 MB of 500 MB",
		"chunk 640000:641000: worker op140-06 is downloading, 83 MB of 500 MB", "queued",
	} {
		m.changes = append(m.changes, &pb.Change{Id: uint64(90211 + index), Dataset: m.dataset, AddedCount: 1, AddedBytes: 500e6, WaitingReason: reason})
	}
	m.changes[0] = &pb.Change{
		Id: 90034, Dataset: "traces", Priority: pb.ChangePriority_CHANGE_PRIORITY_BULK, ReadyCount: 1412, AddedCount: 2000, AddedBytes: 1e12, WaitingReason: m.changes[0].WaitingReason,
	}
	buildVersion := func(id uint64, phase string, state pb.ReplicaState, reason string) *pb.ChunkInfo {
		version := &pb.ChunkInfo{Version: id, Phase: phase, TargetReplicas: 3, Chunk: &pb.ChunkSpec{
			Start: 77000, End: 78000, Size: 500e6, Url: fmt.Sprint("s3://archive/blocks/", id), Sha256: strings.Repeat("9f86d081", 8),
		}}
		for worker := range slices.Values(m.nodes.Workers[:min(workerCount, 3)]) {
			version.Replicas = append(version.Replicas, &pb.ReplicaInfo{
				Worker: worker.Name, Operator: worker.Operator, Liveness: worker.Status.Liveness, State: state, Reason: pb.Reason_REASON_LARGE_CHANGE, Since: id, WaitingReason: reason,
			})
		}
		return version
	}
	m.explanation = &pb.ExplainChunkResponse{Snapshot: snapshotNumber, Versions: []*pb.ChunkInfo{
		buildVersion(78, "visible", pb.ReplicaState_REPLICA_STATE_LISTED, ""),
		buildVersion(290_871, "pending", pb.ReplicaState_REPLICA_STATE_ASSIGNED, "downloading, 462 MB of 500 MB"),
	}}
	return m
}

// markup would add the element #injected if it were interpreted, in text, in an attribute or in an SVG title.
const markup = `"'></title></a></svg><b id="injected">&amp;`

// generateMarkupFleet has markup in every string that a node or publisher supplies.
func generateMarkupFleet() *mockSource {
	m := generateFleet(1)
	worker := m.nodes.Workers[0]
	worker.Name, worker.Operator, worker.Spec.Address, worker.Spec.SoftwareVersion, worker.Status.ProbeError = markup, markup, markup, markup, markup
	worker.Lagging, worker.DownloadCount, worker.DownloadRate = true, 1, new(1.0)
	m.dataset, m.nodes.Gateways[0].Name, m.changes[0].Dataset, m.changes[0].WaitingReason = markup, markup, markup, markup
	m.endedChanges = []*pb.Change{{Id: 7, State: pb.ChangeState_CHANGE_STATE_FAILED, Dataset: markup, Author: markup, Error: markup}}
	m.belowFloor = []*pb.ChunkInfo{{Dataset: markup, WaitingReason: markup}}
	m.status.Sites, m.status.SilentGateways = []*pb.SiteInfo{{Name: markup}}, []string{markup}
	m.status.FaultyWorkers = []*pb.WorkerProblem{{Name: markup, Reason: markup}}
	worker.Spec.Site, worker.Problem = markup, markup
	version := m.explanation.Versions[0]
	version.Chunk.Url, version.WaitingReason = markup, markup
	version.Replicas[0].Worker, version.Replicas[0].Operator, version.Replicas[0].WaitingReason = markup, markup, markup
	return m
}
