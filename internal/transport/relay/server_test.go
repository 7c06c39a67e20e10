package relay

import (
	"crypto/rand"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const testMemoryLimit = 64 << 20

func TestAnswerIsCompleteAlthoughTheWorkerClosesFirstAndDeadlinesExpire(t *testing.T) {
	f := newFixture(t)
	answer := make([]byte, 24<<20)
	_, _ = rand.Read(answer)
	server := f.startRelay(&pb.Relay{Name: "relay"}, testMemoryLimit)
	f.startWorker("worker", "", func(connection net.Conn) { _, _ = connection.Write(answer) }, server)
	connection := f.connect(f.newClient(pki.RoleGateway, "gateway"), server, "worker")

	var received []byte
	buffer, startedAt := make([]byte, 32<<10), time.Now()
	for err := error(nil); err != io.EOF; { //nolint:errorlint // Read returns it unwrapped.
		require.Less(t, time.Since(startedAt), testTimeout, "the stream has stalled")
		// This deadline often expires between the wait for data and the window update.
		require.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Duration(len(received)%7)*time.Microsecond)))
		var count int
		count, err = connection.Read(buffer)
		received = append(received, buffer[:count]...)
		if err != nil && err != io.EOF { //nolint:errorlint // Likewise.
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		}
	}
	assert.True(t, string(answer) == string(received))
}

func TestCloseEndsTheWorkersBlockedWriteAndFreesTheMemory(t *testing.T) {
	f := newFixture(t)
	server, ended := f.startRelay(&pb.Relay{Name: "relay"}, testMemoryLimit), make(chan struct{})
	f.startWorker("worker", "", func(connection net.Conn) { sendZeros(connection); close(ended) }, server)
	connection := f.connect(f.newClient(pki.RoleWorker, "peer"), server, "worker")
	_, err := io.CopyN(io.Discard, connection, 8<<20)
	require.NoError(t, err)
	require.NoError(t, connection.Close())
	_, err = connection.Read(make([]byte, 1))
	assert.ErrorIs(t, err, net.ErrClosed)
	<-ended
	f.waitUntil(func() bool { return server.budget.reserved.Load() == 0 && server.connectionCount.Load() == 0 })
}

func TestStalledReadersFillNoMoreThanTheMemoryLimit(t *testing.T) {
	const memoryLimit = 8 << 20
	f := newFixture(t)
	server, client := f.startRelay(&pb.Relay{Name: "relay"}, memoryLimit), f.newClient(pki.RoleGateway, "gateway")
	f.startWorker("flooding", "", sendZeros, server)
	f.startWorker("echoing", "", echoBytes, server)
	established, stalled := f.connect(client, server, "echoing"), []net.Conn{f.connect(client, server, "flooding")}
	for range 100 {
		connection, err := client.Connect(t.Context(), server.entry, "flooding", ModeTunnel)
		if err != nil {
			require.ErrorContains(t, err, errNoMemory.Error())
			continue
		}
		stalled = append(stalled, connection)
	}
	assert.LessOrEqual(t, len(stalled), memoryLimit/int(requestWindow.initial+answerWindow.initial))
	assert.LessOrEqual(t, server.budget.reserved.Load(), int64(memoryLimit))
	requireEcho(t, established)

	for _, connection := range stalled {
		require.NoError(t, connection.Close())
	}
	requireEcho(t, f.connect(client, server, "echoing"))
}

