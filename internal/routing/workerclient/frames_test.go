package workerclient_test

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/routing/workerclient"
	"github.com/fathom-archive/chunksched/internal/transport/frames"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
)

// The version of a request selects how a framesFixture answers. The body repeats From, To times.
const (
	inlineVersion = iota + 1
	handlerVersion
	blockedVersion
	abortedVersion
)

func formatBody(from, to int64) string { return strings.Repeat(strconv.FormatInt(from, 10), int(to)) }

type framesFixture struct {
	*workerclient.Pool
	t                       *testing.T
	target                  workerclient.Target
	clientTLS               *tls.Config
	dialCount, blockedCount atomic.Int64
}

func registerFrames(server *http.Server) {
	frames.Register(server, func(*tls.Conn) frames.InlineFunc {
		return func(output []byte, request workerapi.Request) ([]byte, bool) {
			return append(output, formatBody(request.From, request.To)...), request.Version == inlineVersion
		}
	})
}

func startFrames(t *testing.T, configure func(*http.Server)) *framesFixture {
	cluster, f := pkitest.New(t), &framesFixture{t: t}
	address := pkitest.ServeConfigured(t, cluster.Issue(pki.RoleWorker, "worker").ServerTLS(), f, configure)
	f.target = workerclient.Target{Name: "worker", Address: address, IsShort: true}
	f.clientTLS = cluster.Issue(pki.RoleGateway, "gateway").QueryTLS("worker")
	f.Pool = workerclient.NewPool(8, func(target workerclient.Target) (*workerclient.Connection, error) {
		f.dialCount.Add(1)
		return workerclient.Dial(context.Background(), target, f.clientTLS)
	})
	t.Cleanup(f.Close)
	return f
}

func (f *framesFixture) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	from, _ := strconv.ParseInt(request.FormValue(workerapi.FromParameter), 10, 64)
	to, _ := strconv.ParseInt(request.FormValue(workerapi.ToParameter), 10, 64)
	_, _ = io.WriteString(writer, formatBody(from, to))
	switch strings.TrimSuffix(request.URL.Path, workerapi.RowsProofSuffix) {
	case workerapi.GetVersionPath(blockedVersion):
		f.blockedCount.Add(1)
		<-request.Context().Done()
		f.blockedCount.Add(-1)
	case workerapi.GetVersionPath(abortedVersion):
		panic(http.ErrAbortHandler)
	}
}

type exchangeReceiver chan workerclient.Exchange

func (r exchangeReceiver) HandleDialError(error) { close(r) }

func (r exchangeReceiver) TakeConnection(exchange workerclient.Exchange) bool {
	r <- exchange
	return true
}

func (f *framesFixture) sendRequest(version uint64, from, to int64) workerclient.Exchange {
	receiver := make(exchangeReceiver, 1)
	f.AddWaiter(f.target, &workerclient.Waiter{Receiver: receiver})
	exchange := <-receiver
	assert.NoError(
		f.t,
		exchange.SendProofRequest(workerapi.Request{Kind: workerapi.RowsProof, Version: version, From: from, To: to}),
	)
	return exchange
}

func (f *framesFixture) assertAnswer(exchange workerclient.Exchange, status int, expected string) {
	defer exchange.Release()
	if !assert.NoError(f.t, exchange.AwaitHeader()) {
		return
	}
	response, _ := exchange.ReadResponse()
	body, err := io.ReadAll(exchange)
	assert.NoError(f.t, err)
	assert.Equal(f.t, status, response.StatusCode)
	assert.Equal(f.t, expected, string(body))
}

func TestConcurrentAndAbandonedCallsGetTheirOwnAnswersOnOneConnection(t *testing.T) {
	f := startFrames(t, registerFrames)
	f.assertAnswer(f.sendRequest(inlineVersion, 1, 0), http.StatusOK, "")
	var callers sync.WaitGroup
	for caller := range int64(3 * frames.SlotCount / 2) {
		callers.Go(func() {
			for index := range int64(12) {
				exchange := f.sendRequest(inlineVersion+uint64(caller%2), 100*caller+index, 1+500*index)
				if index%4 == 0 {
					exchange.Release()
				} else {
					f.assertAnswer(exchange, http.StatusOK, formatBody(100*caller+index, 1+500*index))
				}
			}
		})
	}
	callers.Wait()
	assert.EqualValues(t, 1, f.dialCount.Load())
}

