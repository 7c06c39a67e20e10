package schedulercore_test

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

func TestRecoveryKeepsTheSnapshotsOfTheRetention(t *testing.T) {
	h := decideCorrection(t)
	number := h.machine.State().Number()
	h.publishCorrection()
	require.LessOrEqual(t, h.machine.Outline().HistoryStart(), number)
	h.recoverFromArchive()
	h.finishRecovery(1, 2)
	require.LessOrEqual(t, h.machine.Outline().HistoryStart(), number, "the snapshot has expired")
}

func TestRepeatedRecoveriesPostponeNoExpiry(t *testing.T) {
	h := decideCorrection(t)
	h.publishCorrection()
	for range 6 {
		h.recoverFromArchive()
		h.finishRecovery(2)
		h.runFor(h.machine.State().Retention() / 2)
	}
	require.True(t, h.getVersion().IsZero() || h.getVersion().Phase() == catalog.Expired, "the replaced version is still retained after three retentions")
}

func TestRecoveryEndsTheHistoryAtAnUncertainPublication(t *testing.T) {
	for name, recoverState := range map[string]func(h *harness){
		"only the decision is archived": func(h *harness) {
			archived := h.encodeBackup()
			h.publishCorrection()
			h.restoreBackup(archived)
		},
		"only the disk has the publication": func(h *harness) {
			h.finishArchiveRequest()
			h.runFor(3 * time.Second)
			require.Equal(h.t, catalog.Visible, h.machine.State().Version(2).Phase())
			var encoded bytes.Buffer
			require.NoError(h.t, checkpoint.Encode(&encoded, h.machine.State().BeginCheckpoint(), new(sync.Mutex)))
			disk, err := checkpoint.Decode(&encoded)
			require.NoError(h.t, err)
			h.recoverFromState(disk)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := decideCorrection(t)
			recoverState(h)
			h.finishRecovery(1, 2)
			require.False(t, h.machine.State().IsRestoring())
			require.Greater(t, h.machine.Outline().HistoryStart(), h.machine.State().Catalog().EpochStart())
		})
	}
}

func TestRecoveryKeepsNoSnapshotWithAnExpiredVersion(t *testing.T) {
	h := decideCorrection(t)
	h.publishCorrection()
	replacedAt := h.getVersion().ReplacedAt()
	h.runFor(h.machine.State().Retention() + time.Minute)
	h.recoverFromArchive()
	h.finishRecovery(2)
	require.Equal(t, replacedAt, h.machine.Outline().HistoryStart())
}

func TestRepeatedRecoveriesDropAReplacedCopyAfterOneRetention(t *testing.T) {
	h := decideCorrection(t)
	h.publishCorrection()
	replacedAt, retention := h.now, h.machine.State().Retention()
	isDropping := func(replica placement.Replica) bool { return replica.State() == placement.Dropping }
	for range 6 {
		h.recoverFromArchive()
		h.finishRecovery(1, 2)
		for deadline := h.now + retention/3; h.now < deadline; h.runFor(time.Second) {
			if h.getVersion().HasReplica(isDropping) {
				require.Greater(t, h.now-replacedAt, retention)
				return
			}
		}
	}
	t.Fatal("no copy is dropped within two retentions")
}
