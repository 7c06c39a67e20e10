//go:build linux

package history

import (
	"encoding/json"
	"slices"
	"strings"
)

// invitedSuffix follows the operator in the name of a worker that joins with an invitation.
const invitedSuffix = ".invited"

// invitationReport is an invitation as `token list` prints it.
type invitationReport struct {
	Operator string
	Workers  []string
}

func (n *node) isInvited() bool { return strings.HasSuffix(n.name, invitedSuffix) }

// inviteWorker needs running schedulers. The invitation has one use, so no return with an empty disk may take another.
func (c *cluster) inviteWorker(worker *node) {
	token := c.requireCommand("token create --role worker --uses 1 --operator %s", strings.TrimSuffix(worker.name, invitedSuffix)).stdout
	worker.arguments += " --name " + worker.name + " --join " + string(token)
	c.history.InvitedWorkers = append(c.history.InvitedWorkers, worker.name)
}

func (c *cluster) recordInvitations() {
	var output struct{ Invitations []invitationReport }
	c.checkError(json.Unmarshal(c.requireCommand("token list --json").stdout, &output))
	c.history.FinalInvitations = output.Invitations
}

func (c *checker) checkInvitations() {
	for _, name := range c.InvitedWorkers {
		isUsedOnce := slices.ContainsFunc(c.FinalInvitations, func(r invitationReport) bool { return slices.Equal(r.Workers, []string{name}) })
		c.checkRule(ruleLostInvitation, isUsedOnce, "%s in %+v", name, c.FinalInvitations)
	}
}
