package scheduler

import (
	"fmt"
	"io"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/migrate"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
)

// stateMachine implements consensus.StateMachine. Its caller is the only
// goroutine that modifies the state, so it may read the state without the mutex.
type stateMachine struct{ *server }

// Apply returns a *placement.Result, of which only Err and Effects stay valid.
func (m stateMachine) Apply(term uint64, data []byte) any {
	if m.conversion.isPending.Load() || !m.isInitialized.Load() && migrate.BeginsEarlierLog(data) {
		if err := m.runMigration(func(earlier *migrate.Machine) (*placement.State, error) { return earlier.Apply(term, data) }); err != nil {
			panic(fmt.Sprintf("apply a committed command of term %d to the state of an earlier release: %v", term, err))
		}
		return nil
	}
	committedAt := time.Now()
	command, err := placement.DecodeCommand(data)
	if err != nil {
		// Skipping the entry would make this replica diverge.
		panic(fmt.Sprintf("decode a committed command of term %d: %v", term, err))
	}
	var commit *schedulercore.Commit
	m.runEvent(func(now time.Duration) {
		m.applyMutex.Lock()
		commit = m.machine.Apply(term, command)
		m.applyMutex.Unlock()
		m.lastCommandAt = committedAt
		if commit.Delta != nil {
			m.appliedAt = committedAt
		}
		m.core.Committed(commit, now)
		m.notifyProgress()
		if m.leadership != nil {
			m.logCommit(commit)
		}
		if command.GetCycle() != nil && m.leadership != nil {
			m.metrics.cycleSeconds.Observe((m.planDuration + time.Since(m.startTime) - now).Seconds())
		}
	})
	if commit.SettingsChanged {
		m.publishSettings()
	}
	m.metrics.skippedOperations.Add(float64(len(commit.Skipped)))
	return commit.Result
}

var _ consensus.Comparable = stateMachine{}

func (m stateMachine) ComputeDigest() uint64 {
	if m.conversion.isPending.Load() {
		return m.conversion.machine.ComputeDigest()
	}
	return m.machine.ComputeDigest()
}

func (m stateMachine) ContradictsLeader() bool {
	if m.conversion.isPending.Load() {
		return m.conversion.machine.ContradictsLeader()
	}
	return m.machine.State().ContradictsLeader()
}

// publishSettings copies the parts of the state that are read without the mutex.
func (m stateMachine) publishSettings() {
	if current := m.machine.State(); current.ClusterID() != "" {
		m.settings.Store(new(current.Settings()))
		m.node.SetHeartbeatInterval(current.Settings().HeartbeatInterval)
		m.credentials.SetRevokedNames(current.RevokedNodes())
		m.isInitialized.Store(true)
	}
}

func (m stateMachine) Snapshot() (consensus.Snapshot, error) {
	m.metrics.checkpoints.Inc()
	if view := m.conversion.beginCheckpoint(); view != nil {
		return view, nil
	}
	return m.beginCheckpoint(), nil
}

func (m stateMachine) Restore(source io.Reader) error {
	return m.runMigration(func(earlier *migrate.Machine) (*placement.State, error) { return earlier.Restore(source) })
}

func (m stateMachine) replaceState(restored *placement.State) {
	machine := schedulercore.NewMachine(restored)
	m.runEvent(func(now time.Duration) {
		m.machine = machine
		m.core.ReplaceMachine(machine, now)
		m.notifyProgress()
	})
	m.publishSettings()
}

// stateView implements consensus.Snapshot.
type stateView struct {
	view   *placement.Checkpoint
	driver *driver
}

func (d *driver) beginCheckpoint() stateView {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return stateView{d.machine.State().BeginCheckpoint(), d}
}

func (c stateView) Persist(writer io.Writer) error {
	return checkpoint.Encode(writer, c.view, &c.driver.applyMutex)
}

func (c stateView) Release() {
	c.driver.mutex.Lock()
	defer c.driver.mutex.Unlock()
	c.view.Release()
}
