package placement_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// historyStep changes the state of a test's history. Equal steps give equal histories.
type historyStep func(*placementtest.Fixture)

func buildHistory(t *testing.T, commandVersion uint32, steps ...historyStep) *placement.State {
	fixture := placementtest.NewAtVersion(t, commandVersion, nil)
	for _, step := range steps {
		step(fixture)
	}
	return fixture.State
}

// sealAt returns a seal at a clock that is offset after some time in the cluster's life.
func sealAt(offset time.Duration, acceptsLoss bool) historyStep {
	id := rand.Uint64() | 1
	return func(f *placementtest.Fixture) {
		start := time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)
		if anchor := f.Catalog().Anchor(); anchor.Time.After(start) {
			start = anchor.Time
		}
		recovery := placement.Recovery{SealID: id, Now: start.Add(offset), ArchivedSequence: f.Catalog().Sequence()}
		if acceptsLoss {
			recovery.LastKnownNumber = f.Catalog().LastNumber()
		}
		require.NoError(f.T, f.Recover(recovery))
	}
}

func recoverAt(offset time.Duration) historyStep { return sealAt(offset, false) }

func fillAt(offset time.Duration) historyStep { return sealAt(offset, true) }

func endRecoveryUnarchived(f *placementtest.Fixture) {
	f.RunCycle(&pb.Operation{Kind: placement.OpEndRestore})
}

func endRecovery(f *placementtest.Fixture) {
	endRecoveryUnarchived(f)
	f.RunCycle()
}

func acknowledgeChange(f *placementtest.Fixture) {
	f.CreateDataset(&pb.Dataset{Name: "acknowledged"})
	f.RunCycle()
}

func forEachCommandVersion(t *testing.T, run func(t *testing.T, commandVersion uint32)) {
	for commandVersion := uint32(4); commandVersion <= catalog.MaxCommandVersion; commandVersion++ {
		t.Run(fmt.Sprint("command version ", commandVersion), func(t *testing.T) { run(t, commandVersion) })
	}
}

// requireNumberIsLost requires that current has begun above lost, and refuses its number.
func requireNumberIsLost(t *testing.T, lost, current *placement.State) {
	t.Helper()
	require.Greater(t, current.Number(), lost.Number(), "the number of the lost history is issued again")
	require.True(t, catalog.ContainsNumber(current.Catalog().ListLostNumbers(), lost.Number()))
	require.False(t, catalog.ContainsNumber(current.Catalog().ListLostNumbers(), current.Number()))
}

// `backup` and min_snapshot identify a commit by its number alone. No position shows the lost history.
func TestTwoRecoveriesFromOneArchiveIssueDifferentNumbers(t *testing.T) {
	forEachCommandVersion(t, func(t *testing.T, commandVersion uint32) {
		for _, prefix := range [][]historyStep{nil, {fillAt(0), endRecovery}} {
			lost := buildHistory(t, commandVersion,
				append(prefix, recoverAt(time.Minute), endRecovery, acknowledgeChange)...)
			requireNumberIsLost(t, lost, buildHistory(t, commandVersion,
				append(prefix, recoverAt(time.Minute+time.Second))...))
		}
	})
}

// The second recovery has the archive and the clock that the first has had.
func TestTwoRecoveriesOnASetBackClockIssueDifferentNumbers(t *testing.T) {
	testenv.ExpectFailure(t, "the number of the lost history is issued again")
	lost := buildHistory(t, catalog.MaxCommandVersion, recoverAt(time.Hour), endRecovery, acknowledgeChange)
	requireNumberIsLost(t, lost, buildHistory(t, catalog.MaxCommandVersion, recoverAt(time.Hour)))
}

func TestSecondFillExceedsARecoveryThatFollowedTheFirst(t *testing.T) {
	forEachCommandVersion(t, func(t *testing.T, commandVersion uint32) {
		first := buildHistory(t, commandVersion, fillAt(0), recoverAt(time.Second))
		requireNumberIsLost(t, first, buildHistory(t, commandVersion, fillAt(2*time.Second)))
		requireNumberIsLost(t, first, buildHistory(t, commandVersion, fillAt(2*time.Second), recoverAt(3*time.Second)))
	})
}

func TestFillOnAnEarlierClockExceedsTheRecoveriesOfTheLostHistory(t *testing.T) {
	const day = 24 * time.Hour
	lost := buildHistory(t, catalog.MaxCommandVersion, recoverAt(10*day))
	requireNumberIsLost(t, lost, buildHistory(t, catalog.MaxCommandVersion, fillAt(9*day)))
}