func TestRelayConnectsOnlyMembersAndOnlyToWorkers(t *testing.T) {
	f := newFixture(t)
	server, scheduler := f.startRelay(&pb.Relay{Name: "relay"}, testMemoryLimit), f.startRelay(&pb.Relay{}, testMemoryLimit)
	f.startWorker("worker", "", echoBytes, server)
	gateway, peer := f.newClient(pki.RoleGateway, "gateway"), f.newClient(pki.RoleWorker, "peer")
	requireEcho(t, f.connect(gateway, server, "worker"))
	getError := func(client *Client, through *testRelay, name string, mode Mode) error {
		_, err := client.Connect(t.Context(), through.entry, name, mode)
		return err
	}

	foreign := f.newNode(pki.RoleGateway, "gateway")
	foreign.Credentials = pkitest.New(t, "127.0.0.1:1").Issue(pki.RoleGateway, "gateway")
	for _, client := range []*Client{NewClient(t.Context(), foreign), f.newClient(pki.RolePublisher, "publisher"), f.newClient(pki.RoleOrigin, "origin")} {
		assert.Error(t, getError(client, server, "worker", ModeTunnel))
	}
	assert.ErrorContains(t, getError(gateway, server, scheduler.entry.Address, ModeTunnel), errNoTunnel.Error())
	assert.ErrorContains(t, getError(gateway, server, scheduler.entry.Address, ModeForward), errNotForwarded.Error())
	assert.ErrorContains(t, getError(gateway, server, "worker", 9), "cannot use mode 9")
	assert.ErrorContains(t, getError(peer, server, "worker", ModeForward), "cannot use mode")
	assert.ErrorContains(t, getError(gateway, scheduler, "worker", ModeForward), errNotForwarded.Error())
	assert.NotContains(t, getError(peer, scheduler, "worker", ModeTunnel).Error(), errNoTunnel.Error(), "a scheduler gives a worker no session")

	impostor := NewTunnels(f.newNode(pki.RoleGateway, "worker"), "", func() {})
	impostor.SetRoute(&pb.WorkerRoute{Relays: []*pb.Relay{server.entry}})
	go impostor.Run(t.Context())
	f.waitUntil(func() bool { return impostor.GetLastError() != nil })
	assert.Empty(t, impostor.ListAddresses())
	requireEcho(t, f.connect(gateway, server, "worker"))
}

func TestRevocationEndsSessionsAndTunnels(t *testing.T) {
	for _, revoked := range []string{"gateway", "worker"} {
		t.Run(revoked, func(t *testing.T) {
			f := newFixture(t)
			server, client := f.startRelay(&pb.Relay{Name: "relay"}, testMemoryLimit), f.newClient(pki.RoleGateway, "gateway")
			f.startWorker("worker", "", echoBytes, server)
			connection := f.connect(client, server, "worker")
			server.config.Credentials.SetRevokedNames([]string{revoked})
			_, err := readByte(connection)
			require.Error(t, err)
			_, err = client.Connect(t.Context(), server.entry, "worker", ModeTunnel)
			assert.Error(t, err)
		})
	}
}

func TestWorkerHoldsOnlyItsShareOfARelay(t *testing.T) {
	f := newFixture(t)
	server, peer := f.startRelay(&pb.Relay{Name: "relay"}, testMemoryLimit), f.newClient(pki.RoleWorker, "peer")
	f.startWorker("worker", "", echoBytes, server)
	for range callerLimits[pki.RoleWorker].streamCount {
		f.connect(peer, server, "worker")
	}
	_, err := peer.Connect(t.Context(), server.entry, "worker", ModeTunnel)
	assert.Error(t, err)
	requireEcho(t, f.connect(f.newClient(pki.RoleGateway, "gateway"), server, "worker"))
}

func TestUnreadAnswerOfAWorkerThatHasClosedStaysReserved(t *testing.T) {
	const size = 200 << 10
	f := newFixture(t)
	server := f.startRelay(&pb.Relay{Name: "relay"}, testMemoryLimit)
	f.startWorker("worker", "", func(connection net.Conn) { _, _ = connection.Write(make([]byte, size)) }, server)
	f.waitUntil(func() bool { return server.countTunnels() == 1 })
	connection, err := server.Connect(t.Context(), "worker", ModeTunnel)
	require.NoError(t, err)
	f.waitUntil(func() bool { return connection.(*stream).inner.Session().NumStreams() == 0 })
	assert.GreaterOrEqual(t, server.budget.reserved.Load(), int64(size))
	answer, err := io.ReadAll(connection)
	require.NoError(t, err)
	assert.Len(t, answer, size)
	require.NoError(t, connection.Close())
	f.waitUntil(func() bool { return server.budget.reserved.Load() == 0 })
}
