package gateway

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnfinishedStreamAlwaysEndsInInvalidJSON(t *testing.T) {
	answer := []byte("{\"key\":1}\n  {\"key\":2,\"a\":{\"b\":{}} } \r\n{\"key\":3,\"text\":\"} }\"}\t\n{\"key\":40}\n")
	for readSize := 1; readSize <= len(answer); readSize++ {
		recorder := httptest.NewRecorder()
		stream := rowStream{exchange: &exchange{writer: recorder, request: new(http.Request), headerSent: true}}
		for part := range slices.Chunk(answer, readSize) {
			require.NoError(t, stream.sendUntilMidRow(part))
			lines := slices.Collect(bytes.Lines(recorder.Body.Bytes()))
			lastLine := lines[len(lines)-1]
			require.NotEmpty(t, bytes.TrimSpace(lastLine))
			require.False(t, json.Valid(lastLine), "%q", lastLine)
		}
		require.NoError(t, stream.sendBytes(nil))
		require.Equal(t, string(answer), recorder.Body.String())
	}
}
