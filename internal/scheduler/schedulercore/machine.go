package schedulercore

import (
	"fmt"
	"hash/fnv"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Limits on the deltas kept for gateways that reconnect. A gateway that is further
// behind gets a full snapshot.
const (
	maxHistoryDeltas = 256
	maxHistoryChunks = 100_000
)

// maxDeltaBytes is below the message limit. A commit with a larger delta is sent
// as a full snapshot, which is paged.
const maxDeltaBytes = 3 << 20

// Machine is the replicated state with its routing snapshot and recent deltas.
type Machine struct {
	state         *placement.State
	routing       *snapshot.Snapshot
	history       []*pb.SnapshotDelta
	historyChunks int
}

// Commit is an applied command.
type Commit struct {
	*placement.Result
	Command *pb.Command
	// Snapshot is the routing snapshot after the command.
	Snapshot *snapshot.Snapshot
	// isOversized means that Delta does not fit in one message.
	isOversized bool
}

// NewMachine takes ownership of the state.
func NewMachine(current *placement.State) *Machine {
	m := &Machine{state: current, routing: snapshot.Empty()}
	if current.ClusterID() != "" {
		for page := range current.RoutingPages() {
			m.advance(page)
		}
	}
	return m
}

// State returns the state, which only Apply may modify.
func (m *Machine) State() *placement.State { return m.state }

// Snapshot returns the newest routing snapshot.
func (m *Machine) Snapshot() *snapshot.Snapshot { return m.routing }

// ComputeDigest takes constant time. Identical replicas have the same digest.
func (m *Machine) ComputeDigest() uint64 {
	hash := fnv.New64a()
	m.state.WriteSummary(hash)
	hash.Write(fmt.Appendln(nil, m.routing.Checksum(), m.routing.ExtendedChecksum()))
	return hash.Sum64()
}

// Apply executes the command of a log entry of the given Raft term.
func (m *Machine) Apply(term uint64, command *pb.Command) *Commit {
	commit := &Commit{Result: m.state.Apply(term, command), Command: command}
	if commit.ReplacesRouting {
		*m = *NewMachine(m.state)
	} else if delta := commit.Delta; delta != nil {
		m.advance(delta)
		commit.isOversized = proto.Size(delta) > maxDeltaBytes
		m.history, m.historyChunks = append(m.history, delta), m.historyChunks+len(delta.GetChunks())
		if commit.isOversized {
			m.history, m.historyChunks = nil, 0
		}
		for len(m.history) > maxHistoryDeltas || m.historyChunks > maxHistoryChunks {
			m.historyChunks -= len(m.history[0].GetChunks())
			m.history[0], m.history = nil, m.history[1:]
		}
	}
	commit.Snapshot = m.routing
	return commit
}

// advance panics if the snapshot finds the state inconsistent: stopping is safer
// than publishing it, and running gateways keep answering.
func (m *Machine) advance(delta *pb.SnapshotDelta) {
	next, err := m.routing.Advance(delta)
	if err != nil {
		panic(fmt.Sprintf("commit %d gives an invalid routing snapshot: %v", delta.GetNumber(), err))
	}
	m.routing = next
}

// findDeltas returns the deltas that follow number, if they are all kept.
func (m *Machine) findDeltas(number uint64) ([]*pb.SnapshotDelta, bool) {
	if number == m.routing.Number() {
		return nil, true
	}
	index := slices.IndexFunc(m.history, func(delta *pb.SnapshotDelta) bool { return delta.GetBase() == number })
	if index < 0 || number == 0 {
		return nil, false
	}
	return m.history[index:], true
}
