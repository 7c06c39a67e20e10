package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/rawio"
	"github.com/fathom-archive/chunksched/internal/transport/httpcodec"
)

var (
	errRefused    = errors.New("the frontend refused the query")
	errWrongBytes = errors.New("wrong bytes")
)

// connectionPool opens a connection whenever none is idle. An http.Client has a queue of its own, whose
// delay would hide the frontend's, and needs more CPU time for a request than the frontend that it should saturate.
type connectionPool struct {
	address string

	mutex sync.Mutex
	idle  []*clientConnection
}

type clientConnection struct {
	net.Conn
	codec httpcodec.Codec
}

func (p *connectionPool) popIdle() *clientConnection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == 0 {
		return nil
	}
	connection := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	return connection
}

// sendRequest returns a connection on which the response's header has arrived.
func (p *connectionPool) sendRequest(request *httpcodec.Request, deadline time.Time) (*clientConnection, error) {
	// The frontend may have closed an idle connection.
	if connection := p.popIdle(); connection != nil && connection.sendRequest(request, deadline) == nil {
		return connection, nil
	}
	dialed, err := (&net.Dialer{Deadline: deadline}).Dial("tcp", p.address)
	if err != nil {
		return nil, err
	}
	// Sockets in TIME_WAIT would use up the local ports.
	_ = dialed.(*net.TCPConn).SetLinger(0)
	connection := &clientConnection{Conn: rawio.WrapConn(dialed)}
	return connection, connection.sendRequest(request, deadline)
}

// sendRequest closes the connection if it fails.
func (c *clientConnection) sendRequest(request *httpcodec.Request, deadline time.Time) error {
	c.codec.Reset(c.Conn)
	_ = c.SetDeadline(deadline) // The write reports a closed socket.
	_, err := c.Write(append(c.codec.EncodeHeader("frontend", request), request.Body...))
	if err == nil {
		err = c.codec.AwaitHeader()
	}
	if err != nil {
		c.Close()
	}
	return err
}

// verifyAnswer fails with errRefused for any status but a success.
func (p *connectionPool) verifyAnswer(request *httpcodec.Request, expected []byte, deadline time.Time) error {
	connection, err := p.sendRequest(request, deadline)
	if err != nil {
		return err
	}
	err = verifyResponse(&connection.codec, expected)
	if !connection.codec.IsReusable() {
		connection.Close()
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, connection)
	return err
}

func (p *connectionPool) closeConnections() {
	for _, connection := range p.idle {
		connection.Close()
	}
}

var receiveBuffers = sync.Pool{New: func() any { return new([256 << 10]byte) }}

func verifyResponse(codec *httpcodec.Codec, expected []byte) error {
	response, err := codec.DecodeHeader()
	if err != nil {
		return err
	}
	if response.StatusCode/100 != 2 {
		if _, err := io.Copy(io.Discard, codec); err != nil {
			return err
		}
		return fmt.Errorf("%w with status %d", errRefused, response.StatusCode)
	}
	buffer := receiveBuffers.Get().(*[256 << 10]byte)
	defer receiveBuffers.Put(buffer)
	for {
		count, err := codec.Read(buffer[:])
		var isCorrect bool
		expected, isCorrect = bytes.CutPrefix(expected, buffer[:count])
		switch {
		case !isCorrect || err == io.EOF && len(expected) > 0: //nolint:errorlint // A wrapped EOF is a broken connection.
			return fmt.Errorf("%w, %d before the expected end", errWrongBytes, len(expected))
		case err == io.EOF: //nolint:errorlint // See above.
			return nil
		case err != nil:
			return err
		}
	}
}
