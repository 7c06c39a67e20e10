package planner_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/scheduler/state"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// reportReachableWorkers sends the report of a gateway at site that reads version, and that only reachable serve.
func (h *harness) reportReachableWorkers(site string, version *state.Version, reachable ...*state.Worker) {
	report := &pb.GatewayReport{Name: "gateway", Site: site, UnservedVersions: []uint64{version.ID}, ServingWorkers: &pb.ServingWorkers{}}
	for worker := range h.Workers() {
		if !slices.Contains(reachable, worker) {
			report.ProbeRequests = append(report.ProbeRequests, worker.ID)
			continue
		}
		report.ServingWorkers.Workers = append(report.ServingWorkers.Workers, worker.ID)
		if slices.Contains(listWorkers(version, state.Listed), worker) {
			report.UnservedVersions = nil
		}
	}
	h.planner.ObserveReads(report, h.now)
}

func TestSitesWithoutWorkersGetTheirOwnExtraReplicas(t *testing.T) {
	h := newHarness(t)
	h.partitionedSites = map[string]bool{"east": true, "west": true}
	workers := h.addCurrentWorkers(9, "", 40*chunkSize, 100)
	version := h.AddVisible(0, 10, chunkSize, workers[:3]...)
	for range 200 {
		h.reportReachableWorkers("east", version, workers[3])
		h.reportReachableWorkers("west", version, workers[4])
		h.reportReachableWorkers("unconfirmed", version, workers[5])
		h.runCycles(1)
	}
	assert.ElementsMatch(t, workers[:5], listWorkers(version, state.Listed))
	assert.Equal(t, map[pb.Reason]int{pb.Reason_REASON_HOT: 2}, h.assignedCount)
	h.partitionedSites = nil
	h.runCycles(200)
	assert.Len(t, version.Replicas, 3)
}
