package consensus

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/hashicorp/raft"
)

// This file copies the first checkpoint of a history to the other members while the archive is sealed, so
// that all three load it at once. A member adopts it only if the seal names that history, and is then
// where the first leader's InstallSnapshot would put it. After any failure, it waits for that instead.

const stagedPath = PathPrefix + "staged"

// startStagedCopies does not block. Recover waits for them.
func (r *Recovery) startStagedCopies(historyID string) {
	// The constructor creates and removes a file with a fixed name, so concurrent calls can fail.
	checkpoints, err := raft.NewFileSnapshotStore(r.node.store.getStagedDirectory(historyID), 1, io.Discard)
	if err != nil {
		r.node.logger.Warn("cannot open the staged checkpoint, so the peers get it from the next leader", "error", err)
		return
	}
	for name := range r.Addresses {
		if p, isPeer := r.node.peers[name]; isPeer {
			r.copies.Go(func() {
				if err := r.node.sendStagedCheckpoint(r.copyContext, p, checkpoints, historyID); err != nil {
					r.node.logger.Info("scheduler gets the recovered state from the next leader", "peer", name, "reason", err)
				}
			})
		}
	}
}

// runWithStagedCopies calls seal. A slow member at most doubles the time that it takes, or adds one query timeout.
func (r *Recovery) runWithStagedCopies(ctx context.Context, seal func(context.Context, *Recovery) error) error {
	startedAt := time.Now()
	copyContext, cancel := context.WithCancel(r.node.ctx)
	defer cancel()
	r.copyContext = copyContext
	err := seal(ctx, r)
	if err != nil {
		cancel()
	}
	timer := time.AfterFunc(max(time.Since(startedAt), r.node.getTimeouts().query), cancel)
	defer timer.Stop()
	r.copies.Wait()
	return err
}

func (n *Node) sendStagedCheckpoint(ctx context.Context, p *peer, checkpoints raft.SnapshotStore, historyID string) error {
	stored, err := checkpoints.List()
	if err != nil || len(stored) == 0 {
		return errors.Join(err, os.ErrNotExist)
	}
	description, content, err := checkpoints.Open(stored[0].ID)
	if err != nil {
		return err
	}
	defer content.Close()
	headerSize, err := io.CopyN(io.Discard, content, int64(len(checkpointHeaderPrefix+historyID+"\n")))
	if err != nil {
		return err
	}
	request, err := n.buildRequest(ctx, p.addresses.getActive(), stagedPath+"/"+historyID)
	if err != nil {
		return err
	}
	request.Method, request.Body, request.ContentLength = http.MethodPut, io.NopCloser(content), description.Size-headerSize
	response, err := p.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return readRefusal(response)
	}
	return nil
}

func (n *Node) receiveStagedCheckpoint(writer http.ResponseWriter, request *http.Request, _ *peer, _ *greeting) {
	historyID := request.PathValue("history")
	select {
	case n.archive.lock <- struct{}{}:
		defer func() { <-n.archive.lock }()
	case <-n.archive.foundNewerSeal:
		// followSeal holds the lock during Config.CheckDisk. The sender must start its own check meanwhile,
		// or the other two would restart long before it, have no first checkpoint, and recover again.
		http.Error(writer, "this scheduler has already read a newer seal", http.StatusConflict)
		return
	}
	var err error
	switch {
	case !n.isSuperseded(historyID) || strings.ContainsAny(historyID, "/\n"):
		err = fmt.Errorf("invalid history %q: expected an epoch above that of %q", historyID, n.applier.getHistoryID())
	case n.ctx.Err() != nil || n.archive.expectsSeal.Load():
		// Staging removes the other staged histories.
		err = errors.New("this scheduler may have staged the history that the archive has")
	default:
		err = n.store.stageHistory(historyID, receivedCheckpoint{request.Body})
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusConflict)
	}
}

type receivedCheckpoint struct{ body io.Reader }

func (c receivedCheckpoint) Persist(writer io.Writer) error {
	_, err := io.Copy(writer, c.body)
	return err
}

func (receivedCheckpoint) Release() {}
