package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/lab/checker"
)

// watchRetryDelay bounds how late the first snapshot of a restarted gateway is seen.
const watchRetryDelay = 20 * time.Millisecond

// WatchSnapshots follows the snapshot of every gateway until ctx ends. It holds a
// request with min_snapshot open, so it sees a new number within one response time.
func (g *Generator) WatchSnapshots(ctx context.Context) {
	var group sync.WaitGroup
	for index, client := range g.clients {
		group.Go(func() { client.pollLease(ctx) })
		group.Go(func() {
			watcher := &connection{gatewayClient: client}
			defer watcher.close()
			for minimum := uint64(0); ctx.Err() == nil; {
				served, err := watcher.fetchSnapshot(ctx, fmt.Sprint("?allow_stale=true&min_snapshot=", minimum))
				// An overloaded gateway refuses a request after it has selected its snapshot, and names that.
				problem, isProblem := errors.AsType[*problemError](err)
				if err == nil || isProblem && problem.Code == "gateway_overloaded" && served.Snapshot >= max(minimum, 1) {
					g.config.Log.Record(checker.Event{Served: &served})
					g.config.OnSnapshot(index, served.Snapshot)
					minimum = served.Snapshot + 1
					continue
				}
				// A request without a minimum would show a gateway that went backward.
				if minimum == 0 {
					time.Sleep(watchRetryDelay)
				}
				minimum = 0
			}
		})
	}
	group.Wait()
}

func (c *connection) fetchSnapshot(ctx context.Context, parameters string) (served checker.Served, err error) {
	target := c.url.EscapedPath() + "/v1/datasets" + parameters
	body, err := c.get(ctx, target, "", time.Now().Add(c.config.Scenario.Queries.Timeout), &served)
	if err == nil {
		_, err = io.Copy(io.Discard, body)
	}
	return served, err
}

// pollLease sends the only queries without allow_stale=true, whose answers P13 covers, until ctx ends.
func (c *gatewayClient) pollLease(ctx context.Context) {
	poller := &connection{gatewayClient: c}
	defer poller.close()
	for range ctxtime.Tick(ctx, c.config.Scenario.Settings.HeartbeatInterval/2) {
		if served, err := poller.fetchSnapshot(ctx, ""); err == nil {
			served.IsLeaseRequired = true
			c.config.Log.Record(checker.Event{Served: &served})
		}
	}
}
