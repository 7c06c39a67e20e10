package apiserver

import (
	"context"
	"slices"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (s *apiService) acceptWorker(ctx context.Context, identity pki.Identity, invitationID string, response *pb.JoinResponse) error {
	if invitationID != "" {
		claim := &pb.ClaimInvitation{Id: invitationID, Worker: identity.Name}
		// A recovery refuses commits until it has heard the workers, so their return must not need one.
		if err := s.claimInvitation(ctx, identity, claim); err != nil && (connect.CodeOf(err) != connect.CodeUnavailable || !s.isClaimRecovered(claim)) {
			return err
		}
	}
	view := s.driver.Lock()
	defer view.Unlock()
	response.PreviousMountPointHash = view.State.FindMountPointHash(identity.Operator, identity.Name)
	return nil
}

// claimInvitation returns nil once the worker's use of the invitation is archived.
func (s *apiService) claimInvitation(ctx context.Context, identity pki.Identity, claim *pb.ClaimInvitation) error {
	// The holder of an invitation that is permanently refused causes no commits.
	_, refusal := driver.ReadLocal(s.driver, func(view driver.View) (struct{}, error) {
		if worker := view.State.WorkerByName(identity.Name); !worker.IsZero() && worker.Operator() != identity.Operator {
			return struct{}{}, catalog.Errorf(catalog.Conflict, "%s has another operator: pass another --name", identity)
		}
		return struct{}{}, view.Catalog().CheckClaim(claim)
	})
	if !catalog.HasErrorCode(refusal, catalog.Conflict) {
		committed, err := s.committer.CommitOnAnyLeader(ctx, placement.NewEffectCommand(catalog.NewClaimEffect(claim)), true)
		if err != nil {
			return convertClaimFailure(err)
		}
		refusal = catalog.DecodeRefusal(committed.GetSubmissions()[0].GetRefusal())
	}
	if refusal != nil && !catalog.HasErrorCode(refusal, catalog.AlreadyExists) {
		return connect.NewError(connect.CodePermissionDenied, refusal.Error())
	}
	if _, err := s.committer.CommitOnAnyLeader(ctx, &pb.Command{}, true); err != nil {
		return convertClaimFailure(err)
	}
	return nil
}

// isClaimRecovered reports whether a recovery is in progress, and the archive has the worker's use of a valid invitation.
func (s *apiService) isClaimRecovered(claim *pb.ClaimInvitation) bool {
	// Without a leader, this state may lack a revocation.
	hasLeader := s.peers.GetLeaderRoute() != nil
	view := s.driver.Lock()
	defer view.Unlock()
	isClaim := func(record *pb.CatalogRecord) bool {
		return record.GetEffect().GetClaimInvitation().GetWorker() == claim.GetWorker()
	}
	return hasLeader && view.State.IsRestoring() && catalog.HasErrorCode(view.Catalog().CheckClaim(claim), catalog.AlreadyExists) &&
		!slices.ContainsFunc(view.State.UnarchivedRecords(), isClaim)
}

// convertClaimFailure makes the worker retry, which takes no further use.
func convertClaimFailure(err error) error {
	return connect.Errorf(connect.CodeUnavailable, "cannot record the use of the invitation: %v", err)
}
