package consensus

import (
	"errors"
	"fmt"
	"math"
)

// This file notices a machine that was rewound to a snapshot of its memory. That restores
// the process, the mark and the disk together, so only a peer can tell.
// If none does, the next leader finds the forgotten records in the archive.

// ErrRewound stops a node that has forgotten votes or entries. After the next Open, it recovers as from an old disk.
var ErrRewound = errors.New("the machine was rewound to an earlier state")

// observation is the newest state in which a peer has answered.
type observation struct {
	Incarnation string `json:"incarnation"`
	UpdateCount uint64 `json:"update_count"`
}

func (f *markFile) getUpdateCount() uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.storedUpdateCount
}

func (f *markFile) getObservation(name string) observation {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.observations[name]
}

// getMinUpdateCount returns the count below which a peer that announces an incarnation after observed has been rewound.
func (f *markFile) getMinUpdateCount(observed observation, announced incarnation) uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case f.endedIncarnations[announced.ID] && !announced.IsUnconfirmed:
		return math.MaxUint64
	case announced.ID == observed.Incarnation:
		return observed.UpdateCount
	}
	return 0
}

// recordObservation handles the answer to a query that was sent after previous was recorded.
func (f *markFile) recordObservation(previous observation, answer *nodeStatus) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if answer.Incarnation.IsUnconfirmed {
		return
	}
	if previous.Incarnation != answer.Incarnation.ID && previous.UpdateCount != 0 {
		f.endedIncarnations[previous.Incarnation] = true
	}
	f.observations[answer.Name] = observation{answer.Incarnation.ID, answer.UpdateCount}
}

// checkRewinds compares both nodes with what the other has observed. The query announced the incarnation sent.
func (n *Node) checkRewinds(sent incarnation, previous observation, answer *nodeStatus) error {
	mark := n.store.mark
	if mark.getUpdateCount() < answer.MinUpdateCount && sent.ID == n.recovery.getIncarnation().ID {
		n.fail(errors.Join(fmt.Errorf("%w, as %q has observed", ErrRewound, answer.Name), n.store.recordDataLoss()))
		return ErrRewound
	}
	// An earlier release sends no count.
	if answer.UpdateCount != 0 && answer.UpdateCount < mark.getMinUpdateCount(previous, answer.Incarnation) {
		return ErrRewound
	}
	mark.recordObservation(previous, answer)
	return nil
}
