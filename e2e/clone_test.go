package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/ports/portstest"
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/transport/addresslist"
)

func (w workspace) waitUntilCloneAcceptsAChange(cloneFlag string) {
	waitUntil(w.t, "the clone accepts a change", func() bool {
		_, _, err := w.tryCommand("dataset create staging %s", cloneFlag)
		return err == nil
	})
}

// requireCloneIsNotFollowed takes a source whose schedulers are stopped, and whose last revision is 1.
func (w workspace) requireCloneIsNotFollowed(dev *devCluster, cloneFlag string) {
	w.waitUntilCloneAcceptsAChange(cloneFlag)
	// The retries of this command also give the nodes the time to dial the clone.
	_, _, err := w.tryCommand("dataset create later")
	assert.Error(w.t, err, "the source's client has reached the clone")
	assert.NotContains(w.t, w.runCommand("dataset list %s", cloneFlag), "later")
	assert.NotContains(w.t, w.runCommand("node list %s", cloneFlag), "gateway")
	requireRevision(w.t, dev.listNodes("gateway")[0], 1)
}

func killSchedulers(t *testing.T, dev *devCluster) {
	for _, scheduler := range dev.getSchedulers() {
		killNode(t, *scheduler)
	}
}

func TestRestoredCloneAtAFallbackAddressIsNotFollowed(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	flag := w.startEmptySchedulersAtFormerAddress(dev)
	w.runCommand("restore cluster.backup --wait=false %s", flag)
	killSchedulers(t, dev)
	w.requireCloneIsNotFollowed(dev, flag)
}

func TestRecoveredCloneAtAFallbackAddressIsNotFollowed(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	cloneConfig := w.copyClient()
	formerAddress := w.replaceScheduler(dev, dev.getSchedulers()[0])
	w.putRows(100, 1)
	waitForRevision(t, dev.listNodes("gateway")[0], 1)
	killSchedulers(t, dev)

	addresses := []string{formerAddress, portstest.ReserveAddress(t), portstest.ReserveAddress(t)}
	clones := w.startSchedulersAt(dev, addresses, func(node) string { return t.TempDir() })
	waitUntilNotReady(t, clones[0], "archive")
	flag := w.redirectClient(cloneConfig, addresses)
	w.runCommand("recover %s", flag)
	waitUntilNodeIsReady(t, clones[0])
	waitUntil(t, "the clone's recovery has ended", func() bool {
		_, _, err := w.tryCommand("recover %s", flag)
		return err == nil
	})
	w.requireCloneIsNotFollowed(dev, flag)
}

func TestEmptySchedulersAtAFallbackAddressRefuseARestore(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	w.startEmptySchedulersAtFormerAddress(dev)
	killSchedulers(t, dev)
	_, _, err := w.tryCommand("restore cluster.backup --wait=false")
	assert.Error(t, err, "the source's administrator has filled other schedulers")
}

func TestClientDoesNotFollowACopyThatStillRunsV050(t *testing.T) {
	w := newWorkspace(t)
	release := w.withRelease(lastRelease)
	dev := release.startWithRows(1, 1, "heartbeat_interval=500ms")
	flag := release.startCopyAtFormerAddress(dev)
	release.getClusterID(flag)
	killSchedulers(t, dev)
	_, _, err := w.tryCommand("dataset create later")
	assert.Error(t, err, "the upgraded client has reached the copy")
}

// The clients and nodes know the restored cluster only by addresses that it no longer has.
func TestIdleCallersReachARestoredClusterThatReturnedToItsFirstAddresses(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	w.runCommand("backup cluster.backup")
	w.loseSchedulerDisksAndArchive(dev)
	w.runCommand("restore cluster.backup")
	w.putRows(100, 1)
	gateway := dev.listNodes("gateway")[0]
	waitForRevision(t, gateway, 1)
	killNode(t, gateway)
	w.rebootSchedulers(dev.getSchedulers(), os.RemoveAll)
	w.waitUntilSchedulersRecover()

	idleConfig := w.copyClient()
	replaceLearnedAddresses(t, filepath.Dir(idleConfig))
	replaceLearnedAddresses(t, gateway.DataDirectory)
	w.runCommand("dataset create later --config %s", idleConfig)
	w.startNode(&gateway)
	waitForRevision(t, gateway, 1)
}

// replaceLearnedAddresses stores addresses of stopped schedulers in the credentials directory.
func replaceLearnedAddresses(t *testing.T, directory string) {
	path := filepath.Join(directory, "schedulers.json")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	var record addresslist.Record
	require.NoError(t, json.Unmarshal(content, &record))
	record.Learned = []string{portstest.ReserveAddress(t), portstest.ReserveAddress(t), portstest.ReserveAddress(t)}
	content, err = json.Marshal(record)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

// The clone's backup precedes the revocation, so only the source knows of it.
func TestRevokedClientDoesNotFollowACloneAtAFallbackAddress(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	revokedFlag := "--config " + strings.TrimSpace(w.runCommand("token create --role admin --name former"))
	w.runCommand("dataset list %s", revokedFlag)
	cloneFlag := w.startEmptySchedulersAtFormerAddress(dev)
	// It learns that the source has left that address.
	w.runCommand("dataset list %s", revokedFlag)
	w.runCommand("node revoke former")
	w.runCommand("restore cluster.backup --wait=false %s", cloneFlag)
	assert.Contains(t, w.runFailingCommand("dataset create later %s", revokedFlag), "revoked")
	killSchedulers(t, dev)
	w.waitUntilCloneAcceptsAChange(cloneFlag)
	w.runFailingCommand("dataset create later %s", revokedFlag)
	assert.NotContains(t, w.runCommand("dataset list %s", cloneFlag), "later")
}

// The client has the same files and gets the same answers as one whose cluster was restored at that address.
func TestClientThatHasNeverReachedItsClusterDoesNotFollowAClone(t *testing.T) {
	testenv.ExpectFailure(t, "the source's client has reached the clone")
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	cloneFlag := w.startEmptySchedulersAtFormerAddress(dev)
	w.runCommand("restore cluster.backup --wait=false %s", cloneFlag)
	killSchedulers(t, dev)
	w.forgetClusterOfClient()
	w.waitUntilCloneAcceptsAChange(cloneFlag)
	_, _, err := w.tryCommand("dataset create later")
	require.Error(t, err, "the source's client has reached the clone")
}
