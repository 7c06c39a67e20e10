package consensus

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
)

// Node is one of the three members. Its methods are safe for concurrent use.
type Node struct {
	config Config
	// processID is random for each Open.
	processID  string
	members    []string
	timeouts   timeouts
	logger     *slog.Logger
	raftLogger hclog.Logger

	store     *store
	peers     map[string]*peer
	recovery  *recovery
	streams   *streamLayer
	transport *transport
	applier   *applier
	compactor *compactor
	proposals *proposalQueue
	transfers chan transferRequest
	// raft is nil until both peers have answered.
	raft         atomic.Pointer[raft.Raft]
	restoreMutex sync.Mutex

	// ctx ends at Close or at a fatal error.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	failed     chan error
	close      func() error
}

// Open loads config.Directory and starts recovery in the background. It does not
// wait for the peers, whose own recovery needs this node's Handler.
func Open(config Config) (*Node, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	n := &Node{
		config:    config,
		processID: rand.Text(),
		members:   config.listMemberNames(),
		timeouts:  deriveTimeouts(config.HeartbeatInterval),
		logger:    cmp.Or(config.Logger, slog.Default()).With("component", "consensus"),
		peers:     map[string]*peer{},
		proposals: &proposalQueue{hasEntries: newSignal()},
		transfers: make(chan transferRequest),
		failed:    make(chan error, 1),
	}
	n.raftLogger = newRaftLogger(n.logger, n.timeouts.rpc)
	if err := n.load(); err != nil {
		return nil, fmt.Errorf("open data directory %s: %w", config.Directory, err)
	}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.close = sync.OnceValue(n.shutDown)
	n.streams = &streamLayer{node: n, accepted: make(chan *peerConnection)}
	n.transport = newTransport(n)
	for _, peer := range n.peers {
		n.goroutines.Go(func() { n.pollPeer(peer) })
	}
	n.goroutines.Go(n.run)
	return n, nil
}

func (n *Node) load() (err error) {
	if n.store, err = openStore(n.config.Directory, n.config.Name, n.members, n.raftLogger); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			n.store.Close()
		}
	}()
	term, err := n.store.getTerm()
	if err != nil {
		return err
	}
	n.recovery = newRecovery(term, n.store.getLastPosition())
	n.compactor = newCompactor(n.store, &n.config)
	for name, address := range n.config.Peers {
		if n.peers[name], err = newPeer(n, name, address); err != nil {
			return err
		}
	}
	n.applier = &applier{node: n}
	n.applier.historyID.Store(new(string))
	return n.store.loadJSON(keyHistoryID, n.applier.historyID.Load())
}

func (n *Node) run() {
	n.logger.Info("waiting for both other schedulers to report their term and log position", "peers", n.config.Peers)
	select {
	case <-n.ctx.Done():
		return
	case <-n.recovery.answered:
	}
	if err := n.store.abstainThrough(n.recovery.highestTerm); err != nil {
		n.fail(fmt.Errorf("save term %d: %w", n.recovery.highestTerm, err))
		return
	}
	instance, err := raft.NewRaft(n.buildRaftConfig(), n.applier, n.store, n.store, n.store, n.transport)
	if err != nil {
		n.fail(describeCorruption(fmt.Errorf("start Raft in %s: %w", n.config.Directory, err)))
		return
	}
	n.raft.Store(instance)
	n.logger.Info("started Raft", "term", n.recovery.highestTerm, "best_index", n.recovery.readyAfter.Index)

	n.goroutines.Go(n.transport.forwardRequests)
	n.goroutines.Go(func() { n.runLeadership(instance) })
	n.goroutines.Go(func() { n.runCompaction(instance) })
	for _, peer := range n.peers {
		n.goroutines.Go(func() { n.transport.sendCommitNotices(peer) })
	}
	<-n.ctx.Done()
	n.transport.stopHeartbeats()
	// The error of a shutdown future is always nil; the call waits for Raft's goroutines.
	_ = instance.Shutdown().Error()
}

func (n *Node) buildRaftConfig() *raft.Config {
	config := raft.DefaultConfig()
	config.LocalID = raft.ServerID(n.config.Name)
	config.Logger = n.raftLogger
	config.HeartbeatTimeout = n.timeouts.election
	config.ElectionTimeout = n.timeouts.election
	config.LeaderLeaseTimeout = n.timeouts.election
	// Commit notices make followers apply, so this only paces the probing of an idle follower's log.
	config.CommitTimeout = n.timeouts.election
	config.BatchApplyCh = true
	config.NoLegacyTelemetry = true
	// The compactor takes the snapshots.
	config.SnapshotInterval = math.MaxInt64 / 4
	return config
}

// fail stops all participation in the cluster and reports the first cause.
func (n *Node) fail(err error) {
	if n.ctx.Err() != nil {
		return
	}
	n.cancel()
	select {
	case n.failed <- err:
	default:
	}
}

// Failed delivers the error that stopped the node, such as a corrupt snapshot. The caller must still call Close.
func (n *Node) Failed() <-chan error { return n.failed }

// IsReady reports whether this node has applied an entry that was committed after Open.
func (n *Node) IsReady() bool { return isClosed(n.recovery.ready) }

// GetLeader returns the name of the leader and the address at which this node
// reaches it. Both are empty while no leader is known. The answer may be stale.
func (n *Node) GetLeader() (name, address string) {
	instance := n.raft.Load()
	if instance == nil {
		return "", ""
	}
	_, id := instance.LeaderWithID()
	return string(id), n.getAddress(string(id))
}

func (n *Node) getAddress(name string) string {
	if peer, isPeer := n.peers[name]; isPeer {
		return peer.addresses.getActive()
	}
	if name == n.config.Name {
		return n.config.AdvertiseAddress
	}
	return ""
}

// Close stops the node and releases its directory. It waits for running calls
// of the StateMachine and of OnLeadership, so the caller must hold no lock that they need.
func (n *Node) Close() error { return n.close() }

func (n *Node) shutDown() error {
	n.cancel()
	n.transport.Close()
	for _, peer := range n.peers {
		peer.close()
	}
	n.goroutines.Wait()
	return n.store.Close()
}