func TestSealOfAnEarlierReleaseExceedsTheEpochsOfItsAcceptedLosses(t *testing.T) {
	assert.Greater(t, nodeprotocol.GetEpoch(buildHistory(t, 5, recoverAt(0)).Number()), uint64(8*65))
}

func TestSealExceedsEveryPosition(t *testing.T) {
	for _, lastKnownNumber := range []uint64{0, 1} {
		state, position := buildHistory(t, catalog.MaxCommandVersion),
			generation.Position{Number: generation.MaxNumber / 4 * 3}
		recovery := placement.Recovery{SealID: 1, Positions: []generation.Position{position},
			LastKnownNumber: lastKnownNumber}
		require.NoError(t, state.Recover(recovery))
		assert.Greater(t, state.Number(), position.Number)
		assert.Zero(t, state.Catalog().RolledBackNumber())
	}
}

func TestWrongClockLeavesHalfOfTheGenerations(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, offset := range []time.Duration{-50 * year, 6 * year, 10 * year, 200 * year} {
		state := buildHistory(t, catalog.MaxCommandVersion, recoverAt(offset))
		assert.LessOrEqual(t, state.Number(), uint64(generation.MaxNumber/2), offset)
	}
}

func TestPositionComparesADiskWithTheArchive(t *testing.T) {
	type steps = []historyStep
	const early, middle, late = time.Minute, time.Hour, 2 * time.Hour
	twoRecoveries := steps{recoverAt(middle), endRecovery, acknowledgeChange, recoverAt(late), endRecovery}
	fill := fillAt(middle)
	for name, test := range map[string]struct {
		disk, archive steps
		isCovered     bool
	}{
		"a disk of the first epoch":           {nil, twoRecoveries, true},
		"a disk of an ended epoch":            {twoRecoveries[:2], twoRecoveries, true},
		"a disk in a recovery of the archive": {twoRecoveries[:4], twoRecoveries, true},
		"another recovery":                    {steps{recoverAt(early), endRecovery}, twoRecoveries, false},
		"another recovery on a later clock":   {steps{recoverAt(2 * late), endRecovery}, twoRecoveries, false},
		"another recovery at the same time":   {steps{recoverAt(middle), endRecovery}, twoRecoveries, false},
		"a recovery after another": {steps{recoverAt(early), endRecovery, recoverAt(middle)},
			twoRecoveries, false},
		"two recoveries after a lost change": {steps{acknowledgeChange, recoverAt(early), recoverAt(middle)},
			twoRecoveries, false},
		"an abandoned recovery": {steps{recoverAt(early)}, twoRecoveries, true},
		"abandoned recoveries of an older one": {append(twoRecoveries[:2:2], recoverAt(late), recoverAt(late)),
			twoRecoveries, true},
		"an abandoned fill": {steps{fillAt(early)}, twoRecoveries, true},
		"a change before an accepted loss": {steps{acknowledgeChange, recoverAt(early), endRecovery}, steps{fill},
			true},
		"a change after an accepted loss": {steps{fill, endRecovery, acknowledgeChange},
			steps{fill, recoverAt(late)}, false},
		"a change after an earlier clock": {steps{fill, recoverAt(early), endRecovery},
			steps{fill, recoverAt(late)}, false},
		"another fill": {steps{fillAt(early), endRecovery}, steps{fill}, false},
	} {
		disk, archived := buildHistory(t, catalog.MaxCommandVersion, test.disk...),
			buildHistory(t, catalog.MaxCommandVersion, test.archive...)
		assert.Equal(t, test.isCovered, archived.Catalog().CoversRecord(disk.GetPosition()), name)
	}
}

func TestDiskWithoutAKnownEndOfItsLastPublishedEpochRevealsARollback(t *testing.T) {
	forEachCommandVersion(t, func(t *testing.T, commandVersion uint32) {
		for name, steps := range map[string][]historyStep{
			"it has had no recovery":                {acknowledgeChange},
			"the end of its recovery is unarchived": {acknowledgeChange, recoverAt(0), endRecoveryUnarchived},
			"its recovery accepts a loss":           {acknowledgeChange, fillAt(0)},
		} {
			archived := buildHistory(t, commandVersion, recoverAt(time.Hour), endRecovery).Catalog()
			assert.False(t, archived.CoversRecord(buildHistory(t, commandVersion, steps...).GetPosition()), name)
		}
	})
}

