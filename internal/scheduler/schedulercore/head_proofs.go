package schedulercore

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
)

// This file delays the proof that a read of the archive's head gives, until each generation in that head is
// published. A publication is released after a timeout even if the archive lacks it, so the head of a leader that
// is rewound to the decision looks current. Without the delay, it would renew leases on the replaced version.

type headProofs struct {
	// reads prove nothing yet. The oldest is first.
	reads []headRead
	// The generation with awaitedSequence has been the oldest that delays a read since awaitedAt.
	awaitedSequence uint64
	awaitedAt       time.Duration
}

// headRead is a read that began at startedAt, and found the records up to sequence.
type headRead struct {
	sequence  uint64
	startedAt time.Duration
}

// getHeadProofTimeout keeps a decision that cannot be published from ending the gateways' leases.
// A rewound leader publishes it sooner: its committee confirms it, or has no lease after one of those.
func getHeadProofTimeout(current settings.Settings) time.Duration {
	return min(2*current.WitnessLease(), current.GraceWindow/3)
}

func (l *leader) recordHeadRead(startedAt, now time.Duration) {
	proofs := &l.archive.headProofs
	proofs.reads = append(proofs.reads, headRead{l.core.GetArchivedSequence(), startedAt})
	l.finishHeadProofs(now)
}

// finishHeadProofs also follows each commit.
func (l *leader) finishHeadProofs(now time.Duration) {
	proofs := &l.archive.headProofs
	if len(proofs.reads) == 0 {
		return
	}
	for queue := l.state.Reservations(); len(proofs.reads) > 0; proofs.reads = proofs.reads[1:] {
		if !queue.IsHeadPublished(proofs.reads[0].sequence) {
			if queue[0].Sequence != proofs.awaitedSequence {
				proofs.awaitedSequence, proofs.awaitedAt = queue[0].Sequence, now
			}
			if now-proofs.awaitedAt < getHeadProofTimeout(l.settings) {
				return
			}
		}
		l.recordProof(proofs.reads[0].startedAt, now)
	}
}
