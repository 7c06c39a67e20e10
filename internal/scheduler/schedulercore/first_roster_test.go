package schedulercore_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeasesOutlastAnArchiveOutageThatFollowsTheFirstRegistrations(t *testing.T) {
	// The delay selects the time between the registrations and the next periodic barrier.
	for delay := time.Duration(0); delay < 2*time.Second; delay += 500 * time.Millisecond {
		h := newHarness(t, 0)
		h.runFor(delay)
		for index := range 4 {
			h.workers = append(h.workers, &scriptedWorker{name: fmt.Sprint("worker-", index), session: 1})
			h.openWorkerStream(index)
		}
		state := h.machine.State()
		h.repeatUntil(time.Minute, (*harness).runStep, func() bool { return !state.WorkerByName("worker-3").IsZero() })
		h.runFor(state.Settings().HeartbeatInterval / 4)
		h.archiveErr = errors.New("connection refused")
		h.reportFromGateway(0)
		h.runFor(time.Minute)
		require.True(t, h.isLeaseRenewed(), "after a delay of %s", delay)
	}
}
