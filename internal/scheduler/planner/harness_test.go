package planner_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// chunkSize takes ten cycles at the fixture's budget.
const chunkSize = 1000

// harness runs a planner against ideal workers, one cycle a second.
type harness struct {
	pendingReadBytes int64
	*placementtest.Fixture
	t         *testing.T
	planner   *planner.Planner
	collector *planner.Collector
	now       time.Duration
	// numberAt holds the number at the start of each cycle.
	numberAt    []uint64
	massFailure bool
	// oldestReadable is the gateways' report for planner.Step.
	oldestReadable uint64
	// stalled workers receive no bytes, and lagging ones are reported as lagging.
	stalled, lagging map[placement.Worker]bool
	// overdue workers neither download nor report.
	overdue map[placement.Worker]bool
	delays  map[placement.Worker]time.Duration
	// bytesPerCycle overrides a worker's rate, which is otherwise its budget.
	bytesPerCycle map[placement.Worker]int64
	// buildRates holds the rates that workers report for their disks.
	buildRates map[placement.Worker]int64
	// failure, if set, makes every download fail.
	failure *pb.DownloadFailure
	// failures overrides failure for single workers.
	failures map[placement.Worker]*pb.DownloadFailure
	// retrying versions have a source that is down. Workers report that, and run their other downloads.
	retrying []placement.Version
	// hung workers receive every byte, and never confirm.
	hung     map[placement.Worker]bool
	reports  map[placement.Worker]*pb.WorkerReport
	received map[placement.Worker]map[uint64]int64
	// assignedCount counts new downloads by reason.
	assignedCount map[pb.Reason]int
	// deltas holds those of the commits.
	deltas []*pb.SnapshotDelta
}

func newHarness(t *testing.T) *harness {
	h := &harness{
		t: t, now: time.Second, stalled: map[placement.Worker]bool{}, lagging: map[placement.Worker]bool{}, overdue: map[placement.Worker]bool{},
		reports: map[placement.Worker]*pb.WorkerReport{}, received: map[placement.Worker]map[uint64]int64{}, assignedCount: map[pb.Reason]int{},
	}
	h.failures, h.hung, h.bytesPerCycle = map[placement.Worker]*pb.DownloadFailure{}, map[placement.Worker]bool{}, map[placement.Worker]int64{}
	h.buildRates = map[placement.Worker]int64{}
	h.Fixture = placementtest.New(t, func(_ *pb.Command, result *placement.Result) {
		if result.Delta != nil {
			h.deltas = append(h.deltas, result.Delta)
		}
		if h.planner != nil {
			h.planner.ObserveCommit(result, h.now)
			h.collector.ObserveCommit(result)
		}
	})
	h.SetSetting("grace_window", "20s")
	h.SetSetting("max_query_duration", "20s")
	h.SetSetting("repair_delay", "10s")
	h.ExpiredNumber = h.Number()
	h.RunCycle(&pb.Operation{Kind: placement.OpEndRetentionHold})
	h.ExpiredNumber = 0
	h.changeLeader()
	return h
}

func (h *harness) changeLeader() {
	timers := &pb.LeaderTimers{}
	if h.planner != nil {
		h.planner.SaveTimers(timers, h.now)
	}
	h.planner, h.collector = planner.New(h.State, h.now), planner.NewCollector(h.State)
	h.planner.ResumeTimers(timers)
}

// addChunks lists count chunks round robin on the workers.
func (h *harness) addChunks(count int, workers []placement.Worker) []placement.Version {
	versions := make([]placement.Version, count)
	for i := range versions {
		start := int64(i) * 10
		versions[i] = h.AddVisible(start, start+10, chunkSize, workers[3*i%len(workers)], workers[(3*i+1)%len(workers)], workers[(3*i+2)%len(workers)])
	}
	return versions
}

