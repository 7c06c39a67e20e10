package router_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/router"
)

// The query cannot restart, like one that has sent an earlier chunk's answer.
func TestStartedEngineQueryOutlastsAFailedEngineAndACorrection(t *testing.T) {
	r, query, chunk := pinParts(t)
	var isBroken atomic.Bool
	completeCount := startJoin(r, func(index int) (fault fakecluster.Fault) {
		if index == 0 && isBroken.Load() {
			fault.Status = http.StatusBadGateway
		}
		return fault
	})
	completeCount.Store(2)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	require.NoError(t, query.AwaitWholeCopies(ctx, query.Snapshot().Chunks(fakecluster.Dataset, partsStart, partsEnd)))
	isBroken.Store(true)
	r.cluster.ReplaceJoiningChunk(wholeVersion, 1, 2)
	r.pinNewest()
	// The third holder could still join the parts, which are retained.
	time.AfterFunc(10*time.Second, func() { completeCount.Store(3) })
	_, err := readWholeAnswer(query.OpenEngine(ctx, chunk, partsStart, partsEnd, router.EngineRequest{}))
	require.NoError(t, err)
}

// The schedulers name no joiner of a replaced version, so only a snapshot announces the further copy.
func TestQueryOfSeveralChunksOutlastsTheLossOfALaterOnesSpareCopy(t *testing.T) {
	for name, request := range map[string]router.EngineRequest{"agreement": {}, "no agreement": {SkipAgreement: true}} {
		t.Run(name, func(t *testing.T) {
			r, query, chunk := pinParts(t)
			var isBroken atomic.Bool
			completeCount := startJoin(r, func(index int) (fault fakecluster.Fault) {
				if isBroken.Load() && (index == 0 || index == 1 && request.SkipAgreement) {
					fault.BreakAfter = 3
				}
				return fault
			})
			completeCount.Store(2)
			ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
			defer cancel()
			require.NoError(t, query.AwaitEngines(ctx, query.Snapshot().Chunks(fakecluster.Dataset, 0, partsEnd), request))
			isBroken.Store(true)
			r.cluster.ReplaceJoiningChunk(wholeVersion, 1, 2)
			r.cluster.AnnounceJoin(wholeVersion)
			r.pinNewest()
			result := make(chan error, 1)
			go func() {
				_, err := readWholeAnswer(query.OpenEngine(ctx, chunk, partsStart, partsEnd, request))
				result <- err
			}()
			select {
			case err := <-result:
				require.FailNow(t, "the query has ended without the third copy", "%v", err)
			case <-time.After(2 * time.Second):
			}
			completeCount.Store(3)
			r.cluster.AddRetiredCopy(wholeVersion, 3)
			require.NoError(t, <-result)
		})
	}
}
