package scheduler

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestTimelineFindsTheLastChangeBeforeAPutBegan(t *testing.T) {
	// Changes 1 and 2 are submitted at minutes 10 and 20.
	for name, test := range map[string]struct {
		clockOffset, restartMinute int
		loadsCheckpoint            bool
	}{
		"leader":                 {},
		"leader's clock ahead":   {clockOffset: 600},
		"replayed log":           {restartMinute: 30},
		"checkpoint without log": {restartMinute: 30, loadsCheckpoint: true},
	} {
		f, base := placementtest.New(t, nil), time.Now()
		getTime := func(minute int) time.Time { return base.Add(time.Duration(minute) * time.Minute) }
		timeline := historyTimeline{clock: offsetClock(0)}
		timeline.resetSamples(f.State, getTime(test.restartMinute))
		for _, minute := range []int{10, 20} {
			command := placement.BuildSubmitCommands([]*pb.ChangeRequest{{Dataset: placementtest.DatasetName, Add: []*pb.ChunkSpec{f.NewChunk(0, 10, 1)}}}, 1)[0]
			command.UnixMilliseconds = getTime(minute + test.clockOffset).UnixMilli()
			f.MustRun(command)
			timeline.recordCommand(f.State, command.UnixMilliseconds, getTime(max(minute, test.restartMinute)))
		}
		if test.loadsCheckpoint {
			timeline.resetSamples(f.State, getTime(test.restartMinute))
		}
		for minute, expected := range map[int]uint64{5: 0, 15: 1, 25: 2, 35: 2} {
			position := timeline.findPosition(f.State, getTime(minute))
			assert.Equal(t, []uint64{expected, expected}, []uint64{position.Change, position.Version}, "%s, minute %d", name, minute)
		}
		assert.Less(t, timeline.findPosition(f.State, getTime(35)).Sequence, timeline.findPosition(f.State, getTime(36)).Sequence, name)
	}
}

func TestChangeWithoutATimePrecedesEveryLaterPut(t *testing.T) {
	f := placementtest.NewAtVersion(t, 1, nil)
	timeline := historyTimeline{clock: offsetClock(0)}
	timeline.resetSamples(f.State, time.Now())
	change := f.Put(f.NewChunk(0, 10, 1))
	timeline.recordCommand(f.State, 0, time.Now())
	assert.Equal(t, change.ID, timeline.findPosition(f.State, time.Now()).Change)
}

func TestChangeWithoutATimeIsDatedByItsApplicationUnlessItWasStored(t *testing.T) {
	f, s := placementtest.NewAtVersion(t, 1, nil), &server{}
	s.machine, s.startTime = schedulercore.NewMachine(f.State), time.Now()
	s.timeline.clock = offsetClock(0)
	s.timeline.resetSamples(f.State, s.startTime)
	s.addStoredCommand(1, nil)
	for _, data := range [][]byte{nil, []byte("new")} {
		f.Put(f.NewChunk(0, 10, 1))
		s.timeline.recordCommand(f.State, 0, s.getLatestCommandTime(data, s.startTime.Add(2*time.Minute)))
	}
	for minute, expected := range map[time.Duration]uint64{-1: 0, 1: 1, 3: 2} {
		assert.Equal(t, expected, s.timeline.findPosition(f.State, s.startTime.Add(minute*time.Minute)).Change, "minute %d", minute)
	}
}

func TestSubmissionPrecedesAChangeDuringItsTransit(t *testing.T) {
	testenv.ExpectFailure(t, "the beginning follows the correction")
	f := placementtest.New(t, nil)
	timeline := historyTimeline{clock: offsetClock(0)}
	timeline.resetSamples(f.State, time.Now().Add(-time.Minute))
	// The request has no beginning from a faster call. It was sent two seconds ago, and one second before the correction.
	request, correctedAt := &pb.SubmitChangeRequest{ElapsedMicroseconds: 1}, time.Now().Add(-time.Second)
	correction := f.Put(f.NewChunk(0, 10, 1))
	timeline.recordCommand(f.State, correctedAt.UnixMilli(), correctedAt)
	start, err := computeStartTime(request.GetElapsedMicroseconds())
	assert.NoError(t, err)
	assert.Less(t, timeline.findPosition(f.State, start).Change, correction.ID, "the beginning follows the correction")
}

// offsetClock is how far the local clock is ahead of all others.
type offsetClock time.Duration

func (c offsetClock) GetMaxClockLead() time.Duration { return max(time.Duration(c), 0) }

func (offsetClock) HasClockSample() bool { return true }

func (offsetClock) HasMedianClock() bool { return true }

// unsampledClock has read no other scheduler's clock.
type unsampledClock struct{ offsetClock }

func (unsampledClock) HasClockSample() bool { return false }

func (unsampledClock) HasMedianClock() bool { return false }

