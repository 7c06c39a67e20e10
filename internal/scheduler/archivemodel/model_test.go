package archivemodel

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func checkSegments(omitted omission) result {
	slotCount := uint8(maxSlotCount)
	if omitted == omitPredecessorRules {
		slotCount--
	}
	return segmentModel{slotCount: slotCount, maxFaultCount: 1, omission: omitted}.checkStates()
}

func checkFence(omitted omission) result { return fenceModel{omitted}.checkStates() }

func checkCommittee(omitted omission) result { return committeeModel{omitted}.checkStates() }

func checkExtension(omitted omission) result { return extensionModel{0b011, omitted}.checkStates() }

func checkLeaseRecord(omitted omission) result { return leaseRecordModel{0b111, omitted}.checkStates() }

func TestProtocolIsSafe(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name     string
		check    func(omission) result
		omission omission
		// lastAction shows that the search reaches the end of a recovery.
		lastAction string
	}{
		{"segments", checkSegments, 0, "history 2 publishes the change"},
		{"fence", checkFence, 0, "the recovery has its majority"},
		{"committee", checkCommittee, 0, "worker 2 votes"},
		{"extended leases of two workers", checkExtension, 0, "worker 1 votes"},
		{"extended leases of three workers", func(omission) result { return extensionModel{committee: 0b111}.checkStates() }, 0, "worker 2 votes"},
		{"record of the extended leases", checkLeaseRecord, 0, "the recovery publishes"},
		// The check for a later segment subsumes these two rules.
		{"no check of the predecessor, and seals are collected", checkSegments, omitPredecessorRules, "history 2 publishes the change"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			outcome := test.check(test.omission)
			require.Empty(t, outcome.violation, outcome.trace)
			require.True(t, outcome.actions[test.lastAction])
			t.Logf("%d states", outcome.stateCount)
		})
	}
}

func TestEachPartOfTheProtocolIsNecessary(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name     string
		check    func(omission) result
		omission omission
		expected violation
	}{
		{"write only an absent key", checkSegments, omitCondition, epochRepeated},
		{"read back after an unknown outcome", checkSegments, omitReadBack, epochRepeated},
		{"list no later segment", checkSegments, omitSuccessorCheck, acknowledgedRecordLost},
		{"record a floor before a collection", checkSegments, omitFloor, acknowledgedRecordLost},
		{"never collect the head", checkSegments, omitHeadRetention, acknowledgedRecordLost},
		{"seal the next slot", checkSegments, omitSeal, epochRepeated},
		{"stop at a higher epoch", checkSegments, omitEpochCheck, visibleChangeUndone},
		{"stop at records that the log lacks", checkSegments, omitRecordComparison, acknowledgedRecordLost},
		{"discard a disk that is behind", checkSegments, omitDiskComparison, acknowledgedRecordLost},
		{"archive before the answer", checkSegments, omitArchiveBeforeAnswer, acknowledgedRecordLost},
		{"archive the decision before the visibility", checkSegments, omitArchiveBeforeVisibility, visibleChangeUndone},
		{"cancel no decided change", checkSegments, omitFinalDecision, cancelledChangeVisible},
		{"recover a decided change as visible", checkSegments, omitDecidedAsVisible, visibleChangeUndone},
		{"publish only with recent evidence", checkFence, omitFence, formerLeaderPublishes},
		{"wait for a majority of the workers", checkFence, omitWorkerMajority, formerLeaderPublishes},
		{"wait until that evidence has expired", checkFence, omitFenceDelay, formerLeaderPublishes},
		{"store the epoch before the inventory", checkFence, omitStoredEpoch, formerLeaderPublishes},
		{"count the archived roster", checkFence, omitArchivedRoster, formerLeaderPublishes},
		{"count the unarchived roster", checkFence, omitUnarchivedRoster, formerLeaderPublishes},
		{"archive one roster before the next", checkFence, omitSingleRosterUpdate, formerLeaderPublishes},
		{"count the archived roster, even once most of it has stored its successor", checkFence, omitArchivedRosterAfterHandover, formerLeaderPublishes},
		{"date a read by its start", checkFence, omitRequestStartTime, formerLeaderPublishes},
		{"publish after a majority of the committee", checkCommittee, omitWitnessQuorum, rewoundLeaderAcknowledges},
		{"catch up before a vote", checkCommittee, omitCatchUp, rewoundLeaderAcknowledges},
		{"let a lease expire", checkCommittee, omitLeaseExpiry, rewoundLeaderAcknowledges},
		{"date a lease by its report", checkCommittee, omitReportTime, rewoundLeaderAcknowledges},
		{"count the previous committee", checkCommittee, omitPreviousCommittee, rewoundLeaderAcknowledges},
		{"compare the record's digest", checkCommittee, omitDigest, rewoundLeaderAcknowledges},
		{"keep a position during its lease", checkCommittee, omitPositionGuard, rewoundLeaderAcknowledges},
		{"count only votes that follow the report", checkCommittee, omitChallenge, rewoundLeaderAcknowledges},
		{"publish after half of the extended leases", checkExtension, omitExtensionQuorum, rewoundLeaderAcknowledges},
		{"count extended votes only from a majority", checkExtension, omitExtensionMajority, rewoundLeaderAcknowledges},
		{"believe the end of an extended lease only after a later barrier", checkExtension, omitLaterChallenge, rewoundLeaderAcknowledges},
		{"commit the expiry of extended leases", checkExtension, omitCommittedExpiry, rewoundLeaderAcknowledges},
		{"write the mark before the report", checkExtension, omitMarkBeforeReport, rewoundLeaderAcknowledges},
		{"keep the mark in memory, and not on the disk", checkExtension, omitVolatileMark, rewoundLeaderAcknowledges},
		{"keep a position during its extended lease", checkExtension, omitExtensionGuard, rewoundLeaderAcknowledges},
		{"date an extended lease by its report", checkExtension, omitExtensionReportTime, rewoundLeaderAcknowledges},
		{"recover only with half of the recorded holders", checkLeaseRecord, omitRecordedHolders, rewoundLeaderAcknowledges},
		{"clear the record only after half of the extended leases", checkLeaseRecord, omitClearingQuorum, rewoundLeaderAcknowledges},
		{"send the position of the record with an extended lease", checkLeaseRecord, omitRecordPosition, rewoundLeaderAcknowledges},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			outcome := test.check(test.omission)
			require.Equal(t, test.expected, outcome.violation, outcome.trace)
			t.Logf("%s after %d states:\n%s", outcome.violation, outcome.stateCount, outcome.trace)
		})
	}
}
