package placement_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
)

func TestReplicaAboveTheFloorLeavesNoSpareCapacity(t *testing.T) {
	f := placementtest.New(t, nil)
	workers := f.AddWorkers(4, 100)
	version := f.AddVisible(0, 10, 10, workers[:3]...)
	f.Place(version, workers[3])
	assert.Len(t, slices.Collect(version.Replicas()), 4)
	assert.Equal(t, 4, cap(slices.Collect(version.Replicas())))
}
