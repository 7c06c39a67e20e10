package e2e

import (
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/routing/snapshotfile"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/relay"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file has the loads that need other flags on the nodes than those of isolationLoads.

func (w workspace) restartWithArguments(targets []node, arguments ...string) {
	for index := range targets {
		killNode(w.t, targets[index])
		w.startNode(&targets[index], arguments...)
	}
}

// startRelayedCluster returns a cluster whose workers are reachable only through the relay of its gateway.
func (w workspace) startRelayedCluster() *devCluster {
	dev := w.startDev("--workers", "3", "--gateways", "1")
	// No worker answers at the origin's address.
	w.restartWithArguments(dev.listNodes("worker"), "--advertise-address", getAddress(dev.getNode("origin")))
	waitUntil(w.t, "the workers are relayed", func() bool { return w.countUsableRelayedWorkers() == 3 })
	return dev
}

// newRelayCall returns a call in which the worker name opens a connection to target, and holds it idle until its peer closes it.
func (w workspace) newRelayCall(gateway node, name, target string) loadCall {
	authority, err := pki.LoadAuthority(w.getPath("cluster", "pki"))
	require.NoError(w.t, err)
	operator, _, _ := strings.Cut(name, ".")
	credentials, err := authority.Issue(pki.Identity{Role: pki.RoleWorker, Name: name, Operator: operator})
	require.NoError(w.t, err)
	client := relay.NewClient(w.t.Context(), relay.Node{Credentials: credentials, GetSettings: settings.Default})
	entry := &pb.Relay{Name: gateway.Name, Address: gateway.Command[slices.Index(gateway.Command, "--relay-listen")+1]}
	return func(ctx context.Context) string {
		connection, err := client.Connect(ctx, entry, target, relay.ModeTunnel)
		if err != nil {
			return err.Error()
		}
		go func() {
			defer connection.Close()
			_, _ = io.Copy(io.Discard, connection) // The end of the test closes the session.
		}()
		return "connected"
	}
}

func TestOtherClientsAreServedWhileAnOperatorFillsARelay(t *testing.T) {
	w := newWorkspace(t)
	gateway := w.startRelayedCluster().getNode("gateway-1")
	requireService := w.prepareOtherClients(gateway.URL)
	calls := make([]loadCall, 40)
	for index := range calls {
		calls[index] = w.newRelayCall(gateway, fmt.Sprint("greedy.worker-", index), "worker-1")
	}
	var callCount atomic.Int64
	startLoad(t, func(ctx context.Context) string { return calls[int(callCount.Add(1))%len(calls)](ctx) }, len(calls), `operator "greedy" exceeds its share`)
	requireService(w)
}

func TestOtherClientsAreServedWhileARevokedWorkerCallsARestartedRelay(t *testing.T) {
	w := newWorkspace(t)
	gateway := w.startRelayedCluster().getNode("gateway-1")
	requireService := w.prepareOtherClients(gateway.URL)
	connectRevoked := w.newRelayCall(gateway, "former.worker", "worker-1")
	waitUntil(t, "the relay accepts the worker", func() bool { return connectRevoked(t.Context()) == "connected" })
	w.runCommand("node revoke former.worker")
	waitUntil(t, "the relay refuses the worker", func() bool { return connectRevoked(t.Context()) != "connected" })
	waitUntil(t, "the gateway has stored the revocation", func() bool {
		_, stored := snapshotfile.Open(gateway.DataDirectory)
		return stored != nil && stored.IsRevoked("former.worker")
	})

	var isAccepted atomic.Bool
	startLoad(t, func(ctx context.Context) string {
		outcome := connectRevoked(ctx)
		isAccepted.CompareAndSwap(false, outcome == "connected")
		return outcome
	}, 8, "^through ")
	w.restartWithArguments([]node{gateway})
	waitUntilNodeIsReady(t, gateway)
	for _, target := range []string{"worker-1", "worker-2", "worker-3"} {
		connectMember := w.newRelayCall(gateway, "member."+target, target)
		waitUntil(t, "the tunnel of "+target+" has returned", func() bool { return connectMember(t.Context()) == "connected" })
	}
	requireService(w)
	require.False(t, isAccepted.Load(), "the relay has accepted the revoked worker")
}

// The proxy appends to X-Forwarded-For, like the configurations in deploy/proxy, which the gateway's own tests run.
func TestOtherClientsAreServedWhileAProxiedClientForgesTheirAddress(t *testing.T) {
	w := newWorkspace(t)
	gateway := w.startDev("--workers", "3", "--gateways", "1").getNode("gateway-1")
	w.restartWithArguments([]node{gateway}, "--trusted-proxy", "127.0.0.1", "--max-concurrent-queries", "20")
	waitUntilNodeIsReady(t, gateway)
	target, err := url.Parse(gateway.URL)
	require.NoError(t, err)
	handler := httputil.NewSingleHostReverseProxy(target)
	handler.ErrorLog = log.New(io.Discard, "", 0)
	proxy := httptest.NewServer(handler)
	t.Cleanup(proxy.Close)
	requireService := w.prepareOtherClients(proxy.URL)

	// The answer exceeds the socket buffers, so a client that reads nothing keeps its query running.
	w.runCommand("dataset create events --replicas 1")
	w.putRows(1_500_000, 1)
	forger := newClientFrom(3)
	startLoad(t, func(ctx context.Context) string {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, proxy.URL+"/v1/datasets/events/rows", nil)
		request.Header.Set("X-Forwarded-For", "127.0.0.2")
		response, err := forger.Do(request)
		if err != nil || response.StatusCode != http.StatusOK {
			return readOutcome(response, err)
		}
		context.AfterFunc(ctx, func() { response.Body.Close() })
		return "200"
	}, 4, `^429 .*this client has its share`)
	requireService(w)
}

