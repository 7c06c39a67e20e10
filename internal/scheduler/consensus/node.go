package consensus

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
)

// Node is one of the three members. Its methods are safe for concurrent use.
type Node struct {
	config Config
	// processID is random for each Open.
	processID string
	members   []string
	// heartbeatInterval is a time.Duration; see interval.go.
	heartbeatInterval atomic.Int64
	logger            *slog.Logger
	raftLogger        hclog.Logger

	store     *store
	peers     map[string]*peer
	recovery  *recovery
	streams   *streamLayer
	transport *transport
	applier   *applier
	agreement *agreement
	compactor *compactor
	proposals *proposalQueue
	transfers chan transferRequest
	// raft is nil until the recovery rule lets it start.
	raft            atomic.Pointer[raft.Raft]
	raftConfigMutex sync.Mutex
	// While hasDiskFailed is set, the node exchanges no Raft message. diskChanged wakes runLeadership.
	hasDiskFailed atomic.Bool
	diskChanged   signal
	// hasDiverged also notifies diskChanged; see agreement.go.
	hasDiverged atomic.Bool
	election    electionState
	path        pathState
	calls       callMonitor
	archive     archiveState
	// abandonedTerm is the latest term in which this node gave up leadership.
	abandonedTerm atomic.Uint64
	// unreachableLeader is nil unless the last probe failed; see connectivity.go.
	unreachableLeader atomic.Pointer[peer]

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
		config:      config,
		processID:   rand.Text(),
		members:     config.listMemberNames(),
		logger:      cmp.Or(config.Logger, slog.Default()).With("component", "consensus"),
		agreement:   newAgreement(&config),
		peers:       map[string]*peer{},
		proposals:   &proposalQueue{hasEntries: newSignal()},
		transfers:   make(chan transferRequest),
		diskChanged: newSignal(),
		failed:      make(chan error, 1),
	}
	n.SetHeartbeatInterval(config.HeartbeatInterval)
	n.raftLogger = newRaftLogger(n.logger, n.getTimeouts().rpc)
	if err := n.load(); err != nil {
		return nil, fmt.Errorf("open data directory %s: %w", config.Directory, err)
	}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.close = sync.OnceValue(n.shutDown)
	n.streams = &streamLayer{node: n, accepted: make(chan *peerConnection)}
	n.transport = newTransport(n)
	n.archive.lock, n.archive.foundNewerSeal = make(chan struct{}, 1), make(chan struct{})
	if n.archive.isAbsent.Store(config.ReadSeal == nil); config.ReadSeal != nil {
		n.goroutines.Go(n.watchArchive)
	}
	for _, peer := range n.peers {
		n.goroutines.Go(func() { n.pollPeer(peer) })
	}
	n.goroutines.Go(n.run)
	n.goroutines.Go(n.acceptVouch)
	n.goroutines.Go(n.watchDisk)
	n.goroutines.Go(n.probeDisk)
	return n, nil
}

func (n *Node) load() (err error) {
	n.store, err = openStore(&n.config, newDiskMonitor(n.getTimeouts()), openMarkFile(&n.config, n.logger), n.raftLogger)
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			err = errors.Join(describeCorruption(err), n.store.Close())
		}
	}()
	if err := n.store.loadJSON(keyHeartbeatInterval, &n.config.HeartbeatInterval); err != nil {
		return err
	}
	n.SetHeartbeatInterval(n.config.HeartbeatInterval)
	n.compactor = newCompactor(n.store, &n.config)
	for name, address := range n.config.Peers {
		if n.peers[name], err = newPeer(n, name, address); err != nil {
			return err
		}
	}
	if err := n.forgetInheritedMoves(); err != nil {
		return err
	}
	n.applier = &applier{node: n, machine: n.config.StateMachine}
	n.applier.historyID.Store(new(string))
	if err := n.store.loadJSON(keyHistoryID, n.applier.historyID.Load()); err != nil {
		return err
	}
	n.recovery, err = newRecovery(&n.config, n.applier.getHistoryID(), n.store)
	n.store.disk.isRetrying = true
	return err
}

