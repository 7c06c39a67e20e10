package generation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// newHistory starts the lineage 1, and reserves a generation for each of records.
func newHistory(records ...string) *History {
	history := &History{}
	history.StartLineage(1, 1, nil)
	return extendHistory(history, records...)
}

func extendHistory(history *History, records ...string) *History {
	extended := history.Clone()
	for _, record := range records {
		extended.AppendRecord([]byte(record))
		extended.ReserveGeneration()
	}
	return &extended
}

func sealHistory(history *History, id uint64) *History {
	sealed := history.Clone()
	sealed.AppendSeal(id, 0)
	return &sealed
}

func getHeadNumber(history *History) uint64 { return GetFirstNumber(history.Generation) }

func getHead(history *History) Position {
	return history.GetPosition(history.Sequence, getHeadNumber(history))
}

func TestResolveTellsARewindFromALoss(t *testing.T) {
	short, long := newHistory("a"), newHistory("a", "b")
	laterStep := getHead(short)
	laterStep.Number++
	accepted := short.Clone()
	accepted.StartLineage(5, 0, []Position{getHead(long)})
	for name, test := range map[string]struct {
		log, archived *History
		position      Position
		expected      Action
	}{
		"an earlier position":             {long, long, getHead(short), Continue},
		"a position from before the seal": {sealHistory(long, 2), sealHistory(long, 2), getHead(long), Continue},
		"a rewind":                        {short, long, getHead(long), Recover},
		"a rewind within a generation":    {short, short, laterStep, Recover},
		"a former leader":                 {long, sealHistory(short, 2), getHead(sealHistory(short, 2)), Recover},
		"a rollback":                      {sealHistory(short, 2), sealHistory(short, 2), getHead(long), AwaitAdministrator},
		"a rollback without a seal":       {newHistory("a", "c", "d"), newHistory("a", "c", "d"), getHead(long), AwaitAdministrator},
		"an abandoned recovery":           {sealHistory(short, 3), sealHistory(short, 3), getHead(sealHistory(short, 2)), AwaitAdministrator},
		"an accepted loss":                {&accepted, &accepted, getHead(long), Continue},
		"a leader from before that":       {short, &accepted, getHead(long), Recover},
		"a rollback of the acceptance":    {long, long, getHead(&accepted), AwaitAdministrator},
	} {
		assert.Equal(t, test.expected, test.log.Resolve(test.position, getHeadNumber(test.log), test.archived), name)
	}
}

func TestLineageSupersedesOnlyWhatWasSeen(t *testing.T) {
	backup := newHistory("a")
	first, second := backup.Clone(), backup.Clone()
	first.StartLineage(2, 100, nil)
	second.StartLineage(3, 200, nil)
	require.False(t, second.CoversPosition(getHead(&first), getHeadNumber(&second)), "two fills from one backup")

	seen := getHead(extendHistory(&first, "b"))
	seen.Number = GetFirstNumber(300)
	second.StartLineage(4, 0, []Position{seen})
	assert.True(t, second.CoversPosition(getHead(&first), getHeadNumber(&second)))
	assert.Equal(t, []uint64{1, 2, 3}, second.SupersededLineageIDs)
	assert.EqualValues(t, 301, second.Generation)
	assert.Empty(t, backup.SupersededLineageIDs)
}

func TestOnlySkippedGenerationsAreNoBase(t *testing.T) {
	history := &History{}
	history.StartLineage(1, 10, nil)
	history = extendHistory(history, "a")
	history.AppendSeal(2, 0)
	history.StartLineage(3, 20, nil)
	for generation := range uint64(22) {
		assert.Equal(
			t,
			generation > 12 && generation < 20,
			history.IsSkipped(GetFirstNumber(generation)+MaxStep),
			generation,
		)
	}
}

func TestVoteForAnUnarchivedRecordEndsWithASeal(t *testing.T) {
	archived := newHistory("a")
	vote := getHead(extendHistory(archived, "unarchived"))
	assert.False(t, archived.CoversVote(vote))
	assert.False(t, extendHistory(archived, "another record").CoversVote(vote))
	assert.True(t, sealHistory(archived, 2).CoversVote(vote))
	assert.False(t, archived.CoversVote(getHead(sealHistory(archived, 2))))
}

// The reference compares whole logs. Trimming may hide only a fork that no seal has followed.
func TestPositionIsCoveredExactlyIfItIsAPrefix(t *testing.T) {
	type branch struct {
		history *History
		records []string
		seals   []uint64
	}
	rapid.Check(t, func(t *rapid.T) {
		branches := []branch{{history: newHistory()}}
		for index := range uint64(rapid.IntRange(1, 30).Draw(t, "recordCount")) {
			next := rapid.SampledFrom(branches).Draw(t, "parent")
			record := rapid.SampledFrom([]string{"a", "b", "seal"}).Draw(t, "record")
			if record == "seal" {
				next.history, next.seals, record = sealHistory(
					next.history,
					index+2,
				), append(
					slices.Clip(next.seals),
					index,
				), fmt.Sprint(
					index,
				)
			} else {
				next.history = extendHistory(next.history, record)
			}
			next.records = append(slices.Clip(next.records), record)
			branches = append(branches, next)
		}
		own := rapid.SampledFrom(branches).Draw(t, "own")
		trimmed := own.history.Clone()
		trimmed.TrimHashes(rapid.IntRange(0, 3).Draw(t, "hashCount"))
		for _, other := range branches {
			isPrefix := len(other.records) <= len(own.records) &&
				slices.Equal(other.records, own.records[:len(other.records)])
			require.Equal(t, isPrefix, own.history.CoversPosition(getHead(other.history), MaxNumber))
			hasForeignSeal := len(other.seals) > len(own.seals) ||
				!slices.Equal(other.seals, own.seals[:len(other.seals)])
			if isPrefix || hasForeignSeal {
				require.Equal(t, isPrefix, trimmed.CoversPosition(getHead(other.history), MaxNumber))
			}
		}
	})
}

func TestRecoveryNeedsAMajorityOrADisk(t *testing.T) {
	for evidence, expected := range map[RecoveryEvidence]bool{
		{RosterSize: 4, SealedCount: 2}:                        false,
		{RosterSize: 4, SealedCount: 2, HasDiskPosition: true}: false,
		{RosterSize: 4, SealedCount: 3}:                        true,
		{RosterSize: 4, IsWaived: true}:                        true,
		{}:                                                     false,
		{HasDiskPosition: true}:                                true,
	} {
		assert.Equal(t, expected, evidence.PermitsPublication(), "%+v", evidence)
	}
}
