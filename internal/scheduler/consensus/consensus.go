// Package consensus replicates a deterministic state machine on exactly three
// nodes with hashicorp/raft, and keeps it safe when nodes restart with
// empty or old disks. docs/recovery-rule.md states the rule.
//
// The caller must:
//  1. call Open, and mount Node.Handler at PathPrefix behind authentication;
//  2. serve nothing from the state machine until Node.IsReady is true;
//  3. act as leader only between the two calls of Config.OnLeadership;
//  4. call Node.Barrier before a linearizable read;
//  5. call Node.Close at shutdown, or when Node.Failed delivers an error.
//
// # Start without proof of the disk
//
// The node:
//  1. asks both peers for their term and last log position. Once an archive exists, only
//     the answer of a peer that has proof, or has finished these steps, counts;
//  2. abstains in the highest term, and rejects leaders below it;
//  3. helps elect no log that ends before a reported position;
//  4. serves after applying an entry beyond all reported logs.
//
// A disk that is known to be empty or old holds the file "incomplete" until step 4, and
// cannot be vouched for meanwhile.
//
// # Start with proof
//
// After step 4 a node keeps a mark, which it updates before each vote and acknowledgement.
// One peer suffices at the next start if the mark is from this boot, the disk is not behind
// it, and that peer confirms that the name has not recovered on another disk since. A start
// that does not continue the mark invalidates it.
//
// # Start of a new history
//
// Nodes without a leader, of which fewer than two have proof, wait 1 s, or 3 s if the third is absent. Then:
//  1. They nominate the one with the longest log, or another after three failures. It loads
//     the archive, and replays its own log, committed or not.
//  2. It stores the result, and seals the archive with a segment that names the epoch, a new
//     history, and the running processes as its founders. Of two seals for one slot, one fails.
//  3. Every node without a leader polls the archive's head. At a newer seal it sets its log
//     aside, and restarts within its process.
//  4. A founder has forgotten nothing of the new history, so it has proof. Any other joins as an
//     empty disk. No log without the stored state can be elected.
//
// A crash at any step leads to another recovery.
package consensus

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"time"
)

const (
	// PathPrefix is the URL path under which Node.Handler must be mounted.
	PathPrefix = "/consensus/v1/"
	// MaxCommandSize is the largest command, in bytes, that Propose accepts.
	MaxCommandSize = 8 << 20

	memberCount                 = 3
	defaultCheckpointEntryCount = 8192
	defaultCheckpointByteCount  = 32 << 20
	minElectionTimeout          = 250 * time.Millisecond
	maxElectionTimeout          = 5 * time.Second
	minLeaseTimeout             = time.Second
)

var (
	// ErrNotLeader means that the request had no effect, because this node is not the leader.
	ErrNotLeader = errors.New("this scheduler is not the leader")
	// ErrLeadershipLost means that the outcome is unknown: the entry may still commit.
	ErrLeadershipLost = errors.New("leadership was lost before the entry was applied; it may still commit")
	// ErrTransferTimeout means that a transfer of leadership may succeed if it is repeated.
	ErrTransferTimeout = errors.New("the transfer of leadership timed out")
	// ErrRestoreRefused marks an error of StateMachine.Restore that every replica returns for the same input.
	ErrRestoreRefused = errors.New("the restore was refused")
)

// StateMachine is the replicated state. Its methods are never called concurrently.
type StateMachine interface {
	// Apply executes a committed command that was proposed in the given term. It
	// must be deterministic and must not modify data.
	Apply(term uint64, data []byte) any
	// BeginCheckpoint captures the state. It delays Apply, so it must be cheap.
	BeginCheckpoint() (Checkpoint, error)
	// Restore replaces the state with what Checkpoint.Persist wrote, or with the
	// backup in an earlier release's log. After an error the state must be unchanged. An error
	// stops the node, unless it wraps ErrRestoreRefused and the input is such a backup.
	Restore(reader io.Reader) error
}

// Checkpoint is a point-in-time view of a StateMachine.
type Checkpoint interface {
	// Persist runs concurrently with StateMachine.Apply and StateMachine.Restore.
	Persist(writer io.Writer) error
	// Release is called once, with or without an earlier Persist.
	Release()
}

// Leadership reports that this node became, or is no longer, the leader of Term.
type Leadership struct {
	IsLeader bool
	Term     uint64
}

