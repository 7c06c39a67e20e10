package catalog

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (f *fixture) claimInvitation(id, worker string) Outcome {
	return f.applyEffect(NewClaimEffect(&pb.ClaimInvitation{Id: id, Worker: worker}))
}

func TestInvitationAdmitsEachWorkerOnceUpToItsUses(t *testing.T) {
	f := newFixture(t)
	f.mustApply(NewInvitationEffect(&pb.Invitation{Id: "a", Operator: "alice", Uses: 2}))
	require.NoError(t, f.claimInvitation("a", "alice.2").Err)
	repeated := f.claimInvitation("a", "alice.2")
	assert.Equal(t, AlreadyExists, getErrorCode(repeated.Err))
	assert.Nil(t, repeated.Record)
	require.NoError(t, f.claimInvitation("a", "alice.1").Err)
	require.ErrorContains(t, f.claimInvitation("a", "alice.3").Err, "no use left")
	assert.Equal(t, AlreadyExists, getErrorCode(f.copyCatalog().CheckClaim(&pb.ClaimInvitation{Id: "a", Worker: "alice.1"})))
	assert.Equal(t, NotFound, getErrorCode(f.claimInvitation("b", "alice.1").Err))

	f.mustApply(NewRevokeInvitationEffect("a"))
	require.ErrorContains(t, f.claimInvitation("a", "alice.1").Err, "invitation a is revoked")
	f.mustApply(NewInvitationEffect(&pb.Invitation{Id: "b", Operator: "alice", Uses: 1}))
	f.mustApply(NewRevokeEffect(nodeprotocol.FormatRevokedOperator("alice")))
	require.ErrorContains(t, f.claimInvitation("b", "alice.1").Err, `operator "alice" is revoked`)
	require.ErrorContains(t, f.applyEffect(NewInvitationEffect(&pb.Invitation{Id: "c", Operator: "alice", Uses: 1})).Err, "is revoked")
	f.verifyReproduction()
}

func TestOnlyClosedInvitationsAreEvicted(t *testing.T) {
	f := newFixture(t)
	f.limits.invitationWeight = 33
	addInvitation := func(id string, createdAt, expiresAt int64) error {
		return f.applyEffect(NewInvitationEffect(&pb.Invitation{Id: id, Operator: "alice", Uses: 1, CreatedAtUnixMilliseconds: createdAt, ExpiresAtUnixMilliseconds: expiresAt})).Err
	}
	require.NoError(t, addInvitation("open", 1, 0))
	require.NoError(t, addInvitation("used", 2, 0))
	require.NoError(t, addInvitation("expiring", 3, 10))
	require.ErrorContains(t, addInvitation("new", 4, 0), "revoke those that are not needed")
	require.NoError(t, f.claimInvitation("used", "alice.1").Err)
	require.NoError(t, addInvitation("new", 11, 0))
	listIDs := func() (ids []string) {
		for invitation := range f.Invitations("") {
			ids = append(ids, invitation.GetId())
		}
		return ids
	}
	assert.Equal(t, []string{"expiring", "new", "open"}, listIDs())
	require.NoError(t, addInvitation("newer", 12, 0))
	assert.False(t, slices.Contains(listIDs(), "expiring"))
}