func TestOtherClientsAreServedDuringSlowFooterReads(t *testing.T) {
	const descriptionCount = 20
	w := newWorkspace(t)
	dev := w.startDev("--workers", "3", "--gateways", "1")
	c := isolationCluster{workspace: w, dev: dev, gateway: dev.getNode("gateway-1"), dataset: "wide"}
	requireService := w.prepareOtherClients(c.gateway.URL)
	w.runCommand("dataset create small")
	w.writeFile("small.parquet", formattest.BuildParquet(t, 0, 2))
	w.runCommand("chunk put small small.parquet --range 0:2 --wait")
	// At the upload limit, this footer takes a minute.
	w.runCommand("dataset create wide --replicas 1")
	w.writeFile("wide.parquet", buildEmptyParquet(t, strings.Split(joinItems(19_000, func(index int) string { return fmt.Sprintf("%0200d", index) }), ",")...))
	w.runCommand("chunk put wide wide.parquet --range 0:1 --allow-empty --wait")
	for _, worker := range dev.listNodes("worker") {
		w.runCommand("worker set --data-dir %s --upload-limit 64kB/s", worker.DataDirectory)
	}

	var descriptions sync.WaitGroup
	t.Cleanup(descriptions.Wait)
	for range descriptionCount {
		descriptions.Go(func() { c.newQuery("")(t.Context()) })
	}
	waitUntil(t, "the descriptions run", func() bool { return sumMetric(t, c.gateway, "gateway_queries_in_flight") >= descriptionCount })
	waitUntil(t, "the holder sends the footer", func() bool {
		return slices.ContainsFunc(dev.listNodes("worker"), func(worker node) bool { return sumMetric(t, worker, "worker_query_bytes_total") > 200_000 })
	})
	require.Regexp(t, `^200 .*"columns"`, readOutcome(newClientFrom(2).Get(c.gateway.URL+"/v1/datasets/small")))
	require.GreaterOrEqual(t, sumMetric(t, c.gateway, "gateway_queries_in_flight"), float64(descriptionCount), "the small footer has waited for the wide one")
	requireService(w)
}
