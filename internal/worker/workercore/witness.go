package workercore

import (
	"cmp"
	"time"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// witnessState lets a leader prove without the archive that it has lost no published record.
// It is never on a disk, so a rebooted worker catches up before it votes, whatever its disk holds.
type witnessState struct {
	position                               *pb.CatalogPosition
	challenge                              uint64
	leaseExpiresAt, extendedLeaseExpiresAt time.Duration
}

// resumeWitness takes Config.Witness.
func resumeWitness(report *pb.WitnessReport, now time.Duration) witnessState {
	return witnessState{
		position:               report.GetPosition(),
		leaseExpiresAt:         now + time.Duration(report.GetLeaseNanoseconds()),
		extendedLeaseExpiresAt: now + time.Duration(report.GetExtendedLeaseNanoseconds()),
	}
}

// receiveHeartbeat dates a lease by the acknowledged report, because a stream can be minutes behind.
func (w *witnessState) receiveHeartbeat(heartbeat *pb.Heartbeat, lease time.Duration) {
	w.position, w.challenge = cmp.Or(heartbeat.Position, w.position), cmp.Or(heartbeat.Challenge, w.challenge)
	if heartbeat.AcknowledgedSequence != 0 {
		w.leaseExpiresAt = time.Duration(heartbeat.AcknowledgedSequence) + lease
	}
	if heartbeat.ExtendedLeaseNanoseconds != nil {
		w.extendedLeaseExpiresAt = time.Duration(heartbeat.AcknowledgedSequence) + time.Duration(heartbeat.GetExtendedLeaseNanoseconds())
	}
}

// buildReport takes the highest epoch that the worker has applied. No lease of an earlier one
// outlasts the process, because an old disk would then vote for the leader that the recovery has superseded.
func (w *witnessState) buildReport(epoch uint64, now time.Duration) *pb.WitnessReport {
	report := &pb.WitnessReport{Position: w.position, Challenge: w.challenge, HasLease: now < w.leaseExpiresAt, SentAt: uint64(now)}
	if epoch <= w.position.GetEpoch() {
		report.LeaseNanoseconds, report.ExtendedLeaseNanoseconds = int64(max(w.leaseExpiresAt-now, 0)), int64(max(w.extendedLeaseExpiresAt-now, 0))
	}
	return report
}
