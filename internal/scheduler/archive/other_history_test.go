package archive_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
)

func newStateAt(records recordList, archivedSequence int, address string) archive.State {
	state := newState(records, archivedSequence)
	state.Schedulers = map[string]string{"s1": address}
	return state
}

func (f fixture) adoptState(state archive.State, records recordList) *archive.Writer {
	writer := f.NewWriter()
	require.NoError(f.t, writer.Adopt(f.t.Context(), state, listSource(records)))
	return writer
}

// requireRefusal requires an error that starts no recovery.
func requireRefusal(t *testing.T, err error) {
	t.Helper()
	require.Error(t, err)
	require.NotErrorIs(t, err, archive.ErrDiverged)
	require.NotErrorIs(t, err, archive.ErrFenced)
}

func TestLongerArchiveOfAnEarlierEpochProvesNoLostCommits(t *testing.T) {
	f, records := newDirectoryFixture(t), generateRecords(5)
	f.writeRecords(records)
	filled := newState(records[:3], 3)
	filled.Epoch = 1
	requireRefusal(t, f.NewWriter().Append(t.Context(), filled))
	assert.ErrorIs(t, f.CheckState(t.Context(), f.readHead(), filled), archive.ErrDamaged, "a recovery must not prefer it to the disk")
	assert.Equal(t, records, f.loadRecords())
}

func TestMoveRefusesTheArchiveOfAnotherHistory(t *testing.T) {
	credentials, records := issueScheduler(t), generateRecords(5)
	for name, test := range map[string]struct {
		recordCount int
		epoch       uint64
		address     string
	}{
		"more records":     {5, 0, "own"},
		"later epoch":      {2, 1, "own"},
		"other schedulers": {2, 0, "other"},
	} {
		t.Run(name, func(t *testing.T) {
			_, source := findFixture(t, credentials, "file://"+t.TempDir(), origin.SetConfig{})
			locator, target := findFixture(t, credentials, "file://"+t.TempDir(), origin.SetConfig{})
			state, otherState := newStateAt(records[:3], 3, "own"), newStateAt(records[:test.recordCount], test.recordCount, test.address)
			otherState.Epoch = test.epoch
			source.adoptState(state, records[:3])
			target.adoptState(otherState, records[:test.recordCount])
			expectedHash := target.readHead().Hash

			err := locator.MoveArchive(t.Context(), source.URL(), target.NewWriter(), state, listSource(records[:3]))
			requireRefusal(t, err)
			assert.ErrorContains(t, err, "--archive")
			assert.Equal(t, expectedHash, target.readHead().Hash)
			assert.Empty(t, source.readHead().MovedTo)
		})
	}
}

func TestReplacedSchedulersMoveBackToTheArchiveThatPointsToTheirs(t *testing.T) {
	credentials, records := issueScheduler(t), generateRecords(3)
	firstLocator, first := findFixture(t, credentials, "file://"+t.TempDir(), origin.SetConfig{})
	secondLocator, second := findFixture(t, credentials, "file://"+t.TempDir(), origin.SetConfig{})
	state, writer := newStateAt(records[:2], 2, "former"), second.NewWriter()
	first.adoptState(state, records[:2])
	require.NoError(t, secondLocator.MoveArchive(t.Context(), first.URL(), writer, state, listSource(records[:2])))
	require.NoError(t, writer.Append(t.Context(), newStateAt(records, 2, "current")))
	require.NoError(t, firstLocator.MoveArchive(t.Context(), second.URL(), first.NewWriter(), newStateAt(records, 3, "current"), listSource(records)))
	assert.Equal(t, records, first.loadRecords())
}

func TestCopyDoesNotRedirectTheArchiveInItsSecondOrigin(t *testing.T) {
	t.Parallel()
	credentials, records := issueScheduler(t), generateRecords(3)
	copyURL, _ := startPlainOrigin(t)
	originalURL, _ := startPlainOrigin(t)
	locator, copied := findFixture(t, credentials, "", origin.SetConfig{URLs: []string{copyURL, originalURL}})
	_, original := findFixture(t, credentials, "", origin.SetConfig{URLs: []string{originalURL}})
	original.adoptState(newStateAt(records[:2], 2, "original"), records[:2])
	require.NoError(t, locator.RedirectOutdated(t.Context(), copied.adoptState(newStateAt(records, 3, "copy"), records)))
	assert.Empty(t, original.readHead().MovedTo)
}

// A recovery from a disk keeps that disk's archived sequence, which a copy of the archive can exceed.
func TestCopyFromBeforeARecoveryIsAdoptedIfItsRecordsAreEqual(t *testing.T) {
	f, records := newDirectoryFixture(t), generateRecords(5)
	f.writeRecords(records[:4])
	other := append(recordList{}, records...)
	other[3] = "other"
	otherState, state := newState(other, 3), newState(records, 3)
	otherState.Epoch, state.Epoch = 1, 1
	requireRefusal(t, f.NewWriter().Adopt(t.Context(), otherState, listSource(other)))
	require.NoError(t, f.NewWriter().Adopt(t.Context(), state, listSource(records)))
	assert.Equal(t, records, f.loadRecords())
}
