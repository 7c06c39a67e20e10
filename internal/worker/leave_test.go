package worker

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/worker/workercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestLeaveEndsWhenTheSchedulersCountNoReplica(t *testing.T) {
	for name, test := range map[string]struct {
		record                    *pb.WorkerStatus
		entryCount, deletionCount int
		isExpectedToEnd           bool
	}{
		"unreachable":                {&pb.WorkerStatus{Liveness: pb.Liveness_LIVENESS_DEAD}, 0, 0, true},
		"unreachable with a replica": {&pb.WorkerStatus{Liveness: pb.Liveness_LIVENESS_DEAD}, 1, 0, false},
		"before its inventory":       {&pb.WorkerStatus{Liveness: pb.Liveness_LIVENESS_ALIVE}, 0, 0, false},
		"read-only":                  {&pb.WorkerStatus{Reconciled: true, QuarantineReason: "disk"}, 2, 2, true},
		"read-only with a replica":   {&pb.WorkerStatus{Reconciled: true, QuarantineReason: "disk"}, 2, 1, false},
		"deleting":                   {&pb.WorkerStatus{Reconciled: true}, 2, 2, false},
	} {
		test.record.Draining, test.record.DrainIsVoluntary = true, true
		status := workercore.Status{Worker: test.record, InContact: true, Leaving: true, EntryCount: test.entryCount, DeletionCount: test.deletionCount}
		assert.Equal(t, test.isExpectedToEnd, isDrained(status), name)
	}
}

func TestUnreachableWorkerGuessesItsAddressAgain(t *testing.T) {
	w := newFixture(t).createWorker("worker")
	w.config.guessAddress = func(context.Context) string { return "192.0.2.1:7401" }
	w.startProcess().waitForStatus(func(status *Status) bool { return status.Problem == "" })
	w.scheduler.commitChange(func() { w.scheduler.probeError = "no route to host" })
	w.waitUntil(func() bool { return w.scheduler.copyRecord(w.name).spec.Address == "192.0.2.1:7401" })

	_, err := w.control.SetLimits(t.Context(), LimitChanges{Capacity: new(int64(5e6))})
	assert.NoError(t, err)
	w.waitUntil(func() bool { return w.scheduler.copyRecord(w.name).spec.Capacity == 5e6 })
	assert.Equal(t, "192.0.2.1:7401", w.scheduler.copyRecord(w.name).spec.Address)
}

func TestErrorPagesCountAgainstTheBudget(t *testing.T) {
	const budget, pageSize = 40_000, 4000
	f := newFixture(t)
	var sentBytes atomic.Int64
	f.interceptOrigin(func(writer http.ResponseWriter, _ *http.Request) bool {
		sentBytes.Add(pageSize)
		http.Error(writer, strings.Repeat("x", pageSize), http.StatusServiceUnavailable)
		return true
	})
	w := f.createWorker("worker")
	w.config.DownloadBudget = budget
	w.startProcess()
	startedAt := time.Now()
	for version := uint64(1); version <= 30; version++ {
		f.addObject(version, pageSize/2)
		w.setState(version, pb.ReplicaState_REPLICA_STATE_ASSIGNED)
	}
	w.waitUntil(func() bool { return sentBytes.Load() >= 2*budget })
	assert.Greater(t, time.Since(startedAt), 1500*time.Millisecond)
}
