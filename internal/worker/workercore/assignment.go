package workercore

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	stateNone       = pb.ReplicaState_REPLICA_STATE_UNSPECIFIED
	stateAssigned   = pb.ReplicaState_REPLICA_STATE_ASSIGNED
	stateCancelling = pb.ReplicaState_REPLICA_STATE_CANCELLING
	stateDropping   = pb.ReplicaState_REPLICA_STATE_DROPPING
)

// receiveAssignment changes nothing unless the whole assignment is valid.
func (c *Core) receiveAssignment(message *pb.Assignment, now time.Duration) error {
	if c.session.id == 0 || message.Session != c.session.id {
		return nil
	}
	if err := c.checkSequence(message); err != nil {
		return err
	}
	if message.Full || message.MorePages {
		// A long transfer can delay the heartbeats that follow it.
		c.extendContact(now)
	}
	first := cmp.Or(c.stream.firstPage, message)
	c.stream.pages = append(c.stream.pages, message.Entries...)
	if message.MorePages {
		c.stream.firstPage = first
		return nil
	}
	entries := sortEntries(c.stream.pages)
	c.stream.pages, c.stream.firstPage = nil, nil
	if err := c.checkEntries(entries, message); err != nil {
		return err
	}
	for _, page := range []*pb.Assignment{message, first} {
		if page.Settings != nil {
			if err := c.applySettings(page, now); err != nil {
				return err
			}
			break
		}
	}

	hadAssignment := c.session.incarnation != 0
	c.session.incarnation, c.session.checksum = message.Incarnation, message.Checksum
	c.session.status = cmp.Or(message.Status, first.Status, c.session.status)
	c.setApplied(message.Number)
	if message.Full {
		c.removeOtherEntries(entries, hadAssignment)
	}
	for _, entry := range entries {
		c.applyEntry(entry)
	}
	c.stream.synchronized = true
	c.finishEvent(now)
	// A delta of several pages has probably resolved a truncated report.
	if message.Full || message.Resumes || first != message {
		c.sendReport(now)
	}
	return nil
}

// checkSequence checks that message can follow the earlier ones.
func (c *Core) checkSequence(message *pb.Assignment) error {
	if err := c.checkEpoch(message.Number); err != nil {
		return err
	}
	first := c.stream.firstPage
	switch {
	case message.Number < c.highestNumber:
		return fmt.Errorf("%w: assignment %d is below the applied number %d", ErrInvalidUpdate, message.Number, c.highestNumber)
	case message.Incarnation == 0:
		return fmt.Errorf("%w: assignment %d has no incarnation", ErrInvalidUpdate, message.Number)
	case first != nil && (first.Number != message.Number || first.Full != message.Full):
		return fmt.Errorf("%w: assignment %d interrupts the pages of assignment %d", ErrInvalidUpdate, message.Number, first.Number)
	case !message.Full && !message.Resumes && !c.stream.synchronized:
		return fmt.Errorf("%w: delta %d precedes the full assignment", ErrInvalidUpdate, message.Number)
	case !message.Full && message.Incarnation != c.session.incarnation:
		return fmt.Errorf("%w: delta %d names incarnation %d, expected %d", ErrInvalidUpdate, message.Number, message.Incarnation, c.session.incarnation)
	}
	return nil
}

// sortEntries sorts entries in place by version, and keeps the last of each version.
func sortEntries(entries []*pb.AssignmentEntry) []*pb.AssignmentEntry {
	slices.SortStableFunc(entries, func(a, b *pb.AssignmentEntry) int { return cmp.Compare(a.Version, b.Version) })
	kept := entries[:0]
	for index, entry := range entries {
		if index+1 == len(entries) || entries[index+1].Version != entry.Version {
			kept = append(kept, entry)
		}
	}
	return kept
}

func (c *Core) checkEntries(entries []*pb.AssignmentEntry, message *pb.Assignment) error {
	var checksum uint64
	if !message.Full {
		checksum = c.session.checksum
	}
	for _, entry := range entries {
		if entry.State == stateAssigned && entry.Download.GetChunk() == nil {
			return fmt.Errorf("%w: version %d is ASSIGNED without a download order", ErrInvalidUpdate, entry.Version)
		}
		checksum += nodeprotocol.HashEntry(entry.Version, entry.State, entry.Replaced)
		if !message.Full {
			old := c.replicas[entry.Version]
			checksum -= nodeprotocol.HashEntry(entry.Version, old.state, old.replaced)
		}
	}
	if checksum != message.Checksum {
		return fmt.Errorf("%w: assignment %d gives checksum %x, expected %x", ErrInvalidUpdate, message.Number, checksum, message.Checksum)
	}
	return nil
}

func (c *Core) applySettings(message *pb.Assignment, now time.Duration) error {
	parsed, err := parseSettings(message.Settings)
	if err != nil {
		return err
	}
	if c.hasCommittedSettings && parsed.Cycle != c.settings.Cycle {
		// The ledger covers only one old cycle, so wait as after a start.
		c.budget.startedAt = now
	}
	if parsed.Cycle < c.settings.Cycle {
		// A range in flight can be larger than the new budget.
		for _, f := range c.fetches {
			c.cancelFetches(f.download)
		}
	}
	c.settings, c.hasCommittedSettings = parsed, true
	c.revokedNodes = message.RevokedNodes
	c.schedulePeriodicReport(now)
	c.extendContact(now)
	return nil
}

// removeOtherEntries removes the entries that a full assignment lacks. The first
// assignment of a session also settles the files that never had an entry.
func (c *Core) removeOtherEntries(entries []*pb.AssignmentEntry, hadAssignment bool) {
	var removed []uint64
	for version, held := range c.replicas {
		if held.state == stateNone && hadAssignment {
			continue
		}
		_, found := slices.BinarySearchFunc(entries, version, func(entry *pb.AssignmentEntry, version uint64) int {
			return cmp.Compare(entry.Version, version)
		})
		if !found {
			removed = append(removed, version)
		}
	}
	slices.Sort(removed)
	for _, version := range removed {
		c.applyEntry(&pb.AssignmentEntry{Version: version})
	}
}

func (c *Core) applyEntry(entry *pb.AssignmentEntry) {
	held := c.replicas[entry.Version]
	c.session.countEntry(held.state, -1)
	held.state = entry.State
	c.session.countEntry(held.state, +1)
	if held.state != stateNone {
		held.replaced = entry.Replaced
	}
	if held.state == stateAssigned {
		c.setOrder(entry.Version, entry.Download)
	}
	c.reconcile(entry.Version, held)
}

func (s *sessionState) countEntry(state pb.ReplicaState, sign int) {
	if state != stateNone {
		s.entryCount += sign
	}
	if state == stateDropping || state == stateCancelling {
		s.deletionCount += sign
	}
}

// discardAssignment ends the session. It stops the downloads and deletes nothing.
func (c *Core) discardAssignment() {
	c.session = sessionState{}
	c.stream.synchronized, c.stream.pages, c.stream.firstPage = false, nil, nil
	for _, version := range slices.Sorted(maps.Keys(c.replicas)) {
		held := c.replicas[version]
		held.state = stateNone
		c.reconcile(version, held)
	}
}