// Config configures a Node.
type Config struct {
	// Name is this node's identity among the three members.
	Name string
	// AdvertiseAddress is announced to the peers, which fall back to it when it
	// differs from the address that this name announced before.
	AdvertiseAddress string
	// Peers maps the names of the other two members to their addresses.
	Peers map[string]string
	// Directory holds the log and the checkpoints. Open creates and locks it.
	Directory string
	// MarkDirectory holds the mark that lets a restarted node continue with one peer. It must
	// never be restored together with Directory. If it is empty, every start needs both peers.
	MarkDirectory string
	StateMachine  StateMachine
	// CommandVersion is the newest format of commands that StateMachine applies. A peer with another one is refused.
	CommandVersion uint32
	// CheckCanLead is optional, and must not block. While it fails, a follower reports itself as recovering, with that problem.
	CheckCanLead func() error
	// OnStoredCommand is optional. Open calls it with each command after the checkpoint, committed or not.
	OnStoredCommand func(term uint64, data []byte)
	// ReadSeal returns nil if there is no archive, and may itself be nil for that. Otherwise a majority
	// without proof of its disks elects no leader, and one member calls Recover, which must seal the archive.
	ReadSeal func(ctx context.Context) (*Seal, error)
	Recover  func(ctx context.Context, recovery *Recovery) error
	// CheckDisk is optional, and fails if the archive must not replace this disk. No member then calls Recover,
	// and this one follows no seal.
	CheckDisk func(ctx context.Context, recovery *Recovery) error
	// GetArchiveURL is optional, and must not block. It returns the archive that this disk names, or "".
	GetArchiveURL func() string
	// CheckOtherBranch is optional, and is called while the archive and a peer lack this node's history, and the archive has no later epoch.
	// Its error is only reported.
	CheckOtherBranch func(ctx context.Context, recovery *Recovery) error
	// GetDiskEvidence is optional, and must not block. It returns nil until this disk is compared with another history.
	// The other members pass the result to OnDiskEvidence, which is optional too.
	GetDiskEvidence func() *DiskEvidence
	OnDiskEvidence  func(DiskEvidence)
	// FoundedHistoryID is that of the SealedError that stopped the previous Node, if any.
	FoundedHistoryID string
	// Dial returns a connection to address on which the named peer is
	// authenticated. The connection must speak HTTP/1.1: do not offer h2 in ALPN.
	Dial func(ctx context.Context, name, address string) (net.Conn, error)
	// GetPeerName returns the authenticated node name of an inbound request.
	GetPeerName func(request *http.Request) (string, error)
	// OnLeadership is optional. Calls come from one goroutine and alternate
	// between gain and loss. A gain is reported after a barrier, so every earlier
	// entry has been applied. A proposal fails only together with a loss, so the
	// caller need not step down by itself. After a failed leadership transfer
	// the same term is reported again. The function may call Propose, but must
	// not wait for the result.
	OnLeadership func(Leadership)
	// ProbeStore is optional, and makes one small request to the object store. Without it, leadership does not move to the shortest path.
	ProbeStore func(ctx context.Context) error
	// ProbeProposer is optional. It is called periodically, and blocks for as long as the caller cannot propose.
	ProbeProposer func()
	// HeartbeatInterval is the cluster's heartbeat_interval, from which all timeouts derive.
	// A stored value of Node.SetHeartbeatInterval replaces it.
	HeartbeatInterval time.Duration
	// CheckpointEntryCount is the number of entries after which the log is compacted. The default is 8192.
	CheckpointEntryCount int
	// CheckpointByteCount is the log growth that has the same effect. The default is 32 MiB.
	// A larger state raises it to the checkpoint's size, which limits write amplification.
	CheckpointByteCount int64
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

func (c *Config) validate() error {
	switch {
	case c.Name == "" || c.Directory == "":
		return fmt.Errorf("consensus needs a Name and a Directory, got %q and %q", c.Name, c.Directory)
	case c.StateMachine == nil || c.Dial == nil || c.GetPeerName == nil:
		return errors.New("consensus needs StateMachine, Dial and GetPeerName")
	case c.HeartbeatInterval <= 0:
		return fmt.Errorf("invalid HeartbeatInterval %s: expected a positive duration", c.HeartbeatInterval)
	case c.CheckpointEntryCount < 0 || c.CheckpointByteCount < 0:
		return fmt.Errorf("invalid CheckpointEntryCount %d or CheckpointByteCount %d: expected no negative count", c.CheckpointEntryCount, c.CheckpointByteCount)
	}
	if _, hasSelf := c.Peers[c.Name]; hasSelf || len(c.Peers) != memberCount-1 {
		return fmt.Errorf("invalid peers %v: expected exactly two schedulers other than %q", c.Peers, c.Name)
	}
	for name, address := range c.Peers {
		if name == "" || address == "" {
			return fmt.Errorf("invalid peer %q at address %q: expected a name and an address", name, address)
		}
	}
	return nil
}

func (c *Config) listMemberNames() []string {
	names := append(slices.Collect(maps.Keys(c.Peers)), c.Name)
	slices.Sort(names)
	return names
}

// timeouts are the durations that derive from heartbeat_interval.
type timeouts struct {
	// election is the silence after which followers replace a leader that a status query
	// shows to have ended. Its lower bound covers an 80 ms round trip plus scheduling
	// delays, which do not scale with the setting.
	election time.Duration
	// lease is the silence after which any leader is replaced, and steps down. Its lower
	// bound covers the pauses of a busy process. No read relies on it.
	lease time.Duration
	// stall is how long a leader may commit nothing before it gives way: 8 s by default.
	stall time.Duration
	// retry separates attempts to reach a peer.
	retry time.Duration
	// query limits a status query, and dial the three round trips of a new connection.
	query, dial time.Duration
	// rpc limits a Raft RPC to a peer that still answers status queries.
	rpc time.Duration
	// minDisk and maxDisk bound the latency at which a disk has failed: 3 s and 30 s by default.
	minDisk, maxDisk time.Duration
	// slowDisk is the write latency above which a leader looks for a faster one: 0.5 s by default.
	slowDisk time.Duration
}

func deriveTimeouts(heartbeatInterval time.Duration) timeouts {
	election := min(max(heartbeatInterval/8, minElectionTimeout), maxElectionTimeout)
	return timeouts{
		election: election, retry: election / 6, query: 4 * election, dial: 12 * election, rpc: 100 * election,
		lease: max(election, minLeaseTimeout), stall: 32 * election,
		slowDisk: 2 * election, minDisk: 12 * election, maxDisk: 120 * election,
	}
}

// signal is a wake-up call for one goroutine. Repeated calls coalesce.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}
