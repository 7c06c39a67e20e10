package recovery

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// This file chooses the first number of an epoch. After a loss, noticed or not, nothing records the numbers that were
// issued, and two histories can start from one backup or archive. Only the wall clock orders those histories.

const (
	// lostEpochCount is the number of recoveries that a lost history is assumed to have had, unless a node shows more.
	lostEpochCount = 64
	// numberInterval is far below the average time between two numbers or IDs of a cluster.
	numberInterval = 4 * time.Millisecond
	// maxNumberOffset leaves half of an epoch's numbers, and is reached 69 years after numberOrigin.
	maxNumberOffset = 1 << (nodeprotocol.EpochShift - 1)
)

var numberOrigin = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// computeFirstNumber exceeds the numbers of a lost history that had begun the same epoch before now.
func computeFirstNumber(epoch uint64, now time.Time) uint64 {
	return epoch<<nodeprotocol.EpochShift + uint64(min(max(int64(now.Sub(numberOrigin)/numberInterval), 0), maxNumberOffset))
}

// selectFirstNumber counts from the anchor if there is one, because an epoch has far fewer generations than numbers.
func (m *Manager) selectFirstNumber(current *catalog.Catalog, epoch uint64) uint64 {
	now := m.process.ReadMedianClock()
	if current.HasGenerations() {
		const maxAge = generation.MaxStep / 2 * placement.OffsetPerGeneration * numberInterval
		now = numberOrigin.Add(min(now.Sub(current.Anchor().Time), maxAge))
	}
	return computeFirstNumber(epoch, now)
}

// beginEpochAfterLoss exceeds knownEpoch, and records the numbers above lastKnownNumber as lost.
func (m *Manager) beginEpochAfterLoss(state *placement.State, knownEpoch, lastKnownNumber uint64) error {
	epoch := max(knownEpoch, m.readLastEpoch(state.ClusterID()), state.Catalog().Epoch()+lostEpochCount) + 1
	return state.BeginRecoveryAt(m.selectFirstNumber(state.Catalog(), epoch), lastKnownNumber)
}

// beginNextEpoch is for a recovery that accepts no loss. lostEpoch is that of a node, or zero.
func (m *Manager) beginNextEpoch(state *placement.State, archivedEpoch, lostEpoch uint64) error {
	epoch, current := max(archivedEpoch, lostEpoch, m.readLastEpoch(state.ClusterID()))+1, state.Catalog()
	var minOffset uint64
	if losses := current.LostHistories(); len(losses) > 0 {
		// Catalog.IsLossAcceptedFor attributes an offset below that of the last loss to the lost history, and the clock can be set back.
		minOffset = min((losses[len(losses)-1].GetNextNumber()+1)%(1<<nodeprotocol.EpochShift), maxNumberOffset)
		if current.HasGenerations() {
			minOffset = (generation.GetGeneration(minOffset) + 1) * placement.OffsetPerGeneration
		}
	} else if state.CommandVersion() < 5 {
		// No epoch end would record the skipped numbers, and a scheduler of v0.4.0 needs more memory at an offset.
		return state.BeginRecovery(epoch, 0)
	}
	extendsLoss := lostEpoch != 0 && current.IsRecoveringFromLoss()
	err := state.BeginRecoveryAt(max(m.selectFirstNumber(state.Catalog(), epoch), epoch<<nodeprotocol.EpochShift+minOffset), 0)
	if err == nil && extendsLoss {
		current.ExtendLostHistory()
	}
	return err
}
