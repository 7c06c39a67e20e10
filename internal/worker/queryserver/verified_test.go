package queryserver_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/worker/queryserver"
)

const enginePath = "1/query?from=0&to=1"

// newEngineFixture serves one chunk, with an engine that gets the path of its file.
func newEngineFixture(t *testing.T, serve func(writer http.ResponseWriter, path string)) fixture {
	engine := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		serve(writer, request.URL.Query().Get(queryserver.EnginePathParameter))
	}))
	t.Cleanup(engine.Close)
	return newFixture(t, queryserver.Config{EngineURL: engine.URL}, "good")
}

func postEngineQuery(t *testing.T, f fixture) io.Reader {
	server := httptest.NewServer(f)
	t.Cleanup(server.Close)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+workerapi.VersionPrefix+enginePath, nil)
	require.NoError(t, err)
	response, err := server.Client().Do(request)
	require.NoError(t, err)
	t.Cleanup(func() { response.Body.Close() })
	require.Equal(t, http.StatusOK, response.StatusCode)
	return response.Body
}

func TestDamageDuringAnEngineQueryReplacesItsResult(t *testing.T) {
	for _, status := range []int{http.StatusOK, http.StatusNoContent, http.StatusBadRequest} {
		f := newEngineFixture(t, func(writer http.ResponseWriter, path string) {
			assert.NoError(t, os.WriteFile(path, []byte("gold"), 0o600))
			writer.WriteHeader(status)
			_, _ = io.WriteString(writer, "gold")
		})
		response := f.sendRequest(http.MethodPost, enginePath, "")
		assert.Equal(t, workerapi.StatusCorrupt, response.Code, "engine status %d", status)
		assert.NotContains(t, response.Body.String(), "gold")
	}
}

func TestStreamedEngineAnswerEndsAtTheLastVerifiedByte(t *testing.T) {
	prefixReceived := make(chan struct{})
	f := newEngineFixture(t, func(writer http.ResponseWriter, path string) {
		_, _ = io.WriteString(writer, "good")
		assert.NoError(t, http.NewResponseController(writer).Flush())
		select {
		case <-prefixReceived:
		case <-t.Context().Done():
			return
		}
		assert.NoError(t, os.WriteFile(path, []byte("gold"), 0o600))
		_, _ = io.WriteString(writer, strings.Repeat("gold", 5<<20))
	})
	body, prefix := postEngineQuery(t, f), make([]byte, 4)
	_, err := io.ReadFull(body, prefix)
	require.NoError(t, err)
	assert.Equal(t, "good", string(prefix))
	close(prefixReceived)
	restSize, err := io.Copy(io.Discard, body)
	assert.ErrorIs(t, err, io.ErrUnexpectedEOF)
	assert.Zero(t, restSize)
}

func TestEngineAnswerOfSeveralBatchesIsComplete(t *testing.T) {
	expected := strings.Repeat("0123456", 5<<20)
	f := newEngineFixture(t, func(writer http.ResponseWriter, _ string) { _, _ = io.WriteString(writer, expected) })
	actual, err := io.ReadAll(postEngineQuery(t, f))
	require.NoError(t, err)
	assert.True(t, expected == string(actual), "received %d bytes, expected %d", len(actual), len(expected))
}