func TestBlockedCallsDelayNoOtherUntilTheyFillEverySlot(t *testing.T) {
	f := startFrames(t, registerFrames)
	var blocked []workerclient.Exchange
	for range frames.SlotCount {
		f.assertAnswer(f.sendRequest(handlerVersion, 7, 2), http.StatusOK, "77")
		blocked = append(blocked, f.sendRequest(blockedVersion, 0, 0))
	}
	var queued sync.WaitGroup
	queued.Go(func() { f.assertAnswer(f.sendRequest(inlineVersion, 8, 1), http.StatusOK, "8") })
	require.Eventually(t, func() bool { return f.WaiterCount() == 1 && f.blockedCount.Load() == frames.SlotCount }, time.Minute, time.Millisecond)
	blocked[0].SetDeadline(time.Now())
	require.ErrorIs(t, blocked[0].AwaitHeader(), os.ErrDeadlineExceeded)
	for _, exchange := range blocked {
		exchange.Release()
	}
	queued.Wait()
	require.Eventually(t, func() bool { return f.blockedCount.Load() == 0 && !f.IsInUse(f.target) }, time.Minute, time.Millisecond)
}

func TestFrameIsWholeOrAnError(t *testing.T) {
	f := startFrames(t, registerFrames)
	f.assertAnswer(f.sendRequest(handlerVersion, 1, frames.MaxBodySize), http.StatusOK, formatBody(1, frames.MaxBodySize))
	f.assertAnswer(f.sendRequest(handlerVersion, 1, frames.MaxBodySize+1), frames.StatusTooLong, "")
	f.assertAnswer(f.sendRequest(abortedVersion, 1, 10), http.StatusServiceUnavailable, "")
}

func TestWorkerWithoutFramesGetsHTTP(t *testing.T) {
	f := startFrames(t, nil)
	for range 3 {
		f.assertAnswer(f.sendRequest(handlerVersion, 5, 3), http.StatusOK, "555")
	}
	assert.EqualValues(t, 1, f.dialCount.Load())
}

func TestInvalidAnswerEndsTheConnection(t *testing.T) {
	for name, answer := range map[string]string{
		"slot without a request": "\x00\x00\xc8\x00\x00\x00\x00", "slot out of range": "\xff\x00\xc8\x00\x00\x00\x00",
		"oversized body": "\x7f\x00\xc8\xff\xff\xff\xff",
	} {
		f := startFrames(t, func(server *http.Server) {
			frames.Register(server, nil)
			server.TLSNextProto[frames.RedirectProtocol] = func(_ *http.Server, connection *tls.Conn, _ http.Handler) {
				_, _ = io.CopyN(io.Discard, connection, frames.RequestSize)
				_, _ = io.WriteString(connection, answer)
				_, _ = io.Copy(io.Discard, connection)
			}
		})
		for range 2 {
			exchange := f.sendRequest(inlineVersion, 1, 1)
			require.Error(t, exchange.AwaitHeader(), name)
			assert.True(t, exchange.MayBeStale(), name)
			exchange.Release()
		}
		assert.GreaterOrEqual(t, f.dialCount.Load(), int64(2), name)
	}
}

func TestInvalidRequestEndsTheConnection(t *testing.T) {
	f := startFrames(t, registerFrames)
	f.clientTLS.NextProtos = []string{frames.Protocol}
	blocked := workerapi.Request{Kind: workerapi.RowsProof, Version: blockedVersion}
	for name, requests := range map[string][]byte{
		"slot out of range": frames.AppendRequest(nil, frames.SlotCount, blocked), "unknown kind": frames.AppendRequest(nil, 0, workerapi.Request{Kind: 9}),
		"slot in use": frames.AppendRequest(frames.AppendRequest(nil, 0, blocked), 0, blocked),
	} {
		connection, err := tls.Dial("tcp", f.target.Address, f.clientTLS)
		require.NoError(t, err)
		require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
		for index := range requests {
			_, err = connection.Write(requests[index : index+1])
			require.NoError(t, err)
		}
		_, err = connection.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF, name)
		_ = connection.Close()
	}
}
