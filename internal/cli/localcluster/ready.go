package localcluster

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	readyPollInterval = 25 * time.Millisecond
	readyProbeTimeout = 2 * time.Second
)

// WaitUntilReady returns once the given nodes, or else all nodes that were not
// stopped, pass their readiness check, and the leader can place replicas on each
// of those workers and knows each of those gateways. It fails as soon as one of
// them exits.
func (c *Cluster) WaitUntilReady(ctx context.Context, nodes ...*Node) error {
	if len(nodes) == 0 {
		nodes = slices.DeleteFunc(c.ListNodes(), func(node *Node) bool { return !node.IsRunning() && node.GetExitError() == nil })
	}
	administrator, err := c.NewClient()
	if err != nil {
		return err
	}
	defer administrator.Close()
	for unprobed := nodes; ; {
		for _, node := range nodes {
			if err := node.GetExitError(); err != nil {
				return err
			}
		}
		var reason error
		for len(unprobed) > 0 && reason == nil {
			reason = unprobed[0].ProbeReadiness(ctx)
			if reason == nil {
				unprobed = unprobed[1:]
			}
		}
		if reason == nil {
			reason = checkRegistration(ctx, administrator, nodes)
			if reason == nil {
				return nil
			}
		}
		if c.hasMovedScheduler && len(unprobed) > 0 {
			callContext, cancel := context.WithTimeout(ctx, readyProbeTimeout)
			_, _ = administrator.AuthorizeRecovery(callContext) // A failure is repeated.
			cancel()
		}
		if !ctxtime.Sleep(ctx, readyPollInterval) {
			return fmt.Errorf("the cluster is not ready (%w): %w; logs are in %s", ctx.Err(), reason, c.getPath(LogDirectory))
		}
	}
}

// probeClient keeps no connections, which would number one for each node.
var probeClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: readyProbeTimeout}

// ProbeReadiness returns nil if the node's /readyz succeeds.
func (n *Node) ProbeReadiness(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.MetricsAddress+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := probeClient.Do(request)
	if err != nil {
		return fmt.Errorf("%s: %w", n.Name, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: /readyz answers %s", n.Name, response.Status)
	}
	return nil
}

func checkRegistration(ctx context.Context, administrator *client.Client, nodes []*Node) error {
	members, err := administrator.ListNodes(ctx)
	if err != nil {
		return err
	}
	isUsable := map[string]bool{}
	for _, worker := range members.Workers {
		status := worker.GetStatus()
		isUsable[worker.Name] = status.GetLiveness() == pb.Liveness_LIVENESS_ALIVE && status.GetReconciled() && status.GetReachable()
	}
	for _, gateway := range members.Gateways {
		isUsable[gateway.Name] = !gateway.Lagging
	}
	for _, node := range filterNodes(nodes, RoleWorker, RoleGateway) {
		if !isUsable[node.Name] {
			return fmt.Errorf("the leader does not yet list %s as usable", node.Name)
		}
	}
	return nil
}
