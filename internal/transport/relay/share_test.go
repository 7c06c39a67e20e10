package relay

import (
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestOperatorHoldsOnlyItsShareOfARelay(t *testing.T) {
	f := newFixture(t)
	server := f.startRelay(&pb.Relay{Name: "relay"}, 400<<20)
	f.startWorker("worker", "", echoBytes, server)
	f.waitUntil(func() bool { return server.countTunnels() == 1 })
	newPeer := func(operator, name string) *Client {
		node := f.newNode(pki.RoleWorker, name)
		node.Credentials = f.cluster.IssueIdentity(pki.Identity{Role: pki.RoleWorker, Name: name, Operator: operator})
		return NewClient(t.Context(), node)
	}
	var held []net.Conn
	for index := range 20 {
		peer := newPeer("greedy", fmt.Sprint("peer-", index))
		for range callerLimits[pki.RoleWorker].streamCount {
			connection, err := peer.Connect(t.Context(), server.entry, "worker", ModeTunnel)
			if err != nil {
				require.ErrorContains(t, err, `operator "greedy" exceeds its share`)
				break
			}
			held = append(held, connection)
		}
	}
	assert.Len(t, held, maxOperatorConnections)
	requireEcho(t, f.connect(f.newClient(pki.RoleGateway, "gateway"), server, "worker"))
	other := f.connect(newPeer("other", "other"), server, "worker")
	for _, connection := range append(held, other) {
		requireEcho(t, connection)
		require.NoError(t, connection.Close())
	}
	f.waitUntil(func() bool { return server.workerConnections.IsEmpty() && server.workerStreams.IsEmpty() })
}

func TestIdleConnectionsDisplaceNoWorkingOne(t *testing.T) {
	const memoryLimit = 8 << 20
	f := newFixture(t)
	f.idleInterval = pollInterval
	server, client := f.startRelay(&pb.Relay{Name: "relay"}, memoryLimit), f.newClient(pki.RoleGateway, "gateway")
	f.startWorker("worker", "", echoBytes, server)
	waitUntilIdle := func() { f.waitUntil(func() bool { return server.budget.reserved.Load() == 0 }) }
	var pooled []net.Conn
	for range 2 * memoryLimit / answerWindow.initial {
		remote := f.connect(client, server, "worker")
		local, err := server.Connect(t.Context(), "worker", ModeTunnel)
		require.NoError(t, err)
		pooled = append(pooled, remote, local)
		waitUntilIdle()
	}
	for _, connection := range pooled {
		requireEcho(t, connection)
		require.NoError(t, connection.Close())
		waitUntilIdle()
	}
}

func TestIdleConnectionsThatResumeFillNoMoreThanTheMemoryLimit(t *testing.T) {
	const memoryLimit, connectionCount = 8 << 20, 64
	f := newFixture(t)
	f.idleInterval = pollInterval
	server, resume := f.startRelay(&pb.Relay{Name: "relay"}, memoryLimit), make(chan struct{})
	f.startWorker("worker", "", func(connection net.Conn) { <-resume; sendZeros(connection) }, server)
	f.waitUntil(func() bool { return server.countTunnels() == 1 })
	var tunnel interface{ NumStreams() int }
	for range connectionCount {
		connection, err := server.Connect(t.Context(), "worker", ModeTunnel)
		require.NoError(t, err)
		tunnel = connection.(*stream).inner.Session()
		f.waitUntil(func() bool { return server.budget.reserved.Load() == 0 })
	}
	close(resume)
	f.waitUntil(func() bool { return tunnel.NumStreams() <= memoryLimit/int(answerWindow.initial) })
	assert.Positive(t, tunnel.NumStreams())
}
