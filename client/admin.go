package client

import (
	"context"
	"errors"
	"iter"
	"time"

	"connectrpc.com/connect/v2"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// GetStatus returns the leader's summary of the cluster.
func (c *Client) GetStatus(ctx context.Context) (*pb.GetStatusResponse, error) {
	return callScheduler(ctx, c, schedulerService.GetStatus, &pb.GetStatusRequest{})
}

// ListSchedulers returns one scheduler's view of all three. It needs no leader, so it
// explains why GetStatus fails with ErrUnavailable.
func (c *Client) ListSchedulers(ctx context.Context) (*pb.ListSchedulersResponse, error) {
	return callScheduler(ctx, c, schedulerService.ListSchedulers, &pb.ListSchedulersRequest{})
}

// ListNodes returns the schedulers, workers and gateways.
func (c *Client) ListNodes(ctx context.Context) (*pb.ListNodesResponse, error) {
	return callScheduler(ctx, c, schedulerService.ListNodes, &pb.ListNodesRequest{})
}

// DrainNode starts moving a worker's replicas to other workers.
func (c *Client) DrainNode(ctx context.Context, name string) error {
	request := &pb.DrainNodeRequest{Name: name}
	_, err := callSchedulerInOrder(ctx, c, 1, schedulerService.DrainNode, request)
	return err
}

// UndrainNode ends the drain of a worker.
func (c *Client) UndrainNode(ctx context.Context, name string) error {
	request := &pb.DrainNodeRequest{Name: name, Undrain: true}
	_, err := callSchedulerInOrder(ctx, c, 1, schedulerService.DrainNode, request)
	return err
}

// MarkNodesDead starts the repair of silent workers without waiting for
// repair_delay. No names select every suspect worker. The name of a silent gateway
// removes it from the status.
func (c *Client) MarkNodesDead(ctx context.Context, names ...string) error {
	request := &pb.MarkNodesDeadRequest{Names: names}
	_, err := callSchedulerInOrder(ctx, c, 1, schedulerService.MarkNodesDead, request)
	return err
}

// RevokeNode invalidates every certificate and token of a name.
func (c *Client) RevokeNode(ctx context.Context, name string) error {
	_, err := callSchedulerInOrder(ctx, c, 1, schedulerService.RevokeNode, &pb.RevokeNodeRequest{Name: name})
	if errors.Is(err, errContention) {
		// An administrator's own calls must not prevent its revocation.
		_, err = callScheduler(ctx, c, schedulerService.RevokeNode, &pb.RevokeNodeRequest{Name: name})
	}
	return err
}

// TransferLeader hands leadership to the named scheduler, or to the most
// up-to-date follower if name is empty, and returns the new leader.
func (c *Client) TransferLeader(ctx context.Context, name string) (string, error) {
	// A call ID is valid for one term, and an election can end that term with another leader.
	const maxCallCount = 5
	for callCount := 1; ; callCount++ {
		response, err := callSchedulerInOrder(ctx, c, 1, schedulerService.TransferLeader, &pb.TransferLeaderRequest{Name: name})
		if !hasRefusalCode(err, connect.CodeAlreadyExists) || callCount == maxCallCount {
			return response.GetLeader(), err
		}
	}
}

// GetSettings returns the cluster settings by key.
func (c *Client) GetSettings(ctx context.Context) (map[string]string, error) {
	response, err := callScheduler(ctx, c, schedulerService.GetSettings, &pb.GetSettingsRequest{RequiresProof: true})
	return response.GetSettings().GetValues(), err
}

// UpdateSettings applies all of the values or none, and returns every setting.
func (c *Client) UpdateSettings(ctx context.Context, values map[string]string) (map[string]string, error) {
	request := &pb.UpdateSettingsRequest{Settings: &pb.Settings{Values: values}}
	response, err := callSchedulerInOrder(ctx, c, 1, schedulerService.UpdateSettings, request)
	return response.GetSettings().GetValues(), err
}

// CollectOrigin deletes the objects and patches that the cluster's uploads created, and
// that nothing has referenced for minAge, and yields each. A dry run only yields them.
// An error ends the sequence, and another call continues the work.
func (c *Client) CollectOrigin(ctx context.Context, minAge time.Duration, isDryRun bool) iter.Seq2[*pb.OriginObject, error] {
	return func(yield func(*pb.OriginObject, error) bool) {
		for page, err := range c.CollectOriginPages(ctx, minAge, isDryRun, false) {
			if !yieldPage(yield, page.GetObjects(), err) {
				return
			}
		}
	}
}

// CollectOriginPages is CollectOrigin, and also counts the uploads that it keeps because they
// precede a restore. isForced deletes those too, so the backup's source cluster must be gone.
func (c *Client) CollectOriginPages(ctx context.Context, minAge time.Duration, isDryRun, isForced bool) iter.Seq2[*pb.CollectOriginResponse, error] {
	// One call deletes a page of objects, in several rounds of requests to the origin.
	const timeoutFactor = 100
	return func(yield func(*pb.CollectOriginResponse, error) bool) {
		request := &pb.CollectOriginRequest{OlderThanMilliseconds: new(minAge.Milliseconds()), DryRun: isDryRun, Force: isForced}
		for {
			page, err := callSchedulerInOrder(ctx, c, timeoutFactor, schedulerService.CollectOrigin, request)
			if !yield(page, err) || err != nil || page.NextCursor == "" {
				return
			}
			request.Cursor = page.NextCursor
		}
	}
}

// AuthorizeRecovery lets schedulers recover from an archive that has other addresses. It reports false if they have a leader.
func (c *Client) AuthorizeRecovery(ctx context.Context) (bool, error) {
	response, err := c.RequestRecovery(ctx)
	return response.GetWasNeeded(), err
}

// RequestRecovery is AuthorizeRecovery, and also reports whether the schedulers become a copy.
func (c *Client) RequestRecovery(ctx context.Context) (*pb.RecoveryResponse, error) {
	response, err := callScheduler(ctx, c, schedulerService.AuthorizeRecovery, &pb.RecoveryRequest{})
	if response.GetIsCopy() {
		err = c.adoptCopyID(response.GetCopyId())
	}
	return response, err
}

// WaiveWorkerMajority lets a recovery publish without a majority of the workers. It reports whether one was waiting for that.
func (c *Client) WaiveWorkerMajority(ctx context.Context) (bool, error) {
	response, err := c.RequestWaiver(ctx)
	return response.GetWasNeeded(), err
}

// RequestWaiver is WaiveWorkerMajority, and also reports whether that has accepted the loss of changes.
func (c *Client) RequestWaiver(ctx context.Context) (*pb.RecoveryResponse, error) {
	return callScheduler(ctx, c, schedulerService.WaiveWorkerMajority, &pb.RecoveryRequest{})
}
