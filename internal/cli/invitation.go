package cli

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// createInvitation is token create with --uses.
func createInvitation(command *cobra.Command, options tokenOptions) error {
	switch identity := options.identity; {
	case identity.Role != pki.RoleWorker || identity.Operator == "":
		return addUsageHint(command, errors.New("--uses needs --role worker and --operator"))
	case identity.Name != "" || len(identity.Datasets) > 0 || options.outputDirectory != "":
		return addUsageHint(command, errors.New("--uses excludes --name, --dataset and --output: the workers choose their names"))
	case options.lifetime < 0:
		return fmt.Errorf("--ttl %s is negative", options.lifetime)
	}
	if config := command.Flags().Lookup(configFlag).Value; config.String() == "" && options.directory != "" {
		_ = config.Set(filepath.Join(options.directory, pki.ClientFile)) // A string flag accepts any text.
	}
	return runWithClient(invocation{Command: command, asJSON: *options.asJSON}, func(call invocation) error {
		created, err := call.client.CreateInvitation(call.Context(), options.identity.Operator, options.useCount, options.lifetime)
		if err != nil {
			return err
		}
		invitation := created.GetInvitation()
		result := map[string]any{"token": created.GetToken(), "role": pki.RoleWorker, "id": invitation.GetId(), "operator": invitation.GetOperator(), "uses": invitation.GetUses()}
		return call.print(result, func(output table) { output.addRow(created.GetToken()) })
	})
}

func newTokenListCommand() *cobra.Command {
	return bindClientCommand(&cobra.Command{
		Use:     "list",
		Short:   "List the invitations, oldest first",
		Example: "  chunksched token list",
		Args:    requireArguments(),
	}, func(call invocation) error {
		invitations, err := call.client.ListInvitations(call.Context())
		if err != nil {
			return err
		}
		slices.SortStableFunc(invitations, func(a, b *pb.Invitation) int {
			return cmp.Compare(a.GetCreatedAtUnixMilliseconds(), b.GetCreatedAtUnixMilliseconds())
		})
		return call.print(convertMessage(&pb.ListInvitationsResponse{Invitations: invitations}), func(output table) {
			output.addRow("INVITATION", "OPERATOR", "USED", "CREATED", "BY", "STATE")
			for _, invitation := range invitations {
				output.addRow(invitation.Id, invitation.Operator, fmt.Sprintf("%d of %d", len(invitation.Workers), invitation.Uses),
					formatUnixMilliseconds(invitation.CreatedAtUnixMilliseconds), invitation.Author, describeInvitation(invitation))
			}
		})
	})
}

func formatUnixMilliseconds(milliseconds int64) string {
	return time.UnixMilli(milliseconds).UTC().Format(time.RFC3339)
}

func describeInvitation(invitation *pb.Invitation) string {
	switch expiresAt := invitation.GetExpiresAtUnixMilliseconds(); {
	case invitation.GetRevoked():
		return "revoked"
	case expiresAt != 0 && expiresAt < time.Now().UnixMilli():
		return "expired"
	case len(invitation.GetWorkers()) >= int(invitation.GetUses()):
		return "used up"
	case expiresAt != 0:
		return "open until " + formatUnixMilliseconds(expiresAt)
	}
	return "open"
}

func newTokenRevokeCommand() *cobra.Command {
	return bindClientCommand(&cobra.Command{
		Use:     "revoke INVITATION",
		Short:   "Refuse all further joins with an invitation; its workers keep running",
		Example: "  chunksched token revoke 3fa9c2d170be",
		Args:    requireArguments("INVITATION"),
	}, func(call invocation) error {
		id := strings.ToLower(call.arguments[0])
		if token, err := pki.ParseToken(call.arguments[0]); err == nil {
			if id = token.InvitationID; id == "" {
				return fmt.Errorf("the token is no invitation: run `chunksched node revoke %s`", token.Identity.Name)
			}
		} else if pki.RedactTokens(call.arguments[0]) != call.arguments[0] {
			return err
		}
		invitation, err := call.client.RevokeInvitation(call.Context(), id)
		if err != nil {
			return err
		}
		return call.print(convertMessage(invitation), func(output table) {
			output.addLine("invitation %s of operator %s is revoked", id, invitation.GetOperator())
			if len(invitation.GetWorkers()) > 0 {
				output.addLine("these workers have joined with it, and stay until `node revoke`: %s", strings.Join(invitation.GetWorkers(), ", "))
			}
		})
	})
}
