//go:build linux

package history

import (
	"encoding/binary"
	"io"
	"net"
	"strings"
	"sync"

	"github.com/libp2p/go-yamux/v5"
)

// interceptSession takes a connection from worker to relay. It meters the downloads from
// relayed peers, and forges the answers in the tunnel of a forging worker.
func (c *cluster) interceptSession(inbound, outbound net.Conn, worker, relay *node) (plainInbound, plainOutbound net.Conn, err error) {
	server, client, err := c.interceptConnection(inbound, outbound, relay)
	switch {
	case err != nil:
		return nil, nil, err
	case !strings.Contains(server.ConnectionState().NegotiatedProtocol, "tunnel"):
		plainInbound, plainOutbound = c.meterSession(server, client, worker)
		return plainInbound, plainOutbound, nil
	case worker.isForging.Load():
		near, far := net.Pipe()
		go c.forgeTunnel(far, client, worker)
		return server, near, nil
	}
	return server, client, nil
}

// meterSession only reads the frames, so windows and pings stay between worker and its relay.
func (c *cluster) meterSession(inbound, outbound net.Conn, worker *node) (meteredInbound, meteredOutbound net.Conn) {
	var meters sync.Map
	meteredInbound = observeFrames(inbound, func(streamID uint32, payload []byte) {
		// A stream starts with a mode, a length and the peer's name.
		if _, isKnown := meters.Load(streamID); !isKnown {
			meters.Store(streamID, c.newResponseMeter(func() string { return worker.name }, string(payload[2:2+payload[1]])))
		}
	})
	meteredOutbound = observeFrames(outbound, func(streamID uint32, payload []byte) {
		if meter, isKnown := meters.Load(streamID); isKnown {
			meter.(func(int))(len(payload))
			c.relayedUploadBytes.Add(int64(len(payload)))
		}
	})
	return meteredInbound, meteredOutbound
}

// frameObserver passes each complete data frame of yamux to observe, before Read returns its last byte.
type frameObserver struct {
	net.Conn
	pending []byte
	observe func(streamID uint32, payload []byte)
}

func observeFrames(connection net.Conn, observe func(streamID uint32, payload []byte)) net.Conn {
	return &frameObserver{Conn: connection, observe: observe}
}

func (o *frameObserver) Read(buffer []byte) (int, error) {
	const headerSize, dataType = 12, 0
	size, err := o.Conn.Read(buffer)
	for o.pending = append(o.pending, buffer[:size]...); len(o.pending) >= headerSize; {
		end := headerSize
		if o.pending[1] == dataType {
			end += int(binary.BigEndian.Uint32(o.pending[8:]))
		}
		if end > len(o.pending) {
			break
		}
		if end > headerSize {
			o.observe(binary.BigEndian.Uint32(o.pending[4:]), o.pending[headerSize:end])
		}
		o.pending = o.pending[end:]
	}
	return size, err
}

// forgeTunnel opens a stream to worker for each one that the relay opens.
func (c *cluster) forgeTunnel(toWorker, toRelay net.Conn, worker *node) {
	config := yamux.DefaultConfig()
	config.LogOutput = io.Discard
	workerSession, err := yamux.Server(toWorker, config, nil)
	c.checkError(err)
	defer workerSession.Close()
	relaySession, err := yamux.Client(toRelay, config, nil)
	c.checkError(err)
	defer relaySession.Close()
	for {
		inbound, err := relaySession.AcceptStream()
		if err != nil {
			return
		}
		outbound, err := workerSession.OpenStream(c.ctx)
		if err != nil {
			return
		}
		go c.forgeStream(inbound, outbound, worker)
	}
}

func (c *cluster) forgeStream(inbound, outbound net.Conn, worker *node) {
	defer inbound.Close()
	defer outbound.Close()
	// The worker's acknowledgement of one byte precedes TLS.
	if _, err := io.CopyN(inbound, outbound, 1); err != nil {
		return
	}
	plainInbound, forgingOutbound, err := c.interceptAnswers(inbound, outbound, worker)
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(plainInbound, forgingOutbound)
		inbound.Close()
	}()
	_, _ = io.Copy(forgingOutbound, plainInbound)
}
