package queryserver_test

import (
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/worker/queryserver"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestScanAboveItsCPUTimeIsDeclined(t *testing.T) {
	f := newFixture(t, queryserver.Config{GetCaller: getScanCaller}, packIndexedRows(t, 1))
	f.SetMaxScanCPUTime(time.Nanosecond)
	recorder := httptest.NewRecorder()
	f.ServeHTTP(recorder, newScanRequest(t.Context(), "gateway a", newScanFilter(), 1<<20, 1))
	assert.Contains(t, recorder.Body.String(), "it has used 1ns of CPU time")
	_, outcomes := f.runScans(t, newScanRequest(t.Context(), "gateway a", newScanFilter(), 1<<20, 1))
	assert.Equal(t, pb.ScanOutcome_SCAN_OUTCOME_DECLINED, outcomes[0])
	assert.False(t, f.HasScanMemory())

	f.SetMaxScanCPUTime(time.Hour)
	_, outcomes = f.runScans(t, newScanRequest(t.Context(), "gateway a", newScanFilter(), 1<<20, 1))
	assert.Equal(t, pb.ScanOutcome_SCAN_OUTCOME_ROWS, outcomes[0], "the copy must not count as corrupt")
}

func TestOneScanOvertakesTheQueueOfAnotherGateway(t *testing.T) {
	const greedyScanCount = 20
	indexed := packIndexedRows(t, 1)
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, queryserver.Config{GetCaller: getScanCaller}, indexed)
		rowReader := f.UseOneRowReader()
		var requests sync.WaitGroup
		occupyRowReader := func() (release chan struct{}) {
			release = make(chan struct{})
			requests.Go(func() {
				assert.NoError(t, rowReader.RunInTurn(t.Context(), "test", true, func() error { <-release; return nil }))
			})
			synctest.Wait()
			return release
		}
		startScan := func(caller string, answerCount *atomic.Int64) {
			requests.Go(func() {
				_, outcomes := f.runScans(t, newScanRequest(t.Context(), caller, newScanFilter(), 1<<20, 1))
				assert.Equal(t, pb.ScanOutcome_SCAN_OUTCOME_ROWS, outcomes[0])
				answerCount.Add(1)
			})
			synctest.Wait()
		}
		var greedyCount, otherCount atomic.Int64
		beforeScans := occupyRowReader()
		for range greedyScanCount {
			startScan("gateway greedy", &greedyCount)
		}
		startScan("gateway other", &otherCount)
		afterOneTurnEach := occupyRowReader()
		require.Zero(t, greedyCount.Load()+otherCount.Load())

		close(beforeScans)
		synctest.Wait()
		assert.Equal(t, []int64{1, 1}, []int64{greedyCount.Load(), otherCount.Load()})
		close(afterOneTurnEach)
		requests.Wait()
		assert.EqualValues(t, greedyScanCount, greedyCount.Load())
	})
}
