package frozen

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func readRecordedLogs(t *testing.T, name string) (logs [][]recordedEntry) {
	data, err := os.ReadFile(filepath.Join("testdata", name+".gob.gz"))
	require.NoError(t, err)
	reader, err := gzip.NewReader(bytes.NewReader(data))
	require.NoError(t, err)
	require.NoError(t, gob.NewDecoder(reader).Decode(&logs))
	require.NotEmpty(t, logs)
	return logs
}

func reloadCheckpoint(t *testing.T, s *State) *State {
	var buffer bytes.Buffer
	checkpoint := s.BeginCheckpoint()
	defer checkpoint.Release()
	require.NoError(t, checkpoint.Encode(&buffer, &sync.Mutex{}))
	loaded, err := Decode(&buffer)
	require.NoError(t, err)
	loaded.usesSecondReleaseRules = s.usesSecondReleaseRules
	return loaded
}

func hasOutdatedVacatingEntry(s *State) bool {
	for change := range s.PendingChanges() {
		if _, found := change.Dataset.vacating.Get(change.ID); found && coversRanges(change.Adds, change.Removes) {
			return true
		}
	}
	return false
}

// checkReplay compares the digest after each entry. If reloads is set, it loads a checkpoint between entries.
func checkReplay(t *testing.T, log []recordedEntry, usesSecondReleaseRules, reloads bool) {
	s := New()
	s.usesSecondReleaseRules = usesSecondReleaseRules
	for index, entry := range log {
		var digest []byte
		s, digest = applyRecordedEntry(t, s, entry)
		require.Equal(t, entry.Digest, digest, "entry %d, reloads %t", index, reloads)
		// With an outdated entry, the result in 673dc45 itself depended on the reload.
		if reloads && (s.HasVersion3() || !hasOutdatedVacatingEntry(s)) {
			s = reloadCheckpoint(t, s)
		}
	}
}

func TestReleasedLogsGiveTheRecordedStates(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"b376605-version-1", "673dc45-version-1", "673dc45-version-2", "43b8777-version-2", "43b8777-version-3"} {
		for seed, log := range readRecordedLogs(t, name) {
			t.Run(fmt.Sprintf("%s/%d", name, seed), func(t *testing.T) {
				t.Parallel()
				checkReplay(t, log, name == "673dc45-version-1", false)
				// A replay with reloads is much slower. The generator's parameters repeat every 12 seeds.
				if seed%5 == 0 {
					checkReplay(t, log, name == "673dc45-version-1", true)
				}
			})
		}
	}
}
