package schedulercore_test

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// listVersionsAsOf returns what a gateway with the newest snapshot answers for the snapshot number, or nil.
func (h *harness) listVersionsAsOf(number uint64) []uint64 {
	newest, err := snapshot.ApplyPages(h.machine.NewFullSnapshot().Pages(new(sync.Mutex), false))
	require.NoError(h.t, err)
	chunks, isRetained := newest.ChunksAsOf(number, "events", 0, 1)
	if !isRetained {
		return nil
	}
	ids := []uint64{}
	for chunk := range chunks {
		ids = append(ids, chunk.Version)
	}
	return ids
}

func (h *harness) hasHistory(number uint64) bool { return h.listVersionsAsOf(number) != nil }

func TestRecoveryKeepsTheSnapshotsOfTheRetention(t *testing.T) {
	h := decideCorrection(t)
	number := h.machine.State().Number()
	h.publishCorrection()
	require.True(t, h.hasHistory(number))
	h.recoverFromArchive()
	h.finishRecovery(1, 2)
	require.Equal(t, []uint64{1}, h.listVersionsAsOf(number))
}

func TestRecoveryKeepsASnapshotThatNoArchivedRecordFollows(t *testing.T) {
	h := decideCorrection(t)
	archived := h.encodeBackup()
	h.commitNumber()
	number := h.machine.State().Number()
	h.restoreBackup(archived)
	h.finishRecovery(1, 2)
	require.Equal(t, []uint64{1}, h.listVersionsAsOf(number))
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

func TestRecoveryKeepsTheNumberOfAnUncertainPublication(t *testing.T) {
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
			first := h.machine.State().Number() + 1
			published := generation.GetFirstNumber(h.machine.State().Version(2).Change().Generation())
			recoverState(h)
			h.finishRecovery(1, 2)
			require.False(t, h.machine.State().IsRestoring())
			for step := range uint64(10) {
				require.Equal(t, []uint64{1}, h.listVersionsAsOf(first+step))
				require.Equal(t, []uint64{2}, h.listVersionsAsOf(published+step))
			}
		})
	}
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

func TestRecoveryAnswersNoSnapshotThatTheArchiveLacks(t *testing.T) {
	h := decideCorrection(t)
	h.publishCorrection()
	archived := h.encodeBackup()
	// A history that continued from the same archive has issued this number.
	lostNumber := h.machine.State().Number() + generation.GetFirstNumber(1)
	h.restoreBackup(archived)
	h.finishRecovery(1, 2)
	require.False(t, h.machine.State().IsRestoring())
	require.Greater(t, h.machine.State().Number(), lostNumber)
	require.False(t, h.hasHistory(lostNumber))
}

func TestRecoveryRevivesASnapshotOnlyWithItsVersions(t *testing.T) {
	for name, expected := range map[string][]uint64{"the archive has the expiry": nil, "it lacks the expiry": {1}} {
		t.Run(name, func(t *testing.T) {
			h := decideCorrection(t)
			h.publishCorrection()
			archived := h.encodeBackup()
			h.runFor(h.machine.State().Retention() + time.Minute)
			historyStart := h.machine.Outline().HistoryStart()
			require.NotZero(t, historyStart)
			if expected == nil {
				archived = h.encodeBackup()
			}
			h.restoreBackup(archived)
			h.finishRecovery(2)
			require.False(t, h.machine.State().IsRestoring())
			require.Equal(t, expected, h.listVersionsAsOf(historyStart-1))
			require.Equal(t, []uint64{2}, h.listVersionsAsOf(historyStart))
		})
	}
}

func TestRecoveryKeepsTheSnapshotsBeforeAnUnarchivedPublication(t *testing.T) {
	h := decideCorrection(t)
	number := h.machine.State().Version(1).VisibleFrom()
	h.recoverFromArchive()
	h.finishRecovery(1, 2)
	require.Equal(t, []uint64{1}, h.listVersionsAsOf(number))
}

func TestRecoveryRetainsALateCopyThatIsReadOrOfALostHistory(t *testing.T) {
	for name, isRead := range map[string]bool{"read": true, "lost": false} {
		t.Run(name, func(t *testing.T) {
			h := decideCorrection(t)
			number, versionID := h.machine.State().Number(), uint64(3)
			h.publishCorrection()
			h.runFor(h.machine.State().Retention() + time.Minute)
			h.recoverFromArchive()
			h.finishRecovery(2)
			if isRead {
				versionID = 1
			}
			h.workers[0].unknown = []*pb.UnknownCopy{{Version: versionID, Size: 1}}
			for second := range 120 {
				if isRead {
					h.reportHistoryRead(h.machine.State().Number(), number)
				}
				if h.runFor(time.Second); second == 3 {
					h.workers[0].unknown = nil
				}
			}
			require.True(t, h.machine.State().Version(versionID).HasReplica(func(replica placement.Replica) bool { return replica.State() == placement.Retired }))
		})
	}
}
