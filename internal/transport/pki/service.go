package pki

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/x509"
	"net/http"
	"sort"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// Limits of IdentityService, which anonymous clients can reach.
const (
	MaxIdentityRequestBytes = 32 << 10
	IdentityRequestTimeout  = 10 * time.Second
)

// namesPerPage keeps a FindRevokedResponse below 1 MiB.
const namesPerPage = 10_000

func (s identityService) newHandler() http.Handler {
	server := connect.NewServer()
	chunkschedv1connect.RegisterIdentityServiceHandler(server, s)
	procedures := http.NewServeMux()
	connecthttp.Mount(procedures, server, append(httpserver.ConnectOptions(), connecthttp.WithReadMaxBytes(MaxIdentityRequestBytes))...)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(IdentityRequestTimeout))
		procedures.ServeHTTP(writer, request)
	})
}

// NewJoinHandler serves Join to one role, and tells every other to retry.
func (c *Credentials) NewJoinHandler(role Role) http.Handler {
	return identityService{credentials: c, onlyRole: role}.newHandler()
}

// AcceptWorkerFunc adds the replicated state's part to the response for a worker, or refuses its join.
// invitationID may be empty.
type AcceptWorkerFunc func(ctx context.Context, identity Identity, invitationID string, response *pb.JoinResponse) error

// MountIdentityService registers IdentityService on a scheduler's mux, which must
// be served with PublicServerTLS and must not itself be behind Require. A nil acceptWorker refuses invitations.
func (c *Credentials) MountIdentityService(mux *http.ServeMux, acceptWorker AcceptWorkerFunc) {
	handler := identityService{credentials: c, acceptWorker: acceptWorker}.newHandler()
	mux.Handle(chunkschedv1connect.IdentityServiceJoinProcedure, handler)
	// Schedulers sign their own certificates.
	mux.Handle(chunkschedv1connect.IdentityServiceRenewProcedure, c.Require(handler, RoleWorker, RoleGateway, RoleOrigin, RolePublisher, RoleAdmin))
	mux.Handle(chunkschedv1connect.IdentityServiceFindRevokedProcedure, c.Require(handler, RoleOrigin))
}

type identityService struct {
	credentials *Credentials
	// onlyRole, if not empty, is the only role that may join.
	onlyRole     Role
	acceptWorker AcceptWorkerFunc
}

func (s identityService) Join(ctx context.Context, request *pb.JoinRequest) (*pb.JoinResponse, error) {
	token, err := s.credentials.authority.verifyTokenAt(request.Token, s.credentials.clock.getExpiryTime())
	if err != nil {
		return nil, connect.NewError(connect.CodeUnauthenticated, err.Error())
	}
	if s.onlyRole != "" && token.Identity.Role != s.onlyRole {
		return nil, connect.Errorf(connect.CodeUnavailable, "scheduler %q is not ready: it is recovering, or waits for the initialization of the cluster", s.credentials.Identity().Name)
	}
	if token.InvitationID != "" && s.acceptWorker == nil {
		return nil, connect.NewError(connect.CodeUnimplemented, "this server accepts no invitations")
	}
	if err := token.setInvitedName(request.Name); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	if err := s.credentials.CheckRevocation(token.Identity); err != nil {
		return nil, connect.NewError(connect.CodePermissionDenied, err.Error())
	}
	certificate, err := signRequest(s.credentials.authority, token.Identity, request.CertificateRequest, s.credentials.clock.getTime())
	if err != nil {
		return nil, err
	}
	response := &pb.JoinResponse{Certificate: certificate, CaCertificate: s.credentials.ca.Raw}
	if token.Identity.Role == RoleWorker && s.acceptWorker != nil {
		if err := s.acceptWorker(ctx, token.Identity, token.InvitationID, response); err != nil {
			return nil, err
		}
	}
	return response, nil
}

func (s identityService) Renew(ctx context.Context, request *pb.RenewRequest) (*pb.RenewResponse, error) {
	caller, authority := ctx.Value(identityKey{}).(*activeRequest), *s.credentials.authority
	if caller.identity.Role.isClient() {
		// A renewal must not turn a short --ttl into the default lifetime.
		_, authority.CertificateLifetime = getLifetime(caller.certificate)
	}
	certificate, err := signRequest(&authority, caller.identity, request.CertificateRequest, s.credentials.clock.getTime())
	if err != nil {
		return nil, err
	}
	return &pb.RenewResponse{Certificate: certificate}, nil
}

func (s identityService) FindRevoked(_ context.Context, request *pb.FindRevokedRequest) (*pb.FindRevokedResponse, error) {
	response := &pb.FindRevokedResponse{SchedulerNames: s.credentials.GetSchedulerNames()}
	for _, name := range request.Names {
		if s.credentials.IsRevoked(name) {
			response.Names = append(response.Names, name)
		}
	}
	if getList := s.credentials.revokedList.Load(); getList != nil && request.KnownListDigest != nil {
		names, digest := (*getList)()
		response.ListDigest = digest
		if !bytes.Equal(digest, request.KnownListDigest) {
			start := sort.Search(len(names), func(index int) bool { return names[index] > request.ListAfter })
			response.ListPage = names[start:min(start+namesPerPage, len(names))]
		}
	}
	return response, nil
}

// signRequest takes only the public key from the request, never a name.
func signRequest(authority *Authority, identity Identity, encodedRequest []byte, now time.Time) ([]byte, error) {
	request, err := x509.ParseCertificateRequest(encodedRequest)
	if err != nil {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "invalid certificate_request: %v", err)
	}
	publicKey, isECDSA := request.PublicKey.(*ecdsa.PublicKey)
	if !isECDSA || publicKey.Curve != elliptic.P256() || request.CheckSignature() != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, "invalid certificate_request: expected one signed with its ECDSA P-256 key")
	}
	certificate, err := authority.signIdentity(identity, publicKey, nil, now)
	if err != nil {
		return nil, connect.NewError(connect.CodeInternal, err.Error())
	}
	return certificate.Raw, nil
}
