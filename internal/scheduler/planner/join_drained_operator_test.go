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

func TestJoinEndsOnceTheOtherOperatorsAreDrained(t *testing.T) {
	h, version := newEngineHarness(t)
	others := slices.Collect(h.Workers())
	for index := range 8 {
		name := fmt.Sprint("remaining-", index)
		spec := &pb.WorkerSpec{Address: name + ":1", Capacity: 100 * chunkSize, DownloadBudget: 1000, UploadLimit: 1000, FeatureLevel: nodeprotocol.FeatureLevel}
		registration := &pb.Registration{Name: name, Operator: fmt.Sprint("remaining-", index%2), Session: 1, Spec: spec}
		h.RunCycle(&pb.Operation{Kind: placement.OpRegisterWorker, Registration: registration})
		h.Connect(h.WorkerByName(name))
	}
	for _, worker := range others {
		h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, worker))
	}
	for _, worker := range listWorkers(version, placement.Assigned) {
		h.RunCycle(h.NewOperation(placement.OpCancel, version, worker))
	}
	h.retrying = []placement.Version{version}
	h.runUntil(600, func() bool {
		return !slices.ContainsFunc(others, func(worker placement.Worker) bool { return len(slices.Collect(worker.Versions())) > 0 })
	})
	require.True(t, version.HasParts())
	h.retrying = nil
	h.runUntil(600, func() bool { return !version.HasParts() })
	require.GreaterOrEqual(t, version.CountEligible(placement.Listed), version.Floor())
}
