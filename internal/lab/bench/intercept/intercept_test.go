package intercept_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/bench/intercept"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
)

const rowsTarget = "/v1/versions/7/rows?from=0&to=100"

// startWorker serves a row for every tenth key, which names the version and the caller.
func startWorker(t *testing.T, cluster *pkitest.Cluster) (identity pki.Identity, address string) {
	credentials := cluster.Issue(pki.RoleWorker, "source")
	routes := http.NewServeMux()
	routes.HandleFunc("/v1/versions/{id}/rows", func(response http.ResponseWriter, request *http.Request) {
		caller, _ := pki.GetIdentity(request.Context())
		from, _ := strconv.Atoi(request.FormValue("from"))
		to, _ := strconv.Atoi(request.FormValue("to"))
		for key := (from + 9) / 10 * 10; key < to; key += 10 {
			fmt.Fprintln(response, key, request.PathValue("id"), caller.Name)
		}
	})
	server := httptest.NewUnstartedServer(credentials.Require(routes))
	server.TLS = credentials.ServerTLS()
	server.StartTLS()
	t.Cleanup(server.Close)
	return credentials.Identity(), server.Listener.Addr().String()
}

func fetchRows(t *testing.T, client *http.Client, address string) string {
	response, err := client.Get("https://" + address + rowsTarget)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

func TestEachForgeryAltersTheAnswerOfAWorker(t *testing.T) {
	cluster := pkitest.New(t, "127.0.0.1:1")
	worker, address := startWorker(t, cluster)
	client := pkitest.NewHTTPClient(t, cluster.Issue(pki.RoleGateway, "gateway"), pki.RoleWorker, worker.Name)
	interceptor := intercept.New(t.Context(), cluster.Authority)
	forger, err := interceptor.StartForger(worker, address, func(version uint64) uint64 { return version + 1 })
	require.NoError(t, err)
	expected := fetchRows(t, client, address)
	for _, forgery := range intercept.Forgeries {
		forger.SetForgery(forgery)
		assert.NotEqual(t, expected, fetchRows(t, client, forger.Address()), forgery)
		forger.SetForgery("")
		assert.Equal(t, expected, fetchRows(t, client, forger.Address()), "after %s", forgery)
		assert.Equal(t, 1, interceptor.GetForgedCounts()[forgery])
	}
}

func TestRelayCountsTransfersAndDialsOnlyWorkers(t *testing.T) {
	cluster := pkitest.New(t, "127.0.0.1:1")
	worker, address := startWorker(t, cluster)
	var byteCount atomic.Int64
	relay := httptest.NewServer(&intercept.Relay{
		Interceptor:  intercept.New(t.Context(), cluster.Authority),
		PollInterval: time.Millisecond,
		FindWorker: func(advertised string) (intercept.Source, bool) {
			return intercept.Source{Identity: worker}, advertised == address
		},
		OnTransfer: func(transfer intercept.Transfer) {
			byteCount.Add(transfer.Bytes)
			assert.Equal(t, "receiver source 7", fmt.Sprintf("%s %s %d", transfer.Worker, transfer.Source, transfer.Version))
		},
	})
	defer relay.Close()
	transport := &http.Transport{
		Proxy:           http.ProxyURL(&url.URL{Scheme: "http", Host: relay.Listener.Addr().String()}),
		TLSClientConfig: cluster.Issue(pki.RoleWorker, "receiver").ClientTLS(pki.RoleWorker, worker.Name),
	}
	defer transport.CloseIdleConnections()
	client := &http.Client{Transport: transport}
	rows := fetchRows(t, client, address) + fetchRows(t, client, address)
	assert.Contains(t, rows, "90 7 receiver")
	assert.Equal(t, int64(len(rows)), byteCount.Load())

	response, err := client.Get("https://" + relay.Listener.Addr().String())
	if err == nil {
		defer response.Body.Close()
	}
	assert.ErrorContains(t, err, "Forbidden")
}
