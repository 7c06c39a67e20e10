package sim

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file models the restore of a backup under live nodes. A restore is a log
// entry, and its Commit has no Command.

func (l *replicatedLog) decodeBackup(entry *logEntry, current *placement.State) *placement.State {
	stored, err := checkpoint.DecodeCatalog(bytes.NewReader(entry.backup))
	if err != nil {
		l.s.abort(fmt.Errorf("decode a backup: %w", err))
		return current
	}
	restored := placement.NewFromCatalog(stored)
	l.s.abort(restored.BeginRecovery(nodeprotocol.GetEpoch(current.Number())+1, stored.LastNumber()))
	return restored
}

// applyEntry applies an entry to the scheduler's machine, or replaces the machine.
func (p *schedulerProcess) applyEntry(entry *logEntry) *schedulercore.Commit {
	if entry.backup == nil {
		return p.machine.Apply(entry.term, entry.command)
	}
	p.replica = newReplica(p.s.log.decodeBackup(entry, p.state))
	p.scheduler.ReplaceMachine(p.machine, p.readClock())
	return &schedulercore.Commit{Result: &placement.Result{}, Snapshot: p.machine.Snapshot()}
}

// observeRestore takes the restored state as the newest. It lists no replica, so
// the retention of every copy starts now at the earliest.
func (c *checker) observeRestore(restored replica) {
	previous := c.newest
	if number := restored.state.Number(); nodeprotocol.GetEpoch(number) <= nodeprotocol.GetEpoch(previous.Number()) {
		c.addViolation("P2", "a restore took number %d after number %d", number, previous.Number())
	}
	c.addPublication(restored.machine.Snapshot())
	for chunk := range previous.Versions() {
		for _, id := range listVisibleReplicas(previous, chunk.Version) {
			c.workersByID[id].audit.retainedUntil[chunk.Version] = c.retainedUntil
		}
	}
	for _, host := range c.s.workers {
		host.audit.records, host.audit.recordedBytes = map[uint64]struct{}{}, 0
	}
	for page := range restored.state.RoutingPages() {
		c.observeDelta(page)
	}
	c.rewindChanges()
}

// rewindChanges tracks again the changes that the backup does not show. The
// publisher then repeats all of its requests, in their first order.
func (c *checker) rewindChanges() {
	for _, change := range c.changes {
		status, err := c.newestState.Catalog().GetChange(change.id)
		if err != nil {
			change.id, change.isAcknowledged = 0, false
		}
		for status.GetState() == pb.ChangeState_CHANGE_STATE_SUPERSEDED {
			status, _ = c.newestState.Catalog().GetChange(status.SupersededBy)
		}
		if status.GetState() == pb.ChangeState_CHANGE_STATE_VISIBLE {
			continue
		}
		change.resolvedCount = 0
		for _, chunk := range change.Add {
			c.unresolved[chunk.Object] = change
		}
	}
	publisher := c.s.publisher
	publisher.call, publisher.queued = nil, slices.Clone(c.changes)
	publisher.submitQueued()
}
