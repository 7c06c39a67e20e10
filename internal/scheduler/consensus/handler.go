package consensus

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"

	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
)

const (
	statusPath     = PathPrefix + "status"
	raftPath       = PathPrefix + "raft"
	greetingHeader = "Chunksched-Consensus"
	maxRefusalSize = 1024
)

// greeting describes the sender of a request.
type greeting struct {
	Members   []string `json:"members"`
	Address   string   `json:"address"`
	HistoryID string   `json:"history_id"`
	// ArchiveURL is the result of Config.GetArchiveURL.
	ArchiveURL string `json:"archive_url,omitempty"`
	// DiskEvidence is the result of Config.GetDiskEvidence.
	DiskEvidence *DiskEvidence `json:"disk_evidence,omitempty"`
	// HasArchiveProblem means that the sender cannot read the archive, or refuses its seal.
	HasArchiveProblem bool `json:"has_archive_problem,omitempty"`
	// CommandVersion is that of Config.
	CommandVersion uint32      `json:"command_version"`
	Incarnation    incarnation `json:"incarnation"`
	// Awaited is set while the sender needs an entry after this position to become ready.
	Awaited *position `json:"awaited,omitempty"`
}

// Handler serves the peers' status queries and Raft connections. Mount it at
// PathPrefix without stripping the prefix. Its ResponseWriter must support
// hijacking, directly or through Unwrap.
func (n *Node) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET "+statusPath, n.requirePeer(n.serveStatus))
	mux.Handle("GET "+raftPath, n.requirePeer(n.streams.serveUpgrade))
	mux.Handle("PUT "+stagedPath+"/{history}", httpserver.LimitStalls(n.getTimeouts().dial, n.requirePeer(n.receiveStagedCheckpoint)))
	return mux
}

func (n *Node) requirePeer(serve func(http.ResponseWriter, *http.Request, *peer, *greeting)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		name, err := n.config.GetPeerName(request)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusUnauthorized)
			return
		}
		sender, isPeer := n.peers[name]
		if !isPeer {
			http.Error(writer, fmt.Sprintf("%q is not a peer of %q, whose members are %v", name, n.config.Name, n.members), http.StatusForbidden)
			return
		}
		var hello greeting
		if err := json.Unmarshal([]byte(request.Header.Get(greetingHeader)), &hello); err != nil {
			http.Error(writer, fmt.Sprintf("invalid header %s: %v", greetingHeader, err), http.StatusBadRequest)
			return
		}
		if err := n.checkGreeting(sender, &hello); err != nil {
			http.Error(writer, err.Error(), http.StatusConflict)
			return
		}
		if n.ctx.Err() != nil {
			http.Error(writer, "this scheduler has stopped", http.StatusServiceUnavailable)
			return
		}
		serve(writer, request, sender, &hello)
	}
}

func (n *Node) checkGreeting(sender *peer, hello *greeting) error {
	if !slices.Equal(hello.Members, n.members) {
		return fmt.Errorf("scheduler %q has the members %v, but %q has %v", sender.name, hello.Members, n.config.Name, n.members)
	}
	sender.greeting.Store(hello)
	if n.config.OnDiskEvidence != nil && hello.DiskEvidence != nil {
		n.config.OnDiskEvidence(*hello.DiskEvidence)
	}
	if own := n.applier.getHistoryID(); own != "" && hello.HistoryID != "" && own != hello.HistoryID {
		if problem := loadString(&n.archive.readProblem); problem != "" && n.isSuperseded(hello.HistoryID) {
			return fmt.Errorf("%q cannot join the epoch of %q: %s", n.config.Name, sender.name, problem)
		}
		if getHistoryEpoch(own) != getHistoryEpoch(hello.HistoryID) {
			return fmt.Errorf("%q and %q are in different epochs, until both have read the archive's last seal", sender.name, n.config.Name)
		}
		return fmt.Errorf("the data directories of %q and %q belong to different clusters (history IDs %s and %s): empty the outdated one", sender.name, n.config.Name, hello.HistoryID, own)
	}
	return cmp.Or(n.checkPeerVersion(sender, hello.CommandVersion), sender.checkDuplicate(hello.Address))
}

// buildRequest uses the scheme http because Config.Dial has already secured the connection.
func (n *Node) buildRequest(ctx context.Context, address, path string) (*http.Request, error) {
	hello, err := json.Marshal(greeting{
		Members: n.members, Address: n.config.AdvertiseAddress, HistoryID: n.applier.getHistoryID(), ArchiveURL: n.getArchiveURL(),
		CommandVersion: n.config.CommandVersion, Incarnation: n.recovery.getIncarnation(), Awaited: n.recovery.getAwaitedPosition(),
		DiskEvidence: n.getDiskEvidence(), HasArchiveProblem: n.archive.readProblem.Load() != nil,
	})
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, (&url.URL{Scheme: "http", Host: address, Path: path}).String(), nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set(greetingHeader, string(hello))
	return request, nil
}

func readRefusal(response *http.Response) error {
	// The status alone is still an error message if the body is unreadable.
	reason, _ := io.ReadAll(io.LimitReader(response.Body, maxRefusalSize))
	return fmt.Errorf("%s: %s", response.Status, bytes.TrimSpace(reason))
}
