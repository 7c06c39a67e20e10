package gateway_test

import (
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
)

// correctDuringQuery injects the fault into every read of one version, runs the
// query, and replaces the keys [0, 20) once each replica has been asked for it.
func correctDuringQuery(t *testing.T, version uint64, fault fakecluster.Fault, send func(*testGateway) answer) (answer, *fakecluster.Cluster) {
	cluster := fakecluster.New(t, map[string]string{"heartbeat_interval": "1s"})
	cluster.PutChunks(0, 10, 20)
	g := startGateway(t, cluster)
	var askedWorkers sync.Map
	cluster.SetFaults(func(worker *fakecluster.Worker, requested uint64) fakecluster.Fault {
		if requested != version {
			return fakecluster.Fault{}
		}
		askedWorkers.Store(worker.Name, true)
		return fault
	})
	answers := make(chan answer)
	go func() { answers <- send(g) }()
	for _, worker := range cluster.Workers {
		g.waitUntil(func() bool { _, wasAsked := askedWorkers.Load(worker.Name); return wasAsked })
	}
	cluster.PutChunks(0, 5, 20)
	return <-answers, cluster
}

func TestQueryWithoutBytesRestartsOnTheCorrection(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]fakecluster.Fault{"hung": {Delay: time.Hour}, "overloaded": {Status: workerapi.StatusOverloaded}} {
		for _, to := range []int64{10, 20} {
			t.Run(name+"/"+strconv.FormatInt(to, 10), func(t *testing.T) {
				t.Parallel()
				actual, cluster := correctDuringQuery(t, 1, fault, func(g *testGateway) answer { return g.getRows(0, to) })
				requireBody(t, actual, http.StatusOK, cluster.FormatAnswer(0, to))
				assert.Equal(t, strconv.FormatUint(cluster.Snapshot().Number(), 10), actual.header.Get("Chunksched-Snapshot"))
			})
		}
	}
}

func TestEngineQueryRestartsOnTheCorrection(t *testing.T) {
	t.Parallel()
	send := func(g *testGateway) answer {
		return g.send(http.MethodPost, "/v1/datasets/"+fakecluster.Dataset+"/query?from=0&to=20", strings.NewReader("count"))
	}
	actual, cluster := correctDuringQuery(t, 1, fakecluster.Fault{Status: workerapi.StatusOverloaded}, send)
	requireBody(t, actual, http.StatusOK, send(startGateway(t, cluster)).body)
}

func TestQueryWithBytesNeverRestarts(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, map[string]string{"heartbeat_interval": "1s"})
	cluster.PutChunks(0, 10, 20)
	g := startGateway(t, cluster)
	cluster.SetFaults(func(_ *fakecluster.Worker, version uint64) (fault fakecluster.Fault) {
		if version == 2 {
			fault.Status = workerapi.StatusOverloaded
		}
		return fault
	})
	response, err := g.client.Get(g.url + "/v1/datasets/" + fakecluster.Dataset + "/rows?from=0&to=20") //nolint:noctx // The gateway ends the answer.
	require.NoError(t, err)
	defer response.Body.Close()
	cluster.PutChunks(0, 20)
	body, err := io.ReadAll(response.Body)
	requireAbortInLastRow(t, answer{body: body, err: err}, fakecluster.FormatRows(1, 0, 10))
}
