package server_test

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	queryserver "github.com/fathom-archive/chunksched/internal/worker/server"
)

func (f fixture) isAnswerConfirmed(header http.Header) bool {
	recorder := httptest.NewRecorder()
	f.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, workerapi.EngineAnswerPrefix+header.Get(workerapi.AnswerIDHeader), nil))
	return recorder.Code == http.StatusOK
}

// confirmLongAnswer requests the confirmation of an unread answer of several batches, and then reads it.
func confirmLongAnswer(t *testing.T, isEngineDisconnected bool) (isConfirmed bool, readError error) {
	engine := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write(make([]byte, 128<<20))
	}))
	defer engine.Close()
	f := newFixture(t, queryserver.Config{EngineURL: engine.URL}, "data")
	server := httptest.NewServer(f)
	defer server.Close()
	answer, err := http.Post(server.URL+workerapi.VersionPrefix+"1/query?from=0&to=1", "", nil)
	require.NoError(t, err)
	defer answer.Body.Close()
	if isEngineDisconnected {
		engine.CloseClientConnections()
	}
	isConfirmed = f.isAnswerConfirmed(answer.Header)
	_, readError = io.Copy(io.Discard, answer.Body)
	return isConfirmed, readError
}

func TestUnreadAnswerOfAFailedEngineIsNotConfirmed(t *testing.T) {
	isConfirmed, err := confirmLongAnswer(t, true)
	require.Error(t, err)
	assert.False(t, isConfirmed)
}

func TestIntactEngineAnswerOfSeveralBatchesIsConfirmed(t *testing.T) {
	testenv.ExpectFailure(t, "the intact answer is not confirmed")
	isConfirmed, err := confirmLongAnswer(t, false)
	require.NoError(t, err)
	assert.True(t, isConfirmed, "the intact answer is not confirmed")
}

func TestOnlyAnIntactEngineAnswerIsConfirmed(t *testing.T) {
	const path = "1/query?from=0&to=1"
	engine := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		query, _ := io.ReadAll(request.Body)
		size := 40 << 20
		if string(query) == "one batch" {
			size = 1 << 20
		}
		_, _ = writer.Write(make([]byte, size))
		if string(query) == "abort" {
			panic(http.ErrAbortHandler)
		}
	}))
	defer engine.Close()
	config := queryserver.Config{EngineURL: engine.URL}
	f, restarted := newFixture(t, config, "data"), newFixture(t, config, "data")
	finished := f.sendRequest(http.MethodPost, path, "").Header()
	assert.True(t, f.isAnswerConfirmed(finished))
	assert.False(t, f.isAnswerConfirmed(http.Header{}))
	restarted.sendRequest(http.MethodPost, path, "")
	assert.False(t, restarted.isAnswerConfirmed(finished))

	server := httptest.NewUnstartedServer(f)
	// One batch must exceed the socket buffers.
	server.Config.ConnState = func(connection net.Conn, state http.ConnState) {
		if state == http.StateNew {
			assert.NoError(t, connection.(*net.TCPConn).SetWriteBuffer(128<<10))
		}
	}
	server.Start()
	defer server.Close()
	aborted, err := http.Post(server.URL+workerapi.VersionPrefix+path, "", strings.NewReader("abort"))
	require.NoError(t, err)
	defer aborted.Body.Close()
	_, err = io.Copy(io.Discard, aborted.Body)
	require.Error(t, err)
	assert.False(t, f.isAnswerConfirmed(aborted.Header))

	unread, err := http.Post(server.URL+workerapi.VersionPrefix+path, "", strings.NewReader("one batch"))
	require.NoError(t, err)
	defer unread.Body.Close()
	assert.True(t, f.isAnswerConfirmed(unread.Header))
	// Bodies that never arrive take all engine memory, and each refusal preempts a stalled answer.
	body, bodyWriter := io.Pipe()
	defer bodyWriter.CloseWithError(io.ErrUnexpectedEOF)
	refusals := make(chan struct{}, 1000)
	require.Eventually(t, func() bool {
		for len(refusals) > 0 {
			<-refusals
		}
		for range 30 {
			go func() {
				f.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, workerapi.VersionPrefix+path, body))
				refusals <- struct{}{}
			}()
		}
		<-refusals
		return !f.isAnswerConfirmed(unread.Header)
	}, time.Minute, workerapi.MinPreemptedStall*5/4)
	_, err = io.Copy(io.Discard, unread.Body)
	assert.Error(t, err)
}
