package schedulercore

import (
	"fmt"
	"hash/fnv"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/streams"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// MaxUpdateBytes is below the message limit. The driver sends a larger delta in fragments.
const MaxUpdateBytes = 3 << 20

// Machine is the replicated state with the outline of its routing snapshot and recent deltas.
type Machine struct {
	state   *placement.State
	routing snapshot.Outline
	history streams.DeltaHistory
}

// Commit is an applied command.
type Commit struct {
	*placement.Result
	Command *pb.Command
	// encodedDelta is nil if a full snapshot must replace Delta.
	encodedDelta []byte
}

// NewMachine takes ownership of the state.
func NewMachine(current *placement.State) *Machine {
	m := &Machine{state: current, routing: snapshot.EmptyOutline()}
	if current.ClusterID() != "" {
		m.advance(current.BuildRoutingHeader(), current.ComputeRoutingTotals())
	}
	return m
}

// State returns the state, which only Apply may modify.
func (m *Machine) State() *placement.State { return m.state }

// Outline returns that of the newest routing snapshot.
func (m *Machine) Outline() snapshot.Outline { return m.routing }

// ComputeDigest takes constant time. Identical replicas have the same digest.
func (m *Machine) ComputeDigest() uint64 {
	hash := fnv.New64a()
	m.state.WriteSummary(hash)
	hash.Write(fmt.Appendln(nil, m.routing.CombinedChecksum()))
	return hash.Sum64()
}

// Apply executes the command of a log entry of the given Raft term.
func (m *Machine) Apply(term uint64, command *pb.Command) *Commit {
	commit := &Commit{Result: m.state.Apply(term, command), Command: command}
	if commit.ReplacesRouting {
		*m = *NewMachine(m.state)
	} else if delta := commit.Delta; delta != nil {
		base := m.routing
		// Gateways get no commit of a recovery.
		if m.advance(delta, commit.RoutingChange); m.state.IsRestoring() {
			m.history = streams.DeltaHistory{}
		} else {
			commit.encodedDelta = m.history.AddDelta(base, m.routing, delta, m.state.GetExpiredNumber())
		}
	}
	return commit
}

func (m *Machine) findDeltas(number uint64) (updates [][]byte, checksum uint64, found bool) {
	return m.history.FindDeltas(m.routing, number)
}

// advance panics if the snapshot finds the state inconsistent: stopping is safer
// than publishing it, and running gateways keep answering.
func (m *Machine) advance(delta *pb.SnapshotDelta, change snapshot.ChunkTotals) {
	next, err := m.routing.Advance(delta, change)
	if err != nil {
		panic(fmt.Sprintf("commit %d gives an invalid routing snapshot: %v", delta.GetNumber(), err))
	}
	m.routing = next
}
