package generation

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func lacksFloor(changeIDs ...uint64) func(uint64) bool {
	return func(id uint64) bool { return !slices.Contains(changeIDs, id) }
}

func TestWithdrawalIsPublishedWithItsDecision(t *testing.T) {
	queue := Queue{
		{Generation: 1, Sequence: 10, Decided: []uint64{1}},
		{Generation: 2, Sequence: 20, Decided: []uint64{2, 3}},
		{Generation: 3, Sequence: 30, Decided: []uint64{4}},
	}
	assert.Empty(t, queue.SelectPublication(Progress{Archived: 30, Witnessed: 9}, lacksFloor()))
	assert.Len(t, queue.SelectPublication(Progress{Archived: 29, Witnessed: 30}, lacksFloor()), 2)
	assert.Len(t, queue.SelectPublication(Progress{30, 30}, lacksFloor(2)), 1)
	assert.Equal(t, []uint64{2}, queue.ListWithdrawals(lacksFloor(2)))

	queue = append(queue, Reservation{Generation: 4, Sequence: 40, Withdrawn: []uint64{2}})
	assert.Empty(t, queue.ListWithdrawals(lacksFloor(2)))
	assert.Len(
		t,
		queue.SelectPublication(Progress{39, 40}, lacksFloor()),
		1,
		"a floor that returns cancels no withdrawal",
	)
	assert.Equal(t, []uint64{1, 3, 4}, queue.SelectPublication(Progress{40, 40}, lacksFloor(2)).ListDecisions())
}

func TestReleaseNeedsTheArchiveAndTheCommittee(t *testing.T) {
	assert.True(t, Progress{5, 5}.IsReleased(5, false))
	assert.False(t, Progress{4, 5}.IsReleased(5, false))
	assert.False(t, Progress{5, 4}.IsReleased(5, false))
	assert.True(t, Progress{4, 4}.IsReleased(5, true))
}

func TestHeadProvesOnlyALeaderThatHasPublishedIt(t *testing.T) {
	queue := Queue{{Generation: 1, Sequence: 10}}
	assert.True(t, queue.IsHeadPublished(9))
	assert.False(t, queue.IsHeadPublished(10))
	assert.True(t, queue[1:].IsHeadPublished(10))
}

// The reference tests each prefix by itself.
func TestPublicationIsTheLongestSafePrefix(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue Queue
		var belowFloor []uint64
		for sequence := range uint64(rapid.IntRange(0, 8).Draw(t, "length")) {
			reservation := Reservation{Generation: sequence + 1, Sequence: sequence + 1}
			for _, id := range queue.ListDecisions() {
				if rapid.IntRange(0, 5).Draw(t, "withdraws") == 0 {
					reservation.Withdrawn = append(reservation.Withdrawn, id)
				}
			}
			for index := range rapid.Uint64Range(0, 2).Draw(t, "decisionCount") {
				if reservation.Decided = append(
					reservation.Decided,
					10*sequence+index,
				); rapid.IntRange(0, 5).
					Draw(t, "losesFloor") ==
					0 {
					belowFloor = append(belowFloor, 10*sequence+index)
				}
			}
			queue = append(queue, reservation)
		}
		hasFloor := lacksFloor(belowFloor...)
		progress := Progress{rapid.Uint64Range(0, 9).Draw(t, "archived"), rapid.Uint64Range(0, 9).Draw(t, "witnessed")}
		isUnsafe := func(id uint64) bool { return !hasFloor(id) || !slices.Contains(queue.ListDecisions(), id) }
		length := min(len(queue), int(progress.Archived), int(progress.Witnessed))
		for slices.ContainsFunc(queue[:length].ListDecisions(), isUnsafe) {
			length--
		}
		require.Equal(t, queue[:length], queue.SelectPublication(progress, hasFloor))

		// One more generation unblocks everything.
		queue = append(queue, Reservation{Generation: 9, Sequence: 9, Withdrawn: queue.ListWithdrawals(hasFloor)})
		require.Equal(t, queue, queue.SelectPublication(Progress{9, 9}, hasFloor))
	})
}
