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
	if matches := paddingDigits.FindAllIndex(tail, -1); matches != nil && f.worker.isForging.Load() {
		for _, match := range matches {
			// Two forgers never send the same bytes, which would be collusion.
			tail[match[0]] = byte('g' + slices.Index(f.cluster.workers, f.worker))
		}
		f.cluster.forgeryCount.Add(1)
		if strings.Contains(f.ConnectionState().NegotiatedProtocol, "frames") {
			f.cluster.forgedFrameCount.Add(1)
		}
		if f.worker.isRelayed {
			f.cluster.forgedTunnelCount.Add(1)
		}
	}
	return size, err
}

func (n *node) loadCertificate() (tls.Certificate, error) {
	directories := map[string]string{roleScheduler: "disk/credentials", roleWorker: "disk/data/credentials", roleGateway: "disk/data"}
	path := n.getPath(directories[n.role] + "/node.pem")
	return tls.LoadX509KeyPair(path, path)
}

// interceptConnection terminates TLS on both sides with the two nodes' own certificates, and selects the dialer's first protocol.
func (c *cluster) interceptConnection(inbound, outbound net.Conn, target *node) (plainInbound, plainOutbound *tls.Conn, err error) {
	plainInbound = tls.Server(inbound, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		certificate, err := target.loadCertificate()
		return &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: hello.SupportedProtos, ClientAuth: tls.RequireAnyClientCert}, err
	}})
	if err := plainInbound.HandshakeContext(c.ctx); err != nil {
		return nil, nil, err
	}
	state := plainInbound.ConnectionState()
	for _, dialer := range c.listNodes() {
		if certificate, err := dialer.loadCertificate(); err == nil && certificate.Leaf.Equal(state.PeerCertificates[0]) {
			config := &tls.Config{InsecureSkipVerify: true, NextProtos: strings.Fields(state.NegotiatedProtocol), Certificates: []tls.Certificate{certificate}}
			return plainInbound, tls.Client(outbound, config), nil
		}
	}
	return nil, nil, errors.New("no node has the dialer's certificate")
}

// interceptAnswers takes a connection to worker, which is direct or a stream of its tunnel.
func (c *cluster) interceptAnswers(inbound, outbound net.Conn, worker *node) (plainInbound, forgingOutbound net.Conn, err error) {
	server, client, err := c.interceptConnection(inbound, outbound, worker)
	return server, forgingConnection{client, c, worker}, err
}

// forgeAnswers closes the connections and tunnels of worker, because only new ones can be intercepted.
func (c *cluster) forgeAnswers(worker *node, duration time.Duration) {
	setForging := func(isForging bool) {
		worker.isForging.Store(isForging)
		for connection := range worker.connections.Range {
			connection.(net.Conn).Close()
		}
	}
	setForging(true)
	defer setForging(false)
	c.waitUntil("a response is forged", func() bool { return c.forgeryCount.Load() > 0 })
	sleepFor(c.ctx, duration)
}
