package workercore

import (
	"fmt"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file keeps what shows a scheduler that it has lost commits. The worker compares no positions: a scheduler
// refuses a worker whose position its history lacks, and never sends an earlier one.

type positionState struct {
	// received is the last position of a scheduler, and stored the last that is durable.
	received, stored []byte
	// epoch is that of the last Welcome. It is nil under the schedulers of v0.5.0, which send no position.
	epoch *uint64
	// isAwaited means that a recovery may be waiting for the report of the next stored position.
	isAwaited bool
}

// GetPosition returns the value for the next Config, or nil. The driver calls SetStoredPosition once it is durable.
func (c *Core) GetPosition() []byte { return c.position.received }

// SetStoredPosition makes the reports include position. A recovery counts that as the
// promise never to follow an earlier leader.
func (c *Core) SetStoredPosition(position []byte) {
	c.position.stored = position
	if c.position.isAwaited && string(position) == string(c.position.received) {
		c.position.isAwaited = false
		c.RequestReport()
	}
}

func (c *Core) receiveEpoch(welcome *pb.Welcome) {
	isNewEpoch := welcome.GetEpoch() != c.getEpoch()
	if c.position.epoch = welcome.Epoch; welcome.Epoch != nil && isNewEpoch {
		// A recovery ended the last session, and not another process with this name.
		c.evictionCount, c.position.isAwaited = 0, true
	}
	if len(welcome.SignedPosition) > 0 {
		c.position.received = welcome.SignedPosition
	}
}

func (c *Core) receivePosition(heartbeat *pb.Heartbeat) {
	if len(heartbeat.SignedPosition) > 0 {
		c.position.received, c.archiveProof = heartbeat.SignedPosition, heartbeat.ArchiveProof
	} else {
		c.archiveProof = nodeprotocol.SelectHigherProof(c.archiveProof, heartbeat.ArchiveProof)
	}
}

// getEpoch returns zero before the first Welcome of a worker that has a position.
func (c *Core) getEpoch() uint64 {
	switch {
	case c.position.epoch != nil:
		return *c.position.epoch
	case c.position.received != nil:
		return 0
	}
	return nodeprotocol.GetEpoch(c.highestNumber)
}

// checkEpoch refuses a superseded scheduler of v0.5.0, whose numbers contain their epoch.
func (c *Core) checkEpoch(number uint64) error {
	epoch, known := nodeprotocol.GetEpoch(number), nodeprotocol.GetEpoch(c.highestNumber)
	if c.position.epoch == nil && epoch < known {
		return fmt.Errorf("%w: it has epoch %d, and this worker has seen epoch %d", ErrLowerEpoch, epoch, known)
	}
	return nil
}
