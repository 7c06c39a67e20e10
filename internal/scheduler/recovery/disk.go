package recovery

import (
	"cmp"
	"errors"
	"io"

	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/migrate"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

var (
	errUnconvertedDisk = errors.New("the disk has no checkpoint from after the upgrade")
	// errEmptyDisk is for a log that cannot have acknowledged anything.
	errEmptyDisk = errors.New("the disk is empty, or predates the archive")
)

// diskMachine is a consensus.StateMachine without a core.
type diskMachine struct {
	state *placement.State
	err   error
}

// replayDisk returns the state at the end of this scheduler's log.
func replayDisk(recovery *consensus.Recovery) (*placement.State, error) {
	machine := &diskMachine{state: placement.New()}
	err := recovery.ReplayDisk(machine)
	if err = cmp.Or(err, machine.err); err == nil && machine.state.Catalog().ArchiveURL() == "" {
		err = errEmptyDisk
	}
	return machine.state, err
}

func (m *diskMachine) Apply(term uint64, data []byte) any {
	if m.err == nil && m.state.ClusterID() == "" && migrate.BeginsEarlierLog(data) {
		m.err = errUnconvertedDisk
	}
	if m.err != nil {
		return nil
	}
	command, err := placement.DecodeCommand(data)
	if m.err = err; err == nil {
		m.state.Apply(term, command)
	}
	return nil
}

func (m *diskMachine) Restore(source io.Reader) (err error) {
	if m.state, err = new(migrate.Machine).Restore(source); m.state == nil {
		m.err = cmp.Or(err, errUnconvertedDisk)
	}
	return m.err
}

func (m *diskMachine) BeginCheckpoint() (consensus.Checkpoint, error) {
	return driver.NewDetachedCheckpoint(m.state), nil
}
