package nodeserver

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	"github.com/fathom-archive/chunksched/internal/scheduler/process/processtest"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestOrderOfAJoinNamesHoldersWithinTheMessageLimit(t *testing.T) {
	const unknownVersion = 1000
	owner := processtest.New(t)
	f := placementtest.New(t, nil)
	heldVersion := f.AddVisible(0, 10, 1, f.AddWorkers(3, 1000)...).ID()
	machine := schedulercore.NewMachine(f.State)
	s := NewService(owner, driver.New(owner, schedulercore.Config{}, machine, nil), nil, nil, nil)
	expected, err := s.GetChunkSources(t.Context(), &pb.GetChunkSourcesRequest{Version: heldVersion, PeersOnly: true})
	require.NoError(t, err)
	require.NotEmpty(t, expected.GetPeers())

	assignment := &pb.Assignment{}
	for _, version := range append([]uint64{unknownVersion}, slices.Repeat([]uint64{heldVersion}, 100_000)...) {
		assignment.Entries = append(assignment.Entries, &pb.AssignmentEntry{Download: &pb.DownloadOrder{Parts: []*pb.JoinedPart{{Version: version}}}})
	}
	s.attachPartHolders(assignment)
	getHolders := func(index int) []*pb.RoutingWorker { return assignment.Entries[index].Download.Parts[0].Holders }
	assert.Empty(t, getHolders(0))
	assert.True(t, proto.Equal(&pb.JoinedPart{Holders: expected.GetPeers()}, &pb.JoinedPart{Holders: getHolders(1)}))
	assert.Empty(t, getHolders(100_000))
	assert.Less(t, proto.Size(assignment), httpserver.MaxMessageBytes)
}
