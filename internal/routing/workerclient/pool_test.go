package workerclient_test

import (
	"context"
	"io"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/routing/workerclient"
	"github.com/fathom-archive/chunksched/internal/transport/httpcodec"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
)

func startPool(t *testing.T, maxIdle int, handler http.HandlerFunc) (*workerclient.Pool, workerclient.Target) {
	cluster := pkitest.New(t)
	address := pkitest.Serve(t, cluster.Issue(pki.RoleWorker, "worker").ServerTLS(), handler)
	gateway := cluster.Issue(pki.RoleGateway, "gateway")
	pool := workerclient.NewPool(maxIdle, func(target workerclient.Target) (*workerclient.Connection, error) {
		return workerclient.Dial(context.Background(), target, gateway.ClientTLS(pki.RoleWorker, target.Name))
	})
	t.Cleanup(pool.Close)
	return pool, workerclient.Target{Name: "worker", Address: address}
}

func sendRequest(t *testing.T, pool *workerclient.Pool, target workerclient.Target, body []byte) *workerclient.Connection {
	connection, err := pool.Acquire(t.Context(), target, 0)
	require.NoError(t, err)
	require.NoError(t, connection.Send(&httpcodec.Request{Method: http.MethodPost, URI: "/", Body: body}))
	return connection
}

func readBody(t *testing.T, connection *workerclient.Connection, limit int64) string {
	require.NoError(t, connection.AwaitHeader())
	_, err := connection.ReadResponse()
	require.NoError(t, err)
	text, err := io.ReadAll(io.LimitReader(connection, limit))
	require.NoError(t, err)
	return string(text)
}

func writeAnswer(writer http.ResponseWriter, _ *http.Request) {
	_, _ = io.WriteString(writer, "answer")
}

func TestOnlyCompleteExchangesAreReused(t *testing.T) {
	pool, target := startPool(t, 8, writeAnswer)
	partial := sendRequest(t, pool, target, nil)
	assert.Equal(t, "ans", readBody(t, partial, 3))
	partial.Release()
	assert.Nil(t, pool.TakeIdle(target))

	unanswered := sendRequest(t, pool, target, nil)
	unanswered.Release()
	assert.Nil(t, pool.TakeIdle(target))

	complete := sendRequest(t, pool, target, nil)
	assert.Equal(t, "answer", readBody(t, complete, 100))
	complete.Release()
	_, err := pool.Acquire(t.Context(), workerclient.Target{Name: "other", Address: target.Address}, 0)
	assert.ErrorContains(t, err, `expected "other"`)
	assert.Same(t, complete, pool.TakeIdle(target))
}

func TestAwaitHeaderContinuesAfterTimeout(t *testing.T) {
	release := make(chan struct{})
	pool, target := startPool(t, 8, func(writer http.ResponseWriter, request *http.Request) {
		<-release
		writeAnswer(writer, request)
	})
	connection := sendRequest(t, pool, target, []byte("body"))
	defer connection.Release()
	connection.SetDeadline(time.Now().Add(10 * time.Millisecond))
	assert.ErrorIs(t, connection.AwaitHeader(), os.ErrDeadlineExceeded)
	connection.SetDeadline(time.Time{})
	close(release)
	assert.Equal(t, "answer", readBody(t, connection, 100))
}

func TestIdleConnectionsAreBoundedAndExpire(t *testing.T) {
	pool, target := startPool(t, 2, writeAnswer)
	var connections []*workerclient.Connection
	for range 4 {
		connections = append(connections, sendRequest(t, pool, target, nil))
	}
	releaseAll := func() {
		for _, connection := range connections {
			readBody(t, connection, 100)
			connection.Release()
		}
	}
	releaseAll()
	pool.CloseExpired(time.Hour)
	newest := []*workerclient.Connection{connections[3], connections[2]}
	connections = []*workerclient.Connection{sendRequest(t, pool, target, nil), sendRequest(t, pool, target, nil)}
	assert.True(t, newest[0] == connections[0] && newest[1] == connections[1])
	assert.Nil(t, pool.TakeIdle(target))
	releaseAll()
	pool.CloseExpired(0)
	assert.Nil(t, pool.TakeIdle(target))
}

func TestOnlyTheLastLastingConnectionOutlivesTheIdleTimeout(t *testing.T) {
	for _, isLasting := range []bool{false, true} {
		pool, target := startPool(t, 8, writeAnswer)
		for _, connection := range []*workerclient.Connection{sendRequest(t, pool, target, nil), sendRequest(t, pool, target, nil)} {
			connection.IsLasting = isLasting
			readBody(t, connection, 100)
			connection.Release()
		}
		time.Sleep(time.Millisecond)
		pool.CloseExpired(time.Nanosecond)
		kept := pool.TakeIdle(target)
		assert.Equal(t, isLasting, kept != nil)
		assert.Nil(t, pool.TakeIdle(target))
		if kept != nil {
			kept.(*workerclient.Connection).Abort()
		}
	}
}