func (h *harness) runWorker(worker placement.Worker, step *planner.Step) {
	if h.reports[worker] == nil {
		h.reports[worker], h.received[worker] = &pb.WorkerReport{}, map[uint64]int64{}
	}
	previous := h.reports[worker]
	report := &pb.WorkerReport{Session: worker.Session(), Applied: h.Number(), ReceivedBytes: previous.GetReceivedBytes(), BusyNanoseconds: previous.GetBusyNanoseconds()}
	report.BuildRate = h.buildRates[worker]
	var downloads []placement.Version
	for version := range worker.Versions() {
		switch placementtest.GetReplicaState(version, worker) {
		case placement.Assigned:
			if slices.Contains(h.retrying, version) {
				report.Progress = append(report.Progress, &pb.DownloadProgress{Version: version.ID(), Error: "connection refused"})
			} else {
				downloads = append(downloads, version)
			}
		case placement.Cancelling, placement.Dropping:
			delete(h.received[worker], version.ID())
			step.Add(h.NewOperation(placement.OpRecordAbsent, version, worker))
		}
	}
	if len(downloads) > 0 {
		version := slices.MinFunc(downloads, func(a, b placement.Version) int {
			first, second := a.FindReplica(worker), b.FindReplica(worker)
			return cmp.Or(nodeprotocol.ComparePriority(first.Reason(), second.Reason()), cmp.Compare(first.Since(), second.Since()))
		})
		h.runDownload(worker, version, report, step)
	}
	h.reports[worker] = report
	h.planner.ObserveReport(worker, report, planner.Lag{IsLagging: h.lagging[worker], Delay: h.delays[worker]}, h.now)
}

// runDownload spends one cycle on the version. A local build takes one cycle.
func (h *harness) runDownload(worker placement.Worker, version placement.Version, report *pb.WorkerReport, step *planner.Step) {
	report.BusyNanoseconds += int64(time.Second)
	if failure := cmp.Or(h.failures[worker], h.failure); failure != nil {
		report.Failures = []*pb.DownloadFailure{{Version: version.ID(), Kind: failure.GetKind(), Message: failure.GetMessage()}}
		return
	}
	byteCount, progress := int64(worker.Spec().GetDownloadBudget()), &pb.DownloadProgress{Version: version.ID()}
	for _, source := range h.FindLocalSources(version) {
		if source.Worker == worker {
			byteCount, progress.Source, progress.TransferSize = version.Size(), pb.TransferSource_TRANSFER_SOURCE_PATCH, source.TransferSize
		}
	}
	if !h.stalled[worker] {
		byteCount = cmp.Or(h.bytesPerCycle[worker], byteCount)
		h.received[worker][version.ID()] += byteCount
		report.ReceivedBytes += byteCount
	}
	progress.Received, progress.Written = h.received[worker][version.ID()], h.received[worker][version.ID()]
	report.Progress = append(report.Progress, progress)
	if progress.Written >= version.Size() && !h.hung[worker] {
		step.Add(h.NewOperation(placement.OpRecordComplete, version, worker))
	}
}

// registerWorker starts a worker of the current release, whose operator has its name.
func (h *harness) registerWorker(name, site string, capacity int64, budget float64) placement.Worker {
	spec := &pb.WorkerSpec{Address: name + ":1", Capacity: capacity, DownloadBudget: budget, UploadLimit: budget, Site: site, FeatureLevel: nodeprotocol.FeatureLevel}
	h.RunCycle(&pb.Operation{Kind: placement.OpRegisterWorker, Registration: &pb.Registration{Name: name, Operator: name, Session: h.Number(), Spec: spec}})
	return h.Connect(h.WorkerByName(name))
}

func (h *harness) addCurrentWorkers(count int, site string, capacity int64, budget float64) (workers []placement.Worker) {
	for range count {
		workers = append(workers, h.registerWorker(fmt.Sprint("current-", h.Number()), site, capacity, budget))
	}
	return workers
}

