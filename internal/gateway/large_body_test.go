package gateway_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

func TestLargeBodyIsRefusedWheneverItsClientReads(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 10)
	g := startGateway(t, cluster)
	body := strings.Repeat(" ", 24<<20)
	for name, rest := range map[string]string{
		"before the body":      fmt.Sprintf("Content-Length: %d\r\n\r\n", len(body)),
		"after the body":       fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(body), body),
		"after a chunked body": fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(body), body),
	} {
		t.Run(name, func(t *testing.T) {
			connection, err := net.Dial("tcp", g.address)
			require.NoError(t, err)
			defer connection.Close()
			_, err = io.WriteString(connection, "POST "+datasetPath+"/rows HTTP/1.1\r\nHost: gateway\r\n"+rest)
			require.NoError(t, err)
			response, err := http.ReadResponse(bufio.NewReader(connection), nil)
			require.NoError(t, err)
			defer response.Body.Close()
			document, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			assert.Equal(t, http.StatusRequestEntityTooLarge, response.StatusCode)
			assert.Contains(t, string(document), "limit of 8388608")
		})
	}
}
