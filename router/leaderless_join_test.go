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
