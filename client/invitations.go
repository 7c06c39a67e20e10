package client

import (
	"context"
	"time"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// CreateInvitation returns a token with which the operator can start useCount workers. A ttl of zero has no expiry.
func (c *Client) CreateInvitation(ctx context.Context, operator string, useCount uint32, ttl time.Duration) (*pb.CreateInvitationResponse, error) {
	request := &pb.CreateInvitationRequest{Operator: operator, Uses: useCount, TtlMilliseconds: ttl.Milliseconds(), Schedulers: c.schedulers.GetCurrent()}
	if ttl > 0 {
		request.TtlMilliseconds = max(request.TtlMilliseconds, 1)
	}
	return callScheduler(ctx, c, schedulerService.CreateInvitation, request)
}

// ListInvitations returns the invitations in ID order.
func (c *Client) ListInvitations(ctx context.Context) (invitations []*pb.Invitation, _ error) {
	for request := (&pb.ListInvitationsRequest{}); ; {
		page, err := callScheduler(ctx, c, schedulerService.ListInvitations, request)
		if err != nil {
			return nil, err
		}
		if invitations, request.Cursor = append(invitations, page.Invitations...), page.NextCursor; request.Cursor == "" {
			return invitations, nil
		}
	}
}

// RevokeInvitation refuses all further joins with an invitation. Its workers keep running.
func (c *Client) RevokeInvitation(ctx context.Context, id string) (*pb.Invitation, error) {
	response, err := callScheduler(ctx, c, schedulerService.RevokeInvitation, &pb.RevokeInvitationRequest{Id: id})
	return response.GetInvitation(), err
}

// RevokeOperator invalidates every certificate, token and invitation of an operator, and returns its registered workers.
func (c *Client) RevokeOperator(ctx context.Context, operator string) ([]string, error) {
	response, err := callScheduler(ctx, c, schedulerService.RevokeOperator, &pb.RevokeOperatorRequest{Operator: operator})
	return response.GetWorkers(), err
}
