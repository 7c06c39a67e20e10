package fastpath

import (
	"bufio"
	"bytes"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzParseRequest checks that net/http reads every accepted request in the same way.
func FuzzParseRequest(f *testing.F) {
	for _, fields := range []string{
		"", "range: bytes=0-1\r\nAccept: a\r\nACCEPT: b\r\n", "Cookie: a=b; c\r\nUser-Agent: curl\r\n", "Connection: Keep-Alive\r\n",
		"Connection: close\r\n", "Host: second\r\n", "Content-Length: 0\r\n", "content-length : 1\r\n", "Transfer-Encoding: identity\r\n",
		"A: b\r\n c\r\n", "A: b\n", "A b: c\r\n", "Pragma: no-cache\r\n", "\r\nGET / HTTP/1.1\r\nHost: test\r\n",
	} {
		f.Add([]byte("GET /a%2Fb?c=d HTTP/1.1\r\nHost: test\r\n" + fields + "\r\n"))
	}
	f.Add([]byte("HEAD //a/../b#c HTTP/1.1\nHost: test\r\n\r\n"))
	var parser requestParser
	f.Fuzz(func(t *testing.T, received []byte) {
		received = received[:min(len(received), maxRequestSize)]
		actual := parser.parseRequest(t.Context(), received)
		if actual == nil {
			return
		}
		reader := bufio.NewReader(bytes.NewReader(received))
		expected, err := http.ReadRequest(reader)
		require.NoError(t, err)
		require.Zero(t, reader.Buffered())
		require.Equal(t, expected.WithContext(t.Context()), actual)
	})
}
