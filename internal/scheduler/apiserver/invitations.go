package apiserver

import (
	"context"
	"encoding/hex"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/protocol/clusterid"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/apicall"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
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
func (s *apiService) CreateInvitation(ctx context.Context, request *pb.CreateInvitationRequest) (*pb.CreateInvitationResponse, error) {
	call, err := apicall.Identify(ctx, request)
	if err != nil {
		return nil, err
	}
	addresses := request.GetSchedulers()
	if len(addresses) == 0 {
		advertised := s.process.Node.GetAdvertisedAddresses()
		addresses = advertised[:]
	}
	invitation := &pb.Invitation{
		Id: hex.EncodeToString(call.GetReceiptKey()[:invitationIDBytes]), Operator: request.GetOperator(), Uses: request.GetUses(),
		Author: apicall.GetCaller(ctx).Name, CreatedAtUnixMilliseconds: s.process.ReadMedianClock().UnixMilli(),
	}
	if ttl := request.GetTtlMilliseconds(); ttl < 0 || ttl > maxTTLMilliseconds {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "ttl_milliseconds %d must be from 0 to %d", ttl, maxTTLMilliseconds)
	} else if ttl > 0 {
		invitation.ExpiresAtUnixMilliseconds = invitation.GetCreatedAtUnixMilliseconds() + ttl
	}
	if err := checkTokenAddresses(s.process.Credentials.Authority(), invitation, addresses); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	if _, err := s.commitCall(ctx, request, catalog.NewInvitationEffect(invitation)); err != nil {
		return nil, err
	}
	if invitation, err = s.getInvitation(invitation.GetId()); err != nil {
		return nil, err
	}
	token, err := s.process.Credentials.Authority().CreateInvitationToken(invitation, addresses, clusterid.GetCopyID(s.driver.GetClusterID()))
	return &pb.CreateInvitationResponse{Invitation: invitation, Token: token}, err
}

// checkTokenAddresses keeps an invitation that can have no token out of the catalog.
func checkTokenAddresses(authority *pki.Authority, invitation *pb.Invitation, addresses []string) error {
	token, err := authority.CreateInvitationToken(invitation, addresses, "")
	if err == nil {
		_, err = pki.ParseToken(token)
	}
	return err
}

func (s *apiService) getInvitation(id string) (*pb.Invitation, error) {
	return driver.ReadLocal(s.driver, func(view driver.View) (*pb.Invitation, error) { return view.Catalog().RequireInvitation(id) })
}

func (s *apiService) ListInvitations(ctx context.Context, request *pb.ListInvitationsRequest) (*pb.ListInvitationsResponse, error) {
	return driver.ReadLinearizable(ctx, s.driver, func(view driver.View) (*pb.ListInvitationsResponse, error) {
		if err := view.Core.CheckArchiveIsCurrent(); err != nil {
			return nil, err
		}
		response, pageBytes := &pb.ListInvitationsResponse{}, 0
		for invitation := range view.Catalog().Invitations(request.GetCursor()) {
			if pageBytes > maxPageBytes {
				response.NextCursor = invitation.GetId()
				break
			}
			if view.Catalog().IsOperatorRevoked(invitation.GetOperator()) {
				invitation = proto.CloneOf(invitation)
				invitation.Revoked = true
			}
			response.Invitations, pageBytes = append(response.Invitations, invitation), pageBytes+proto.Size(invitation)
		}
		return response, nil
	})
}

func (s *apiService) RevokeInvitation(ctx context.Context, request *pb.RevokeInvitationRequest) (*pb.RevokeInvitationResponse, error) {
	if _, err := s.commitCall(ctx, request, catalog.NewRevokeInvitationEffect(request.GetId())); err != nil {
		return nil, err
	}
	invitation, err := s.getInvitation(request.GetId())
	return &pb.RevokeInvitationResponse{Invitation: invitation}, err
}

func (s *apiService) RevokeOperator(ctx context.Context, request *pb.RevokeOperatorRequest) (*pb.RevokeOperatorResponse, error) {
	operator := request.GetOperator()
	if err := nodeprotocol.ValidateName("operator", operator); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	if _, err := s.commitCall(ctx, request, catalog.NewRevokeEffect(nodeprotocol.FormatRevokedOperator(operator))); err != nil {
		return nil, err
	}
	return driver.ReadLocal(s.driver, func(view driver.View) (*pb.RevokeOperatorResponse, error) {
		return &pb.RevokeOperatorResponse{Workers: view.State.ListOperatorWorkers(operator)}, nil
	})
}
