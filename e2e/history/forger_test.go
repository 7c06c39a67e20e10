//go:build linux

package history

import (
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"regexp"
	"slices"
	"strings"
	"time"
)

// paddingDigits is longer than a hash.
var paddingDigits = regexp.MustCompile(`a[0-9a-f]{65}`)

// forgingConnection alters the padding of the rows that it reads, whatever protocol carries them.
type forgingConnection struct {
	*tls.Conn
	cluster *cluster
	worker  *node
}

func (f forgingConnection) Read(buffer []byte) (int, error) {
	size, err := f.Conn.Read(buffer)
	tail := buffer[rand.IntN(size/2+1):size]
	if match := paddingDigits.FindIndex(tail); match != nil && f.worker.isForging.Load() {
		tail[match[0]] = 'f'
		f.cluster.forgeryCount.Add(1)
		if strings.Contains(f.ConnectionState().NegotiatedProtocol, "frames") {
			f.cluster.forgedFrameCount.Add(1)
		}
	}
	return size, err
}

func (n *node) loadCertificate() (tls.Certificate, error) {
	directories := map[string]string{roleScheduler: "disk/credentials", roleWorker: "disk/data/credentials", roleGateway: "disk/data"}
	path := n.getPath(directories[n.role] + "/node.pem")
	return tls.LoadX509KeyPair(path, path)
}

// interceptConnection terminates TLS on both sides with the two nodes' own certificates, and keeps their choice of protocol.
func (c *cluster) interceptConnection(inbound, outbound net.Conn, dialerName string, worker *node) (plainInbound, plainOutbound net.Conn, err error) {
	nodes := c.listNodes()
	index := slices.IndexFunc(nodes, func(n *node) bool { return n.name == dialerName })
	if index < 0 {
		return nil, nil, net.ErrClosed
	}
	var client *tls.Conn
	server := tls.Server(inbound, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		dialerCertificate, dialerErr := nodes[index].loadCertificate()
		workerCertificate, workerErr := worker.loadCertificate()
		client = tls.Client(outbound, &tls.Config{InsecureSkipVerify: true, NextProtos: hello.SupportedProtos, Certificates: []tls.Certificate{dialerCertificate}})
		if err := errors.Join(dialerErr, workerErr); err != nil {
			return nil, err
		}
		err := client.HandshakeContext(c.ctx)
		return &tls.Config{Certificates: []tls.Certificate{workerCertificate}, NextProtos: strings.Fields(client.ConnectionState().NegotiatedProtocol)}, err
	}})
	err = server.HandshakeContext(c.ctx)
	return server, forgingConnection{client, c, worker}, err
}

// forgeAnswers closes the open connections of worker, because only new ones can be intercepted.
func (c *cluster) forgeAnswers(worker *node, duration time.Duration) {
	worker.isForging.Store(true)
	defer worker.isForging.Store(false)
	for connection := range worker.connections.Range {
		connection.(net.Conn).Close()
	}
	c.waitUntil("a response is forged", func() bool { return c.forgeryCount.Load() > 0 })
	sleepFor(c.ctx, duration)
}
