package consensus

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/hashicorp/raft"
)

// MemberState is a member's role as another node sees it.
type MemberState string

// The states of a member. It is recovering from its start until it is ready.
const (
	StateLeader      MemberState = "leader"
	StateFollower    MemberState = "follower"
	StateRecovering  MemberState = "recovering"
	StateUnreachable MemberState = "unreachable"
)

// Member describes one of the three nodes.
type Member struct {
	Name string
	// Address is the member's advertised address or, if it is unreachable, the one that this node dials.
	Address string
	State   MemberState
	// SafeToRestart means that both other members are up and have recovered.
	SafeToRestart bool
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
	CommandVersion uint32 `json:"command_version"`
}

// ListMembers queries both peers and returns all three members, sorted by name.
func (n *Node) ListMembers(ctx context.Context) []Member {
	members := make([]Member, memberCount)
	var queries sync.WaitGroup
	for index, name := range n.members {
		member := &members[index]
		*member = Member{Name: name, Address: n.getAddress(name), State: StateUnreachable}
		if name == n.config.Name {
			member.State = n.getState()
			continue
		}
		queries.Go(func() {
			if status, err := n.queryPeer(ctx, n.peers[name], member.Address); err == nil {
				member.Address, member.State = status.Address, status.State
			}
		})
	}
	queries.Wait()
	for index := range members {
		members[index].SafeToRestart = !slices.ContainsFunc(members, func(other Member) bool {
			return other.Name != members[index].Name && other.State != StateLeader && other.State != StateFollower
		})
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

// GetCommonCommandVersion returns the lowest Config.CommandVersion of the members, without
// a query. A ready node knows all three, because each start exchanges them with both peers.
func (n *Node) GetCommonCommandVersion() uint32 {
	version := n.config.CommandVersion
	for _, p := range n.peers {
		version = min(version, p.commandVersion.Load())
	}
	return version
}

func (n *Node) getState() MemberState {
	instance := n.raft.Load()
	switch {
	case instance == nil || !n.IsReady():
		return StateRecovering
	case instance.State() == raft.Leader:
		return StateLeader
	default:
		return StateFollower
	}
}

func (n *Node) queryPeer(ctx context.Context, p *peer, address string) (*nodeStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, n.timeouts.query)
	defer cancel()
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
	p.commandVersion.Store(status.CommandVersion)
	return &status, nil
}

// serveStatus answers from the store, so it works before Raft runs.
func (n *Node) serveStatus(writer http.ResponseWriter, _ *http.Request, sender *peer, hello *greeting) {
	sender.commandVersion.Store(hello.CommandVersion)
	last := n.store.getLastPosition()
	term, err := n.store.getTerm()
	if err == nil {
		err = sender.addresses.recordAnnouncement(hello.Address)
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	// On an idle log nothing else would make the sender ready.
	if hello.Awaited != nil && !hello.Awaited.isBefore(last) {
		n.proposeBarrier()
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	// A failed write appears to the sender as a failed query.
	_ = json.NewEncoder(writer).Encode(nodeStatus{
		Name: n.config.Name, Address: n.config.AdvertiseAddress, ProcessID: n.processID,
		State: n.getState(), Term: term, Last: last, CommandVersion: n.config.CommandVersion,
	})
}
