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
	snapshotNumber    = 481_516
	workerCapacity    = 200e9
	startMilliseconds = 1_799_500_000_000
	workerBudget      = 50e9 / 3600
)

var siteNames = []string{"eu", "eu-west", "us"}

// mockSource answers from fixed messages, or with err.
type mockSource struct {
	status       *pb.GetStatusResponse
	nodes        *pb.ListNodesResponse
	changes      []*pb.Change
	endedChanges []*pb.Change
	belowFloor   []*pb.ChunkInfo
	dataset      string
	explanation  *pb.ExplainChunkResponse
	outage       *pb.ListSchedulersResponse
	err          error
}

func (m *mockSource) GetStatus(context.Context, *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	return m.status, m.err
}

func (m *mockSource) ListSchedulers(context.Context, *pb.ListSchedulersRequest) (*pb.ListSchedulersResponse, error) {
	return m.outage, nil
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

func (m *mockSource) GetChange(_ context.Context, request *pb.GetChangeRequest) (*pb.GetChangeResponse, error) {
	for _, change := range m.endedChanges {
		if change.Id == request.GetId() {
			return &pb.GetChangeResponse{Change: change}, m.err
		}
	}
	return nil, connect.Errorf(connect.CodeNotFound, "no change has ID %d", request.GetId())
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
		Spec:   &pb.WorkerSpec{Address: name + ".example.org:7401", Capacity: workerCapacity, DownloadBudget: workerBudget, SoftwareVersion: "v0.4.0"},
		Status: &pb.WorkerStatus{Liveness: pb.Liveness_LIVENESS_ALIVE, Reconciled: true, Reachable: true},
	}
}

// generateWorker returns a worker of a fleet under churn, in which one operator is silent and one drains.
func generateWorker(index int, random *rand.Rand) *pb.WorkerInfo {
	operator := fmt.Sprintf("op%03d", index/14)
	worker := newWorker(fmt.Sprintf("%s-%02d", operator, index%14), operator, 0.775+0.025*random.NormFloat64())
	worker.Spec.Site = siteNames[index/14%len(siteNames)]
	if index%9 == 8 {
		worker.Status.Route = &pb.WorkerRoute{Relays: []*pb.Relay{{Name: fmt.Sprintf("edge-%03d", index/14%3)}, {Name: fmt.Sprintf("edge-%03d", 3+index/14%3)}}}
	}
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
		worker.LagSeconds = float64(snapshotNumber - worker.Applied)
	case draw < 0.09:
		worker.UsedBytes, worker.DownloadCount, worker.DownloadRate = random.Int64N(0.7*workerCapacity), 2, new(workerBudget*min(0.4+6*random.Float64(), 1))
	}
	return worker
}

