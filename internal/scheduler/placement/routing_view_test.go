package placement_test

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// recordedView has the snapshot that a gateway built from deltas.
type recordedView struct {
	outline  snapshot.Outline
	view     *placement.RoutingView
	expected *snapshot.Snapshot
}

func (r recordedView) requireEqual(t require.TestingT, lock sync.Locker) {
	received, err := snapshot.ApplyPages(r.outline.Pages(r.view.Chunks(lock), true))
	require.NoError(t, err)
	require.Equal(t, r.expected.CombinedChecksum(), received.CombinedChecksum())
	require.Equal(t, r.expected.VersionCount(), r.outline.VersionCount())
}

func recordView(t require.TestingT, current *placement.State) recordedView {
	outline, err := snapshot.EmptyOutline().Advance(current.BuildRoutingHeader(), current.ComputeRoutingTotals())
	require.NoError(t, err)
	view := current.NewRoutingView()
	expected, err := snapshot.ApplyPages(outline.Pages(view.Chunks(new(sync.Mutex)), false))
	require.NoError(t, err)
	return recordedView{outline, view, expected}
}

// recordViews takes a view after each commit. requireViews reads them all, after the later commits.
func recordViews(f *placementtest.Fixture) (requireViews func()) {
	views, onApply := []recordedView{recordView(f.T, f.State)}, f.OnApply
	f.OnApply = func(command *pb.Command, result *placement.Result) {
		if onApply(command, result); result.Delta == nil {
			return
		}
		last, delta := views[len(views)-1], proto.CloneOf(result.Delta)
		outline, err := last.outline.Advance(delta, result.RoutingChange)
		require.NoError(f.T, err)
		expected, err := last.expected.Apply(delta)
		require.NoError(f.T, err)
		require.Equal(f.T, expected.LastChange(), outline.LastChange())
		views = append(views, recordedView{outline, f.NewRoutingView(), expected})
	}
	return func() {
		for _, view := range views {
			view.requireEqual(f.T, new(sync.Mutex))
		}
		require.Equal(f.T, views[len(views)-1].expected.CombinedChecksum(), recordView(f.T, f.State).expected.CombinedChecksum())
	}
}

// interruptingLock runs commands before each batch.
type interruptingLock func()

func (l interruptingLock) Lock() { l() }
func (interruptingLock) Unlock() {}

func TestViewIsUnaffectedByCommitsBetweenItsBatches(t *testing.T) {
	t.Parallel()
	const chunkCount = 40_000
	f := &placementtest.Fixture{State: placementtest.NewVisibleState(t, chunkCount), T: t}
	workers, random := f.AddWorkers(3, 1<<30), rand.New(rand.NewPCG(1, 1))
	replaceRange := func(start, end int64) {
		status, err := f.Submit(&pb.ChangeRequest{Replace: []*pb.KeyRange{{Start: start, End: end}}, Add: []*pb.ChunkSpec{f.NewChunk(start, start+1, 1)}, BasedOn: new(f.Number()), AllowShrink: true})
		require.NoError(t, err)
		change := f.PendingChange(status.GetId())
		f.Start(change)
		f.Place(change.Adds()[0], workers...)
		require.True(t, f.TryPublish(change))
	}
	replaceRange(100, 10_000)
	recorded := recordView(t, f.State)
	replaceRange(12_000, 30_000)
	recorded.requireEqual(t, interruptingLock(func() {
		start := random.Int64N(chunkCount)
		replaceRange(start, start+500)
		var expiries []*pb.Operation
		for _, version := range slices.Collect(f.ReplacedVersions()) {
			if random.IntN(5) == 0 {
				expiries = append(expiries, &pb.Operation{Kind: placement.OpExpireVersion, Version: version.ID()})
			}
		}
		f.ExpiredNumber = f.Number()
		f.RunCycle(expiries...)
	}))
	require.Equal(t, chunkCount+1, recorded.outline.VersionCount())
}