// addUnrelatedWorkers registers workers so many commits apart that they form no cohort.
func (h *harness) addUnrelatedWorkers(count int, capacity int64) (workers []placement.Worker) {
	const commitsApart = 40
	for range count {
		worker := h.AddWorkers(1, capacity)[0]
		for h.Number() < worker.Incarnation()+commitsApart {
			h.RunCycle(h.NewOperation(placement.OpRecordProbe, placement.Version{}, worker))
		}
		workers = append(workers, worker)
	}
	return workers
}

// newChunks describes count adjacent chunks, from the range that addChunks gives firstIndex.
func (h *harness) newChunks(firstIndex, count int64) (chunks []*pb.ChunkSpec) {
	for index := firstIndex; index < firstIndex+count; index++ {
		chunks = append(chunks, h.NewChunk(10*index, 10*index+10, chunkSize))
	}
	return chunks
}

func (h *harness) newStep() *planner.Step {
	return &planner.Step{
		Now: h.now, ExpiredNumber: h.ExpiredNumber, ArchivedSequence: h.GetArchivedSequence(), MassFailure: h.massFailure, OldestReadable: h.oldestReadable,
		PendingReadBytes: h.pendingReadBytes,
	}
}

func (h *harness) planCycle() *planner.Step {
	h.now += time.Second
	h.numberAt = append(h.numberAt, h.Number())
	if index := len(h.numberAt) - 1 - int(h.Retention().Seconds()); index >= 0 {
		h.ExpiredNumber = h.numberAt[index]
	}
	step := h.newStep()
	for worker := range h.Workers() {
		if worker.Liveness() == placement.Alive && !h.overdue[worker] {
			h.runWorker(worker, step)
		}
	}
	for change := range h.PendingChanges() {
		for _, version := range change.Adds() {
			if version.Object() == catalog.ObjectAdopted {
				step.Add(&pb.Operation{Kind: placement.OpSetObjectState, Version: version.ID(), ObjectState: catalog.ObjectPresent})
			}
		}
	}
	h.planner.Plan(step)
	h.collector.Plan(step)
	return step
}

func (h *harness) runCycles(count int) {
	for range count {
		h.applyStep(h.planCycle())
		if len(h.Reservations()) > 0 {
			// The leader runs an extra cycle once a decision is archived.
			step := h.newStep()
			h.planner.Plan(step)
			h.applyStep(step)
		}
		h.AdvanceWatermark()
	}
}

func (h *harness) applyStep(step *planner.Step) {
	for _, operation := range step.Operations {
		if operation.GetKind() == placement.OpAssign && h.Version(operation.GetVersion()).FindReplica(h.Worker(operation.GetWorker())).IsZero() {
			h.assignedCount[operation.GetReason()]++
		}
	}
	h.TryCycle(step.Operations...)
}

// runUntil returns the number of cycles that it took.
func (h *harness) runUntil(maxCycles int, isDone func() bool) int {
	h.t.Helper()
	for count := range maxCycles {
		if isDone() {
			return count
		}
		h.runCycles(1)
	}
	require.FailNow(h.t, "condition not reached", "after %d cycles", maxCycles)
	return 0
}

func (h *harness) runUntilVisible(maxCycles int, change placement.Change) int {
	h.t.Helper()
	return h.runUntil(maxCycles, func() bool { return change.State() == pb.ChangeState_CHANGE_STATE_VISIBLE })
}

func (h *harness) getWaitingReason(change placement.Change) string {
	_, reason := h.planner.ExplainChange(change)
	return reason
}

func listWorkers(version placement.Version, replicaState pb.ReplicaState) []placement.Worker {
	var workers []placement.Worker
	for replica := range version.Replicas() {
		if replica.State() == replicaState {
			workers = append(workers, replica.Worker())
		}
	}
	return workers
}

func (h *harness) commitElapsedTime(interval time.Duration) {
	h.MustRun(&pb.Command{Command: &pb.Command_Barrier{Barrier: &pb.Barrier{ElapsedNanoseconds: int64(interval), ElapsedSince: h.Number()}}})
}
