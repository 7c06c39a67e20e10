package placement_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// usageClock commits elapsed time together with the wall clock.
type usageClock struct {
	*placementtest.Fixture
	now time.Time
}

func newUsageClock(fixture *placementtest.Fixture) *usageClock {
	clock := &usageClock{fixture, time.Date(2027, time.January, 9, 20, 0, 0, 0, time.UTC)}
	clock.advanceTime(0)
	return clock
}

func (c *usageClock) advanceTime(interval time.Duration) { c.MustRun(c.buildBarrier(interval)) }

func (c *usageClock) buildBarrier(interval time.Duration) *pb.Command {
	c.now = c.now.Add(interval)
	return &pb.Command{UnixMilliseconds: c.now.UnixMilli(), Command: &pb.Command_Barrier{Barrier: &pb.Barrier{ElapsedNanoseconds: int64(interval)}}}
}

func (c *usageClock) describeUsage(since time.Duration) (entries []string) {
	for _, entry := range c.CopyUsage(c.now.UnixMilli())(&pb.GetUsageRequest{SinceMilliseconds: since.Milliseconds()}).GetEntries() {
		entries = append(entries, fmt.Sprint(entry.Operator, "/", entry.Worker, " ", entry.StoredByteHours, entry.UptimeSeconds, entry.ServedBytes))
	}
	return entries
}

func newServedCommand(worker placement.Worker, byteCount int64, batches ...*pb.ServedBatch) *pb.Command {
	return &pb.Command{Command: &pb.Command_ServedBytes{ServedBytes: &pb.ServedBytes{Batches: batches, Workers: []uint32{worker.ID()}, ByteCounts: []int64{byteCount}}}}
}

func TestUsageCountsListedReplicasWhileTheWorkerIsEligible(t *testing.T) {
	f := placementtest.New(t, nil)
	clock := newUsageClock(f)
	f.SetFloor(1)
	worker := f.Connect(f.Register("w", "alice", 1e6))
	clock.advanceTime(30 * time.Minute)
	f.AddVisible(0, 10, 1000, worker)
	clock.advanceTime(30 * time.Minute)
	assert.Equal(t, []string{"alice/w 500 3600 0"}, clock.describeUsage(0))

	f.SetLiveness(worker, placement.Suspect)
	clock.advanceTime(time.Hour)
	f.SetLiveness(worker, placement.Alive)
	f.RunCycle(&pb.Operation{Kind: placement.OpSetQuarantine, Worker: worker.ID(), Message: "wrong answers"})
	clock.advanceTime(time.Hour)
	f.RunCycle(&pb.Operation{Kind: placement.OpSetQuarantine, Worker: worker.ID()})
	clock.advanceTime(15 * time.Minute)
	f.MustRun(newServedCommand(worker, 7, &pb.ServedBatch{Process: 1, Sequence: 1}))
	reloadCheckpoint(f)
	require.Error(t, f.Run(newServedCommand(worker, 7, &pb.ServedBatch{Process: 2, Sequence: 1}, &pb.ServedBatch{Process: 1, Sequence: 1})).Err)
	assert.False(t, f.HasServedBatch(&pb.ServedBatch{Process: 2, Sequence: 1}))
	assert.Equal(t, []string{"alice/w 750 4500 7"}, clock.describeUsage(0))
	assert.Equal(t, []string{"alice/w 250 900 7"}, clock.describeUsage(time.Hour))

	f.Connect(f.Register("w", "bob", 1e6))
	clock.advanceTime(30 * time.Minute)
	assert.Equal(t, []string{"alice/w 750 4500 7", "bob/w 500 1800 0"}, clock.describeUsage(0))
}

func TestUsageAndMountPointOutliveTheRegistration(t *testing.T) {
	f := placementtest.New(t, nil)
	clock := newUsageClock(f)
	assert.Nil(t, f.FindMountPointHash("alice", "w"))
	spec := &pb.WorkerSpec{Address: "w:1", Capacity: 1, DownloadBudget: 1, MountPointHash: 42}
	f.RunCycle(&pb.Operation{Kind: placement.OpRegisterWorker, Registration: &pb.Registration{Name: "w", Operator: "alice", Session: 1, Spec: spec}})
	worker := f.Connect(f.WorkerByName("w"))
	clock.advanceTime(time.Minute)
	f.SetLiveness(worker, placement.Dead)
	f.RunCycle(&pb.Operation{Kind: placement.OpRemoveWorker, Worker: worker.ID()})
	assert.Equal(t, []string{"alice/w 0 60 0"}, clock.describeUsage(time.Hour))
	assert.Equal(t, new(uint64(42)), f.FindMountPointHash("alice", "w"))
}

