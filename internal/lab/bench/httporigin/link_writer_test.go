package httporigin

import (
	"net/http"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
)

// closingWriter is a response whose client closes the connection after remaining bytes.
type closingWriter struct {
	http.ResponseWriter
	remaining int
}

func (w *closingWriter) Write(data []byte) (int, error) {
	count := min(len(data), w.remaining)
	if w.remaining -= count; count < len(data) {
		return count, syscall.EPIPE
	}
	return count, nil
}

func TestAbandonedResponseCountsUnlessItsFirstWriteFails(t *testing.T) {
	const bufferedBytes, responseBytes = 3880, 4 * writeSize
	for acceptedBytes, expectedBytes := range map[int]int{bufferedBytes: 0, writeSize + bufferedBytes: writeSize + bufferedBytes, responseBytes: responseBytes} {
		writer := &linkWriter{ResponseWriter: &closingWriter{remaining: acceptedBytes}, wait: func(int) error { return nil }}
		_, _ = writer.Write(make([]byte, responseBytes))
		assert.EqualValues(t, expectedBytes, writer.byteCount)
	}
}
