package conversion

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/migrate"
	"github.com/fathom-archive/chunksched/internal/scheduler/peers"
)

// This file keeps a scheduler whose replay of command versions 1 to 3 has diverged from converting its state for all.

// compareTrials returns the digest of this scheduler's trial, once a follower's equals it.
func (c *Converter) compareTrials(ctx context.Context) (migrate.Digest, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	runOwnTrial := sync.OnceValues(c.runTrial)
	followers := c.process.Node.ListFollowers(ctx)
	if len(followers) == 0 {
		return migrate.Digest{}, errNoFollower
	}
	results := make(chan error, len(followers))
	for _, follower := range followers {
		c.process.Go(func() {
			digest, err := c.fetchTrialDigest(ctx, follower)
			if own, _ := runOwnTrial(); err == nil && digest != own {
				err = fmt.Errorf("the states of %s and %s differ", c.process.Name, follower.Name)
			}
			results <- err
		})
	}
	digest, err := runOwnTrial()
	if err != nil {
		return digest, err
	}
	for range followers {
		result := <-results
		if result == nil {
			return digest, nil
		}
		err = errors.Join(err, result)
	}
	return digest, err
}

func (c *Converter) runTrial() (migrate.Digest, error) {
	c.trialMutex.Lock()
	defer c.trialMutex.Unlock()
	view := c.beginEarlierCheckpoint()
	if view == nil {
		return migrate.Digest{}, errors.New("the state is already converted")
	}
	defer view.Release()
	return view.checkpoint.RunTrial(view.lock)
}

func (c *Converter) fetchTrialDigest(ctx context.Context, follower consensus.Follower) (digest migrate.Digest, err error) {
	url := fmt.Sprintf("https://%s%s?index=%d", follower.Address, TrialPath, c.process.Node.GetAppliedIndex())
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return digest, err
	}
	response, err := c.peers.NewTransport(ctx, follower.Name).RoundTrip(request)
	if err != nil {
		return digest, fmt.Errorf("request the trial conversion of %s: %w", follower.Name, err)
	}
	defer response.Body.Close()
	const maxBodyBytes = 1024
	body, err := io.ReadAll(io.LimitReader(response.Body, maxBodyBytes))
	if err != nil || response.StatusCode != http.StatusOK || len(body) != len(digest) {
		return digest, errors.Join(fmt.Errorf("the trial conversion of %s gave %s: %q", follower.Name, response.Status, body), err)
	}
	return migrate.Digest(body), nil
}

// ServeTrial answers with the digest of a trial, once the log is applied up to the parameter index.
func (c *Converter) ServeTrial(writer http.ResponseWriter, request *http.Request) {
	index, err := strconv.ParseUint(request.FormValue("index"), 10, 64)
	ctx, cancel := context.WithTimeout(request.Context(), c.process.GetTimeout())
	defer cancel()
	if err != nil || !ctxtime.Poll(ctx, peers.LeaderPollInterval, func() bool { return c.process.Node.GetAppliedIndex() >= index }) {
		http.Error(writer, fmt.Sprintf("index %.30q is not applied", request.FormValue("index")), http.StatusConflict)
		return
	}
	digest, err := c.runTrial()
	if err != nil {
		http.Error(writer, err.Error(), http.StatusConflict)
		return
	}
	_, _ = writer.Write(digest[:]) // The leader repeats a failed request.
}