func TestEndOfAnHourMovesAllUsageToTheCatalog(t *testing.T) {
	const workerCount = 1500
	f := placementtest.New(t, nil)
	clock := newUsageClock(f)
	f.AddWorkers(workerCount, 1e6)
	clock.advanceTime(time.Hour)
	clock.advanceTime(0)
	entries := f.Catalog().Ledger().BuildPage(&pb.GetUsageRequest{}, clock.now.UnixMilli()).GetEntries()
	require.Len(t, entries, workerCount)
	for _, entry := range entries {
		require.InDelta(t, 3600, entry.GetUptimeSeconds(), 0)
	}
	sequence := f.Catalog().Sequence()
	clock.advanceTime(time.Minute)
	assert.Equal(t, sequence, f.Catalog().Sequence())
}

func TestRevokedOperatorLosesItsWorkersAndRegistersNoOther(t *testing.T) {
	f := placementtest.New(t, nil)
	revoked, other := f.Connect(f.Register("w1", "alice", 1e6)), f.Connect(f.Register("w2", "alice.b", 1e6))
	f.MustRunEffect(catalog.NewRevokeEffect(nodeprotocol.FormatRevokedOperator("alice")))
	assert.True(t, f.IsRevoked("w1"))
	assert.Equal(t, placement.Dead, revoked.Liveness())
	assert.True(t, other.IsEligible())
	registration := &pb.Registration{Name: "w3", Operator: "alice", Session: 1, Spec: other.Spec()}
	assert.False(t, f.TryCycle(&pb.Operation{Kind: placement.OpRegisterWorker, Registration: registration}))
}

// BenchmarkUsage has 20,000 workers with the most periods that the ledger stores. They have served bytes only.
func BenchmarkUsage(b *testing.B) {
	const workerCount = 20_000
	f := placementtest.New(b, nil)
	// The fixture would check the invariants after each command.
	applyCommand := func(command *pb.Command) { require.NoError(b, f.Apply(f.Term, command).Err) }
	clock, served := newUsageClock(f), &pb.ServedBytes{}
	var operations []*pb.Operation
	for id := uint32(1); id <= workerCount; id++ {
		registration := &pb.Registration{
			Name: fmt.Sprintf("operator-%d.%08d", id/10, id), Operator: fmt.Sprint("operator-", id/10), Session: 1, Spec: &pb.WorkerSpec{Address: "w:1", Capacity: 1, DownloadBudget: 1},
		}
		operations = append(operations, &pb.Operation{Kind: placement.OpRegisterWorker, Registration: registration})
		served.Workers, served.ByteCounts = append(served.Workers, id), append(served.ByteCounts, 1e10)
	}
	f.RunCycle(operations...)
	servedCommand := &pb.Command{Command: &pb.Command_ServedBytes{ServedBytes: served}}
	closePeriod := func(interval time.Duration) {
		applyCommand(servedCommand)
		applyCommand(clock.buildBarrier(interval))
		for range workerCount / 1000 {
			applyCommand(clock.buildBarrier(0))
		}
		applyCommand(&pb.Command{ArchivedSequence: f.Catalog().Sequence()})
	}
	for interval, count := range []int{12, 61, 47} {
		for range count {
			closePeriod([]time.Duration{31 * 24 * time.Hour, 24 * time.Hour, time.Hour}[interval])
		}
	}
	b.Run("served bytes", func(b *testing.B) {
		for b.Loop() {
			applyCommand(servedCommand)
		}
	})
	b.Run("query under the lock", func(b *testing.B) {
		for b.Loop() {
			f.CopyUsage(clock.now.UnixMilli())
		}
	})
	b.Run("query", func(b *testing.B) {
		for b.Loop() {
			f.CopyUsage(clock.now.UnixMilli())(&pb.GetUsageRequest{})
		}
	})
	b.Run("end of an hour", func(b *testing.B) {
		var byteCount int
		for account := range f.Catalog().Ledger().Accounts() {
			byteCount += len(account.GetPeriods())
		}
		for b.Loop() {
			closePeriod(time.Hour)
		}
		b.ReportMetric(float64(byteCount)/workerCount, "B/account")
	})
}

func TestFrequentClosingsLoseNoUsage(t *testing.T) {
	f := placementtest.New(t, nil)
	clock := newUsageClock(f)
	f.SetFloor(1)
	f.AddVisible(0, 10, 10, f.Connect(f.Register("w", "alice", 1e6)))
	for range 120 {
		clock.advanceTime(time.Minute)
		for _, command := range f.BuildUsageCommands(func(placement.Worker) bool { return true }) {
			command.UnixMilliseconds = clock.now.UnixMilli()
			f.MustRun(command)
		}
	}
	assert.Equal(t, []string{"alice/w 20 7200 0"}, clock.describeUsage(0))
	f.State = placement.NewFromCatalog(copyCatalog(t, f.State))
	assert.Equal(t, []string{"alice/w 20 7200 0"}, clock.describeUsage(0))
}
