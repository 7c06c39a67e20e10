package load

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/checker"
)

// watchRetryDelay bounds how late the first snapshot of a restarted gateway is seen.
const watchRetryDelay = 20 * time.Millisecond

// WatchSnapshots follows the snapshot of every gateway until ctx ends. It holds a
// request with min_snapshot open, so it sees a new number within one response time.
func (g *Generator) WatchSnapshots(ctx context.Context) {
	var group sync.WaitGroup
	for index, client := range g.clients {
		group.Go(func() {
			watcher := &connection{gatewayClient: client}
			defer watcher.close()
			for minimum := uint64(0); ctx.Err() == nil; {
				if served, err := watcher.fetchSnapshot(ctx, minimum); err == nil {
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

func (c *connection) fetchSnapshot(ctx context.Context, minimum uint64) (served checker.Served, err error) {
	target := fmt.Sprintf("%s/v1/datasets?min_snapshot=%d", c.url.EscapedPath(), minimum)
	body, err := c.get(ctx, target, "", time.Now().Add(c.config.Scenario.Queries.Timeout), &served)
	if err == nil {
		_, err = io.Copy(io.Discard, body)
	}
	return served, err
}
