package submission

import (
	"testing"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	"github.com/fathom-archive/chunksched/internal/scheduler/process/processtest"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestAdmissionRefusesOnlyANewChangeOfAFullQueue(t *testing.T) {
	f := placementtest.New(t, nil)
	caller := pki.Identity{Role: pki.RoleAdmin, Name: "publisher"}
	newAppend := func(key int64) *pb.ChangeRequest {
		return &pb.ChangeRequest{Dataset: placementtest.DatasetName, Add: []*pb.ChunkSpec{f.NewChunk(key, key+1, 100)}}
	}
	var pending *pb.ChangeRequest
	for key := int64(0); f.Catalog().CheckPendingLimits(caller.Name, 0) == nil; key++ {
		pending = newAppend(key)
		// Fixture.Submit checks the whole state each time.
		require.NoError(t, f.Apply(f.Term, placementtest.NewSubmitCommand(t, f.State, pending)).Err)
	}
	leader := &Submitter{driver: driver.New(processtest.New(t), schedulercore.Config{}, schedulercore.NewMachine(f.State), nil)}
	requests := []*pb.ChangeRequest{pending, newAppend(1 << 40)}
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(leader.checkAdmission(caller, requests)))
	require.NoError(t, leader.checkAdmission(caller, requests[:1]), "a repetition")
	require.NoError(t, leader.checkAdmission(pki.Identity{Role: pki.RoleAdmin, Name: "other"}, requests))
}
