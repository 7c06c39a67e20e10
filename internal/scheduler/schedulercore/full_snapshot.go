package schedulercore

import (
	"iter"
	"sync"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// FullSnapshot is the routing snapshot of one commit. It retains only what later commits change.
type FullSnapshot struct {
	outline snapshot.Outline
	view    *placement.RoutingView
}

// NewFullSnapshot returns that of the newest commit.
func (m *Machine) NewFullSnapshot() *FullSnapshot {
	return &FullSnapshot{m.routing, m.state.NewRoutingView()}
}

// Number is that of the commit.
func (f *FullSnapshot) Number() uint64 { return f.outline.Number() }

// Pages are the same on every scheduler. The caller does not hold lock, which excludes Apply; the
// iteration takes it briefly, many times. If isTransient, each page is valid only until the next.
func (f *FullSnapshot) Pages(lock sync.Locker, isTransient bool) iter.Seq[*pb.SnapshotDelta] {
	return f.outline.Pages(f.view.Chunks(lock), isTransient)
}
