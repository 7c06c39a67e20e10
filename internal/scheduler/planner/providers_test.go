package planner_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// setProvider restarts the workers with the label.
func (h *harness) setProvider(provider string, workers ...placement.Worker) {
	for _, worker := range workers {
		registration := &pb.Registration{
			Name: worker.Name(), Operator: worker.Operator(), Session: h.Number(), Spec: proto.CloneOf(worker.Spec()),
		}
		registration.Spec.Provider = provider
		h.RunCycle(&pb.Operation{Kind: placement.OpRegisterWorker, Registration: registration})
		h.Connect(worker)
	}
}

// countConfinedChunks counts the versions whose listed replicas are all at the provider "large".
func countConfinedChunks(versions []placement.Version) (count int) {
	for _, version := range versions {
		isElsewhere := func(worker placement.Worker) bool { return worker.Spec().GetProvider() != "large" }
		if !slices.ContainsFunc(listWorkers(version, placement.Listed), isElsewhere) {
			count++
		}
	}
	return count
}

func TestChangesAndRepairsAvoidTheProviderOfAllOtherReplicas(t *testing.T) {
	for _, otherProvider := range []string{"small", ""} {
		t.Run(fmt.Sprintf("%q", otherProvider), func(t *testing.T) {
			h := newHarness(t)
			h.SetSetting("pause_rebalance", "true")
			// The workers of the large provider are faster, so they would otherwise get every replica.
			h.setProvider("large", h.addCurrentWorkers(8, "", 100*chunkSize, 200)...)
			others := h.addCurrentWorkers(6, "", 100*chunkSize, 120)
			h.setProvider(otherProvider, others...)
			var versions []placement.Version
			for _, chunk := range h.newChunks(0, 12) {
				change := h.Put(chunk)
				versions = append(versions, change.Adds()...)
				h.runUntilVisible(20, change)
			}
			assert.Zero(t, countConfinedChunks(versions))
			h.SetLiveness(others[0], placement.Dead)
			h.SetLiveness(others[1], placement.Dead)
			h.runCycles(100)
			assert.Zero(t, countBelowFloor(versions))
			assert.Zero(t, countConfinedChunks(versions))
		})
	}
}

func TestFleetThatGetsProvidersConvergesAndThenMovesNothing(t *testing.T) {
	h := newHarness(t)
	workers := h.addCurrentWorkers(12, "", 40*chunkSize, 100)
	versions := h.addChunks(40, workers)
	// The small provider ends far above the band, and balance must not undo that.
	h.setProvider("large", workers[:10]...)
	h.setProvider("small", workers[10:]...)
	h.runCycles(1000)
	assert.Zero(t, countConfinedChunks(versions))
	moveCount := h.assignedCount[pb.Reason_REASON_BALANCE]
	h.runCycles(300)
	assert.Equal(t, moveCount, h.assignedCount[pb.Reason_REASON_BALANCE])
	assert.NoError(t, h.planner.CheckSettled())
}

func TestFullProviderBlocksNoChange(t *testing.T) {
	h := newHarness(t)
	h.setProvider("large", h.addCurrentWorkers(4, "", 40*chunkSize, 100)...)
	h.setProvider("small", h.addCurrentWorkers(1, "", 2*chunkSize, 100)...)
	change := h.Put(h.newChunks(0, 6)...)
	versions := change.Adds()
	h.runUntilVisible(100, change)
	h.runCycles(100)
	assert.Equal(t, 4, countConfinedChunks(versions))
}

func TestSitesPrecedeProviders(t *testing.T) {
	h := newHarness(t)
	workers := h.addSites(4, 4, 4)
	// Only the first site has a second provider.
	h.setProvider("small", workers[:2]...)
	h.setProvider("large", workers[2:]...)
	var versions []placement.Version
	for _, chunk := range h.newChunks(0, 10) {
		change := h.Put(chunk)
		versions = append(versions, change.Adds()...)
		h.runUntilVisible(30, change)
		assert.Equal(t, []string{"a", "b", "c"}, listSites(versions[len(versions)-1]))
	}
	h.runCycles(500)
	assert.Zero(t, countConfinedChunks(versions))
	for _, version := range versions {
		assert.Equal(t, []string{"a", "b", "c"}, listSites(version))
	}
}
