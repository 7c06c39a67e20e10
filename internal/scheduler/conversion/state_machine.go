package conversion

import (
	"fmt"
	"io"
	"sync"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/migrate"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

var _ consensus.Comparable = (*Converter)(nil)

// Apply implements consensus.StateMachine.
func (c *Converter) Apply(term uint64, data []byte) any {
	if c.isMigrating.Load() || !c.driver.IsInitialized() && migrate.BeginsEarlierLog(data) {
		if err := c.runMigration(func(earlier *migrate.Machine) (*placement.State, error) { return earlier.Apply(term, data) }); err != nil {
			panic(fmt.Sprintf("apply a committed command of term %d to the state of an earlier release: %v", term, err))
		}
		return nil
	}
	result := c.driver.Apply(term, data)
	if !c.isCurrent.Load() {
		c.leadershipMutex.Lock()
		defer c.leadershipMutex.Unlock()
		c.observeCommandVersion()
	}
	return result
}

// ComputeDigest implements consensus.Comparable.
func (c *Converter) ComputeDigest() uint64 {
	if c.isMigrating.Load() {
		return c.machine.ComputeDigest()
	}
	return c.driver.ComputeDigest()
}

// BeginCheckpoint implements consensus.StateMachine.
func (c *Converter) BeginCheckpoint() (consensus.Checkpoint, error) {
	c.checkpoints.Inc()
	if earlier := c.beginEarlierCheckpoint(); earlier != nil {
		return earlier, nil
	}
	return c.driver.BeginCheckpoint(), nil
}

// Restore implements consensus.StateMachine.
func (c *Converter) Restore(source io.Reader) error {
	return c.runMigration(func(earlier *migrate.Machine) (*placement.State, error) { return earlier.Restore(source) })
}

// runMigration calls a method of migrate.Machine, and installs the state that it returns.
func (c *Converter) runMigration(step func(*migrate.Machine) (*placement.State, error)) error {
	c.machineMutex.Lock()
	hasUnfinishedRestore := c.machine.IsActive() && c.machine.HasUnfinishedRestore()
	state, err := step(&c.machine)
	c.machineMutex.Unlock()
	if err != nil {
		return err
	}
	c.leadershipMutex.Lock()
	defer c.leadershipMutex.Unlock()
	if state == nil {
		c.isMigrating.Store(true)
		c.isPending.Store(true)
		c.process.Credentials.SetRevokedNames(c.machine.GetRevokedNodes())
		c.driver.RunEvent(func(driver.View) { c.process.Node.SetHeartbeatInterval(c.machine.GetHeartbeatInterval()) })
		return nil
	}
	c.driver.ReplaceState(state)
	c.observeCommandVersion()
	if c.isMigrating.Swap(false) {
		// The results of earlier command versions can depend on where a replay begins.
		c.process.Node.DiscardAppliedEntries()
	}
	if hasUnfinishedRestore {
		c.process.Logger.Warn("the earlier release's restore was unfinished: repeat the revocations and changes that followed its backup, and then resume deletions")
	}
	return nil
}

// observeCommandVersion requires leadershipMutex. It passes a withheld leadership on once the state is converted.
func (c *Converter) observeCommandVersion() {
	if !c.driver.IsInitialized() {
		return
	}
	view := c.driver.Lock()
	isCurrent, number := view.State.CommandVersion() == catalog.MaxCommandVersion, view.State.Number()
	view.Unlock()
	c.isCurrent.Store(isCurrent)
	if wasPending := c.isPending.Swap(!isCurrent); wasPending && isCurrent {
		c.process.Logger.Info("the state has this release's command version", "snapshot", number)
	}
	if isCurrent && c.period != nil {
		c.driver.HandleLeadership(*c.period)
		c.period = nil
	}
}

// earlierCheckpoint implements consensus.BeginCheckpoint, in the format of the earlier release.
type earlierCheckpoint struct {
	checkpoint migrate.Checkpoint
	lock       sync.Locker
}

// beginEarlierCheckpoint returns nil unless the state has one of the command versions 1 to 3.
func (c *Converter) beginEarlierCheckpoint() *earlierCheckpoint {
	c.machineMutex.Lock()
	defer c.machineMutex.Unlock()
	if !c.machine.IsActive() {
		return nil
	}
	return &earlierCheckpoint{c.machine.BeginCheckpoint(), &c.machineMutex}
}

func (v *earlierCheckpoint) Persist(writer io.Writer) error {
	return v.checkpoint.Encode(writer, v.lock)
}

func (v *earlierCheckpoint) Release() {
	v.lock.Lock()
	defer v.lock.Unlock()
	v.checkpoint.Release()
}
