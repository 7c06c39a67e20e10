package schedulercore

import (
	"maps"
	"math"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file lets workers up to v0.4.0, which have no proof, reveal a rollback that catalog.RecoveredSequence
// does not show. A worker can forge its sequence, so that is only a claim. Its next heartbeat replaces
// the sequence, so the periodic barriers carry the claims to later leaders.

// minClaimCount keeps one worker from starting a recovery, however small the cluster is.
// In a recovery from a loss, the claims replace the comparison with catalog.RecoveredSequence, which has no such minimum.
const minClaimCount = 2

func (l *leader) resumeRollbackClaims(timers *pb.LeaderTimers) {
	l.witnesses.rollbackClaims = map[string]uint64{}
	maps.Copy(l.witnesses.rollbackClaims, timers.GetRollbackClaims())
}

func (l *leader) observeWorkerSequence(report *pb.WorkerReport) {
	sequence, lossTag := decodeWorkerSequence(report)
	current, number := l.state.Catalog(), uint64(0)
	switch {
	case sequence == 0:
	case lossTag != 0 && l.core.computeLossTag() == 0:
		// The catalog has no loss, so it lacks the history of this sequence. The worker may already have stored the current epoch.
		sequence = math.MaxUint64
		number = current.FindSequenceRollback(min(l.getReportedEpoch(report), max(current.Epoch(), 1)-1), sequence)
	case lossTag != l.core.computeLossTag():
		// A worker stores the epoch of an accepted loss while it still has a sequence of the lost history.
		sequence, number = l.core.discountLostSequence(sequence, lossTag), l.core.findReplacedLossNumber(lossTag)
	case current.IsRecoveringFromLoss():
		// No sequence is announced before the end of that recovery is archived.
		if !current.IsEpochFromBackup() {
			number = l.core.getLastLossNumber()
		}
	case !l.core.precedesAcceptedLoss(report.GetApplied()):
		number = current.FindSequenceRollback(l.getReportedEpoch(report), sequence)
	}
	l.observeArchivedSequence(report.GetName(), sequence)
	if number != 0 {
		l.witnesses.rollbackClaims[report.GetName()] = number
	}
}

// getReportedEpoch returns the previous epoch for a number of another recovery that has begun the current one.
// A worker keeps that number on its disk for the whole epoch, so it counts only before the worker has registered.
func (l *leader) getReportedEpoch(report *pb.WorkerReport) uint64 {
	epoch, tracker := nodeprotocol.GetEpoch(report.GetApplied()), l.workers.byName[report.GetName()]
	// A worker that has stored only its epoch reports the offset zero.
	isSkipped := epoch == l.state.Catalog().Epoch() && epoch<<nodeprotocol.EpochShift < report.GetApplied() && report.GetApplied() < l.state.Catalog().EpochStart()
	if isSkipped && report.GetIncarnation() == 0 && (tracker == nil || tracker.session == 0) {
		return epoch - 1
	}
	return epoch
}

// listRollbackClaims returns those of the registered workers that are not revoked, or nil.
func (l *leader) listRollbackClaims() map[string]uint64 {
	if len(l.witnesses.rollbackClaims) == 0 {
		return nil
	}
	claims := maps.Clone(l.witnesses.rollbackClaims)
	maps.DeleteFunc(claims, func(name string, _ uint64) bool { return l.workers.byName[name] == nil || l.state.IsRevoked(name) })
	return claims
}

// findClaimedRollback returns the lowest claim if over a third of the workers have one, and otherwise zero.
func (l *leader) findClaimedRollback() (number uint64) {
	isCredible := func(count int) bool {
		return 3*count > max(len(l.getRoster()), len(l.workers.byName)) && (count >= minClaimCount || l.state.Catalog().IsRecoveringFromLoss())
	}
	if !isCredible(len(l.witnesses.rollbackClaims)) {
		return 0
	}
	if claims := l.listRollbackClaims(); isCredible(len(claims)) {
		for _, claim := range claims {
			number = selectLowerNonzero(number, claim)
		}
	}
	return number
}

// checkRollbackClaims follows each batch. During a recovery, isArchiveRolledBack counts the claims instead.
func (l *leader) checkRollbackClaims() {
	if !l.state.IsRestoring() {
		l.observeRollback(l.findClaimedRollback())
	}
}
