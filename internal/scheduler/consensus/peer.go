package consensus

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

// peer is this node's view of another member.
type peer struct {
	name        string
	addresses   *addressBook
	client      *http.Client
	progress    *progress
	connections *connectionSet
	// roundTrip is that of the status queries.
	roundTrip latencyWindow
	// pipeline is nil unless this node leads, and the peer is in step.
	pipeline atomic.Pointer[appendPipeline]
	// greeting is the peer's last one, or nil. A peer in another epoch has no status.
	greeting atomic.Pointer[greeting]
	// supersededIncarnations is guarded by the mutex of the mark.
	supersededIncarnations map[string]bool

	mutex sync.Mutex
	// status is the answer to the latest poll, or nil if that failed.
	status *nodeStatus
	// polledAt is the start of that poll.
	polledAt   time.Time
	heartbeats *heartbeatPipeline
}

func newPeer(n *Node, name, configuredAddress string) (*peer, error) {
	var stored addressRecord
	if err := n.store.loadJSON(keyPeerAddressPrefix+name, &stored); err != nil {
		return nil, err
	}
	save := func(record addressRecord) error { return n.store.saveJSON(keyPeerAddressPrefix+name, record) }
	dial := func(_ context.Context, _, address string) (net.Conn, error) {
		// net/http detaches a dial from the cancellation of its request.
		ctx, cancel := context.WithTimeout(n.ctx, n.getTimeouts().dial)
		defer cancel()
		return n.config.Dial(ctx, name, address)
	}
	p := &peer{
		name:        name,
		addresses:   newAddressBook(configuredAddress, stored, save),
		client:      &http.Client{Transport: &http.Transport{DialContext: dial}},
		progress:    &progress{changed: newSignal()},
		connections: &connectionSet{members: map[*peerConnection]struct{}{}, maxIdleTime: n.getTimeouts().query},

		supersededIncarnations: map[string]bool{},
	}
	return p, nil
}

// pollPeer queries a peer until Close. The answers feed the recovery rule, and
// a failure frees the RPCs that are blocked on a dead connection.
func (n *Node) pollPeer(p *peer) {
	var lastWarning time.Time
	for {
		address, sent, startedAt := p.addresses.getActive(), n.recovery.getIncarnation(), time.Now()
		status, err := n.queryPeer(n.ctx, p, address)
		if n.ctx.Err() != nil {
			return
		}
		p.roundTrip.addSample(time.Since(startedAt), err)
		wasReachable := p.swapStatus(status, startedAt) != nil
		if err == nil {
			if !wasReachable {
				n.logger.Info("scheduler is reachable", "peer", p.name, "address", address)
			}
			n.handleAnswer(p, address, sent, status)
		} else {
			if wasReachable || time.Since(lastWarning) >= n.getTimeouts().rpc {
				n.logger.Warn("scheduler is unreachable", "peer", p.name, "address", address, "error", err)
				lastWarning = time.Now()
			}
			p.addresses.recordFailure()
			p.connections.closeIdle()
			p.client.CloseIdleConnections()
		}
		interval := n.getTimeouts().election
		if !isClosed(n.recovery.ready) {
			interval = n.getTimeouts().retry
		}
		if !ctxtime.Sleep(n.ctx, interval) {
			return
		}
	}
}

func (n *Node) handleAnswer(p *peer, address string, sent incarnation, status *nodeStatus) {
	if err := n.recordIncarnation(p, status.Incarnation); err != nil {
		n.fail(fmt.Errorf("save the incarnation of %q: %w", p.name, err))
		return
	}
	n.recordPeerDigest(status)
	if !n.hasPeersOfTwoHistories() {
		n.recovery.recordAnswer(sent, status, n.archive.isAbsent.Load())
	}
	if err := p.addresses.recordSuccess(address, status.Address); err != nil {
		n.fail(fmt.Errorf("save the address of %q: %w", p.name, err))
	}
	p.connections.closeOtherProcesses(status.ProcessID)
	// A new connection takes three round trips, which can exceed the election
	// timeout, so a follower opens those that it will need as candidate and leader.
	if status.State.isServing() && p.connections.countOutbound() < pooledConnectionCount {
		if connection, err := n.streams.connect(p); err == nil {
			p.connections.addSpare(connection)
		}
	}
}

// hasPeersOfTwoHistories can be true only on an empty disk, whose vote would choose between two clusters.
func (n *Node) hasPeersOfTwoHistories() bool {
	historyIDs := map[string]bool{}
	for _, p := range n.peers {
		if status := p.getStatus(); status != nil && status.HistoryID != "" {
			historyIDs[status.HistoryID] = true
		}
	}
	return len(historyIDs) > 1
}

func (p *peer) getStatus() *nodeStatus {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.status
}

func (p *peer) swapStatus(status *nodeStatus, polledAt time.Time) (previous *nodeStatus) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous, p.status, p.polledAt = p.status, status, polledAt
	return previous
}

// hasStoppedLeadingSince reports whether a poll after contactAt has failed, or found no leader.
func (p *peer) hasStoppedLeadingSince(contactAt time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.polledAt.After(contactAt) && (p.status == nil || p.status.State != StateLeader)
}

// hasFailedSince reports whether a poll after startedAt has failed, or found a failed disk.
func (p *peer) hasFailedSince(startedAt time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.polledAt.After(startedAt) && (p.status == nil || p.status.State == StateDiskFailed)
}

// checkDuplicate refuses a second process with the peer's name while the first one answers.
func (p *peer) checkDuplicate(advertised string) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.status != nil && p.status.Address != advertised {
		return fmt.Errorf("scheduler %q is already running at %s; refusing another at %s", p.name, p.status.Address, advertised)
	}
	return nil
}

func (p *peer) close() {
	p.connections.close()
	p.client.CloseIdleConnections()
}
