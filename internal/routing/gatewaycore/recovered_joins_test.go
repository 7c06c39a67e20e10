package gatewaycore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestWholeCopyDoesNotPassToTheWorkerThatInheritsAnID(t *testing.T) {
	for name, join := range map[string]*pb.Join{
		"tested copy":    {Version: 1, Workers: []uint32{1}},
		"confirmed copy": {Version: 1, Holders: []uint32{1}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newServingHarness(buildFleet(t, 3, 1))
			sendJoin := func(join *pb.Join) {
				h.Receive(&pb.GatewayUpdate{Update: &pb.GatewayUpdate_Joins{Joins: &pb.JoinList{Joins: []*pb.Join{join}}}}, h.now)
			}
			listComplete := func() (names []string) {
				complete, _ := h.Selector().ListJoiners(1)
				for _, worker := range complete {
					names = append(names, worker.Name)
				}
				return names
			}
			formerWorker := h.Snapshot().Worker(1)
			sendJoin(join)
			if len(join.GetHolders()) == 0 {
				h.Selector().RecordJoinedCopy(1, formerWorker)
			}
			require.Equal(t, []string{"worker-1"}, listComplete())

			h.adoptRecovery(t, 1, nil)
			require.Empty(t, listComplete(), "before the list of the new epoch")
			sendJoin(&pb.Join{Version: 1, Workers: []uint32{1}})
			require.Empty(t, listComplete(), "after the list of the new epoch")
			h.Selector().RecordJoinedCopy(1, formerWorker)
			require.Empty(t, listComplete(), "after a test read that began before the recovery")
			h.Selector().RecordJoinedCopy(1, h.Snapshot().Worker(1))
			require.Equal(t, []string{"new"}, listComplete())
		})
	}
}
