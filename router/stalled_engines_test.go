package router_test

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/router"
)

func TestThirdEngineAnswersAfterTwoStallOrBreak(t *testing.T) {
	testenv.ExpectFailure(t, "the third replica has not completed the answer")
	stall, breakage := fakecluster.Fault{BreakAfter: 50000, Stall: true}, fakecluster.Fault{BreakAfter: 50000}
	for name, faults := range map[string][3]fakecluster.Fault{"stalled answers": {stall, stall}, "stalled and broken": {stall, breakage}} {
		t.Run(name, func(t *testing.T) {
			r := startRouter(t, map[string]string{"max_query_duration": "8s"}, router.Config{})
			// The order of the replicas is random, so the faults follow the order of the reads. A hedge
			// of the first read must not be won by the healthy worker, so that one has a delay.
			faults[2].Delay = 2 * time.Second
			var mutex sync.Mutex
			var readWorkers []string
			r.cluster.SetFaults(func(worker *fakecluster.Worker, _ uint64) fakecluster.Fault {
				mutex.Lock()
				defer mutex.Unlock()
				if !slices.Contains(readWorkers, worker.Name) {
					readWorkers = append(readWorkers, worker.Name)
				}
				return faults[slices.Index(readWorkers, worker.Name)]
			})
			answer, err := r.runEngine(false)
			require.NoError(t, err, "the third replica has not completed the answer")
			require.True(t, bytes.Equal(expectedEngineAnswer, answer), "the answer is wrong")
		})
	}
}
