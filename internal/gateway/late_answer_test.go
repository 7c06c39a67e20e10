package gateway_test

import (
	"bytes"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/gateway"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

type pausingListener struct{ net.Listener }

func (l pausingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return pausingConnection{connection}, err
}

// pausingConnection stands for a process that is not scheduled at the start of a listing.
type pausingConnection struct{ net.Conn }

func (c pausingConnection) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte(`"chunks":[`)) {
		time.Sleep(1500 * time.Millisecond)
	}
	return c.Conn.Write(data)
}

func TestListingOutlastsAPauseAfterTheDeadline(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, map[string]string{"max_query_duration": "1ms"})
	cluster.PutChunks(0, 1)
	g := launchGatewayWith(t, cluster, gateway.Config{}, func(listener net.Listener) net.Listener { return pausingListener{listener} })
	assert.Len(t, g.waitUntilCurrent().listChunks("").Chunks, 1)
}
