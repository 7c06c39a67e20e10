package driver

import (
	"fmt"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
)

// This file is the driver's part of consensus.StateMachine. Its caller is the only
// goroutine that modifies the state, so it may read the state without the mutex.

// Apply returns a *placement.Result, of which only Err and Effects stay valid.
func (d *Driver) Apply(term uint64, data []byte) any {
	committedAt := time.Now()
	command, err := placement.DecodeCommand(data)
	if err != nil {
		// Skipping the entry would make this replica diverge.
		panic(fmt.Sprintf("decode a committed command of term %d: %v", term, err))
	}
	var commit *schedulercore.Commit
	d.RunEvent(func(view View) {
		d.applyMutex.Lock()
		commit = d.machine.Apply(term, command)
		d.applyMutex.Unlock()
		d.lastCommandAt = committedAt
		if commit.Delta != nil {
			d.appliedAt = committedAt
		}
		d.core.Committed(commit, view.Now)
		view.NotifyProgress()
		if d.leadership != nil {
			d.logCommit(commit)
		}
		if command.GetCycle() != nil && d.leadership != nil {
			d.metrics.cycleSeconds.Observe((d.planDuration + time.Since(d.startTime) - view.Now).Seconds())
		}
	})
	if commit.SettingsChanged {
		d.publishSettings()
	}
	d.metrics.skippedOperations.Add(float64(len(commit.Skipped)))
	return commit.Result
}

// ComputeDigest implements consensus.Comparable.
func (d *Driver) ComputeDigest() uint64 {
	return d.machine.ComputeDigest()
}

// publishSettings copies the parts of the state that are read without the mutex.
func (d *Driver) publishSettings() {
	if current := d.machine.State(); current.ClusterID() != "" {
		d.process.SetSettings(current.Settings())
		d.process.Node.SetHeartbeatInterval(current.Settings().HeartbeatInterval)
		d.process.Credentials.SetRevokedNames(current.RevokedNodes())
		d.isInitialized.Store(true)
	}
}

// ReplaceState installs the state of a checkpoint or of a conversion.
func (d *Driver) ReplaceState(restored *placement.State) {
	machine := schedulercore.NewMachine(restored)
	d.RunEvent(func(view View) {
		d.machine = machine
		d.core.ReplaceMachine(machine, view.Now)
		view.NotifyProgress()
	})
	d.publishSettings()
}
