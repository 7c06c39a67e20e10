package sim

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	"github.com/fathom-archive/chunksched/internal/worker/workercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// editCommands returns options that pass a copy of each command to edit.
func editCommands(edit func(command *pb.Command)) Options {
	return Options{InterceptCommand: func(command *pb.Command) *pb.Command {
		command = proto.CloneOf(command)
		edit(command)
		return command
	}}
}

// TestChecksCanFail breaks the system in one way for each promise that
// mutation_test.go does not cover.
func TestChecksCanFail(t *testing.T) {
	assignmentNumbers, hasInvented := map[uint64]bool{}, false
	inventNumber := Options{InterceptMessage: func(_ string, message proto.Message) proto.Message {
		update, _ := message.(*pb.WorkerUpdate)
		if number := update.GetAssignment().GetNumber(); number != 0 {
			assignmentNumbers[number] = true
		}
		// One worker suffices. Most of them would make the leader recover.
		if update.GetAssignment() != nil && len(assignmentNumbers) > 20 && !hasInvented {
			hasInvented = true
			update = proto.CloneOf(update)
			update.GetAssignment().Number = math.MaxUint32
			return update
		}
		return message
	}}
	// The gateway takes every heartbeat as proof that its snapshot is the newest.
	hideLag := Options{InterceptMessage: func(_ string, message proto.Message) proto.Message {
		update, isUpdate := message.(*pb.GatewayUpdate)
		if isUpdate && update.GetDelta().GetNumber() > 50 {
			return nil
		}
		if isUpdate && update.GetHeartbeat() != nil {
			update = proto.CloneOf(update)
			update.GetHeartbeat().Number = 0
			return update
		}
		return message
	}}
	dropEarly := hideLag
	dropEarly.NewPlanner = editSteps(func(current *placement.State, step *planner.Step) {
		step.ExpiredNumber, step.OldestReadable = current.Number(), 0
	})
	doubleBudget := Options{ConfigureWorker: func(_ string, config *workercore.Config) { config.Spec.DownloadBudget *= 2 }}
	forgetReceipts := editCommands(func(command *pb.Command) {
		for _, effect := range command.GetEffects().GetEffects() {
			if submission := effect.GetSubmitChange(); submission != nil {
				submission.Receipt = nil
			}
		}
	})
	for promise, options := range map[string]Options{
		"P4": inventNumber, "P6": dropEarly, "P13": hideLag, "P8": forgetReceipts, "P9": doubleBudget,
	} {
		t.Run(promise, func(t *testing.T) {
			t.Parallel()
			options.Scale = ScaleLarge
			result := runScenario(t, buildScenario(t, "correct_chunks, count: 40", "step_clocks, role: worker, count: 1, offset: 1h"), options)
			assert.Positive(t, *result.Violations[promise], result.ViolationExamples)
		})
	}
}

func TestServingAnOlderSnapshotViolatesP2(t *testing.T) {
	s := newSimulation(buildScenario(t), Options{Scale: ScaleLarge})
	require.NoError(t, s.startCluster())
	initial := s.checker.newest
	for s.gateways[0].servedNumber <= initial.Number() {
		s.runStep()
	}
	s.checker.checkServedSnapshot(s.gateways[0], initial)
	assert.Equal(t, 1, *s.recorder.Finish(0, s.now).Violations["P2"])
}

func TestP7DiscountsOnlyCompleteCopiesOfOneContent(t *testing.T) {
	c := &checker{changeTracker: changeTracker{firstIDs: []uint64{1}, versions: [][]submittedVersion{{{size: 10, content: 2}, {size: 10, content: 2}, {size: 10, content: 1}}}}}
	records := newPreloadedMap([]uint32{1, 2, 3}, func(uint64) bool { return true })
	assert.EqualValues(t, 20, c.sumRequiredBytes(&workerHost{audit: workerAudit{records: records}}))
	var d disk
	complete := file{size: 10, state: fileComplete}
	assert.EqualValues(t, 10, d.addReferences(complete, 1))
	assert.EqualValues(t, 0, d.addReferences(complete, 1))
	assert.EqualValues(t, 10, d.addReferences(file{size: 10, state: filePartial}, 1), "a download has a file of its own")
	assert.EqualValues(t, 0, d.addReferences(complete, -1))
	assert.EqualValues(t, -10, d.addReferences(complete, -1))
}

func TestStreamOfUncommittedChangesIsNoStalledChange(t *testing.T) {
	// At every sample of P11, some append has no change ID yet.
	result := runScenario(t, parseText(t, `
duration: 1m
settle: 5s
config: {cycle: 100ms, grace_window: 4s, heartbeat_interval: 250ms, repair_delay: 3s, max_query_duration: 6s}
network_latency: 40ms
workers: [{count: 8, capacity: 100MB, download_budget: 10MB/s}]
datasets: [{name: head, chunks: 10, chunk_size: 1kB}]
queries: {rate: 10/s}
appends: {rate: 50/s}`), Options{Scale: ScaleLarge})
	assertPromisesKept(t, result)
}
