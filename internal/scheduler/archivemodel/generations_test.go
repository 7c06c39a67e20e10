package archivemodel

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"
)

var isLarge = flag.Bool(
	"large",
	false,
	"also check the large configurations of the generations, which take minutes and several GB each",
)

const (
	oneChange  changeSet = 0b01
	twoChanges changeSet = 0b11
	// workerFaults let a majority of the committee miss a publication.
	workerFaults = leaseExpiry | silentMembers
)

type generationCase struct {
	name  string
	model generationModel
	// lastAction shows that a search without a violation reaches the step that it is about.
	lastAction string
	isLarge    bool
}

// runGenerationCases expects onlyViolation if expectsViolation is true.
func runGenerationCases(t *testing.T, expectsViolation bool, cases []generationCase) {
	t.Parallel()
	for _, test := range cases {
		if test.isLarge && !*isLarge {
			continue
		}
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			outcome := test.model.checkStates()
			if t.Logf("%d states\n%s", outcome.stateCount, outcome.trace); expectsViolation {
				require.NotEmpty(t, outcome.violation)
				require.Equal(t, test.model.onlyViolation, outcome.violation)
			} else {
				require.Empty(t, outcome.violation)
				require.True(t, outcome.actions[test.lastAction], test.lastAction)
			}
		})
	}
}

func TestGenerationsAreSafe(t *testing.T) {
	const withdraws, recovers = "the leader withdraws a decision", "the leader ends its recovery"
	const accepts = "an administrator accepts the loss"
	runGenerationCases(t, false, []generationCase{
		{
			"lost floor and failover",
			generationModel{changes: twoChanges, faults: floorLoss | failover},
			withdraws,
			false,
		},
		{
			"rewind, lost floor and silent members",
			generationModel{changes: oneChange, faults: rewind | floorLoss | workerFaults},
			withdraws,
			false,
		},
		{
			"rewind, lost floor and a timeout of the archive",
			generationModel{changes: oneChange, recoveryCount: 1, faults: rewind | floorLoss | archiveTimeout},
			recovers,
			false,
		},
		{
			"former leader and timeouts",
			generationModel{
				changes:       oneChange,
				recoveryCount: 1,
				faults:        formerLeaderSurvives | floorLoss | archiveTimeout | committeeTimeout | workerFaults,
			},
			"the former leader withdraws a decision",
			false,
		},
		{
			"roster change and former leader",
			generationModel{changes: oneChange, recoveryCount: 1, faults: rosterChange | formerLeaderSurvives},
			"the former leader replaces its roster",
			false,
		},
		{
			"roster change and rewind",
			generationModel{changes: oneChange, faults: rosterChange | rewind | workerFaults},
			"the leader replaces its roster",
			false,
		},
		{
			"rollback and collection",
			generationModel{changes: oneChange, recoveryCount: 2, faults: rollback | collection},
			accepts,
			false,
		},
		{
			"rollback and silent members",
			generationModel{changes: oneChange, recoveryCount: 1, faults: rollback | workerFaults},
			recovers,
			false,
		},
		{
			"restore and recovery",
			generationModel{changes: oneChange, recoveryCount: 2, faults: restore},
			"the leader commits its first roster",
			false,
		},
		{"lineages", generationModel{recoveryCount: 3, faults: restore | rollback}, accepts, false},
		{
			"positions after a rewind of the archive",
			generationModel{changes: twoChanges, faults: storeRewind, onlyViolation: lostHistoryUnnoticed},
			"the leader stops at a worker's position",
			false,
		},
		{
			"positions after a restore on an earlier clock",
			generationModel{
				recoveryCount: 3,
				faults:        restore | rollback | clockSetBack | uninformedRoster,
				onlyViolation: lostHistoryUnnoticed,
			},
			accepts,
			false,
		},

		{
			"two changes, rewind and lost floor",
			generationModel{changes: twoChanges, faults: rewind | floorLoss | archiveTimeout},
			withdraws,
			true,
		},
		{
			"rewind, recovery and silent members",
			generationModel{changes: oneChange, recoveryCount: 1, faults: rewind | floorLoss | failover | workerFaults},
			recovers,
			true,
		},
		{
			"two recoveries and a former leader",
			generationModel{
				changes:       oneChange,
				recoveryCount: 2,
				faults:        formerLeaderSurvives | floorLoss | rosterChange,
			},
			recovers,
			true,
		},
		{
			"restore and rollback",
			generationModel{changes: oneChange, recoveryCount: 2, faults: restore | rollback},
			recovers,
			true,
		},
	})
}

func newOmissionCase(
	name string,
	omitted omission,
	changes changeSet,
	recoveryCount uint8,
	faults faultSet,
	expected violation,
) generationCase {
	return generationCase{
		name: name,
		model: generationModel{
			changes:       changes,
			recoveryCount: recoveryCount,
			faults:        faults,
			omission:      omitted,
			onlyViolation: expected,
		},
	}
}

