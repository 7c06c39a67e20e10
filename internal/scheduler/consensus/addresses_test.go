package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (c *testCluster) startEmptyAtNewAddress(name string) *testProcess {
	config := c.buildConfig(name)
	config.AdvertiseAddress, config.Directory = "new:1", c.t.TempDir()
	return c.startProcess(config)
}

func TestReplacementAtANewAddressJoinsRunningSurvivors(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, replaced, survivor := c.startAll()
		c.commit(leader, "first")
		c.stop(replaced)
		c.processes[replaced] = c.startEmptyAtNewAddress(replaced)
		c.requireCommands("first")
		require.Contains(t, leader.ListMembers(t.Context()), Member{Name: replaced, Address: "new:1", State: StateFollower, SafeToRestart: true, SafeToRestartProcess: true})

		// The survivor must have stored the address: no announcement can reach it.
		c.stop(survivor)
		c.network.cutLink(replaced, survivor)
		c.start(survivor)
		c.requireCommands("first")

		c.stop(replaced)
		c.network.healAll()
		c.start(replaced)
		c.commit(c.waitForLeader(testNames...), "back at the configured address")
		c.requireCommands("first", "back at the configured address")
	})
}

func TestAnnouncedAddressDoesNotBypassAPartition(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, follower, _ := c.startAll()
		c.network.cutLink(leader.name, follower)
		time.Sleep(settleTime)
		c.stop(follower)
		c.wipeDisk(follower)
		c.start(follower)
		time.Sleep(settleTime)
		require.Zero(t, c.network.getDialCount(follower+":1"))
		require.False(t, c.processes[follower].IsReady())
	})
}

func TestSecondProcessWithTheSameNameIsRefused(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, follower, _ := c.startAll()
		duplicate := c.startEmptyAtNewAddress(follower)
		defer c.stopProcess(duplicate)
		time.Sleep(settleTime)
		require.Nil(t, duplicate.raft.Load())
		_, err := duplicate.queryPeer(t.Context(), duplicate.peers[leader.name], leader.name+":1")
		require.ErrorContains(t, err, "is already running at "+follower+":1")
	})
}

func TestAddressBook(t *testing.T) {
	var stored addressRecord
	save := func(record addressRecord) error { stored = record; return nil }
	book := newAddressBook("proxy:1", stored, save)
	require.NoError(t, book.recordAnnouncement("host:1"))
	book.recordFailure()
	require.Equal(t, "proxy:1", book.getActive(), "the first announcement is not a move")

	require.NoError(t, book.recordAnnouncement("host:2"))
	require.Equal(t, "proxy:1", book.getActive(), "the configured address has not failed")
	require.NoError(t, book.recordSuccess("proxy:1", "host:2"))
	require.NoError(t, book.recordAnnouncement("host:2"))
	book.recordFailure()
	require.Equal(t, "proxy:1", book.getActive(), "the proxy leads to the new address")

	require.NoError(t, book.recordAnnouncement("host:3"))
	book.recordFailure()
	require.Equal(t, "host:3", book.getActive())
	require.Equal(t, "host:3", newAddressBook("proxy:1", stored, save).getActive())
	require.Equal(t, "other:1", newAddressBook("other:1", stored, save).getActive(), "a changed configuration wins")
	book.recordFailure()
	require.Equal(t, "proxy:1", book.getActive())
}

func TestAddressBookFollowsAMoveAfterThePeersWereUpdated(t *testing.T) {
	moved := addressRecord{Configured: "first:1", Baseline: "first:1", Moved: "second:1"}
	proxied := addressRecord{Configured: "proxy:1", Baseline: "first:1"}
	for name, test := range map[string]struct {
		stored                          addressRecord
		configured, announced, expected string
	}{
		"second move":                  {moved, "second:1", "third:1", "third:1"},
		"return to the first address":  {moved, "second:1", "first:1", "first:1"},
		"second move with a new proxy": {moved, "proxy:2", "third:1", "third:1"},
		"new proxy without a move":     {moved, "proxy:2", "second:1", "proxy:2"},
		"move after a proxy's removal": {proxied, "first:1", "second:1", "second:1"},
		"new proxy for a new address":  {proxied, "proxy:2", "second:1", "proxy:2"},
	} {
		t.Run(name, func(t *testing.T) {
			book := newAddressBook(test.configured, test.stored, func(addressRecord) error { return nil })
			require.NoError(t, book.recordAnnouncement(test.announced))
			require.Equal(t, test.configured, book.getActive(), "the configured address has not failed")
			book.recordFailure()
			require.Equal(t, test.expected, book.getActive())
		})
	}
}

func TestCopiedAddressBookDoesNotAdvertiseAnAddressOfItsSource(t *testing.T) {
	for name, test := range map[string]struct {
		recordContact func(*addressBook) error
		expected      string
	}{
		"no contact":                    {func(book *addressBook) error { book.recordFailure(); return nil }, "copy:1"},
		"an answer through a proxy":     {func(book *addressBook) error { return book.recordSuccess("copy:1", "host:1") }, "host:1"},
		"a query from a new address":    {func(book *addressBook) error { return book.recordAnnouncement("host:1") }, "host:1"},
		"a query from the last address": {func(book *addressBook) error { return book.recordAnnouncement("source:2") }, "source:2"},
	} {
		t.Run(name, func(t *testing.T) {
			stored := addressRecord{Configured: "source:1", Baseline: "source:1", Moved: "source:2"}
			save := func(record addressRecord) error { stored = record; return nil }
			book := newAddressBook("copy:1", stored, save)
			require.Equal(t, "copy:1", book.getAdvertised())
			require.NoError(t, test.recordContact(book))
			require.Equal(t, test.expected, book.getAdvertised())
			require.Contains(t, []string{"copy:1", test.expected}, newAddressBook("copy:1", stored, save).getAdvertised(), "after a restart")
		})
	}
}

func TestCopyWithAReplacedPeersFormerAddressDoesNotAdvertiseItsSource(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, replaced, survivor := c.startAll()
		c.stop(replaced)
		c.processes[replaced] = c.startEmptyAtNewAddress(replaced)
		c.commit(leader, "first")
		c.requireCommands("first")
		c.stop(survivor)

		config := c.buildConfig(survivor)
		config.AdvertiseAddress, config.Peers[leader.name] = "copy:1", "copy:2"
		c.network.cutLink(replaced, survivor)
		copied := c.startProcess(config)
		defer c.stopProcess(copied)
		require.NotContains(t, copied.GetAdvertisedAddresses(), "new:1", "the copy advertises a scheduler of its source")
	})
}

func TestMovedPeerIsFoundAgainAfterAnotherAddressHasChanged(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader, replaced, survivor := c.startAll()
		c.stop(replaced)
		c.processes[replaced] = c.startEmptyAtNewAddress(replaced)
		c.commit(leader, "first")
		c.requireCommands("first")
		c.stop(survivor)

		config := c.buildConfig(survivor)
		config.Peers[leader.name] = "unreachable:1"
		c.processes[survivor] = c.startProcess(config)
		time.Sleep(settleTime)
		require.Contains(t, c.processes[survivor].GetAdvertisedAddresses(), "new:1")
	})
}
