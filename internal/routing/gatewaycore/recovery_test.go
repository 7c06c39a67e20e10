package gatewaycore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
)

// The reads share one selector, so all but the first few find the retry budget empty.
func TestWaitingReadReachesAReturningWorkerWithinOneBackoff(t *testing.T) {
	const readCount = 1000
	maxBackoff := heartbeatInterval * 3 / 4
	fleet := buildFleet(t, 3, 1)
	selector := gatewaycore.NewSelector(fleet, "")
	for seed := range uint64(readCount) {
		returnsAt := time.Duration(seed+1) * 3 * heartbeatInterval / readCount
		read := startRead(selector, fleet, seed, 0)
		read.runToEnd(func(attempt recordedAttempt) reply {
			if attempt.worker.ID == 2 && read.now >= returnsAt {
				return reply{}
			}
			return reply{outcome: gatewaycore.Unreachable}
		})
		require.NoError(t, read.err, "return at %s", returnsAt)
		require.GreaterOrEqual(t, read.now, returnsAt)
		require.LessOrEqual(t, read.now-returnsAt, maxBackoff, "return at %s", returnsAt)
	}
}