func (c offsetClock) ConvertToMedianClock(localTime time.Time) time.Time {
	return localTime.Add(-time.Duration(c))
}

func TestFastClockDoesNotDateACorrectionBeforeARerun(t *testing.T) {
	f, now := placementtest.New(t, nil), time.Now()
	timeline := historyTimeline{clock: offsetClock(time.Hour)}
	timeline.resetSamples(f.State, now.Add(-10*time.Minute))
	submitCorrection(f, now.Add(-time.Hour))
	timeline.recordCommand(f.State, now.Add(-time.Hour).UnixMilli(), now)
	assert.Zero(t, timeline.findPosition(f.State, now.Add(-time.Second)).Change)
	assert.EqualValues(t, 1, timeline.findPosition(f.State, now.Add(time.Second)).Change)
	timeline.resetSamples(f.State, now.Add(time.Minute))
	assert.Zero(t, timeline.findPosition(f.State, now.Add(-time.Second)).Change, "after a restart")
}

func TestRerunKeepsACorrectionThatARestartedLeaderDated(t *testing.T) {
	// The restarted leader's wall clock has clockError, which no median corrects.
	for _, clockError := range []time.Duration{0, -time.Hour} {
		f, base := placementtest.New(t, nil), time.Now().Add(-time.Minute)
		f.Put(f.NewChunk(0, 10, 1))
		submitImport := func(clock offsetClock, leaderStart, start time.Duration) error {
			timeline := historyTimeline{clock: clock}
			timeline.resetSamples(f.State, base.Add(leaderStart))
			timeline.samples[0].position = placement.HistoryPosition{Change: 1, Version: 1, Sequence: 1 << 32}
			request := &pb.ChangeRequest{Dataset: placementtest.DatasetName, Add: []*pb.ChunkSpec{f.NewChunk(0, 10, 1)}, ImportHash: uint64(start)}
			command := placement.BuildSubmitCommands([]*pb.ChangeRequest{request}, 1)[0]
			command.Call = &pb.Call{Beginning: timeline.findPosition(f.State, base.Add(start)).ToProto()}
			command.GetSubmitChanges().ReceiptKeys = [][]byte{nil}
			return f.MustRun(command).Submissions[0].Err
		}
		assert.NoError(t, submitImport(offsetClock(-clockError), 20*time.Second, 23*time.Second))
		assert.ErrorContains(t, submitImport(0, 0, 12*time.Second), "is outdated", clockError)
		assert.NoError(t, submitImport(offsetClock(-clockError), 20*time.Second, 24*time.Second))
	}
}

func TestFastClockWithoutAMedianKeepsACorrectionFromBeforeItsStart(t *testing.T) {
	// The local clock is an hour ahead. The command began two minutes ago, and one before the correction.
	f, now := placementtest.New(t, nil), time.Now()
	submitCorrection(f, now.Add(-time.Hour-time.Minute))
	timeline := historyTimeline{clock: unsampledClock{}}
	timeline.resetSamples(f.State, now)
	_, err := timeline.findBeginning(f.State, now.Add(-2*time.Minute))
	assert.ErrorContains(t, err, "correct the clocks")
	beginning, err := timeline.findBeginning(f.State, now.Add(time.Second))
	assert.NoError(t, err)
	assert.EqualValues(t, 1, beginning.Change)

	timeline.clock = offsetClock(time.Hour)
	beginning, err = timeline.findBeginning(f.State, now.Add(-2*time.Minute))
	assert.NoError(t, err)
	assert.Zero(t, beginning.Change, "the beginning follows the correction")
}

func TestFastClockKeepsACorrectionThatItAppliedBeforeItsFirstSample(t *testing.T) {
	// The local clock is an hour ahead. The scheduler started three minutes ago, and has just caught up with the correction.
	f, now := placementtest.New(t, nil), time.Now()
	timeline := historyTimeline{clock: unsampledClock{}}
	timeline.resetSamples(f.State, now.Add(-3*time.Minute))
	correctedAt := now.Add(-time.Hour - time.Minute)
	submitCorrection(f, correctedAt)
	timeline.recordCommand(f.State, correctedAt.UnixMilli(), now)
	_, err := timeline.findBeginning(f.State, now.Add(-2*time.Minute))
	assert.ErrorContains(t, err, "correct the clocks")

	timeline.clock = offsetClock(time.Hour)
	for age, expected := range map[time.Duration]uint64{2 * time.Minute: 0, 30 * time.Second: 1} {
		beginning, err := timeline.findBeginning(f.State, now.Add(-age))
		assert.NoError(t, err)
		assert.Equal(t, expected, beginning.Change, age)
	}
}

