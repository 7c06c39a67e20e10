package router_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/router"
)

// requireAnswerWithoutLeader serves every part, and a whole copy only at the first worker. No leader assigns a further join.
func requireAnswerWithoutLeader(t *testing.T, joinerIDs ...uint32) {
	r, query, chunk := pinParts(t)
	r.cluster.SetFaults(func(worker *fakecluster.Worker, version uint64) (fault fakecluster.Fault) {
		if version == wholeVersion && worker != r.cluster.Workers[0] {
			fault.Status = workerapi.StatusNotHeld
		}
		return fault
	})
	r.cluster.AnnounceJoin(wholeVersion, joinerIDs...)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := readWholeAnswer(query.OpenEngine(ctx, chunk, partsStart, partsEnd, router.EngineRequest{}))
	require.NoError(t, err, "the query needs a leader")
}

func TestEngineQueryNeedsNoLeaderAfterTwoJoinersFail(t *testing.T) {
	testenv.ExpectFailure(t, "(?s)deadline exceeded.*the query needs a leader")
	requireAnswerWithoutLeader(t, 1, 2, 3)
}

// The publication assigns no join if no usable worker has the space for a whole copy.
func TestEngineQueryNeedsNoLeaderAfterAPublicationWithoutJoiners(t *testing.T) {
	testenv.ExpectFailure(t, "(?s)deadline exceeded.*the query needs a leader")
	requireAnswerWithoutLeader(t)
}

// The router gets neither a heartbeat nor the deletion that has cancelled the join. It must answer, or let the client retry on another gateway.
func TestCutOffGatewayDoesNotWaitForACancelledJoin(t *testing.T) {
	testenv.ExpectFailure(t, "the query waits for a cancelled join")
	r := startRouter(t, map[string]string{"heartbeat_interval": "100ms", "repair_delay": "1s"}, router.Config{})
	r.cluster.PutChunkInParts(partsStart, 13000, partsEnd)
	startJoin(r, func(int) fakecluster.Fault { return fakecluster.Fault{} })
	query, _ := r.pinNewest()
	r.cluster.Silent.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := readWholeAnswer(query.OpenEngine(ctx, query.Snapshot().Lookup(fakecluster.Dataset, partsStart), partsStart, partsEnd, router.EngineRequest{}))
	require.NotErrorIs(t, err, context.DeadlineExceeded, "the query waits for a cancelled join")
}