// generateFleet returns synthetic data with the shape of a production cluster.
func generateFleet(workerCount int) *mockSource {
	random := rand.New(rand.NewPCG(7, 7))
	m := &mockSource{dataset: "blocks", nodes: &pb.ListNodesResponse{}}
	m.status = &pb.GetStatusResponse{
		Leader: "scheduler-2", Snapshot: snapshotNumber, Watermark: snapshotNumber - 2, WatermarkAgeSeconds: 1.8, Gateways: 300, LaggingGateways: 1,
		VisibleChunks: 200_000, ChunksBelowFloor: 4_871, PendingChanges: 6, OldestChangeSeconds: 1312, RetiredBytes: 610e9, RepairRemainingBytes: 2.4e12, NextRepairSeconds: 74,
		Relays: 6, Parts: &pb.PartsStatus{Enabled: true, SplitChunks: 3, UsedBytes: 21e9}, Archive: &pb.ArchiveStatus{Url: "s3://archive/catalog/", UnarchivedRecords: 1, LagSeconds: 0.1},
	}
	for _, name := range siteNames {
		m.status.Sites = append(m.status.Sites, &pb.SiteInfo{Name: name, Gateways: 100})
	}
	for index := range 300 {
		gateway := &pb.GatewayInfo{Name: fmt.Sprintf("edge-%03d", index), Site: siteNames[index%len(siteNames)], Applied: snapshotNumber}
		if index < int(m.status.Relays) {
			gateway.RelayAddress = gateway.Name + ".example.org:7403"
		}
		m.nodes.Gateways = append(m.nodes.Gateways, gateway)
	}
	m.nodes.Gateways[114].Applied, m.nodes.Gateways[114].Lagging, m.nodes.Gateways[114].LagSeconds = snapshotNumber-9, true, 9
	for index, state := range []string{"follower", "leader", "follower"} {
		m.status.Schedulers = append(m.status.Schedulers, &pb.SchedulerInfo{Name: fmt.Sprint("scheduler-", index+1), State: state})
	}
	for index := range workerCount {
		worker := generateWorker(index, random)
		worker.ReplicaCount, worker.ListedBytes = uint32(worker.UsedBytes/500e6), worker.UsedBytes
		m.nodes.Workers = append(m.nodes.Workers, worker)
		m.status.UsedBytes, m.status.CapacityBytes = m.status.UsedBytes+worker.UsedBytes, m.status.CapacityBytes+workerCapacity
		if worker.Status.Route != nil {
			m.status.RelayedWorkers++
		}
	}
	for index, reason := range []string{
		"chunk 9120000:9121000: queued for download", "chunk 77000:78000: worker op012-03 is downloading, 462 MB of 500 MB",
		"chunk 2204000:2205000: worker op063-01 is downloading, 317 MB of 500 MB", "chunk 5310000:5311000: worker op088-11 is downloading, 208 MB of 500 MB",
		"chunk 640000:641000: worker op140-06 is downloading, 83 MB of 500 MB", "queued",
	} {
		m.changes = append(m.changes, &pb.Change{Id: uint64(90211 + index), Dataset: m.dataset, AddedCount: 1, RemovedCount: 1, AddedBytes: 500e6, WaitingReason: reason})
	}
	m.changes[0] = &pb.Change{
		Id: 90034, Dataset: "traces", Priority: pb.ChangePriority_CHANGE_PRIORITY_BULK, ReadyCount: 1412, AddedCount: 2000, AddedBytes: 1e12, WaitingReason: m.changes[0].WaitingReason,
	}
	for index, change := range m.changes {
		change.SubmittedAtUnixMilliseconds = startMilliseconds + 1310_000 + 300*int64(index)
	}
	m.changes[0].SubmittedAtUnixMilliseconds = startMilliseconds
	for index, counts := range [][2]uint32{{1, 1}, {0, 40}, {1, 0}, {1, 1}, {1, 1}, {1, 0}} {
		start, submittedAt := 412_000*int64(index+1), startMilliseconds+1305_000-900*int64(index)
		m.endedChanges = append(m.endedChanges, &pb.Change{
			Id: uint64(90210 - index), Dataset: m.dataset, State: pb.ChangeState_CHANGE_STATE_VISIBLE, Snapshot: snapshotNumber - uint64(index), Author: "etl",
			AddedCount: counts[0], RemovedCount: counts[1], AddedBytes: 500e6 * int64(counts[0]),
			Ranges:                      []*pb.KeyRange{{Start: start, End: start + 1000*int64(max(counts[0], counts[1]))}},
			SubmittedAtUnixMilliseconds: submittedAt, EndedAtUnixMilliseconds: submittedAt + 100 + 3000*int64(counts[0]),
		})
	}
	for start := int64(0); start < 10_000; start += 1000 {
		m.belowFloor = append(m.belowFloor, &pb.ChunkInfo{Dataset: m.dataset, Chunk: &pb.ChunkSpec{Start: start, End: start + 1000}, AvailableReplicas: 2, Floor: 3, RemainingBytes: 500e6})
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
	for index := range int64(2) {
		part := buildVersion(290_872+uint64(index), "pending", pb.ReplicaState_REPLICA_STATE_CONFIRMED, "")
		part.Chunk.Start, part.Chunk.End, part.Chunk.Size = 77000+500*index, 77500+500*index, 250e6
		m.explanation.Versions[1].Parts = append(m.explanation.Versions[1].Parts, part)
	}
	m.generateLoad()
	return m
}

// generateLoad makes the last worker the busiest, the first one saturated, and edge-200 the slowest gateway.
func (m *mockSource) generateLoad() {
	for index, worker := range m.nodes.Workers {
		rate := 10 + float32(index)/10
		worker.Load = &pb.WorkerLoad{ReadRate: rate, ByteRate: 40e3 * rate, UplinkCapacity: 12.5e6, UplinkSaturated: index == 0}
	}
	for index, gateway := range m.nodes.Gateways {
		gateway.Load = &pb.GatewayLoad{
			QueryRate: 130, ByteRate: 5e6, MedianSeconds: 0.0004, P99Seconds: 0.05 + float32(index%7)/1000, CacheHitRatio: new(float32(0.9)),
		}
	}
	m.nodes.Gateways[200].Load.P99Seconds, m.nodes.Gateways[200].Load.FailureRate = 1.25, 4
	for rank := range int64(20) {
		rate := 9000 / float32(rank+1)
		m.status.HotChunks = append(m.status.HotChunks, &pb.HotChunk{
			Dataset: m.dataset, Start: 77000 + 1000*rank, End: 78000 + 1000*rank, HitRate: rate, ReadRate: rate / 9, ByteRate: 4e3 * rate, ReplicaCount: 3,
		})
	}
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
	worker.Status.Route, m.nodes.Gateways[0].RelayAddress = &pb.WorkerRoute{Relays: []*pb.Relay{{Name: markup}}}, markup
	m.status.Archive.Url, m.status.Schedulers[0].Problem, m.status.Schedulers[0].Remedy = markup, markup, markup
	m.status.HotChunks[0].Dataset, m.nodes.Gateways[0].Site = markup, markup
	m.explanation.Versions[1].Parts[0].Replicas[0].WaitingReason = markup
	version := m.explanation.Versions[0]
	version.Chunk.Url, version.WaitingReason = markup, markup
	version.Replicas[0].Worker, version.Replicas[0].Operator, version.Replicas[0].WaitingReason = markup, markup, markup
	return m
}
