package worker

import (
	"testing"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestWorkerRequestsOnlyResolvedURLs(t *testing.T) {
	for _, code := range []connect.Code{connect.CodeFailedPrecondition, connect.CodeUnavailable} {
		t.Run(code.String(), func(t *testing.T) {
			f := newFixture(t)
			f.addObject(1, 1000)
			f.scheduler.commitChange(func() { f.scheduler.sourcesError = connect.NewError(code, "no URL") })
			w := f.createWorker("alpha").startProcess()
			w.setState(1, stateAssigned)
			w.waitForReport(func(report *pb.WorkerReport) bool {
				return len(report.Complete) > 0 || len(report.Progress) > 0 && report.Progress[0].Error != ""
			})
			require.Empty(t, f.takeRequestedPaths())

			f.scheduler.commitChange(func() { f.scheduler.sourcesError = nil })
			w.waitUntilComplete(1)
		})
	}
}

func TestRepairFromAPeerNeedsNoResolvedURL(t *testing.T) {
	holder, data := startWithReplica(t)
	holder.scheduler.commitChange(func() { holder.scheduler.sourcesError = connect.NewError(connect.CodeFailedPrecondition, "no URL") })
	w := holder.createWorker("beta").startProcess()
	w.placeReplica(1)
	w.requireServes(1, data)
}