func (n *Node) run() {
	n.logger.Info("asking the other schedulers for their term and log position", "peers", n.config.Peers, "reason", n.recovery.getEvidence())
	select {
	case <-n.ctx.Done():
		return
	case <-n.recovery.answered:
	}
	if err := n.store.abstainThrough(n.recovery.highestTerm); err != nil {
		n.fail(fmt.Errorf("save term %d: %w", n.recovery.highestTerm, err))
		return
	}
	var instance *raft.Raft
	err := convertPanic(func() (err error) {
		instance, err = raft.NewRaft(n.buildRaftConfig(), n.applier, n.store, n.store, n.store, n.transport)
		return err
	})
	if err != nil {
		n.fail(describeCorruption(fmt.Errorf("start Raft in %s: %w", n.config.Directory, err)))
		return
	}
	n.election.recordLeader("", 0)
	n.raft.Store(instance)
	n.logger.Info("started Raft", "term", n.recovery.highestTerm, "is_disk_proven", n.recovery.isDiskProven())

	n.goroutines.Go(n.transport.forwardRequests)
	n.goroutines.Go(n.replaceSlowLeader)
	n.goroutines.Go(n.measureStoreLatency)
	n.goroutines.Go(func() { n.transferToShortestPath(instance) })
	n.goroutines.Go(func() { n.replaceDivergedLeader(instance) })
	n.goroutines.Go(func() { n.runLeadership(instance) })
	n.goroutines.Go(func() { n.runCompaction(instance) })
	n.goroutines.Go(func() { n.adaptElectionTimeout(instance) })
	n.goroutines.Go(func() { n.watchCommits(instance) })
	n.goroutines.Go(n.probeProposer)
	n.goroutines.Go(n.probeLeader)
	n.goroutines.Go(n.storeHeartbeatInterval)
	for _, peer := range n.peers {
		n.goroutines.Go(func() { n.requestPreVotes(instance, peer) })
		n.goroutines.Go(func() { n.sendExtraHeartbeats(instance, peer) })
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
	config.HeartbeatTimeout = n.getRaftLease()
	config.ElectionTimeout = n.getRaftLease()
	config.LeaderLeaseTimeout = n.getRaftLease()
	// Commit notices make followers apply, so this only paces the probing of an idle follower's log.
	config.CommitTimeout = n.getTimeouts().election
	config.BatchApplyCh, config.MaxAppendEntries = true, maxRequestEntries
	config.NoLegacyTelemetry = true
	// The compactor takes the checkpoints.
	config.SnapshotInterval = math.MaxInt64 / 4
	return config
}

func (n *Node) updateRaftConfig(instance *raft.Raft, change func(*raft.ReloadableConfig)) error {
	n.raftConfigMutex.Lock()
	defer n.raftConfigMutex.Unlock()
	config := instance.ReloadableConfig()
	change(&config)
	return instance.ReloadConfig(config)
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

// Failed delivers the error that stopped the node, such as a corrupt checkpoint. The caller must still call Close.
func (n *Node) Failed() <-chan error { return n.failed }

// IsReady reports whether this node has applied an entry that was committed after Open, its disk works, and it has not diverged.
func (n *Node) IsReady() bool {
	return isClosed(n.recovery.ready) && !n.hasDiskFailed.Load() && !n.applier.hasFailed.Load() && !n.hasDiverged.Load()
}

// GetLeader returns the name of the leader and the address at which this node
// reaches it. Both are empty while no leader is known. The answer may be stale.
func (n *Node) GetLeader() (name, address string) {
	instance := n.raft.Load()
	if instance == nil || n.hasDiskFailed.Load() {
		return "", ""
	}
	_, id := instance.LeaderWithID()
	isSelf := string(id) == n.config.Name
	if isSelf && instance.CurrentTerm() == n.abandonedTerm.Load() || !isSelf && n.election.getSilence() > n.getTimeouts().lease {
		return "", ""
	}
	// Its lease outlasts its restart. It may lead the later epoch, for which this node is about to restart too.
	if leader, isPeer := n.peers[string(id)]; isPeer && n.applier.getHistoryID() != "" {
		if hello := leader.greeting.Load(); hello != nil && n.isSuperseded(hello.HistoryID) {
			return "", ""
		}
	}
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
// It abandons an operation on a failed disk, and then returns an error: the process must exit.
func (n *Node) Close() error { return n.close() }

func (n *Node) shutDown() error {
	n.cancel()
	n.transport.Close()
	for _, peer := range n.peers {
		peer.close()
	}
	closed := make(chan error, 1)
	go func() {
		n.goroutines.Wait()
		closed <- n.store.Close()
	}()
	for {
		select {
		case err := <-closed:
			return err
		case <-time.After(n.getTimeouts().query):
		}
		latency, description := n.store.disk.getLatency()
		if latency > n.getTimeouts().minDisk {
			return fmt.Errorf("close data directory %s: %s", n.config.Directory, description)
		}
	}
}
