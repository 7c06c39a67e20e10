package planner_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestJoinRepeatsAnOperatorOnceTheOthersAreDead(t *testing.T) {
	for _, operatorCount := range []int{1, 2} {
		t.Run(fmt.Sprint(operatorCount, " operators"), func(t *testing.T) {
			h, version := newEngineHarness(t)
			others := slices.Collect(h.Workers())
			for index := range 8 {
				name := fmt.Sprint("remaining-", index)
				spec := &pb.WorkerSpec{Address: name + ":1", Capacity: 100 * chunkSize, DownloadBudget: 1000, UploadLimit: 1000, FeatureLevel: nodeprotocol.FeatureLevel}
				registration := &pb.Registration{Name: name, Operator: fmt.Sprint("remaining-", index%operatorCount), Session: 1, Spec: spec}
				h.RunCycle(&pb.Operation{Kind: placement.OpRegisterWorker, Registration: registration})
				h.Connect(h.WorkerByName(name))
			}
			for _, worker := range others {
				h.SetLiveness(worker, placement.Dead)
			}
			require.True(t, version.HasParts())
			h.runCycles(400)
			require.False(t, version.HasParts(), "the parts remain")
			require.Len(t, listWorkers(version, placement.Listed), version.Floor())
		})
	}
}
