package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

const (
	progressPollInterval = 500 * time.Millisecond
	// startTimeout is how far apart the hosts may start, and silenceTimeout how long the bench host may be silent
	// afterwards.
	startTimeout, silenceTimeout = 15 * time.Minute, 2 * time.Minute
)

// progress is what the bench host tells the others.
type progress struct {
	// StartUnix is that of the measured period. It is zero until the initial chunks are loaded.
	StartUnix  int64 `json:"start_unix"`
	IsFinished bool  `json:"finished"`
}

// waitForProgress also returns once the run is finished.
func (h *hostRun) waitForProgress(ctx context.Context, condition func(progress) bool) (current progress, _ error) {
	client := http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{}}
	url := "http://" + joinAddress(h.benchAddress, progressPort)
	for deadline := time.Now().Add(startTimeout); ctxtime.Sleep(ctx, progressPollInterval); {
		response, err := client.Get(url)
		if err == nil {
			err = json.NewDecoder(response.Body).Decode(&current)
			response.Body.Close()
		}
		switch {
		case err == nil && (current.IsFinished || condition(current)):
			return current, nil
		case err == nil:
			deadline = time.Now().Add(silenceTimeout)
		case time.Now().After(deadline):
			return current, fmt.Errorf("the bench host does not answer: %w", err)
		}
	}
	return current, ctx.Err()
}
