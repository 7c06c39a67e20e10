package controlstream

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
)

func TestFirstConnectionPingsByTheAnnouncedInterval(t *testing.T) {
	f := newFixture(t, 1)
	var isCut atomic.Bool
	f.heartbeatInterval, f.addresses = shortInterval, []string{startRelay(t, f.addresses[0], &isCut)}
	f.startWorker()
	f.heartbeatInterval = longInterval
	f.establishStream()
	isCut.Store(true)
	idleTimeout, answerTimeout := getPingTimeouts(pki.RoleWorker, shortInterval, 1)
	time.Sleep(idleTimeout + 2*answerTimeout)
	assert.Empty(t, f.errors)
}

func TestWorkerSuspendsItsPingsAfterOneTimesOut(t *testing.T) {
	f := newFixture(t, 1)
	var isCut atomic.Bool
	f.heartbeatInterval, f.addresses = time.Second, []string{startRelay(t, f.addresses[0], &isCut)}
	f.startWorker()
	f.establishStream()
	isCut.Store(true)
	require.ErrorIs(t, receiveValue(t, f.errors), errPingTimeout)
	isCut.Store(false)
	f.establishStream()
	isCut.Store(true)
	idleTimeout, answerTimeout := getPingTimeouts(pki.RoleWorker, time.Second, 1)
	time.Sleep(idleTimeout + 2*answerTimeout)
	assert.Empty(t, f.errors)
}

func TestLateReaderAcceptsAnAnswerThatHasArrived(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	socket := &monitoredConn{openedAt: time.Now()}
	socket.Conn, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	scheduler, err := listener.Accept()
	require.NoError(t, err)
	defer scheduler.Close()
	readAfterExpiredPing := func() error {
		socket.lastPing.Store(socket.lastRead.Load() + 1)
		require.NoError(t, socket.SetReadDeadline(time.Unix(1, 0)))
		_, err := socket.Read(make([]byte, 1))
		return err
	}
	_, err = scheduler.Write([]byte{1})
	require.NoError(t, err)
	require.NoError(t, readAfterExpiredPing())
	assert.ErrorIs(t, readAfterExpiredPing(), errPingTimeout)
}

func TestRefusedHandshakeCountsAsOverload(t *testing.T) {
	f := newFixture(t, 1)
	config, protocols := f.schedulers[0].PublicServerTLS(), make(chan []string, 1)
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		protocols <- hello.SupportedProtos
		return nil, errors.New("no slot")
	}
	f.addresses = []string{pkitest.Serve(t, config, http.NotFoundHandler())}
	_, err := f.newClient().dial(t.Context(), f.addresses[0])
	require.Error(t, err)
	assert.True(t, isOverloaded(err), "%v", err)
	assert.False(t, isOverloaded(errHandshakeTimeout))
	assert.Contains(t, receiveValue(t, protocols), nodeprotocol.WorkerALPN)
}
