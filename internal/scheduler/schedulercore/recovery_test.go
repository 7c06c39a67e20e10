package schedulercore_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// recoverFromArchive begins the next epoch from the catalog alone.
func (h *harness) recoverFromArchive() { h.restoreBackup(h.encodeBackup()) }

func (h *harness) encodeBackup() *bytes.Buffer {
	var backup bytes.Buffer
	view := h.machine.State().BeginCheckpoint()
	require.NoError(h.t, checkpoint.EncodeCatalog(&backup, view, &sync.Mutex{}))
	view.Release()
	return &backup
}

func (h *harness) restoreBackup(backup *bytes.Buffer) {
	stored, err := checkpoint.DecodeCatalog(backup)
	require.NoError(h.t, err)
	h.recoverFromState(placement.NewFromCatalog(stored))
}

// recoverFromState follows the loss of the schedulers' disks.
func (h *harness) recoverFromState(restored *placement.State) {
	h.sealState(restored, placement.Recovery{})
}

// sealState completes recovery as package recovery does, and continues with the sealed state.
func (h *harness) sealState(state *placement.State, recovery placement.Recovery) {
	recovery.SealID, recovery.Now, recovery.ArchivedSequence = rand.Uint64()|1, h.readWallClock(),
		state.Catalog().Sequence()
	recovery.Positions = h.core.ListUncoveredPositions(state.ClusterID())
	require.NoError(h.t, state.Recover(recovery))
	h.machine, h.proposals = schedulercore.NewMachine(state), nil
	h.core.ReplaceMachine(h.machine, h.now)
}

// restartWorker starts a worker with an empty disk.
func (h *harness) restartWorker(index int) {
	require.NoError(h.t, h.tryRestartWorker(index, newHello(0)))
}

// tryRestartWorker returns the refusal of hello. The worker has no copy.
func (h *harness) tryRestartWorker(index int, hello *pb.Hello) error {
	former, id := h.workers[index], schedulercore.StreamID(index)
	h.workers[index] = &scriptedWorker{name: former.name, session: former.session + 1}
	h.core.StreamClosed(id)
	return h.core.OpenWorkerStream(id, former.name, former.name, hello, h.now)
}

func TestRestartDuringARestoreKeepsTheEpoch(t *testing.T) {
	h := newHarness(t, 1)
	h.recoverFromArchive()
	h.restartWorker(0)
	h.runFor(3 * time.Second)
	require.True(t, h.machine.State().IsRestoring())
	h.restartWorker(0)
	h.runFor(20 * time.Second)
	assert.Zero(t, h.lostCommitsCount)
	assert.False(t, h.machine.State().IsRestoring())
}

func TestOneWorkerCannotPostponeTheEndOfARestore(t *testing.T) {
	// Each fault is called once a second.
	for name, injectFault := range map[string]func(h *harness, second int){
		"inventory never ends": func(h *harness, _ int) { h.workers[0].findings.Truncated = true },
		"applies nothing":      func(h *harness, _ int) { h.workers[0].isFrozen = true },
		"file with a large ID": func(h *harness, _ int) { h.workers[0].unknown = []*pb.UnknownCopy{{Version: 1 << 60, Size: 1}} },
		"number above 2^53":    func(h *harness, _ int) { h.workers[0].findings.Applied = 1 << 60 },
		"restarts every 2 s": func(h *harness, second int) {
			if second%2 == 0 {
				h.restartWorker(0)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 10)
			h.recoverFromArchive()
			for index := range h.workers {
				h.restartWorker(index)
			}
			for second := 0; second < 150 && h.machine.State().IsRestoring(); second++ {
				injectFault(h, second)
				h.runFor(time.Second)
			}
			assert.False(t, h.machine.State().IsRestoring(), "restoring 30 s after repair_delay")
		})
	}
}

func TestUnknownCopiesAreBounded(t *testing.T) {
	h := newHarness(t, 4)
	h.recoverFromArchive()
	for index := range h.workers {
		h.restartWorker(index)
	}
	h.runFor(time.Minute)
	for second := range uint64(40) {
		h.workers[0].unknown = nil
		for index := range uint64(nodeprotocol.MaxReportEntries) {
			h.workers[0].unknown = append(h.workers[0].unknown, &pb.UnknownCopy{Version: 1 + second*nodeprotocol.MaxReportEntries + index, Size: 1 << 40})
		}
		h.runFor(time.Second)
	}
	assert.Len(t, slices.Collect(h.getRecord(0).Versions()), 50_000)
}

func TestInventoryTimeoutSurvivesLeaderChanges(t *testing.T) {
	h := newHarness(t, 10)
	h.recoverFromArchive()
	for index := range h.workers {
		h.restartWorker(index)
	}
	h.workers[0].findings.Truncated = true
	for range 8 {
		h.runFor(20 * time.Second)
		h.core.BecomeLeader(1, h.now)
	}
	assert.False(t, h.machine.State().IsRestoring())
}

func TestInventoryTimeoutWaitsForASilentFleet(t *testing.T) {
	h, _ := startRecoveryOfChunk(t)
	for _, worker := range h.workers {
		worker.isSilent = true
	}
	h.runFor(10 * time.Minute)
	for index := range h.workers {
		h.restartWorker(index)
		h.workers[index].findings.Truncated = true
	}
	h.runFor(time.Minute)
	assert.True(t, h.machine.State().IsRestoring())
}

