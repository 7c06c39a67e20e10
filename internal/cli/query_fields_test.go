package cli

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRepeatedFieldsFlagSelectsAllFields(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Chunksched-Snapshot", "1")
		assert.Equal(t, `"a","b,c","d"`, request.URL.Query().Get("fields"))
	}))
	defer gateway.Close()
	_, err := executeCommand(t, "query", "events", "--gateway", gateway.URL, "--fields", "a", "--fields", `"b,c",d`)
	require.NoError(t, err)
	_, err = executeCommand(t, "query", "events", "--gateway", gateway.URL, "--fields", "a", "--fields", "a")
	require.ErrorContains(t, err, "repeats a name")
}
