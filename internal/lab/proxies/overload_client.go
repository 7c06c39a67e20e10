package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"
)

// maxOverloadConnections is below half of Linux's ephemeral ports, from where on each connect searches long.
const maxOverloadConnections = 12000

var errRefused = errors.New("the gateway refused the query")

// overloadClient opens a connection whenever none is idle. Unlike an http.Client it has no
// queue of its own, whose delay would hide the gateway's.
type overloadClient struct {
	testbed *testbed
	address string
	timeout time.Duration

	mutex sync.Mutex
	idle  []*clientConnection
}

type clientConnection struct {
	net.Conn
	reader *bufio.Reader
}

func (t *testbed) newOverloadClient(target *frontend, timeout time.Duration) *overloadClient {
	return &overloadClient{testbed: t, address: strings.TrimPrefix(target.url, "http://"), timeout: timeout}
}

func (c *overloadClient) popIdle() *clientConnection {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.idle) == 0 {
		return nil
	}
	connection := c.idle[len(c.idle)-1]
	c.idle = c.idle[:len(c.idle)-1]
	return connection
}

// fetchRows reads and verifies rowCount random rows.
func (c *overloadClient) fetchRows(rowCount int64, scheduled time.Time) error {
	deadline := scheduled.Add(c.timeout)
	connection := c.popIdle()
	if connection == nil {
		dialed, err := (&net.Dialer{Deadline: deadline}).Dial("tcp", c.address)
		if err != nil {
			return err
		}
		// Sockets in TIME_WAIT would use up the local ports.
		_ = dialed.(*net.TCPConn).SetLinger(0)
		connection = &clientConnection{dialed, bufio.NewReader(dialed)}
	}
	_ = connection.SetDeadline(deadline) // The exchange reports a closed socket.
	err := c.exchangeRequest(connection, rowCount)
	if err != nil && !errors.Is(err, errRefused) {
		connection.Close()
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.idle = append(c.idle, connection)
	return err
}

func (c *overloadClient) exchangeRequest(connection *clientConnection, rowCount int64) error {
	from := c.testbed.drawFirstKey(rowCount)
	to := from + rowCount
	if _, err := fmt.Fprintf(connection, "GET /v1/datasets/%s/rows?from=%d&to=%d HTTP/1.1\r\nHost: gateway\r\n\r\n", datasetName, from, to); err != nil {
		return err
	}
	response, err := http.ReadResponse(connection.reader, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return verifyBody(response.Body, c.testbed.content[from*rowSize:to*rowSize])
	}
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		return err
	}
	return errRefused
}

func (c *overloadClient) closeConnections() {
	for _, connection := range c.idle {
		connection.Close()
	}
}
