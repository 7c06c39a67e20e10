package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/lab/report"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/lab/sim/baseline"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	"github.com/fathom-archive/chunksched/internal/worker/workercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Each test here removes one defence, and checks that the report shows the failure
// that the defence prevents, and that the unmutated run of the scenario does not.

// mutationHeader has the time scale of baseScenario.
const mutationHeader = `
config: {cycle: 100ms, grace_window: 4s, heartbeat_interval: 250ms, repair_delay: 3s, max_query_duration: 6s}
network_latency: 2ms
gateways: 3
`

func parseScenario(t *testing.T, text string) *scenario.Scenario {
	return parseText(t, mutationHeader+text)
}

// runMutation returns the reports of the unmutated and the mutated run, and checks
// that the former keeps every promise.
func runMutation(t *testing.T, spec *scenario.Scenario, mutation Options) (unmutated, mutated *report.Report) {
	t.Helper()
	unmutated, mutated = runScenario(t, spec, Options{Scale: mutation.Scale, OmitsRoots: mutation.OmitsRoots}), runScenario(t, spec, mutation)
	assertPromisesKept(t, unmutated)
	assert.Zero(t, unmutated.Queries.FailedAvoidable)
	return unmutated, mutated
}

// editMessages returns an interceptor that passes a copy of each message of type M to edit.
func editMessages[M proto.Message](edit func(node string, message M)) func(string, proto.Message) proto.Message {
	return func(node string, message proto.Message) proto.Message {
		matching, isMatching := message.(M)
		if !isMatching {
			return message
		}
		matching = proto.CloneOf(matching)
		edit(node, matching)
		return matching
	}
}

// stepEditor is the product's planner, followed by an edit of each step.
type stepEditor struct {
	*planner.Planner
	state *placement.State
	edit  func(current *placement.State, step *planner.Step)
}

func (e stepEditor) Plan(step *planner.Step) {
	e.Planner.Plan(step)
	e.edit(e.state, step)
}

func editSteps(edit func(current *placement.State, step *planner.Step)) PlannerFactory {
	return func(current *placement.State, now time.Duration) schedulercore.Planner {
		return stepEditor{planner.New(current, now), current, edit}
	}
}

// joinScenario adds 4 workers to 80, whose fair share is 4/84 of 4,800 replicas.
const joinScenario = `
duration: 90s
settle: 20s
workers: [{count: 80, capacity: 80MB, download_budget: 1MB/s}]
datasets: [{name: history, chunks: 1600, chunk_size: 1MB}]
queries: {rate: 10/s}
events:
  - {at: 1s, action: join_workers, count: 4}
`

// fromScratch recomputes a placement as evenly balanced as the product's.
var fromScratch = baseline.Config{LoadFactor: 1}

// downloadLog records the downloads that are ordered during the measured period.
type downloadLog struct {
	number uint64
	// peakQueueBytes is the most that one worker had to download at any time.
	peakQueueBytes int64
	// receivers holds the IDs of the workers that had a download.
	receivers map[uint32]bool
}

func (l *downloadLog) observeStep(cluster Inspector) error {
	if current := cluster.State(); current.Number() != l.number {
		l.number = current.Number()
		for worker := range current.Workers() {
			if queueBytes := worker.Usage().Bytes[placement.Assigned]; queueBytes > 0 {
				l.peakQueueBytes, l.receivers[worker.ID()] = max(l.peakQueueBytes, queueBytes), true
			}
		}
	}
	return nil
}

func TestFromScratchPlannerCausesF1(t *testing.T) {
	t.Parallel()
	const fairShareBytes, chunkSize = 4800e6 * 4 / 84, int64(1e6)
	runPlanner := func(newPlanner PlannerFactory) (*report.Report, *downloadLog) {
		downloads := &downloadLog{receivers: map[uint32]bool{}}
		return runScenario(t, parseScenario(t, joinScenario), Options{Scale: ScaleLarge, NewPlanner: newPlanner, AfterStep: downloads.observeStep}), downloads
	}

	unmutated, downloads := runPlanner(nil)
	assertPromisesKept(t, unmutated)
	assert.Zero(t, unmutated.JoinersUnfilled)
	assert.LessOrEqual(t, float64(unmutated.BytesMoved), fairShareBytes)
	assert.Len(t, downloads.receivers, 4, "only the joiners download")
	assert.LessOrEqual(t, downloads.peakQueueBytes, 4*chunkSize)

	mutated, downloads := runPlanner(fromScratch.NewPlanner)
	assert.Greater(t, float64(mutated.BytesMoved), 1.5*fairShareBytes)
	assert.Greater(t, len(downloads.receivers), 40)
	assert.Greater(t, downloads.peakQueueBytes, 50*chunkSize, "a chunk is ten budgets of one cycle")
}

