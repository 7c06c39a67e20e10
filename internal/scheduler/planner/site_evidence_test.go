package planner_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestFurtherExtraReplicasDoNotAllCrossAFailedLink(t *testing.T) {
	testenv.ExpectFailure(t, "the site reaches no holder")
	h := newHarness(t)
	h.areProbeRequestsConfirmed = true
	h.partitionedSites = map[string]bool{"east": true, "west": true}
	workers := h.addCurrentWorkers(20, "", 40*chunkSize, 100)
	version := h.AddVisible(0, 10, chunkSize, workers[:3]...)
	// East reaches the holders, three other workers and the first extra replica. West reaches the rest.
	eastWorkers := slices.Clone(workers[:6])
	for range 200 {
		holders := listWorkers(version, placement.Listed)
		if len(holders) == 4 {
			eastWorkers = slices.Concat(workers[:6], holders)
		}
		east := &pb.GatewayReport{Name: "east", Site: "east"}
		west := &pb.GatewayReport{Name: "west", Site: "west", UnservedVersions: []uint64{version.ID()}}
		for _, worker := range workers {
			if !slices.Contains(eastWorkers, worker) {
				east.ProbeRequests = append(east.ProbeRequests, worker.ID())
			} else if slices.Contains(holders, worker) {
				west.ProbeRequests = append(west.ProbeRequests, worker.ID())
			}
		}
		h.planner.ObserveReads(east, h.now)
		h.planner.ObserveReads(west, h.now)
		h.runCycles(1)
	}
	isReachable := func(worker placement.Worker) bool { return !slices.Contains(eastWorkers, worker) }
	require.True(t, slices.ContainsFunc(listWorkers(version, placement.Listed), isReachable), "the site reaches no holder")
}

func TestWorkersThatServedASiteBeforeAFaultGetNoExtraReplicas(t *testing.T) {
	testenv.ExpectFailure(t, "the site reaches no holder")
	h := newHarness(t)
	h.areProbeRequestsConfirmed = true
	h.partitionedSites = map[string]bool{"east": true, "west": true}
	workers := h.addCurrentWorkers(20, "", 40*chunkSize, chunkSize)
	version, reachable := h.AddVisible(0, 10, chunkSize, workers[:3]...), workers[11]
	for cycle := range 200 {
		east := &pb.GatewayReport{Name: "east", Site: "east", ServingWorkers: &pb.ServingWorkers{Workers: []uint32{reachable.ID()}}}
		west := &pb.GatewayReport{Name: "west", Site: "west", UnservedVersions: []uint64{version.ID()}}
		if cycle == 1 || cycle == 11 {
			// These lists cover intervals that began before the fault.
			west.ServingWorkers = &pb.ServingWorkers{Workers: []uint32{workers[5].ID(), workers[6].ID(), workers[7].ID()}}
		} else if cycle%10 == 8 && cycle > 40 {
			west.ServingWorkers = east.GetServingWorkers()
		}
		holders := listWorkers(version, placement.Listed)
		for _, worker := range workers {
			if worker == reachable {
				continue
			}
			east.ProbeRequests = append(east.ProbeRequests, worker.ID())
			if slices.Contains(holders, worker) {
				west.ProbeRequests = append(west.ProbeRequests, worker.ID())
			}
		}
		h.planner.ObserveReads(east, h.now)
		h.planner.ObserveReads(west, h.now)
		h.runCycles(1)
	}
	require.True(t, slices.Contains(listWorkers(version, placement.Listed), reachable), "the site reaches no holder")
}
