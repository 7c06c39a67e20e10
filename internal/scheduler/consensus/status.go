package consensus

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

// MemberState is a member's role as another node sees it.
type MemberState string

// The states of a member. It is recovering from its start until it is ready.
const (
	StateLeader      MemberState = "leader"
	StateFollower    MemberState = "follower"
	StateRecovering  MemberState = "recovering"
	StateUnreachable MemberState = "unreachable"
	StateDiskFailed  MemberState = "disk_failed"
	StateDiverged    MemberState = "diverged"
)

func (s MemberState) isServing() bool { return s == StateLeader || s == StateFollower }

// Member describes one of the three nodes.
type Member struct {
	Name string
	// Address is the member's advertised address or, if it is unreachable, the one that this node dials.
	Address string
	State   MemberState
	// SafeToRestart means that both other members are up, have recovered, and have the committed entries.
	SafeToRestart bool
	// SafeToRestartProcess also holds if only one other member serves, and would confirm this one's
	// mark. Scheduling then pauses during the restart, and a reboot would need an administrator.
	SafeToRestartProcess bool
	// Problem and Remedy are for the operator, and empty for a healthy member.
	Problem, Remedy string
	needsBothPeers  bool
}

// nodeStatus is the answer to a status query.
type nodeStatus struct {
	Name      string      `json:"name"`
	Address   string      `json:"address"`
	ProcessID string      `json:"process_id"`
	State     MemberState `json:"state"`
	Term      uint64      `json:"term"`
	Last      position    `json:"last"`
	// CommandVersion is as in greeting.
	CommandVersion uint32      `json:"command_version"`
	Incarnation    incarnation `json:"incarnation"`
	// MarkIncarnation is empty if the node has no mark.
	MarkIncarnation  string            `json:"mark_incarnation"`
	PeerIncarnations map[string]string `json:"peer_incarnations"`
	DiskLatency      time.Duration     `json:"disk_latency"`
	CallLatency      time.Duration     `json:"call_latency"`
	PathLatency      time.Duration     `json:"path_latency"`
	StoreLatency     time.Duration     `json:"store_latency"`
	Problem          string            `json:"problem"`
	Remedy           string            `json:"remedy"`
	NeedsBothPeers   bool              `json:"needs_both_peers"`
	Digest           stateDigest       `json:"digest"`
	// UpdateCount is that of the mark, and MinUpdateCount the one that the sender of the query must have.
	UpdateCount    uint64 `json:"update_count"`
	MinUpdateCount uint64 `json:"min_update_count"`
	// HistoryID is empty on an empty disk.
	HistoryID string `json:"history_id"`
	// IsDiskComplete means that the process is known to have every committed entry that its name had stored.
	IsDiskComplete bool `json:"is_disk_complete"`
	// These are for seal.go.
	HasLeader            bool        `json:"has_leader,omitempty"`
	Nominee              string      `json:"nominee,omitempty"`
	RecoveryRank         uint32      `json:"recovery_rank,omitempty"`
	IsRecoveryAuthorized bool        `json:"is_recovery_authorized,omitempty"`
	CopyID               string      `json:"copy_id,omitempty"`
	Verdict              diskVerdict `json:"verdict,omitzero"`
	ArchiveURL           string      `json:"archive_url,omitempty"`
	// UnreachableLeader names the leader if only the other follower accepts this node's connections.
	UnreachableLeader string `json:"unreachable_leader,omitempty"`
}

// isComplete also covers a release that serves without setting IsDiskComplete.
func (s *nodeStatus) isComplete() bool { return s.IsDiskComplete || s.State.isServing() }

// confirmsIncarnation reports whether id is the latest incarnation of name. A node that may
// have lost data confirms nothing, because its last position would not cover every commit.
func (s *nodeStatus) confirmsIncarnation(name, id string) bool {
	isIntact := s.MarkIncarnation != "" || s.State.isServing()
	return isIntact && id != "" && s.PeerIncarnations[name] == id
}

