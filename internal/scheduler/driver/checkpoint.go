package driver

import (
	"io"
	"sync"

	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// Checkpoint is the state at one commit, which can be encoded while later ones are applied.
// It implements consensus.Checkpoint and archive.CheckpointSource.
type Checkpoint struct {
	state  *placement.Checkpoint
	driver *Driver
}

// BeginCheckpoint must be followed by Checkpoint.Release.
func (d *Driver) BeginCheckpoint() Checkpoint {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return Checkpoint{d.machine.State().BeginCheckpoint(), d}
}

// NewDetachedCheckpoint takes a state that nothing modifies any more.
func NewDetachedCheckpoint(state *placement.State) Checkpoint {
	return Checkpoint{state.BeginCheckpoint(), new(Driver)}
}

// GetApplyLock returns the lock that excludes only the application of a command. A reader of a
// checkpoint or of a full snapshot takes it for each batch.
func (d *Driver) GetApplyLock() sync.Locker { return &d.applyMutex }

// Sequence returns that of the catalog's last record.
func (c Checkpoint) Sequence() uint64 { return c.state.Sequence() }

// Persist writes the whole state.
func (c Checkpoint) Persist(writer io.Writer) error {
	return checkpoint.Encode(writer, c.state, &c.driver.applyMutex)
}

// Encode writes only the catalog.
func (c Checkpoint) Encode(writer io.Writer) error {
	return checkpoint.EncodeCatalog(writer, c.state, &c.driver.applyMutex)
}

// WriteBackup is Persist if includesPlacement, and otherwise Encode, under the driver's mutex for each batch.
func (c Checkpoint) WriteBackup(writer io.Writer, includesPlacement bool) error {
	if includesPlacement {
		return checkpoint.Encode(writer, c.state, &c.driver.mutex)
	}
	return checkpoint.EncodeCatalog(writer, c.state, &c.driver.mutex)
}

// Release ends the checkpoint.
func (c Checkpoint) Release() {
	c.driver.mutex.Lock()
	defer c.driver.mutex.Unlock()
	c.state.Release()
}
