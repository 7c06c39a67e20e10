package consensus

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// loopbackCluster runs in real time, over mutual TLS, on servers that also offer HTTP/2.
type loopbackCluster struct {
	tb          testing.TB
	roots       *x509.CertPool
	nodes       map[string]*loopbackNode
	leaderNames chan string
}

type loopbackNode struct {
	atomic.Pointer[Node]
	config      Config
	certificate tls.Certificate
	server      *httptest.Server
	applied     signal
}

// notifyingMachine keeps no state, so that a benchmark measures only replication.
type notifyingMachine struct {
	testMachine
	applied signal
}

func (m *notifyingMachine) Apply(uint64, []byte) any { m.applied.notify(); return nil }

func startLoopbackCluster(tb testing.TB) *loopbackCluster {
	c := &loopbackCluster{tb: tb, roots: x509.NewCertPool(), nodes: map[string]*loopbackNode{}, leaderNames: make(chan string, 1024)}
	for _, name := range testNames {
		c.nodes[name] = &loopbackNode{certificate: c.issueCertificate(name), applied: newSignal()}
	}
	for _, node := range c.nodes {
		c.startServer(node)
	}
	for name, node := range c.nodes {
		node.config = Config{
			Name: name, AdvertiseAddress: node.server.Listener.Addr().String(), Peers: map[string]string{},
			Directory: tb.TempDir(), HeartbeatInterval: defaultHeartbeatInterval, Logger: slog.New(slog.DiscardHandler),
			GetPeerName: func(request *http.Request) (string, error) { return request.TLS.PeerCertificates[0].DNSNames[0], nil },
			Dial: func(ctx context.Context, peerName, address string) (net.Conn, error) {
				dialer := tls.Dialer{Config: &tls.Config{ServerName: peerName, RootCAs: c.roots, Certificates: []tls.Certificate{node.certificate}}}
				return dialer.DialContext(ctx, "tcp", address)
			},
			OnLeadership: func(leadership Leadership) {
				if leadership.IsLeader {
					c.leaderNames <- name
				}
			},
		}
		for _, other := range listOthers(name) {
			node.config.Peers[other] = c.nodes[other].server.Listener.Addr().String()
		}
		c.open(node)
		tb.Cleanup(func() { require.NoError(tb, node.Load().Close()) })
	}
	return c
}

func (c *loopbackCluster) issueCertificate(name string) tls.Certificate {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(c.tb, err)
	template := &x509.Certificate{DNSNames: []string{name}, NotAfter: time.Now().Add(time.Hour)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	require.NoError(c.tb, err)
	certificate, err := x509.ParseCertificate(encoded)
	require.NoError(c.tb, err)
	c.roots.AddCert(certificate)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey}
}

func (c *loopbackCluster) startServer(node *loopbackNode) {
	node.server = httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if running := node.Load(); running != nil {
			running.Handler().ServeHTTP(writer, request)
		} else {
			http.Error(writer, "starting", http.StatusServiceUnavailable)
		}
	}))
	node.server.EnableHTTP2 = true
	node.server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	node.server.TLS = &tls.Config{Certificates: []tls.Certificate{node.certificate}, ClientCAs: c.roots, ClientAuth: tls.RequireAndVerifyClientCert}
	node.server.StartTLS()
	c.tb.Cleanup(node.server.Close)
}

func (c *loopbackCluster) open(node *loopbackNode) {
	node.config.StateMachine = &notifyingMachine{applied: node.applied}
	opened, err := Open(node.config)
	require.NoError(c.tb, err)
	node.Store(opened)
}

func (c *loopbackCluster) waitUntilReady() {
	for _, node := range c.nodes {
		<-node.Load().recovery.ready
	}
}

func TestClusterFormsOverMutualTLS(t *testing.T) {
	t.Parallel()
	c := startLoopbackCluster(t)
	// A busy machine may cause another election.
	for name := range c.leaderNames {
		if _, err := c.nodes[name].Load().Propose([]byte("command")).Wait(t.Context()); err == nil {
			break
		}
	}
	for _, node := range c.nodes {
		<-node.applied
	}
	c.waitUntilReady()
	for _, member := range c.nodes["a"].Load().ListMembers(t.Context()) {
		require.Equal(t, c.nodes[member.Name].config.AdvertiseAddress, member.Address)
	}
}

func reportPercentiles(b *testing.B, name string, samples []time.Duration) {
	slices.Sort(samples)
	for suffix, percent := range map[string]int{"p50": 50, "p99": 99, "max": 100} {
		b.ReportMetric(samples[(len(samples)-1)*percent/100].Seconds()*1000, name+"-"+suffix+"-ms")
	}
}

// BenchmarkCommit measures a 1 KiB command on a quiet log, and how much later both followers have applied it.
func BenchmarkCommit(b *testing.B) {
	c := startLoopbackCluster(b)
	c.waitUntilReady()
	leader := c.nodes[<-c.leaderNames].Load()
	var commitTimes, followerDelays []time.Duration
	for b.Loop() {
		start := time.Now()
		_, err := leader.Propose(make([]byte, 1024)).Wait(b.Context())
		require.NoError(b, err)
		committed := time.Now()
		for _, node := range c.nodes {
			<-node.applied
		}
		commitTimes, followerDelays = append(commitTimes, committed.Sub(start)), append(followerDelays, time.Since(committed))
	}
	reportPercentiles(b, "commit", commitTimes)
	reportPercentiles(b, "followers", followerDelays)
}

// BenchmarkThroughput measures batches of 1,000 concurrent 1 KiB commands.
func BenchmarkThroughput(b *testing.B) {
	const batchSize = 1000
	c := startLoopbackCluster(b)
	c.waitUntilReady()
	leader := c.nodes[<-c.leaderNames].Load()
	for b.Loop() {
		for range batchSize {
			leader.Propose(make([]byte, 1024))
		}
		require.NoError(b, leader.Barrier(b.Context()))
	}
	b.ReportMetric(float64(b.N*batchSize)/b.Elapsed().Seconds(), "commands/s")
}

// BenchmarkFailover measures from the leader's stop to its successor's notification, and from its restart until it is ready.
func BenchmarkFailover(b *testing.B) {
	c := startLoopbackCluster(b)
	c.waitUntilReady()
	leader := c.nodes[<-c.leaderNames]
	var failoverTimes, restartTimes []time.Duration
	for b.Loop() {
		time.Sleep(time.Second) // Lets the followers' timers drift apart.
		stopped, start := leader, time.Now()
		require.NoError(b, stopped.Load().Close())
		leader = c.nodes[<-c.leaderNames]
		elected := time.Now()
		c.open(stopped)
		c.waitUntilReady()
		failoverTimes, restartTimes = append(failoverTimes, elected.Sub(start)), append(restartTimes, time.Since(elected))
	}
	reportPercentiles(b, "failover", failoverTimes)
	reportPercentiles(b, "restart", restartTimes)
}