func (n *Node) buildStatus() *nodeStatus {
	status := &nodeStatus{
		Name: n.config.Name, Address: n.config.AdvertiseAddress, ProcessID: n.processID, State: n.getState(),
		Last: n.store.getLastPosition(), Term: n.store.getTerm(), CommandVersion: n.config.CommandVersion,
		UpdateCount: n.store.mark.getUpdateCount(), Incarnation: n.recovery.getIncarnation(), Problem: n.DescribeProblem(), Remedy: n.describeRemedy(),
		NeedsBothPeers: !isClosed(n.recovery.answered) && n.recovery.getEvidence().showsLostData(),
	}
	status.MarkIncarnation, status.PeerIncarnations = n.store.mark.getIncarnations()
	status.Digest = n.agreement.getNewestDigest()
	status.HistoryID = n.applier.getHistoryID()
	status.IsDiskComplete = n.recovery.isDiskProven() || isClosed(n.recovery.ready)
	status.RecoveryRank, status.CopyID, status.Verdict = n.archive.getRank(), n.archive.getCopyID(), n.archive.getVerdict()
	status.ArchiveURL = n.getArchiveURL()
	leader, _ := n.GetLeader()
	status.HasLeader, status.Nominee, status.IsRecoveryAuthorized = leader != "", loadString(&n.archive.nominee), n.archive.isAuthorized.Load()
	if leader := n.unreachableLeader.Load(); leader != nil {
		status.UnreachableLeader = leader.name
	}
	status.DiskLatency, _ = n.store.disk.getLatency()
	_, status.CallLatency = n.calls.getLatencies()
	status.PathLatency, status.StoreLatency = n.getPathLatency(), n.path.storeLatency.getMinimum()
	return status
}

// fetchStatus returns a status for an unreachable member too.
func (n *Node) fetchStatus(ctx context.Context, name string) *nodeStatus {
	if name == n.config.Name {
		return n.buildStatus()
	}
	address := n.getAddress(name)
	status, err := n.queryPeer(ctx, n.peers[name], address)
	if hello := n.peers[name].greeting.Load(); err != nil && hello != nil && n.mayHaveNewerDisk(hello) {
		return &nodeStatus{
			Name: name, Address: address, State: StateUnreachable,
			Problem: fmt.Sprintf("it is not in the epoch of %s, and its disk may have changes that the others lack (%v)", n.config.Name, err),
			Remedy:  fmt.Sprintf("keep the data directory of %s, and follow the error that its /readyz reports", name),
		}
	}
	if err != nil {
		return &nodeStatus{
			Name: name, Address: address, State: StateUnreachable,
			Problem: fmt.Sprintf("it is unreachable from %s (%v)", n.config.Name, err),
			Remedy:  fmt.Sprintf("start or reconnect %s, or replace it by one with an empty data directory", name),
		}
	}
	return status
}

// mayHaveNewerDisk reports whether the sender of hello is in a later epoch or another recovery of this one, or has not accepted the seal of this node's.
func (n *Node) mayHaveNewerDisk(hello *greeting) bool {
	own := n.applier.getHistoryID()
	isNotEarlier := getHistoryEpoch(hello.HistoryID) >= max(getHistoryEpoch(own), 1)
	return hello.HistoryID != "" && hello.HistoryID != own && (isNotEarlier || hello.HasArchiveProblem)
}

