package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// If the schedulers stop after that commit, engine queries have no copy to wait for.
func TestCommitThatPublishesPartsAssignsTheirJoin(t *testing.T) {
	_, version := newEngineHarness(t)
	require.NotEmpty(t, listWorkers(version, placement.Assigned), "no worker is joining")
}
