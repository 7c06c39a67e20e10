package client

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
)

// trafficMeter counts the bytes received from each dialed address.
type trafficMeter struct {
	// counters maps an address to its *atomic.Int64.
	counters sync.Map
}

func (m *trafficMeter) getCounter(address string) *atomic.Int64 {
	counter, _ := m.counters.LoadOrStore(address, new(atomic.Int64))
	return counter.(*atomic.Int64)
}

// dialAddress is an http.Transport's DialContext.
func (m *trafficMeter) dialAddress(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return meteredConn{connection, m.getCounter(address)}, nil
}

type meteredConn struct {
	net.Conn
	receivedBytes *atomic.Int64
}

func (c meteredConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.receivedBytes.Add(int64(byteCount))
	return byteCount, err
}
