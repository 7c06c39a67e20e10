package pki

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// An invitation is a token without a name. The joining worker chooses one, and the catalog counts the uses.

// CreateInvitationToken returns the secret of an invitation. ParseToken checks its fields.
func (a *Authority) CreateInvitationToken(invitation *pb.Invitation, schedulers []string, copyID string) (string, error) {
	return a.signToken(&pb.JoinToken{
		Schedulers: schedulers, Role: string(RoleWorker), Operator: invitation.GetOperator(), InvitationId: invitation.GetId(), CopyId: copyID,
		ExpiresAtUnixSeconds: (invitation.GetExpiresAtUnixMilliseconds() + 999) / 1000,
	})
}

func (t *Token) validateFields() error {
	if t.InvitationID == "" {
		return validateTokenFields(t.Identity, t.Schedulers)
	}
	if t.Identity.Role != RoleWorker || t.Identity.Name != "" {
		return errors.New("an invitation must have the role worker, and no name")
	}
	return cmp.Or(nodeprotocol.ValidateInvitedOperator(t.Identity.Operator), validateAddresses(t.Schedulers))
}

// setInvitedName has no effect unless the token is an invitation.
func (t *Token) setInvitedName(name string) error {
	if t.InvitationID == "" {
		return nil
	}
	t.Identity.Name = name
	return nodeprotocol.ValidateInvitedName(t.Identity.Operator, name)
}

// matchesName reports whether name is the identity's, with or without the prefix of an invited worker.
func (i Identity) matchesName(name string) bool {
	return i.Name == name || i.Name == i.Operator+"."+name
}

// chooseName completes an invitation. A worker that has joined keeps its name.
func (c JoinConfig) chooseName(token *Token) error {
	if token.InvitationID == "" {
		return nil
	}
	if stored, err := Load(c.Directory); c.Directory != "" && err == nil {
		if stored.identity.Role == RoleWorker && stored.identity.Operator != token.Identity.Operator {
			return fmt.Errorf("directory %s holds the credentials of %s of operator %q, but the invitation is for %s", c.Directory, stored.identity, stored.identity.Operator, token.Identity)
		}
		token.Identity.Name = stored.identity.Name
		return nil
	}
	prefix := token.Identity.Operator + "."
	return token.setInvitedName(prefix + strings.TrimPrefix(cmp.Or(c.Name, c.DefaultName), prefix))
}

// checkName refuses a Name that a token or a directory contradicts.
func (c JoinConfig) checkName(identity Identity) error {
	if c.Name != "" && !identity.matchesName(c.Name) {
		return fmt.Errorf("the name %q is not that of %s, which the join token or the data directory has: remove --name", c.Name, identity)
	}
	return nil
}
