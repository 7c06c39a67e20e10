package scheduler

import (
	"context"
	"encoding/hex"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	invitationIDBytes = 6
	// maxPageBytes keeps a page, with the entry that exceeds it, below the message limit.
	maxPageBytes       = 1 << 20
	maxTTLMilliseconds = 100 * 365 * 24 * 3600 * 1000
)

// CreateInvitation derives the ID from the call, so that each attempt gets a token of the same invitation.
func (s apiService) CreateInvitation(ctx context.Context, request *pb.CreateInvitationRequest) (*pb.CreateInvitationResponse, error) {
	call, err := identifyCall(ctx, request)
	if err != nil {
		return nil, err
	}
	addresses := request.GetSchedulers()
	if len(addresses) == 0 {
		advertised := s.node.GetAdvertisedAddresses()
		addresses = advertised[:]
	}
	invitation := &pb.Invitation{
		Id: hex.EncodeToString(call.GetReceiptKey()[:invitationIDBytes]), Operator: request.GetOperator(), Uses: request.GetUses(),
		Author: getCaller(ctx).Name, CreatedAtUnixMilliseconds: s.readMedianClock().UnixMilli(),
	}
	if ttl := request.GetTtlMilliseconds(); ttl < 0 || ttl > maxTTLMilliseconds {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "ttl_milliseconds %d must be from 0 to %d", ttl, maxTTLMilliseconds)
	} else if ttl > 0 {
		invitation.ExpiresAtUnixMilliseconds = invitation.GetCreatedAtUnixMilliseconds() + ttl
	}
	if err := checkTokenAddresses(s.credentials.Authority(), invitation, addresses); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	if _, err := s.commitCall(ctx, request, catalog.NewInvitationEffect(invitation)); err != nil {
		return nil, err
	}
	if invitation, err = s.getInvitation(invitation.GetId()); err != nil {
		return nil, err
	}
	token, err := s.credentials.Authority().CreateInvitationToken(invitation, addresses)
	return &pb.CreateInvitationResponse{Invitation: invitation, Token: token}, err
}

// checkTokenAddresses keeps an invitation that can have no token out of the catalog.
func checkTokenAddresses(authority *pki.Authority, invitation *pb.Invitation, addresses []string) error {
	token, err := authority.CreateInvitationToken(invitation, addresses)
	if err == nil {
		_, err = pki.ParseToken(token)
	}
	return err
}

func (s *server) getInvitation(id string) (*pb.Invitation, error) {
	return readLocal(s, func(time.Duration) (*pb.Invitation, error) { return s.getCatalog().RequireInvitation(id) })
}

func (s apiService) ListInvitations(ctx context.Context, request *pb.ListInvitationsRequest) (*pb.ListInvitationsResponse, error) {
	return readLinearizable(ctx, s.server, func(time.Duration) (*pb.ListInvitationsResponse, error) {
		response, pageBytes := &pb.ListInvitationsResponse{}, 0
		for invitation := range s.getCatalog().Invitations(request.GetCursor()) {
			if pageBytes > maxPageBytes {
				response.NextCursor = invitation.GetId()
				break
			}
			if s.getCatalog().IsOperatorRevoked(invitation.GetOperator()) {
				invitation = proto.CloneOf(invitation)
				invitation.Revoked = true
			}
			response.Invitations, pageBytes = append(response.Invitations, invitation), pageBytes+proto.Size(invitation)
		}
		return response, nil
	})
}

func (s apiService) RevokeInvitation(ctx context.Context, request *pb.RevokeInvitationRequest) (*pb.RevokeInvitationResponse, error) {
	if _, err := s.commitCall(ctx, request, catalog.NewRevokeInvitationEffect(request.GetId())); err != nil {
		return nil, err
	}
	invitation, err := s.getInvitation(request.GetId())
	return &pb.RevokeInvitationResponse{Invitation: invitation}, err
}

func (s apiService) RevokeOperator(ctx context.Context, request *pb.RevokeOperatorRequest) (*pb.RevokeOperatorResponse, error) {
	operator := request.GetOperator()
	if err := nodeprotocol.ValidateName("operator", operator); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	if _, err := s.commitCall(ctx, request, catalog.NewRevokeEffect(nodeprotocol.FormatRevokedOperator(operator))); err != nil {
		return nil, err
	}
	return readLocal(s.server, func(time.Duration) (*pb.RevokeOperatorResponse, error) {
		return &pb.RevokeOperatorResponse{Workers: s.machine.State().ListOperatorWorkers(operator)}, nil
	})
}