// A backup from before the upgrade gets an earlier anchor than the cluster that was converted while it ran.
func TestRecoveriesIssueDifferentNumbersAfterAFillFromAnEarlierRelease(t *testing.T) {
	upgradeTime := time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)
	lostPosition := buildHistory(t, 5, fillAt(time.Hour), endRecovery).GetPosition()
	convert := func(f *placementtest.Fixture) { require.NoError(t, f.RaiseCommandVersion(upgradeTime)) }
	fillAbovePosition := func(f *placementtest.Fixture) {
		require.NoError(t, f.Recover(placement.Recovery{SealID: 1, Now: upgradeTime.Add(2 * time.Hour),
			Positions: []generation.Position{lostPosition}, LastKnownNumber: f.Catalog().LastNumber()}))
	}
	prefix := []historyStep{convert, fillAbovePosition, endRecovery}
	lost := buildHistory(t, 5, append(prefix, recoverAt(3*time.Hour), endRecovery, acknowledgeChange)...)
	require.Greater(t, lost.Number(), lostPosition.Number)
	requireNumberIsLost(t, lost, buildHistory(t, 5, append(prefix, recoverAt(4*time.Hour))...))
}

func TestPositionWithinTheClockDifferenceKeepsTheAnchor(t *testing.T) {
	upgradeTime := time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)
	convert := func(f *placementtest.Fixture) { require.NoError(t, f.RaiseCommandVersion(upgradeTime)) }
	position := buildHistory(t, 5, convert, fillAt(47*time.Hour)).GetPosition()
	for _, now := range []time.Time{upgradeTime, time.Unix(0, 0)} {
		state := buildHistory(t, 5, convert)
		expected := state.Catalog().Anchor()
		require.NoError(t, state.Recover(placement.Recovery{SealID: 1, Now: now,
			Positions: []generation.Position{position}}))
		assert.Equal(t, expected, state.Catalog().Anchor(), now)
	}
}

// A fill whose recovery was never confirmed leaves positions that are ahead of the clock's bound.
func TestRecoveriesIssueDifferentNumbersAfterAnAbandonedFill(t *testing.T) {
	testenv.ExpectFailure(t, "the number of the lost history is issued again")
	abandoned := buildHistory(t, catalog.MaxCommandVersion, fillAt(time.Hour)).GetPosition()
	recoverAbovePosition := func(f *placementtest.Fixture) {
		require.NoError(t, f.Recover(placement.Recovery{SealID: 1, ArchivedSequence: f.Catalog().Sequence(),
			Positions: []generation.Position{abandoned}}))
	}
	prefix := []historyStep{recoverAbovePosition, endRecovery}
	lost := buildHistory(t, catalog.MaxCommandVersion,
		append(prefix, recoverAt(3*time.Hour), endRecovery, acknowledgeChange)...)
	requireNumberIsLost(t, lost, buildHistory(t, catalog.MaxCommandVersion, append(prefix, recoverAt(4*time.Hour))...))
}

// The seal converts the state, and the numbers of that conversion are not those of the archive.
func TestAcceptedLossAfterAConvertingSealCoversTheNumbersOfTheEarlierRelease(t *testing.T) {
	forEachCommandVersion(t, func(t *testing.T, commandVersion uint32) {
		lost := buildHistory(t, commandVersion, acknowledgeChange)
		archivedNumber := buildHistory(t, commandVersion).Catalog().LastNumber()
		lostNumber := lost.Catalog().LastNumber()
		state := buildHistory(t, commandVersion, recoverAt(time.Hour))
		isLostForBackup := catalog.IsNumberLost(nil, state.Catalog().EpochEnds(), lostNumber)
		assert.True(t, isLostForBackup, "`backup` would overwrite a file of snapshot %d", lostNumber)

		state.Catalog().RecordLostPosition(lost.GetPosition())
		require.NoError(t, state.Recover(placement.Recovery{SealID: 1,
			LastKnownNumber: state.Catalog().RolledBackNumber()}))
		assert.True(t, catalog.ContainsNumber(state.Catalog().ListLostNumbers(), lostNumber))
		assert.False(t, catalog.ContainsNumber(state.Catalog().ListLostNumbers(), archivedNumber))
	})
}
