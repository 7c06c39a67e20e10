package scheduler

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// These precede a backup in the log, to tell it from a checkpoint. They are a stored format.
const (
	backupPrefix = "restore 1\n"
	// optionsPrefix is followed by a length-delimited pb.RestoreOptions. It needs command version 3.
	optionsPrefix = "restore 2\n"
)

// stateMachine implements consensus.StateMachine. Its caller is the only
// goroutine that modifies the state, so it may read the state without the mutex.
type stateMachine struct{ *server }

// Apply returns a *placement.Result, of which only Err and Submissions stay valid.
func (m stateMachine) Apply(term uint64, data []byte) any {
	committedAt := time.Now()
	command, err := placement.DecodeCommand(data)
	if err != nil {
		// Skipping the entry would make this replica diverge.
		panic(fmt.Sprintf("decode a committed command of term %d: %v", term, err))
	}
	if m.machine.State().NeedsReplay(command) {
		panic("the log that this scheduler has just received builds on the results of 673dc45: start it again, to replay the log by those rules")
	}
	var commit *schedulercore.Commit
	m.runEvent(func(now time.Duration) {
		current := m.machine.State()
		m.storedLog.DiscardCommands()
		if m.storedLog.HasRaiseToVersion2 {
			current.UseSecondReleaseRules()
		}
		if command.GetCommandVersion() > current.CommandVersion() && current.LastVersion() > 0 {
			// The results of earlier command versions can depend on where a replay begins.
			m.node.DiscardAppliedEntries()
		}
		commit = m.machine.Apply(term, command)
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
	for _, submission := range commit.Submissions {
		if submission.Change != nil {
			submission.Change.ClusterId = m.machine.State().ClusterID()
		}
	}
	if commit.SettingsChanged {
		m.publishSettings()
	}
	m.metrics.skippedOperations.Add(float64(len(commit.Skipped)))
	return commit.Result
}

var _ consensus.Comparable = stateMachine{}

func (m stateMachine) ComputeDigest() uint64 { return m.machine.ComputeDigest() }

func (m stateMachine) ContradictsLeader() bool { return m.machine.State().ContradictsLeader() }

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
	return m.beginCheckpoint(), nil
}

// Restore loads a checkpoint, or a backup. Each replica derives the epoch of a
// backup from its state at the same log position, so all derive the same one.
func (m stateMachine) Restore(source io.Reader) error {
	restored, err := m.decodeState(bufio.NewReader(source))
	// The leader has decoded the backup, so only a conflict with the replicated state is the same on every replica.
	if refusal, isRefusal := errors.AsType[*catalog.Error](err); isRefusal && refusal.Code == catalog.Conflict {
		return fmt.Errorf("%w: %w", consensus.ErrRestoreRefused, err)
	}
	if err != nil {
		return err
	}
	machine := schedulercore.NewMachine(restored)
	m.runEvent(func(now time.Duration) {
		m.machine = machine
		m.core.ReplaceMachine(machine, now)
		m.notifyProgress()
	})
	m.publishSettings()
	return nil
}

func (m stateMachine) decodeState(reader *bufio.Reader) (*placement.State, error) {
	switch prefix, _ := reader.Peek(len(backupPrefix)); string(prefix) {
	case backupPrefix:
		_, _ = reader.Discard(len(prefix)) // The bytes are buffered.
		return placement.DecodeBackup(reader, m.machine.State())
	case optionsPrefix:
		_, _ = reader.Discard(len(prefix))
		options := &pb.RestoreOptions{}
		if err := (protodelim.UnmarshalOptions{MaxSize: -1}).UnmarshalFrom(reader, options); err != nil {
			return nil, err
		}
		return placement.DecodeBackupWithOptions(reader, m.machine.State(), options)
	}
	return m.storedLog.DecodeCheckpoint(reader)
}

// checkpoint implements consensus.Snapshot.
type checkpoint struct {
	view   *placement.Checkpoint
	driver *driver
}

func (d *driver) beginCheckpoint() checkpoint {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return checkpoint{d.machine.State().BeginCheckpoint(), d}
}

func (c checkpoint) Persist(writer io.Writer) error { return c.view.Encode(writer, &c.driver.mutex) }

func (c checkpoint) Release() {
	c.driver.mutex.Lock()
	defer c.driver.mutex.Unlock()
	c.view.Release()
}
