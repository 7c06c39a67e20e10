package workercore

import (
	"cmp"
	"time"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// witnessState lets a leader prove without the archive that it has lost no published record.
// It is never stored, so a restarted worker catches up before it votes, whatever its disk holds.
type witnessState struct {
	position       *pb.CatalogPosition
	challenge      uint64
	leaseExpiresAt time.Duration
}

// receiveHeartbeat dates a lease by the acknowledged report, because a stream can be minutes behind.
func (w *witnessState) receiveHeartbeat(heartbeat *pb.Heartbeat, lease time.Duration) {
	w.position, w.challenge = cmp.Or(heartbeat.Position, w.position), cmp.Or(heartbeat.Challenge, w.challenge)
	if heartbeat.AcknowledgedSequence != 0 {
		w.leaseExpiresAt = time.Duration(heartbeat.AcknowledgedSequence) + lease
	}
}

func (w *witnessState) buildReport(now time.Duration) *pb.WitnessReport {
	return &pb.WitnessReport{Position: w.position, Challenge: w.challenge, HasLease: now < w.leaseExpiresAt, SentAt: uint64(now)}
}