// A plan from scratch is a list of moves, in which a repair has no priority.
func TestFromScratchPlannerLeavesFloorsUnmet(t *testing.T) {
	t.Parallel()
	mutation := editCommands(func(command *pb.Command) {
		for _, operation := range command.GetCycle().GetOperations() {
			if operation.Kind == placement.OpAssign {
				operation.Reason = pb.Reason_REASON_BALANCE
			}
		}
	})
	mutation.Scale, mutation.NewPlanner = ScaleLarge, fromScratch.NewPlanner
	unmutated, mutated := runMutation(t, parseScenario(t, joinScenario+"  - {at: 2s, action: crash_workers, count: 2}\n"), mutation)
	assert.Less(t, unmutated.RepairSeconds.Max, 15.0)
	assert.Greater(t, mutated.RepairSeconds.Max, 40.0)
}

func TestUnanimousWatermarkCausesF2(t *testing.T) {
	t.Parallel()
	// The corrections retire 3 MB/s, and the fleet has 160 MB free.
	spec := parseScenario(t, `
duration: 120s
settle: 20s
workers: [{count: 20, capacity: 32MB, download_budget: 1MB/s}]
datasets: [{name: history, chunks: 160, chunk_size: 1MB}]
queries: {rate: 10/s}
corrections: {rate: 1/s}
events:
  - {at: 1s, action: lag_workers, count: 1, delay: 200s, duration: 200s}
`)
	appliedByWorker := map[string]uint64{}
	mutation := editCommands(func(command *pb.Command) {
		if barrier := command.GetBarrier(); barrier != nil {
			barrier.Watermark = slices.Min(slices.AppendSeq([]uint64{barrier.Watermark}, maps.Values(appliedByWorker)))
		}
	})
	mutation.Scale = ScaleLarge
	mutation.InterceptMessage = editMessages(func(node string, message *pb.WorkerReport) { appliedByWorker[node] = message.Applied })
	unmutated, mutated := runMutation(t, spec, mutation)

	// Retired parts occupy the same free space as retired whole copies.
	assert.Positive(t, unmutated.Parts.ChunkCount)
	assert.Less(t, unmutated.RetiredBytesPeak+unmutated.Parts.BytesPeak, int64(90e6))
	assert.Less(t, unmutated.CorrectionSeconds.Max, 5.0)
	assert.Greater(t, mutated.RetiredBytesPeak+mutated.Parts.BytesPeak, int64(130e6))
	assert.Greater(t, mutated.CorrectionSeconds.Max, 60.0)
	assert.Greater(t, mutated.UnfinishedChanges, 30)
}

func TestNoRetentionCausesF3(t *testing.T) {
	t.Parallel()
	// The lag is within the grace window, so P1 covers every snapshot that is served.
	spec := buildScenario(t, "lag_gateways, count: 2, delay: 2s, duration: 25s")
	expireAll := editSteps(func(current *placement.State, step *planner.Step) { step.ExpiredNumber = current.Number() })
	unmutated, mutated := runMutation(t, spec, Options{Scale: ScaleLarge, NewPlanner: expireAll})
	assert.Zero(t, unmutated.Queries.Failed)
	assert.Positive(t, *mutated.Violations["P1"])
	assert.Positive(t, mutated.Queries.FailedAvoidable)
}

func TestStateMachineRefusesEarlyPublication(t *testing.T) {
	t.Parallel()
	earlyCount := 0
	publishAll := editSteps(func(current *placement.State, step *planner.Step) {
		for change := range current.PendingChanges() {
			if change.Adds()[0].ReplicaCount() == 0 {
				earlyCount++
			}
			step.Add(&pb.Operation{Kind: placement.OpPublishChange, Change: change.ID()})
		}
	})
	result := runScenario(t, buildScenario(t), Options{Scale: ScaleLarge, NewPlanner: publishAll})
	assert.Positive(t, earlyCount)
	assertPromisesKept(t, result)
}

func TestForgedConfirmationsViolateP3(t *testing.T) {
	t.Parallel()
	confirmEarly := editMessages(func(_ string, message *pb.WorkerReport) {
		for _, progress := range message.Progress {
			message.Complete = append(message.Complete, progress.Version)
		}
	})
	unmutated, mutated := runMutation(t, buildScenario(t), Options{Scale: ScaleLarge, InterceptMessage: confirmEarly})
	assert.Zero(t, unmutated.UnavailableChunkSeconds)
	assert.Positive(t, *mutated.Violations["P3"])
	assert.Positive(t, mutated.UnavailableChunkSeconds)
}

func TestOverspentBudgetViolatesP5(t *testing.T) {
	t.Parallel()
	overspend := func(name string, config *workercore.Config) {
		if name == "worker-1" {
			config.Spec.DownloadBudget *= 1.01
		}
	}
	_, mutated := runMutation(t, buildScenario(t), Options{Scale: ScaleLarge, ConfigureWorker: overspend})
	assert.Positive(t, *mutated.Violations["P5"])
	assert.InDelta(t, 1.01, mutated.MaxBudgetUse, 0.001)
}

