package worker

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestJoinNeedsNoSchedulerAfterItsOrder(t *testing.T) {
	const version, partCount = 11, 8
	f := newFixture(t)
	data := f.addObject(version, 400_000)
	f.addParts(version, data, partCount)
	holder := f.createWorker("holder").startProcess()
	for index := range uint64(partCount) {
		holder.placeReplica(version + 1 + index)
	}
	f.takeRequests()
	sources, err := f.scheduler.GetChunkSources(t.Context(), &pb.GetChunkSourcesRequest{Version: version + 1})
	require.NoError(t, err)
	f.scheduler.commitChange(func() {
		for _, part := range f.scheduler.orders[version].Parts {
			part.Holders = sources.GetPeers()
		}
		f.scheduler.refusesLookups = true
	})

	joiner := f.createWorker("joiner").startProcess()
	joiner.setState(version, stateAssigned)
	joiner.waitUntilComplete(version)
	joiner.requireServes(version, data)
	assert.Empty(t, f.takeRequests(), "requests to the origin")
}
