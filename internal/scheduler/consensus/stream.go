package consensus

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/hashicorp/raft"
)

const (
	upgradeProtocol = "chunksched-raft"
	processIDHeader = "Chunksched-Process"
)

// streamLayer carries Raft connections over the cluster port by HTTP/1.1
// upgrade. Its addresses are member names. It implements raft.StreamLayer.
type streamLayer struct {
	node     *Node
	accepted chan *peerConnection
}

type memberAddress string

func (a memberAddress) Network() string { return upgradeProtocol }
func (a memberAddress) String() string  { return string(a) }

func (s *streamLayer) Addr() net.Addr { return memberAddress(s.node.config.Name) }

// Close has nothing to release: the node's context ends Accept, and the peers own the connections.
func (s *streamLayer) Close() error { return nil }

func (s *streamLayer) Accept() (net.Conn, error) {
	select {
	case connection := <-s.accepted:
		return connection, nil
	case <-s.node.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (s *streamLayer) Dial(name raft.ServerAddress, _ time.Duration) (net.Conn, error) {
	target, isPeer := s.node.peers[string(name)]
	if !isPeer {
		return nil, fmt.Errorf("unknown peer %q", name)
	}
	if spare := target.connections.takeSpare(); spare != nil {
		return spare, nil
	}
	connection, err := s.connect(target)
	if err != nil {
		return nil, err
	}
	return connection, nil
}

func (s *streamLayer) connect(target *peer) (*peerConnection, error) {
	ctx, cancel := context.WithTimeout(s.node.ctx, s.node.getTimeouts().dial)
	defer cancel()
	address := target.addresses.getActive()
	connection, err := s.node.config.Dial(ctx, target.name, address)
	if err != nil {
		return nil, err
	}
	stopWatching := context.AfterFunc(ctx, func() { connection.Close() })
	processID, err := s.requestUpgrade(ctx, connection, address)
	if !stopWatching() {
		err = ctx.Err()
	}
	if err != nil {
		connection.Close()
		return nil, fmt.Errorf("open a Raft connection to %q at %s: %w", target.name, address, err)
	}
	return target.connections.add(connection, processID), nil
}

// requestUpgrade can discard its read buffer, because the server sends nothing before the first RPC.
func (s *streamLayer) requestUpgrade(ctx context.Context, connection net.Conn, address string) (processID string, err error) {
	request, err := s.node.buildRequest(ctx, address, raftPath)
	if err != nil {
		return "", err
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", upgradeProtocol)
	if err := request.Write(connection); err != nil {
		return "", err
	}
	response, err := http.ReadResponse(bufio.NewReader(connection), request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusSwitchingProtocols {
		return "", readRefusal(response)
	}
	return response.Header.Get(processIDHeader), nil
}

func (s *streamLayer) serveUpgrade(writer http.ResponseWriter, request *http.Request, sender *peer, _ *greeting) {
	if protocol := request.Header.Get("Upgrade"); protocol != upgradeProtocol {
		http.Error(writer, fmt.Sprintf("header Upgrade is %q, expected %q over HTTP/1.1", protocol, upgradeProtocol), http.StatusBadRequest)
		return
	}
	if s.node.raft.Load() == nil {
		http.Error(writer, "this scheduler is waiting for its peers to answer its recovery query", http.StatusServiceUnavailable)
		return
	}
	hijacked, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		http.Error(writer, "hijack the connection: "+err.Error(), http.StatusInternalServerError)
		return
	}
	connection := sender.connections.add(hijacked, "")
	response := http.Response{
		StatusCode: http.StatusSwitchingProtocols, ProtoMajor: 1, ProtoMinor: 1,
		Header: http.Header{"Connection": {"Upgrade"}, "Upgrade": {upgradeProtocol}, processIDHeader: {s.node.processID}},
	}
	output := bufio.NewWriter(connection)
	if response.Write(output) != nil || output.Flush() != nil {
		connection.Close()
		return
	}
	select {
	case s.accepted <- connection:
	case <-s.node.ctx.Done():
		connection.Close()
	}
}
