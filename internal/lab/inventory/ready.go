package inventory

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

const (
	readinessPollInterval = 200 * time.Millisecond
	// maxConcurrentPolls hides the round trips to thousands of distant nodes.
	maxConcurrentPolls = 128
)

// WaitUntilReady returns once each of nodes has reported that it is ready.
func WaitUntilReady(ctx context.Context, nodes []Node, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	client := &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	var polls errgroup.Group
	polls.SetLimit(maxConcurrentPolls)
	for _, node := range nodes {
		polls.Go(func() error {
			isReady := ctxtime.Poll(ctx, readinessPollInterval, func() bool {
				response, err := client.Get("http://" + node.GetMetricsAddress() + "/readyz")
				return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
			})
			if isReady {
				return nil
			}
			return fmt.Errorf("%s on %s is not ready within %s: %w", node.Name, node.Address, timeout, context.Cause(ctx))
		})
	}
	return polls.Wait()
}
