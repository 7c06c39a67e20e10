package router_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/router"
)

// startJoin announces three joiners, of which only the first completeCount have their copies. No snapshot ever lists them.
func startJoin(r *testRouter, chooseFault func(workerIndex int) fakecluster.Fault) (completeCount *atomic.Int64) {
	completeCount = &atomic.Int64{}
	r.cluster.SetFaults(func(worker *fakecluster.Worker, _ uint64) fakecluster.Fault {
		index := int(worker.Name[len(worker.Name)-1] - '1')
		if index >= int(completeCount.Load()) {
			return fakecluster.Fault{Status: workerapi.StatusNotHeld}
		}
		return chooseFault(index)
	})
	r.cluster.AnnounceJoin(wholeVersion, 1, 2, 3)
	return completeCount
}

func TestEngineQueryNeedsOnlyTheWholeCopiesOfItsAgreement(t *testing.T) {
	for operatorCount, request := range map[int64]router.EngineRequest{1: {SkipAgreement: true}, 2: {}} {
		t.Run(fmt.Sprint(operatorCount), func(t *testing.T) {
			r, query, chunk := pinParts(t)
			completeCount := startJoin(r, func(int) fakecluster.Fault { return fakecluster.Fault{} })
			completeCount.Store(operatorCount - 1)
			ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
			defer cancel()
			_, err := query.OpenEngine(ctx, chunk, partsStart, partsEnd, request)
			require.ErrorIs(t, err, context.DeadlineExceeded)

			completeCount.Store(operatorCount)
			ctx, cancel = context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			answer, err := readWholeAnswer(query.OpenEngine(ctx, chunk, partsStart, partsEnd, request))
			require.NoError(t, err)
			assert.Equal(t, fmt.Sprintln(wholeVersion, partsStart, partsEnd, ""), answer)
		})
	}
}

func TestEngineQueryAwaitsTheNextJoinerIfOneOfTheFirstFails(t *testing.T) {
	for operatorCount, request := range map[int64]router.EngineRequest{1: {SkipAgreement: true}, 2: {}} {
		t.Run(fmt.Sprint(operatorCount), func(t *testing.T) {
			r, query, chunk := pinParts(t)
			var hasFailed atomic.Bool
			completeCount := startJoin(r, func(index int) (fault fakecluster.Fault) {
				if index == 0 && hasFailed.Load() {
					fault.Status = workerapi.StatusNotHeld
				}
				return fault
			})
			completeCount.Store(operatorCount)
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			require.NoError(t, query.AwaitEngines(ctx, query.Snapshot().Chunks(fakecluster.Dataset, partsStart, partsEnd), request))
			hasFailed.Store(true)
			time.AfterFunc(time.Second, func() { completeCount.Add(1) })
			answer, err := readWholeAnswer(query.OpenEngine(ctx, chunk, partsStart, partsEnd, request))
			require.NoError(t, err)
			assert.Equal(t, fmt.Sprintln(wholeVersion, partsStart, partsEnd, ""), answer)
		})
	}
}

func TestEngineQueryOutlastsAnyNumberOfCancelledJoins(t *testing.T) {
	r, query, _ := pinParts(t)
	runCount := 0
	require.NoError(t, query.RunWithRestart(t.Context(), func(query *router.Query) error {
		if runCount++; runCount < 8 {
			r.cluster.DeleteChunks(partsStart, partsEnd)
			r.cluster.PutChunkInParts(partsStart, 13000, partsEnd)
		} else if runCount == 8 {
			r.cluster.PutChunks(partsStart, partsEnd)
		}
		r.pinNewest()
		_, err := readWholeAnswer(query.OpenEngine(t.Context(), query.Snapshot().Lookup(fakecluster.Dataset, partsStart), partsStart, partsEnd, router.EngineRequest{}))
		return err
	}))
}

func TestCorrectionDoesNotRestartComputingEngines(t *testing.T) {
	for name, test := range map[string]struct {
		request      router.EngineRequest
		failedWorker string
	}{
		"agreement": {}, "no agreement": {request: router.EngineRequest{SkipAgreement: true}}, "third operator fails": {failedWorker: "worker-3"},
	} {
		t.Run(name, func(t *testing.T) {
			r := startRouter(t, map[string]string{"heartbeat_interval": "200ms"}, router.Config{})
			query, _ := r.pinNewest()
			chunk := query.Snapshot().Lookup(fakecluster.Dataset, 0)
			// Every replica has been asked after 1.8 s.
			r.cluster.SetFaults(func(worker *fakecluster.Worker, _ uint64) fakecluster.Fault {
				if worker.Name == test.failedWorker {
					return fakecluster.Fault{Status: workerapi.StatusNotHeld}
				}
				return fakecluster.Fault{Delay: 3 * time.Second}
			})
			r.cluster.PutChunks(chunk.Start, chunk.End)
			var answer string
			require.NoError(t, query.RunWithRestart(t.Context(), func(query *router.Query) (err error) {
				answer, err = readWholeAnswer(query.OpenEngine(t.Context(), query.Snapshot().Lookup(fakecluster.Dataset, 0), 0, 1, test.request))
				return err
			}))
			assert.True(t, strings.HasPrefix(answer, fmt.Sprint(chunk.Version, " ")), answer)
		})
	}
}

func TestReadOfFailingWholeCopiesContinuesOnRetiredParts(t *testing.T) {
	for name, isOpenedFirst := range map[string]bool{"at its start": false, "within its answer": true} {
		t.Run(name, func(t *testing.T) {
			r, query, chunk := pinParts(t)
			r.cluster.JoinParts(wholeVersion)
			if newest, _ := r.pinNewest(); !isOpenedFirst {
				query, chunk = newest, newest.Snapshot().Lookup(fakecluster.Dataset, partsStart)
			}
			setWholeFault := func(wholeFault fakecluster.Fault) {
				r.cluster.SetFaults(func(_ *fakecluster.Worker, version uint64) (fault fakecluster.Fault) {
					if version == wholeVersion {
						fault = wholeFault
					}
					return fault
				})
			}
			failure := fakecluster.Fault{Status: http.StatusInternalServerError}
			if setWholeFault(failure); isOpenedFirst {
				setWholeFault(fakecluster.Fault{BreakAfter: 100_000})
			}
			reader, err := query.OpenRows(t.Context(), chunk, 10007, partsEnd)
			setWholeFault(failure)
			answer, err := readWholeAnswer(reader, err)
			require.NoError(t, err)
			assert.True(t, string(fakecluster.FormatRows(wholeVersion, 10007, partsEnd)) == answer)
		})
	}
}

func TestEngineQueryRestartsIfTheCopiesOfAReplacedVersionCannotAgree(t *testing.T) {
	r, query, _ := pinParts(t)
	r.cluster.SetFaults(func(worker *fakecluster.Worker, version uint64) (fault fakecluster.Fault) {
		if version == wholeVersion && worker == r.cluster.Workers[0] {
			fault.Alter = func(data []byte) []byte { return append(data, '!') }
		}
		return fault
	})
	r.cluster.ReplaceJoiningChunk(wholeVersion, 1, 2)
	r.pinNewest()
	var answer string
	require.NoError(t, query.RunWithRestart(t.Context(), func(query *router.Query) (err error) {
		answer, err = readWholeAnswer(query.OpenEngine(t.Context(), query.Snapshot().Lookup(fakecluster.Dataset, partsStart), partsStart, partsEnd, router.EngineRequest{}))
		return err
	}))
	assert.Equal(t, fmt.Sprintln(r.cluster.Snapshot().LastVersion(), partsStart, partsEnd, ""), answer)
}
