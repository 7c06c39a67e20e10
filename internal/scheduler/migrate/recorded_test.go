package migrate

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// recordedEntry is an entry of the logs that frozen/testdata/record-logs has recorded with the released builds.
type recordedEntry struct {
	Term            uint64
	Command, Backup []byte
}

func TestEveryRecordedStateConvertsWhole(t *testing.T) {
	t.Parallel()
	paths, _ := filepath.Glob("frozen/testdata/*.gob.gz")
	require.Len(t, paths, 5)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		reader, err := gzip.NewReader(bytes.NewReader(data))
		require.NoError(t, err)
		var logs [][]recordedEntry
		require.NoError(t, gob.NewDecoder(reader).Decode(&logs))
		for seed, log := range logs {
			t.Run(fmt.Sprint(filepath.Base(path), "/", seed), func(t *testing.T) {
				t.Parallel()
				require.True(t, BeginsEarlierLog(log[0].Command))
				machine := &Machine{}
				for _, entry := range log {
					machine.AddStoredCommand(entry.Term, entry.Command)
				}
				for index, entry := range log {
					var err error
					if entry.Backup != nil {
						_, err = machine.Restore(io.MultiReader(strings.NewReader(backupPrefix), bytes.NewReader(entry.Backup)))
						require.NoError(t, err)
						_, err = DecodeBackup(bytes.NewReader(entry.Backup))
					} else {
						_, err = machine.Apply(entry.Term, entry.Command)
					}
					require.NoError(t, err)
					if (index+seed)%40 == 0 || entry.Backup != nil {
						checkConversion(t, machine)
					}
				}
			})
		}
	}
}

// convertCopy runs the trial on machine, and the conversion on another one that has loaded its checkpoint.
func convertCopy(t *testing.T, machine *Machine) *placement.State {
	view := machine.BeginCheckpoint()
	defer view.Release()
	digest, err := view.RunTrial(&sync.Mutex{})
	require.NoError(t, err)
	var encoded bytes.Buffer
	require.NoError(t, view.Encode(&encoded, &sync.Mutex{}))
	reloaded := &Machine{}
	_, err = reloaded.Restore(&encoded)
	require.NoError(t, err)
	converted, err := reloaded.Apply(1, BuildConversionEntry(digest))
	require.NoError(t, err)
	require.False(t, reloaded.IsActive())
	require.NoError(t, converted.CheckInvariants())
	return converted
}

func checkConversion(t *testing.T, machine *Machine) {
	old, converted := machine.state, convertCopy(t, machine)
	require.Greater(t, converted.Number(), old.Number())
	require.Equal(t, old.LastVersion(), converted.LastVersion())
	routing := snapshot.Empty()
	for page := range converted.RoutingPages() {
		var err error
		routing, err = routing.Advance(page)
		require.NoError(t, err)
	}

	// Both maps end as the versions that are visible once every pending change is.
	expected, actual := map[uint64]bool{}, map[uint64]bool{}
	for version := range old.Versions() {
		if version.IsLive() {
			expected[version.ID] = true
		}
		other := converted.Version(version.ID)
		if other.IsZero() && version.Phase == frozen.Pending && len(version.Replicas) == 0 {
			continue
		}
		require.NotZero(t, other, "version %d", version.ID)
		require.Equal(t, fmt.Sprint(version.Start, version.End, version.Size, version.URL, version.SHA256, version.Root, version.VisibleFrom, version.ReplacedAt, len(version.Replicas)),
			fmt.Sprint(other.Start(), other.End(), other.Size(), other.URL(), other.SHA256(), other.Root(), other.VisibleFrom(), other.ReplacedAt(), other.ReplicaCount()))
		// TestRepairIgnoresAKeyFieldThatChangedBeforeTheUpgrade covers the replaced versions that become opaque.
		if version.Phase != frozen.Replaced || other.Format() != pb.ChunkFormat_CHUNK_FORMAT_OPAQUE {
			require.EqualValues(t, version.Format, other.Format())
		}
		if version.Phase != frozen.Pending {
			require.EqualValues(t, version.Phase, other.Phase())
		}
		if other.IsLive() {
			actual[other.ID()] = true
		}
	}
	view := machine.BeginCheckpoint()
	defer view.Release()
	records, err := view.IterateVersion3Records(&sync.Mutex{})
	require.NoError(t, err)
	for record := range records {
		change := record.GetPendingChange()
		if change == nil {
			continue
		}
		absentIDs, expectedState := change.GetRemoves(), pb.ChangeState_CHANGE_STATE_PENDING
		if change.GetHeld() {
			absentIDs, expectedState = change.GetAdds(), pb.ChangeState_CHANGE_STATE_FAILED
		}
		for _, id := range absentIDs {
			delete(expected, id)
		}
		status, err := converted.Catalog().GetChange(change.GetId())
		require.NoError(t, err)
		require.Equal(t, expectedState, status.GetState())
	}
	for change := range converted.PendingChanges() {
		for _, version := range change.Removes() {
			delete(actual, version.ID())
		}
	}
	require.Equal(t, expected, actual)

	for id := range uint64(60) {
		if status, err := old.GetChange(id); err == nil && old.PendingChange(id) == nil {
			other, err := converted.Catalog().GetChange(id)
			require.NoError(t, err)
			require.Equal(t, fmt.Sprint(status.GetState(), status.GetSnapshot(), status.GetError()), fmt.Sprint(other.GetState(), other.GetSnapshot(), other.GetError()))
		}
	}
}
