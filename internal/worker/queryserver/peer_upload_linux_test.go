package queryserver_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/worker/queryserver"
)

func TestUploadIsOutstandingWhileInTheSendBuffer(t *testing.T) {
	const grantSize = 8 << 10
	object := generateRows(0, 200_000)
	var outstandingBytes, finishedBytes atomic.Int64
	f := newFixture(t, queryserver.Config{
		GetCaller: func(*http.Request) pki.Identity { return pki.Identity{Role: pki.RoleWorker} },
		WaitPeerBudget: func(_ context.Context, count int) (int, error) {
			count = min(count, grantSize)
			outstandingBytes.Add(int64(count))
			return count, nil
		},
		FinishPeerUpload: func(count int) { finishedBytes.Add(int64(count)); outstandingBytes.Add(-int64(count)) },
	}, object)
	body := f.openOverTCP(t)
	// Several writes of grantSize have returned, of which the client has received none.
	require.Eventually(t, func() bool { return outstandingBytes.Load() >= 4*grantSize }, 5*time.Second, time.Millisecond)
	_, err := io.Copy(io.Discard, body)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return finishedBytes.Load() == int64(len(object)) }, 5*time.Second, time.Millisecond)
}

// openOverTCP returns the body of version 1.
func (f fixture) openOverTCP(t *testing.T) io.Reader {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	stopped := make(chan error, 1)
	go func() {
		stopped <- httpserver.Serve(t.Context(), listener, httpserver.Config{Handler: f, FastPath: true})
	}()
	t.Cleanup(func() { assert.NoError(t, <-stopped) })
	response, err := http.Get("http://" + listener.Addr().String() + workerapi.GetVersionPath(1))
	require.NoError(t, err)
	t.Cleanup(func() { response.Body.Close() })
	return response.Body
}

func TestPeerIsResetOnlyIfItAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, queryserver.Config{
		GetCaller: func(*http.Request) pki.Identity { return pki.Identity{Role: pki.RoleWorker} },
	}, strings.Repeat("x", 16<<20))
	slow, stalled := f.openOverTCP(t), f.openOverTCP(t)
	for range 130 {
		_, err := io.CopyN(io.Discard, slow, 8<<10)
		require.NoError(t, err)
		time.Sleep(100 * time.Millisecond)
	}
	_, err := io.Copy(io.Discard, slow)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return f.GetStatistics().Failures == 1 }, 5*time.Second, 10*time.Millisecond)
	_, err = io.Copy(io.Discard, stalled)
	assert.Error(t, err)
}
