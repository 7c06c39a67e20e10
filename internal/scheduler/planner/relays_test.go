package planner_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (h *harness) setRelays(workers []placement.Worker, names ...string) {
	for _, worker := range workers {
		operation := h.NewOperation(placement.OpSetRoute, placement.Version{}, worker)
		operation.Route = &pb.WorkerRoute{Reason: "behind NAT"}
		for _, name := range names {
			operation.Route.Relays = append(operation.Route.Relays, &pb.Relay{Name: name, Address: name + ":1"})
		}
		h.RunCycle(operation)
	}
}

func countChunksWithin(versions []placement.Version, workers []placement.Worker) (count int) {
	for _, version := range versions {
		if !slices.ContainsFunc(listWorkers(version, placement.Listed), func(holder placement.Worker) bool { return !slices.Contains(workers, holder) }) {
			count++
		}
	}
	return count
}

func TestNoRelayCarriesEveryReplicaOfANewChunk(t *testing.T) {
	for name, otherRelays := range map[string][]string{"the others are direct": nil, "the others have other relays": {"c", "d"}} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			faster, others := h.addCurrentWorkers(8, "", 100*chunkSize, 130), h.addCurrentWorkers(4, "", 100*chunkSize, 100)
			h.setRelays(faster, "a", "b")
			if otherRelays != nil {
				h.setRelays(others, otherRelays...)
			}
			var versions []placement.Version
			for _, chunk := range h.newChunks(0, 20) {
				change := h.Put(chunk)
				versions = append(versions, change.Adds()[0])
				h.runUntilVisible(100, change)
			}
			assert.Zero(t, countChunksWithin(versions, faster))
			assert.Zero(t, countChunksWithin(versions, others))
		})
	}
}

func TestBalanceFillsRelayedJoinersAndLeavesEachChunkAnotherPath(t *testing.T) {
	h := newHarness(t)
	versions := h.addChunks(60, h.addCurrentWorkers(6, "", 60*chunkSize, 500))
	joiners := h.addCurrentWorkers(6, "", 110*chunkSize, 500)
	h.setRelays(joiners, "a", "b")
	h.runCycles(2000)
	for _, joiner := range joiners {
		assert.GreaterOrEqual(t, joiner.VersionCount(), 10)
	}
	assert.Zero(t, countChunksWithin(versions, joiners))
}