func TestIgnoredCapacityViolatesP7(t *testing.T) {
	t.Parallel()
	// The corrections need more disk space than the fleet has before a retention ends.
	spec := buildScenario(t, "correct_chunks, count: 48")
	spec.Workers[0].Capacity = 14e6
	spec.Settle = time.Minute
	ignoreCapacity := func(_ string, config *workercore.Config) { config.Spec.Capacity *= 100 }
	_, mutated := runMutation(t, spec, Options{Scale: ScaleLarge, ConfigureWorker: ignoreCapacity})
	assert.Positive(t, *mutated.Violations["P7"])
	assert.Greater(t, mutated.MaxDiskUse, 1.0)
}

// replayFirstSnapshot stands for a scheduler that is far behind: a gateway that
// restarts gets the full snapshot of its first start, and no later delta. If
// forgesBarrier is set, its heartbeats claim that this snapshot is the newest.
func replayFirstSnapshot(forgesBarrier bool) Options {
	firstSnapshots, isReplayed := map[string]*pb.GatewayUpdate{}, map[string]bool{}
	return Options{Scale: ScaleSmall, InterceptMessage: func(node string, message proto.Message) proto.Message {
		switch update, _ := message.(*pb.GatewayUpdate); {
		case update.GetDelta().GetFull() && firstSnapshots[node] == nil:
			firstSnapshots[node] = update
		case update.GetDelta().GetFull():
			isReplayed[node] = true
			return firstSnapshots[node]
		case update.GetDelta() != nil && isReplayed[node]:
			return nil
		case update.GetHeartbeat() != nil && isReplayed[node] && forgesBarrier:
			update = proto.CloneOf(update)
			update.GetHeartbeat().Number = firstSnapshots[node].GetDelta().Number
			return update
		}
		return message
	}}
}

func TestGatewayOnALowerNumberViolatesP2(t *testing.T) {
	t.Parallel()
	spec := buildScenario(t, "crash_gateways, count: 1, duration: 1s")
	_, mutated := runMutation(t, spec, replayFirstSnapshot(true))
	assert.Positive(t, *mutated.Violations["P2"])
	// With true barriers, the gateway refuses to serve the old snapshot.
	refused := runScenario(t, spec, replayFirstSnapshot(false))
	assert.Empty(t, refused.ViolationExamples)
	assert.Greater(t, refused.Queries.Failed, refused.Queries.Total/5)
}

func TestStalledWorkViolatesP11(t *testing.T) {
	for kind, test := range map[workKind]struct {
		event string
		// skipped is the operation that never reaches the log.
		skipped pb.OperationKind
	}{
		workChange:   {"correct_chunks, count: 1", placement.OpPublishChange},
		workRepair:   {"crash_workers, count: 1", placement.OpList},
		workDrain:    {"drain_workers, count: 1", placement.OpRetire},
		workDeletion: {"correct_chunks, count: 1", placement.OpDrop},
	} {
		t.Run(kind.String(), func(t *testing.T) {
			t.Parallel()
			spec := buildScenario(t, test.event)
			spec.Corrections.Rate, spec.Queries.Rate, spec.Settle = 0, 1, 3*time.Minute
			skipOperations := editCommands(func(command *pb.Command) {
				if cycle := command.GetCycle(); cycle != nil {
					cycle.Operations = slices.DeleteFunc(cycle.Operations, func(operation *pb.Operation) bool { return operation.Kind == test.skipped })
				}
			})
			skipOperations.Scale = ScaleLarge
			_, mutated := runMutation(t, spec, skipOperations)
			require.Positive(t, *mutated.Violations["P11"])
			assert.Contains(t, mutated.ViolationExamples[0], "the "+kind.String())
		})
	}
}

func TestFalseRootViolatesP10(t *testing.T) {
	t.Parallel()
	forgeRoots := editCommands(func(command *pb.Command) {
		for _, operation := range command.GetCycle().GetOperations() {
			if operation.Root != nil {
				operation.Root = encodeRoot(forgedObject)
			}
		}
	})
	forgeRoots.Scale, forgeRoots.OmitsRoots = ScaleLarge, true
	spec := buildScenario(t, "correct_chunks, count: 48")
	spec.Events = append(spec.Events, buildScenario(t, "forge_answers, count: 2, select: hottest, duration: 10s").Events...)
	spec.Events[1].At = 25 * time.Second
	// The leader would start no count of rows while it tries to correct the root.
	spec.AllowShrink = true
	_, mutated := runMutation(t, spec, forgeRoots)
	assert.Positive(t, *mutated.Violations["P10"])
	assert.Positive(t, mutated.Queries.Wrong)
}

func TestGrowingBacklogDoesNotExcuseAStall(t *testing.T) {
	t.Parallel()
	// The corrections need 30% of the budgets.
	spec := parseScenario(t, `
duration: 100s
workers: [{count: 3, capacity: 1GB, download_budget: 1MB/s}]
datasets: [{name: history, chunks: 100, chunk_size: 1MB}]
queries: {rate: 1/s}
corrections: {rate: 0.3/s}
`)
	planNothing := editSteps(func(_ *placement.State, step *planner.Step) { step.Operations = nil })
	_, mutated := runMutation(t, spec, Options{Scale: ScaleLarge, NewPlanner: planNothing})
	assert.Positive(t, *mutated.Violations["P11"])
}
