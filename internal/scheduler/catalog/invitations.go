package catalog

import (
	"cmp"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file holds the invitations (journal/invitations.md). Each is replaced rather than modified.

const maxInvitationUses = 10_000

// NewInvitationEffect adds an invitation.
func NewInvitationEffect(invitation *pb.Invitation) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_AddInvitation{AddInvitation: invitation}}
}

// NewClaimEffect is refused with AlreadyExists if the worker has its use, so that a repetition adds no record.
func NewClaimEffect(claim *pb.ClaimInvitation) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_ClaimInvitation{ClaimInvitation: claim}}
}

// NewRevokeInvitationEffect refuses all further joins with an invitation.
func NewRevokeInvitationEffect(id string) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_RevokeInvitation{RevokeInvitation: id}}
}

// IsOperatorRevoked reports whether the operator is revoked.
func (c *Catalog) IsOperatorRevoked(operator string) bool {
	return c.IsRevoked(nodeprotocol.FormatRevokedOperator(operator))
}

// RequireInvitation returns a message that is never modified.
func (c *Catalog) RequireInvitation(id string) (*pb.Invitation, error) {
	invitation, found := c.invitations.Get(id)
	if !found {
		return nil, Errorf(NotFound, "invitation %.200q does not exist", id)
	}
	return invitation, nil
}

// Invitations iterates in ID order, from firstID on.
func (c *Catalog) Invitations(firstID string) iter.Seq[*pb.Invitation] {
	return iterateValues(func(yield func(string, *pb.Invitation) bool) { c.invitations.Ascend(firstID, yield) })
}

// CheckClaim returns the refusal of a claim. Every code but NotFound is permanent.
func (c *Catalog) CheckClaim(claim *pb.ClaimInvitation) error {
	invitation, err := c.RequireInvitation(claim.GetId())
	if err != nil {
		return err
	}
	_, hasUse := slices.BinarySearch(invitation.GetWorkers(), claim.GetWorker())
	switch {
	case c.IsOperatorRevoked(invitation.GetOperator()):
		return Errorf(Conflict, "operator %q is revoked", invitation.GetOperator())
	case c.IsRevoked(claim.GetWorker()):
		return Errorf(Conflict, "worker %q is revoked", claim.GetWorker())
	case invitation.GetRevoked():
		return Errorf(Conflict, "invitation %s is revoked: ask an administrator for another", claim.GetId())
	case hasUse:
		return Errorf(AlreadyExists, "worker %q has already joined", claim.GetWorker())
	case isUsedUp(invitation):
		return Errorf(Conflict, "invitation %s has no use left of its %d: pass the --name of a worker that this one replaces, or ask an administrator for another",
			claim.GetId(), invitation.GetUses())
	}
	return nil
}

func isUsedUp(invitation *pb.Invitation) bool {
	return len(invitation.GetWorkers()) >= int(invitation.GetUses())
}

func (c *Catalog) applyClaimInvitation(claim *pb.ClaimInvitation) error {
	if err := c.CheckClaim(claim); err != nil {
		return err
	}
	return c.updateInvitation(claim.GetId(), func(invitation *pb.Invitation) {
		index, _ := slices.BinarySearch(invitation.Workers, claim.GetWorker())
		invitation.Workers = slices.Insert(invitation.Workers, index, claim.GetWorker())
	})
}

func (c *Catalog) applyRevokeInvitation(id string) error {
	return c.updateInvitation(id, func(invitation *pb.Invitation) { invitation.Revoked = true })
}

func (c *Catalog) updateInvitation(id string, update func(*pb.Invitation)) error {
	invitation, err := c.RequireInvitation(id)
	if err != nil {
		return err
	}
	invitation = proto.CloneOf(invitation)
	update(invitation)
	c.invitations.Set(id, invitation)
	return nil
}

func (c *Catalog) applyAddInvitation(added *pb.Invitation) error {
	if err := nodeprotocol.ValidateInvitedOperator(added.GetOperator()); err != nil {
		return Errorf(Invalid, "%v", err)
	}
	switch _, exists := c.invitations.Get(added.GetId()); {
	case added.GetUses() < 1 || added.GetUses() > maxInvitationUses:
		return Errorf(Invalid, "uses %d must be from 1 to %d", added.GetUses(), maxInvitationUses)
	case c.IsOperatorRevoked(added.GetOperator()):
		return Errorf(Conflict, "operator %q is revoked", added.GetOperator())
	case exists:
		return Errorf(AlreadyExists, "invitation %s exists: use a new call_id", added.GetId())
	}
	if err := c.evictInvitations(added); err != nil {
		return err
	}
	c.invitations.Set(added.GetId(), added)
	return nil
}

// evictInvitations makes room for added by removing the oldest invitations that can admit no further worker.
func (c *Catalog) evictInvitations(added *pb.Invitation) error {
	// An invitation takes about as much memory as ten names.
	getWeight := func(invitation *pb.Invitation) int { return 10 + int(invitation.GetUses()) }
	excess := getWeight(added) - c.limits.invitationWeight
	for invitation := range c.Invitations("") {
		excess += getWeight(invitation)
	}
	if excess <= 0 {
		return nil
	}
	closed := slices.DeleteFunc(c.invitations.Values(), func(invitation *pb.Invitation) bool {
		expiresAt := invitation.GetExpiresAtUnixMilliseconds()
		isExpired := expiresAt != 0 && expiresAt < added.GetCreatedAtUnixMilliseconds()
		return !isExpired && !invitation.GetRevoked() && !isUsedUp(invitation) && !c.IsOperatorRevoked(invitation.GetOperator())
	})
	slices.SortStableFunc(closed, func(a, b *pb.Invitation) int {
		return cmp.Compare(a.GetCreatedAtUnixMilliseconds(), b.GetCreatedAtUnixMilliseconds())
	})
	for index, invitation := range closed {
		if excess -= getWeight(invitation); excess <= 0 {
			for _, evicted := range closed[:index+1] {
				c.invitations.Delete(evicted.GetId())
			}
			return nil
		}
	}
	return Errorf(Conflict, "the open invitations have too many uses to add %d: revoke those that are not needed", added.GetUses())
}

// ListInvitationEffects returns the effects that add the invitations of other, and their revocations, to the catalog.
func (c *Catalog) ListInvitationEffects(other *Catalog) (effects []*pb.CatalogEffect) {
	for invitation := range other.Invitations("") {
		if _, exists := c.invitations.Get(invitation.GetId()); !exists && !c.IsOperatorRevoked(invitation.GetOperator()) {
			effects = append(effects, NewInvitationEffect(invitation))
		} else if exists && invitation.GetRevoked() {
			effects = append(effects, NewRevokeInvitationEffect(invitation.GetId()))
		}
	}
	return effects
}
