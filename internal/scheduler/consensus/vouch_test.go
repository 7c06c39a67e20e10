package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestVouchIsRefusedForAnUnfinishedReplacement(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		holder, replaced, lagging := c.startAll()
		c.network.isolate(lagging)
		commands := buildCommands("command", 500)
		c.commit(holder, commands...)
		c.stop(replaced)
		c.wipeDisk(replaced)
		c.network.healLink(replaced, lagging)
		c.network.setRoundTrip(40 * time.Millisecond)
		c.start(replaced)
		c.waitUntil("the first entries are applied", func() bool { return len(c.processes[replaced].machine.getCommands()) > 0 })
		require.False(t, c.processes[replaced].IsReady())
		c.stop(holder.name, replaced)
		c.network.healAll()

		c.start(replaced)
		time.Sleep(time.Second)
		require.ErrorContains(t, VouchForDisk(t.Context(), c.directories[replaced]), "no scheduler is waiting")
		_, remedy := DiagnoseOutage(c.processes[lagging].ListMembers(t.Context()))
		require.NotContains(t, remedy, "vouch --data-dir")
		c.requireNoLeader(replaced, lagging)
		c.start(holder.name)
		c.requireCommands(commands...)

		// The finished replacement is an ordinary disk.
		c.stop(holder.name, replaced)
		c.start(replaced)
		time.Sleep(time.Second)
		require.NoError(t, VouchForDisk(t.Context(), c.directories[replaced]))
		c.requireCommands(commands...)
	})
}

// The lost leader has reported an uncommitted entry, which no candidate has.
func TestVouchIsAcceptedAfterBothPeersHaveAnswered(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		lost, first, second := c.startAll()
		c.commit(lost, "committed")
		c.requireCommands("committed")
		c.stop(first, second)
		_, err := lost.Propose([]byte("uncommitted")).Wait(t.Context())
		require.ErrorIs(t, err, ErrLeadershipLost)
		c.network.cutLink(lost.name, first)
		c.network.cutLink(lost.name, second)
		c.start(first, second)
		c.requireNoLeader(first, second)
		c.stop(lost.name)

		_, remedy := DiagnoseOutage(c.processes[first].ListMembers(t.Context()))
		for _, name := range []string{first, second} {
			require.NoError(t, VouchForDisk(t.Context(), c.directories[name]))
			require.Contains(t, remedy, "vouch --data-dir "+c.directories[name])
		}
		c.commit(c.waitForLeader(first, second), "after")
		c.requireCommands("committed", "after")
	})
}