// ListMembers queries both peers and returns all three members, sorted by name.
func (n *Node) ListMembers(ctx context.Context) []Member {
	var statuses [memberCount]*nodeStatus
	var queries sync.WaitGroup
	committedIndex := n.applier.appliedIndex.Load()
	isCurrent := func(status *nodeStatus) bool { return status.State.isServing() && status.Last.Index >= committedIndex }
	for index, name := range n.members {
		queries.Go(func() {
			statuses[index] = n.fetchStatus(ctx, name)
			// The entry may still be in transit.
			for deadline := time.Now().Add(n.getTimeouts().query); statuses[index].State.isServing() && !isCurrent(statuses[index]) &&
				time.Now().Before(deadline) && ctxtime.Sleep(ctx, n.getTimeouts().retry); {
				statuses[index] = n.fetchStatus(ctx, name)
			}
		})
	}
	queries.Wait()
	members := make([]Member, memberCount)
	for index, status := range statuses {
		others := slices.Concat(statuses[:index], statuses[index+1:])
		doBothServe := isCurrent(others[0]) && isCurrent(others[1])
		if status.State == StateDiverged && others[0].State.isServing() != others[1].State.isServing() {
			// Another diverged member has the whole log, so the two are replaced in turn.
			doBothServe = others[0].State == StateDiverged || others[1].State == StateDiverged
		}
		hasProof := status.State.isServing() && slices.ContainsFunc(others, func(other *nodeStatus) bool {
			return other.State.isServing() && other.confirmsIncarnation(status.Name, status.MarkIncarnation)
		})
		members[index] = Member{
			Name: status.Name, Address: status.Address, State: status.State, Problem: status.Problem, Remedy: status.Remedy,
			SafeToRestart: doBothServe, SafeToRestartProcess: doBothServe || hasProof, needsBothPeers: status.NeedsBothPeers,
		}
	}
	return members
}

// Addresses has one host:port for each member, in the order of their names.
type Addresses [memberCount]string

// GetAdvertisedAddresses returns what each member last advertised, without a query.
func (n *Node) GetAdvertisedAddresses() (addresses Addresses) {
	for index, name := range n.members {
		addresses[index] = n.config.AdvertiseAddress
		if peer, isPeer := n.peers[name]; isPeer {
			addresses[index] = peer.addresses.getAdvertised()
		}
	}
	return addresses
}

func (n *Node) getState() MemberState {
	instance := n.raft.Load()
	switch {
	case n.hasDiskFailed.Load():
		return StateDiskFailed
	case n.hasDiverged.Load() && isClosed(n.recovery.ready):
		return StateDiverged
	case instance == nil || !n.IsReady():
		return StateRecovering
	case n.canLead(instance, instance.CurrentTerm()):
		return StateLeader
	case n.describeLeadershipProblem() != "":
		return StateRecovering
	default:
		return StateFollower
	}
}

func (n *Node) queryPeer(ctx context.Context, p *peer, address string) (*nodeStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, n.getTimeouts().query)
	defer cancel()
	sent, observed := n.recovery.getIncarnation(), n.store.mark.getObservation(p.name)
	request, err := n.buildRequest(ctx, address, statusPath)
	if err != nil {
		return nil, err
	}
	response, err := p.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, readRefusal(response)
	}
	var status nodeStatus
	if err := json.NewDecoder(response.Body).Decode(&status); err != nil {
		return nil, fmt.Errorf("decode status: %w", err)
	}
	if status.Name != p.name {
		return nil, fmt.Errorf("the scheduler at %s is %q, expected %q", address, status.Name, p.name)
	}
	if err := n.checkPeerVersion(p, status.CommandVersion); err != nil {
		return nil, err
	}
	if err := n.checkRewinds(sent, observed, &status); err != nil {
		return nil, err
	}
	return &status, nil
}

// serveStatus answers from memory, so it works before Raft runs and while the disk hangs.
func (n *Node) serveStatus(writer http.ResponseWriter, _ *http.Request, sender *peer, hello *greeting) {
	err := errors.Join(n.recordIncarnation(sender, hello.Incarnation), sender.addresses.recordAnnouncement(hello.Address))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	status := n.buildStatus()
	status.MinUpdateCount = n.store.mark.getMinUpdateCount(n.store.mark.getObservation(sender.name), hello.Incarnation)
	// On an idle log nothing else would make the sender ready.
	if hello.Awaited != nil && !hello.Awaited.isBefore(status.Last) {
		n.proposeBarrier()
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	// A failed write appears to the sender as a failed query.
	_ = json.NewEncoder(writer).Encode(status)
}
