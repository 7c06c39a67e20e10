package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/client"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestJSONHasNumbersShortEnumsAndZeroValues(t *testing.T) {
	var output strings.Builder
	require.NoError(t, writeJSON(&output, convertMessage(&pb.ChunkInfo{
		Version:  1 << 52,
		Chunk:    &pb.ChunkSpec{End: 5},
		Replicas: []*pb.ReplicaInfo{{State: pb.ReplicaState_REPLICA_STATE_LISTED, Reason: pb.Reason_REASON_LAST_COPY}},
	})))
	for _, expected := range []string{`"version": 4503599627370496`, `"start": 0`, `"format": "auto"`, `"state": "listed"`, `"reason": "last_copy"`} {
		assert.Contains(t, output.String(), expected)
	}
	assert.Equal(t, "normal", convertMessage(&pb.Change{})["priority"])
	assert.Equal(t, []any{}, convertMessage(&pb.GetStatusResponse{})["paused"])
}

func TestTableKeepsControlCharactersOut(t *testing.T) {
	var text strings.Builder
	output := newTable(&text)
	output.addRow("a\x1b[2J\tb\n")
	require.NoError(t, output.flush())
	assert.Equal(t, "a [2J b \n", text.String())
}

func TestQuerySucceedsOnlyWithACompleteAnswer(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Chunksched-Snapshot", "7")
		_, _ = io.WriteString(response, "{\"key\":1}\n{\"key\":2}\n")
		if strings.Contains(request.URL.Path, "broken") {
			_, _ = io.WriteString(response, `{"key"`)
			_ = http.NewResponseController(response).Flush()
			panic(http.ErrAbortHandler)
		}
	}))
	defer gateway.Close()
	runQuery := func(arguments ...string) (string, error) {
		return executeCommand(t, append([]string{"query", "--from=0", "--to=9", "--gateway", gateway.URL}, arguments...)...)
	}

	output, err := runQuery("complete", "--json")
	require.NoError(t, err)
	assert.JSONEq(t, `{"snapshot":7,"stale":false,"rows":[{"key":1},{"key":2}]}`, output)

	output, err = runQuery("broken")
	assert.ErrorIs(t, err, client.ErrIncomplete)
	assert.Equal(t, "{\"key\":1}\n{\"key\":2}\n!incomplete answer\n", output, "a line that is not JSON replaces the cut row")

	output, err = runQuery("broken", "--json")
	assert.ErrorIs(t, err, client.ErrIncomplete)
	assert.NotContains(t, output, "]")
}

func TestJSONKeepsPartsApartFromTheOtherFields(t *testing.T) {
	status := convertMessage(&pb.GetStatusResponse{UsedBytes: 28, Parts: &pb.PartsStatus{UsedBytes: 9}})
	assert.EqualValues(t, 28, status["used_bytes"])
	assert.Subset(t, status["parts"], map[string]any{"used_bytes": int64(9)})
	assert.NotContains(t, convertMessage(&pb.Dataset{}), "parts", "the default is not false")
}
