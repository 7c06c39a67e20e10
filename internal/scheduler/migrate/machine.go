// Package migrate opens what the releases v0.1.0, v0.2.0 and v0.3.0 stored: logs, checkpoints and
// backups of command versions 1 to 3. No other package knows those versions.
//
// A Machine replays such a log on the frozen state machine. One entry, which every earlier
// release stops at, then converts its state to a placement.State.
package migrate

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen"
	"github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// These precede a backup that an earlier release restored through the log.
const (
	backupPrefix = "restore 1\n"
	// optionsPrefix is followed by a length-delimited RestoreOptions.
	optionsPrefix = "restore 2\n"
)

// Machine takes the entries and checkpoints of a log until its conversion. The zero value is inactive.
// It is not safe for concurrent use.
type Machine struct {
	// state is nil while the machine is inactive.
	state     *frozen.State
	storedLog frozen.StoredLog
}

// IsActive reports whether the log is an earlier release's, and is not yet converted.
func (m *Machine) IsActive() bool { return m.state != nil }

// AddStoredCommand takes, at the start of the process, each command that follows the checkpoint. Some
// results of command versions 1 and 2 can be told only from later entries.
func (m *Machine) AddStoredCommand(term uint64, data []byte) { m.storedLog.AddCommand(term, data) }

// DiscardStoredCommands frees their memory, once the log is known to be this release's.
func (m *Machine) DiscardStoredCommands() { m.storedLog.DiscardCommands() }

// BeginsEarlierLog reports whether data is the first command of an earlier release's cluster.
func BeginsEarlierLog(data []byte) bool {
	command, err := frozen.DecodeCommand(data)
	return err == nil && command.GetInitialize() != nil
}

// Apply requires IsActive or BeginsEarlierLog. For the conversion entry, it returns the converted state and
// becomes inactive. After an error the process must stop, because skipping the entry would make it diverge.
func (m *Machine) Apply(term uint64, data []byte) (*placement.State, error) {
	if m.state == nil {
		m.state = frozen.New()
	}
	m.storedLog.DiscardCommands()
	if digest, isConversion := bytes.CutPrefix(data, conversionPrefix); isConversion {
		return m.applyConversion(digest)
	}
	command, err := frozen.DecodeCommand(data)
	if err != nil {
		return nil, err
	}
	if m.state.NeedsReplay(command) {
		return nil, errors.New("the log that this scheduler has just received builds on the results of v0.2.0: start it again, to replay the log by those rules")
	}
	if m.storedLog.HasRaiseToVersion2 {
		m.state.UseSecondReleaseRules()
	}
	m.state.Apply(term, command)
	return nil, nil
}

func (m *Machine) applyConversion(expectedDigest []byte) (*placement.State, error) {
	view := m.BeginCheckpoint()
	defer view.Release()
	converted, digest, err := view.convert(&sync.Mutex{})
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(digest[:], expectedDigest) {
		return nil, errors.New("this scheduler's state differs from the one that the other two converted: start it with an empty data directory")
	}
	*m = Machine{}
	return converted, nil
}

// Restore loads a checkpoint of any release, or a backup that an earlier release restored. For a checkpoint
// of this release, it returns the state and becomes inactive. Otherwise it returns nil, and is active.
// After an error, it is unchanged.
func (m *Machine) Restore(source io.Reader) (*placement.State, error) {
	reader, current := bufio.NewReader(source), cmp.Or(m.state, frozen.New())
	var restored *frozen.State
	var err error
	switch prefix, _ := reader.Peek(len(backupPrefix)); {
	case string(prefix) == backupPrefix:
		_, _ = reader.Discard(len(prefix)) // The bytes are buffered.
		restored, err = frozen.DecodeBackup(reader, current)
	case string(prefix) == optionsPrefix:
		_, _ = reader.Discard(len(prefix))
		options := &frozenpb.RestoreOptions{}
		if err = (protodelim.UnmarshalOptions{MaxSize: -1}).UnmarshalFrom(reader, options); err == nil {
			restored, err = frozen.DecodeBackupWithOptions(reader, current, options)
		}
	case hasEarlierFormat(reader):
		restored, err = m.storedLog.DecodeCheckpoint(reader)
	default:
		state, err := checkpoint.Decode(reader)
		if err == nil {
			*m = Machine{}
		}
		return state, err
	}
	// The leader had decoded the backup, so only a conflict with the replicated state is the same on every replica.
	if refusal, isRefusal := errors.AsType[*frozen.Error](err); isRefusal && refusal.Code == frozen.Conflict {
		return nil, fmt.Errorf("%w: %w", consensus.ErrRestoreRefused, err)
	}
	if err == nil {
		m.state = restored
	}
	return nil, err
}

func hasEarlierFormat(reader *bufio.Reader) bool {
	version, err := checkpoint.PeekVersion(reader)
	return err == nil && version <= frozen.CommandVersion
}

// ComputeDigest is that of consensus.Comparable. Like the methods below, it requires IsActive.
func (m *Machine) ComputeDigest() uint64 { return m.state.ComputeDigest() }

// GetRevokedNodes returns the revoked names, sorted. The slice is never modified.
func (m *Machine) GetRevokedNodes() []string { return m.state.RevokedNodes() }

// ListWorkers returns the names of the workers that are not dead.
func (m *Machine) ListWorkers() (names []string) {
	for worker := range m.state.Workers() {
		if worker.Liveness != frozen.Dead {
			names = append(names, worker.Name)
		}
	}
	return names
}

// GetHeartbeatInterval returns the committed setting.
func (m *Machine) GetHeartbeatInterval() time.Duration { return m.state.Settings().HeartbeatInterval }

// CheckConvertible refuses a state whose publication has stopped until an administrator decides about lost commits.
func (m *Machine) CheckConvertible() error {
	if m.state.HasLostCommits() {
		return fmt.Errorf("start release v0.3.0 again, and resolve this first: %s", m.state.DescribeLostCommits())
	}
	return nil
}

// HasUnfinishedRestore reports whether the revocations and changes that followed a restored backup may still be missing.
func (m *Machine) HasUnfinishedRestore() bool { return m.state.HasUnfinishedRestore() }

// Checkpoint is a copy-on-write view of an unconverted state. Encode writes the earlier release's format.
type Checkpoint struct {
	*frozen.Checkpoint
	isBackup bool
}

// BeginCheckpoint needs the exclusive access that Apply needs, as does Release.
func (m *Machine) BeginCheckpoint() Checkpoint {
	return Checkpoint{Checkpoint: m.state.BeginCheckpoint()}
}
