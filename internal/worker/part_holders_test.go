package worker

import (
	"testing"

	"github.com/stretchr/testify/assert"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestJoinNeedsNoSchedulerAfterItsFirstRange(t *testing.T) {
	const version, partCount = 11, 8
	f := newFixture(t)
	data := f.addObject(version, 400_000)
	f.addParts(version, data, partCount)
	holder := f.createWorker("holder").startProcess()
	for index := range uint64(partCount) {
		holder.placeReplica(version + 1 + index)
	}
	f.takeRequests()

	joiner := f.createWorker("joiner")
	joiner.config.DownloadBudget = 100_000
	joiner.startProcess().setState(version, stateAssigned)
	joiner.waitForReport(func(report *pb.WorkerReport) bool {
		return len(report.GetProgress()) > 0 && report.GetProgress()[0].GetReceived() > 50_000
	})
	f.scheduler.commitChange(func() { f.scheduler.refusesLookups = true })
	joiner.waitUntilComplete(version)
	joiner.requireServes(version, data)
	assert.Empty(t, f.takeRequests(), "requests to the origin")
}
