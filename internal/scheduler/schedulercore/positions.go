package schedulercore

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/clusterid"
	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file issues positions, and compares those of nodes, disks and credentials with this scheduler's history.
// A position is authentic, so one that the history lacks suffices to stop the leader; see lost_history.go.

// clusterPosition is a position of the cluster clusterID.
type clusterPosition struct {
	generation.Position
	clusterID string
}

// signedPosition caches the result of Encode.
type signedPosition struct {
	clusterPosition
	encoded []byte
}

// GetSignedPosition returns the encoding of the state's position. It must not be modified.
func (c *Core) GetSignedPosition() []byte {
	if current := (clusterPosition{c.state.GetPosition(), c.state.ClusterID()}); c.signed.clusterPosition != current {
		c.signed = signedPosition{current, current.Encode(c.config.ProofKey, current.clusterID)}
	}
	return c.signed.encoded
}

// offerPosition returns nil while the state's position is earlier than the one that the stream's node has presented.
func (c *Core) offerPosition(header *streamHeader) []byte {
	history := c.state.Catalog().History()
	if header.position.Sequence > c.state.GetPosition().Sequence &&
		header.position.LineageID == history.GetLineageID() {
		return nil
	}
	return c.GetSignedPosition()
}

// DecodePosition returns false unless a scheduler of the cluster clusterID has issued encoded.
func (c *Core) DecodePosition(clusterID string, encoded []byte) (generation.Position, bool) {
	position, err := generation.DecodePosition(encoded, c.config.ProofKey, clusterID)
	return position, err == nil
}

// decodeHelloPosition also accepts the proof that a worker has from v0.5.0. It returns the zero value without either.
func (c *Core) decodeHelloPosition(hello *pb.Hello) generation.Position {
	clusterID := c.state.ClusterID()
	if c.namesOtherCluster(hello) {
		clusterID = hello.GetClusterId()
	}
	position, isAuthentic := c.DecodePosition(clusterID, hello.GetSignedPosition())
	if proof := hello.GetArchiveProof(); !isAuthentic && c.isAuthentic(clusterID, proof) {
		number := max(proof.GetNumber(), proof.GetEpochStart())
		return generation.Position{SealID: proof.GetEpochStart(), Sequence: proof.GetSequence(), Number: number}
	}
	return position
}

func (c *Core) coversPosition(position generation.Position) bool {
	return c.state.Catalog().CoversRecord(position) && position.Number <= c.state.Number()
}

// precedesAcceptedLoss reports whether position is of another lineage that has ended before the loss with which this
// epoch began. The administrator has accepted its loss too, although none of its nodes was running. That ends with the
// next seal, which may follow a rollback to this epoch.
func (c *Core) precedesAcceptedLoss(position generation.Position) bool {
	current := c.state.Catalog()
	return current.IsEpochFromBackup() && position.Number < current.EpochStart() &&
		current.HasGenerations() && position.LineageID != current.History().GetLineageID()
}

// PresentPosition takes an authentic position of a node or of the credentials, and reports whether this scheduler
// may serve that node and replace its position. Otherwise the caller must present it again later.
func (c *Core) PresentPosition(clusterID string, position generation.Position, now time.Duration) (isCovered bool) {
	if c.precedesAcceptedLoss(position) {
		return true
	}
	if clusterID == c.state.ClusterID() {
		return c.PresentDiskPosition(position, now)
	}
	c.rememberPosition(clusterID, position)
	return false
}

// presentForeignPosition takes that of a node which is refused for its cluster ID. Schedulers with a wrong --archive
// start another cluster with the same CA and copy ID. Once that has chunks, it has replaced the node's history.
func (c *Core) presentForeignPosition(clusterID string, position generation.Position, now time.Duration) {
	isSameCopy := clusterid.GetCopyID(clusterID) == clusterid.GetCopyID(c.state.ClusterID())
	if !c.PresentPosition(clusterID, position, now) && c.IsInUse() && isSameCopy &&
		position.LineageID != 0 && !c.state.Catalog().CoversRecord(position) {
		c.PresentDiskPosition(position, now)
	}
}

// PresentDiskPosition is PresentPosition for a scheduler's data directory, whose loss needs an explicit acceptance.
func (c *Core) PresentDiskPosition(position generation.Position, now time.Duration) (isCovered bool) {
	if c.coversPosition(position) {
		return true
	}
	c.rememberPosition(c.state.ClusterID(), position)
	c.forwarder.uncoveredPositions = addPosition(c.forwarder.uncoveredPositions, position)
	c.accountReport(0, true, now)
	return false
}

func (c *Core) rememberPosition(clusterID string, position generation.Position) {
	if c.uncoveredPositions == nil {
		c.uncoveredPositions = map[string][]generation.Position{}
	}
	c.uncoveredPositions[clusterID] = addPosition(c.uncoveredPositions[clusterID], position)
}

// ListUncoveredPositions returns placement.Recovery.Positions for the next seal of the cluster clusterID.
func (c *Core) ListUncoveredPositions(clusterID string) []generation.Position {
	return slices.Clone(c.uncoveredPositions[clusterID])
}

// addPosition keeps the last record of each seal, with the highest number, which bounds the length of positions.
func addPosition(positions []generation.Position, added generation.Position) []generation.Position {
	index := slices.IndexFunc(positions, func(known generation.Position) bool {
		return known.LineageID == added.LineageID && known.SealID == added.SealID
	})
	if index < 0 {
		return append(positions, added)
	}
	number := max(positions[index].Number, added.Number)
	if added.Sequence >= positions[index].Sequence {
		positions[index] = added
	}
	positions[index].Number = number
	return positions
}