func TestRerunKeepsACorrectionThatASlowClockWithoutAMedianStamped(t *testing.T) {
	testenv.ExpectFailure(t, "the beginning follows the correction")
	// The former leader's clock was an hour behind. The command began two minutes ago, and one before the correction.
	f, now := placementtest.New(t, nil), time.Now()
	submitCorrection(f, now.Add(-time.Hour-time.Minute))
	timeline := historyTimeline{clock: offsetClock(0)}
	timeline.resetSamples(f.State, now)
	beginning, err := timeline.findBeginning(f.State, now.Add(-2*time.Minute))
	assert.NoError(t, err)
	assert.Zero(t, beginning.Change, "the beginning follows the correction")
}

// slowPeerClock is exact, but that of one other scheduler is a second behind.
type slowPeerClock struct{ offsetClock }

func (slowPeerClock) GetMaxClockLead() time.Duration { return time.Second }

func TestCommandAfterAChangeFollowsItOnALaggingFollower(t *testing.T) {
	testenv.ExpectFailure(t, "the beginning precedes the change")
	f, now := placementtest.New(t, nil), time.Now()
	timeline := historyTimeline{clock: slowPeerClock{}}
	timeline.resetSamples(f.State, now.Add(-time.Minute))
	submitCorrection(f, now.Add(-200*time.Millisecond))
	timeline.recordCommand(f.State, now.Add(-200*time.Millisecond).UnixMilli(), now)
	assert.EqualValues(t, 1, timeline.findPosition(f.State, now.Add(-100*time.Millisecond)).Change, "the beginning precedes the change")
}

func submitCorrection(f *placementtest.Fixture, submittedAt time.Time) {
	command := placement.BuildSubmitCommands([]*pb.ChangeRequest{{Dataset: placementtest.DatasetName, Add: []*pb.ChunkSpec{f.NewChunk(0, 10, 1)}}}, 1)[0]
	command.UnixMilliseconds = submittedAt.UnixMilli()
	f.MustRun(command)
}

func TestReplayedJumpOfIDsDoesNotBackdateABeginning(t *testing.T) {
	restartedAt := time.Now()
	for name, command := range map[string]*pb.Command{
		"skipped numbers": newSkipCommand(restartedAt.Add(-time.Hour)),
		"raised epoch":    {Command: &pb.Command_Cycle{Cycle: &pb.Cycle{}}},
	} {
		f := placementtest.New(t, nil)
		if command.GetCycle() != nil {
			var backup bytes.Buffer
			checkpoint := f.BeginCheckpoint()
			require.NoError(t, checkpoint.EncodeBackup(&backup, &sync.Mutex{}))
			checkpoint.Release()
			restored, err := placement.DecodeBackup(&backup, f.State)
			require.NoError(t, err)
			f.State = restored
		}
		timeline, replayedAt, initial := historyTimeline{clock: offsetClock(0)}, restartedAt.Add(time.Second), f.GetHistoryPosition()
		timeline.resetSamples(f.State, restartedAt)
		if command.GetCycle() != nil {
			f.RunCycle(&pb.Operation{Kind: placement.OpRaiseEpoch, Applied: placement.GetLastNumber(5)})
			f.RunCycle(&pb.Operation{Kind: placement.OpEndRestore})
		} else {
			f.MustRun(command)
		}
		require.Greater(t, f.GetHistoryPosition().Change, initial.Change, name)
		timeline.recordCommand(f.State, getCommandUnixMilliseconds(command), replayedAt)
		correctedAt := restartedAt.Add(-30 * time.Minute)
		submitCorrection(f, correctedAt)
		timeline.recordCommand(f.State, correctedAt.UnixMilli(), replayedAt)
		correctionID := f.GetHistoryPosition().Change
		assert.Equal(t, correctionID, timeline.findPosition(f.State, correctedAt.Add(time.Minute)).Change, name)
		assert.Less(t, timeline.findPosition(f.State, correctedAt.Add(-time.Minute)).Change, correctionID, name)
	}
}

func TestSkipOfNumbersIsDatedByItsOwnTime(t *testing.T) {
	f, skippedAt := placementtest.New(t, nil), time.Now()
	timeline, command := historyTimeline{clock: offsetClock(0)}, newSkipCommand(skippedAt)
	timeline.resetSamples(f.State, skippedAt.Add(-time.Hour))
	f.MustRun(command)
	timeline.recordCommand(f.State, getCommandUnixMilliseconds(command), skippedAt.Add(time.Hour))
	assert.Zero(t, timeline.findPosition(f.State, skippedAt.Add(-time.Minute)).Change)
	assert.Equal(t, f.GetHistoryPosition().Change, timeline.findPosition(f.State, skippedAt.Add(time.Minute)).Change)
}

func newSkipCommand(skippedAt time.Time) *pb.Command {
	return &pb.Command{Command: &pb.Command_Barrier{Barrier: &pb.Barrier{SkipUnixMilliseconds: skippedAt.UnixMilli()}}}
}
