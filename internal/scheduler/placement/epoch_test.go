package placement

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
)

// maxEpoch keeps numbers below 2^53.
const maxEpoch = 1<<(53-nodeprotocol.EpochShift) - 1

// OffsetPerGeneration converts the offset of a number within its epoch, for BeginRecoveryAt.
const OffsetPerGeneration = 10

// BeginRecovery enters a higher epoch, and discards every replica record. It takes a state that is not
// yet in use. lastKnownNumber is that of pb.BeginEpoch.
func (s *State) BeginRecovery(epoch, lastKnownNumber uint64) error {
	return s.BeginRecoveryAt(min(epoch, maxEpoch+1)<<nodeprotocol.EpochShift, lastKnownNumber)
}

// BeginRecoveryAt is BeginRecovery for the epoch of firstNumber.
func (s *State) BeginRecoveryAt(firstNumber, lastKnownNumber uint64) error {
	epoch := nodeprotocol.GetEpoch(firstNumber)
	if current := nodeprotocol.GetEpoch(s.number); epoch <= current || epoch > maxEpoch {
		return catalog.Errorf(catalog.Conflict, "the recovery's epoch is %d, expected %d to %d", epoch, current+1,
			maxEpoch)
	}
	seal := catalog.NewEpochEffect(lastKnownNumber).GetBeginEpoch()
	if s.catalog.HasGenerations() {
		seal.SealId, seal.StartsLineage = firstNumber, lastKnownNumber != 0
		seal.MinGeneration = generation.GetGeneration(epoch<<nodeprotocol.EpochShift) +
			firstNumber%(1<<nodeprotocol.EpochShift)/OffsetPerGeneration
		return s.Seal(seal, time.Time{})
	}
	return s.BeginEpoch(seal, firstNumber)
}
