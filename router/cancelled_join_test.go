package router_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/router"
)

// The query cannot restart, like one that has sent an earlier chunk's answer.
func TestStartedEngineQueryOutlastsAFailedEngineAndACorrection(t *testing.T) {
	testenv.ExpectFailure(t, "no two operators agree")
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
