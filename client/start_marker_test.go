package client

import (
	"bytes"
	"testing"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRecompressedFileFindsItsMarker(t *testing.T) {
	cluster := &Client{}
	cluster.config.credentialsDirectory = t.TempDir()
	for index, rows := range []string{`{"key":1}`, `{"key":1}`, `{"key":2}`} {
		var buffer bytes.Buffer
		writer := gzip.NewWriter(&buffer)
		writer.ModTime = time.Unix(int64(index+1), 0)
		_, err := writer.Write([]byte(rows))
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		marker := cluster.openPutMarker(t.Context(), "events", Object{End: 10, Content: bytes.NewReader(buffer.Bytes()), Size: int64(buffer.Len())}, PutOptions{})
		marker.recordOutcome(t.Context(), ErrUnavailable)
		assert.Equal(t, index == 1, marker.isRerun, index)
	}
}