func TestEachRuleOfTheGenerationsIsNecessary(t *testing.T) {
	runGenerationCases(t, true, []generationCase{
		newOmissionCase(
			"archive a generation before its publication",
			omitArchiveBeforePublication,
			oneChange,
			0,
			0,
			unarchivedChangeShown,
		),
		newOmissionCase(
			"check the floors at the publication",
			omitFloorCheck,
			oneChange,
			0,
			floorLoss,
			changeBelowFloor,
		),
		newOmissionCase(
			"archive a publication before its release",
			omitArchivedPublication,
			oneChange,
			0,
			rewind|floorLoss|workerFaults,
			shownChangeUndone,
		),
		newOmissionCase(
			"send the committee a publication before its release",
			omitWitnessedPublication,
			oneChange,
			0,
			rewind,
			staleLeaderProven,
		),
		newOmissionCase("withdraw a decision without a floor", omitWithdrawal, twoChanges, 0, floorLoss, changeBlocked),
		newOmissionCase(
			"give a withdrawal its own generation",
			omitWithdrawalGeneration,
			oneChange,
			0,
			rewind|floorLoss|archiveTimeout|workerFaults,
			generationHasTwoContents,
		),
		newOmissionCase(
			"hear the committee before a withdrawal",
			omitWithdrawalQuorum,
			oneChange,
			1,
			rewind|floorLoss|archiveTimeout,
			shownChangeUndone,
		),
		newOmissionCase(
			"share a generation only within a commit",
			omitClosedGeneration,
			twoChanges,
			0,
			rewind|archiveTimeout|workerFaults,
			generationHasTwoContents,
		),
		newOmissionCase(
			"publish the head before it proves a leader",
			omitPublishedHead,
			oneChange,
			0,
			rewind|archiveTimeout,
			staleLeaderProven,
		),
		newOmissionCase("count votes without the archive", omitVotes, oneChange, 0, rewind, staleLeaderProven),
		newOmissionCase(
			"count the previous roster",
			omitPreviousRoster,
			oneChange,
			1,
			rosterChange|formerLeaderSurvives,
			staleLeaderProven,
		),
		newOmissionCase(
			"recover with a majority of the roster",
			omitRecoveryMajority,
			oneChange,
			1,
			formerLeaderSurvives,
			staleLeaderProven,
		),
		newOmissionCase(
			"end no recovery with an empty roster",
			omitEmptyRosterRule,
			oneChange,
			2,
			restore|rollback,
			staleLeaderProven,
		),
		newOmissionCase("compare the hash", omitChainHash, twoChanges, 0, storeRewind, lostHistoryUnnoticed),
		newOmissionCase(
			"compare the seal after a collection",
			omitSealID,
			oneChange,
			1,
			rollback|collection,
			lostHistoryUnnoticed,
		),
		newOmissionCase("read the archive before reporting a loss", omitArchiveRead, oneChange, 0, rewind, falseLoss),
		newOmissionCase("start a lineage at an accepted loss", omitLineage, oneChange, 2, rollback, falseLoss),
		newOmissionCase(
			"supersede the lineage of the lost position",
			omitSeenLineage,
			0,
			3,
			restore|rollback,
			falseLoss,
		),
		newOmissionCase(
			"start a lineage above the clock's bound",
			omitClockBound,
			oneChange,
			1,
			restore,
			generationHasTwoContents,
		),
	})
}

// A leader that finds an archived decision below its floor has three choices, and each breaks a rule.
func TestDecisionAndPublicationCannotBeOneCommit(t *testing.T) {
	runGenerationCases(t, true, []generationCase{
		newOmissionCase("withdraw it", omitPublicationCommit, oneChange, 0, floorLoss|failover, shownChangeUndone),
		newOmissionCase("publish it", omitPublicationAndFloor, oneChange, 0, floorLoss, changeBelowFloor),
		newOmissionCase("wait for its floor", omitPublicationAndWithdrawal, twoChanges, 0, floorLoss, changeBlocked),
	})
}

// journal/generations.md names the harmless history that each of these resembles.
func TestFaultsBeyondTheGenerationsHaveAViolation(t *testing.T) {
	runGenerationCases(t, true, []generationCase{
		newOmissionCase(
			"rewind after a timeout of the committee",
			0,
			oneChange,
			0,
			rewind|committeeTimeout,
			staleLeaderProven,
		),
		newOmissionCase(
			"rewind after a timeout of the archive, with silent members",
			0,
			oneChange,
			0,
			rewind|floorLoss|archiveTimeout|workerFaults,
			shownChangeUndone,
		),
		newOmissionCase(
			"rollback that most of the roster has missed",
			0,
			oneChange,
			1,
			rollback|uninformedRoster|workerFaults,
			staleLeaderProven,
		),
		newOmissionCase("rewind together with the archive", 0, oneChange, 0, storeRewind, staleLeaderProven),
		newOmissionCase(
			"restore on a clock that was set back",
			0,
			oneChange,
			1,
			restore|clockSetBack,
			generationHasTwoContents,
		),
	})
}