func TestWorkerWithManyOrphansDeletesThemAll(t *testing.T) {
	const fileCount = 55_000
	h := newHarness(t, 4)
	h.recoverFromArchive()
	for index := range h.workers {
		h.restartWorker(index)
	}
	h.runFor(time.Minute)
	values := map[string]string{"pause_deletions": "false", "grace_window": "20s", "max_query_duration": "20s"}
	h.apply(placement.NewEffectCommand(catalog.NewSettingsEffect(values)))
	h.runFor(time.Hour) // The former retention ends.
	h.restartWorker(0)
	worker, isDeleted := h.workers[0], map[uint64]bool{}
	for second := 0; second < 300 && len(isDeleted) < fileCount; second++ {
		worker.unknown, worker.findings.Absent = nil, nil
		for id := uint64(1); id <= fileCount; id++ {
			version := h.machine.State().Version(id)
			switch {
			case version.IsZero() && !isDeleted[id] && len(worker.unknown) < nodeprotocol.MaxReportEntries:
				worker.unknown = append(worker.unknown, &pb.UnknownCopy{Version: id})
			case !version.IsZero() && version.ReplicaAt(0).State() == placement.Dropping && len(worker.findings.Absent) < nodeprotocol.MaxReportEntries:
				worker.findings.Absent, isDeleted[id] = append(worker.findings.Absent, id), true
			}
		}
		h.runFor(time.Second)
	}
	assert.Len(t, isDeleted, fileCount)
}

// startRecoveryOfChunk publishes a chunk with one replica, and returns the index of its holder.
func startRecoveryOfChunk(t *testing.T) (h *harness, holderIndex int) {
	h = newHarness(t, 5)
	h.submitChunk(1, nil)
	h.completeChunk()
	holderIndex = slices.IndexFunc(h.workers, func(worker *scriptedWorker) bool { return worker.name == h.getVersion().ReplicaAt(0).Worker().Name() })
	h.recoverFromArchive()
	return h, holderIndex
}

func TestRecoveryWaitsForAMajorityAndThenForTheFence(t *testing.T) {
	h := newHarness(t, 4)
	h.recoverFromArchive()
	h.restartWorker(0)
	h.restartWorker(1)
	h.runFor(time.Hour)
	assert.Contains(t, h.getStatus().GetRestoreWaitingReason(), "has 2 of 4")
	h.restartWorker(2)
	h.runFor(7 * time.Second)
	assert.True(t, h.machine.State().IsRestoring())
	h.runFor(4 * time.Second)
	assert.False(t, h.machine.State().IsRestoring())
	assert.Len(t, h.machine.State().Catalog().Roster().GetNames(), 4)
	h.runFor(h.machine.State().Settings().RepairDelay)
	assert.Len(t, h.machine.State().Catalog().Roster().GetNames(), 3)
}

func TestRevokedWorkerDoesNotDelayARecovery(t *testing.T) {
	h := newHarness(t, 2)
	h.apply(placement.NewEffectCommand(catalog.NewRevokeEffect("worker-1")))
	h.recoverFromArchive()
	h.restartWorker(0)
	h.runFor(12 * time.Second)
	assert.False(t, h.machine.State().IsRestoring())
}

func TestRecoveryWaitsOneRepairDelayForAnAbsentHolder(t *testing.T) {
	h, holderIndex := startRecoveryOfChunk(t)
	for index := range h.workers {
		if index != holderIndex {
			h.restartWorker(index)
		}
	}
	h.runFor(h.machine.State().Settings().RepairDelay)
	assert.Contains(t, h.getStatus().GetRestoreWaitingReason(), "a holder of 1 chunk")
	assert.Empty(t, slices.Collect(h.getVersion().Replicas()))
	h.runFor(10 * time.Second)
	assert.False(t, h.machine.State().IsRestoring())
	assert.NotEmpty(t, slices.Collect(h.getVersion().Replicas()))
}

func TestRecoveryDoesNotWaitForAChunkThatNoWorkerHas(t *testing.T) {
	h, _ := startRecoveryOfChunk(t)
	for index := range h.workers {
		h.restartWorker(index)
	}
	h.runFor(12 * time.Second)
	assert.False(t, h.machine.State().IsRestoring())
}

func TestOneWorkerCannotExhaustTheEpochs(t *testing.T) {
	h := newHarness(t, 10)
	hello := newForeignHello(false)
	hello.Applied = generation.MaxNumber - 1
	hello.SignedPosition = generation.Position{Number: hello.Applied}.Encode([]byte("another key"), hello.ClusterId)
	require.Error(t, h.tryRestartWorker(0, hello))
	assert.Empty(t, h.core.ListUncoveredPositions(hello.ClusterId))

	h.recoverFromArchive()
	h.restartWorkers()
	hello.ClusterId = ""
	require.NoError(t, h.tryRestartWorker(0, hello))
	h.requireEndOfRecovery()
	assert.Zero(t, h.lostCommitsCount)
	assert.Empty(t, h.core.ListUncoveredPositions("cluster"))
}
