package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/base/ports/portstest"
	"github.com/fathom-archive/chunksched/internal/transport/addresslist"
	"github.com/fathom-archive/chunksched/internal/transport/clientfile"
)

// copyClient returns the path of a configuration like that of dev, with its own credentials directory.
func (w workspace) copyClient() string {
	file, err := clientfile.Read(w.getPath("cluster", "client.yaml"))
	require.NoError(w.t, err)
	directory := w.t.TempDir()
	require.NoError(w.t, os.CopyFS(directory, os.DirFS(file.Credentials)))
	file.Credentials = directory
	path := filepath.Join(directory, "copied-client.yaml")
	require.NoError(w.t, clientfile.Write(path, file))
	return path
}

// replaceScheduler starts an empty scheduler at a new address, and returns the former one.
func (w workspace) replaceScheduler(dev *devCluster, replaced *node) (formerAddress string) {
	formerAddress, newAddress := getAddress(*replaced), portstest.ReserveAddress(w.t)
	killNode(w.t, *replaced)
	require.NoError(w.t, os.RemoveAll(replaced.DataDirectory))
	replaced.URL, replaced.Command = "https://"+newAddress, removeFlag(replaced.Command, "--peers")
	var peers []string
	for _, scheduler := range dev.getSchedulers() {
		peers = append(peers, scheduler.Name+"="+getAddress(*scheduler))
	}
	w.startNode(replaced, "--listen", newAddress, "--advertise-address", newAddress, "--peers", strings.Join(peers, ","))
	w.waitUntilSchedulersRecover()
	return formerAddress
}

// startEmptySchedulersAtFormerAddress replaces the first scheduler, and gives its former address to
// the schedulers of a future copy. It returns the flag of their client.
func (w workspace) startEmptySchedulersAtFormerAddress(dev *devCluster) string {
	w.runCommand("backup cluster.backup")
	copyConfig := w.copyClient()
	formerAddress := w.replaceScheduler(dev, dev.getSchedulers()[0])
	w.putRows(100, 1)

	addresses := []string{formerAddress, portstest.ReserveAddress(w.t), portstest.ReserveAddress(w.t)}
	for _, scheduler := range w.startSchedulersAt(dev, addresses, func(node) string { return w.t.TempDir() }, "--archive", "file://"+w.t.TempDir()) {
		waitUntilNodeIsReady(w.t, scheduler)
	}
	return w.redirectClient(copyConfig, addresses)
}

// startCopyAtFormerAddress is startEmptySchedulersAtFormerAddress, and fills them as a copy.
func (w workspace) startCopyAtFormerAddress(dev *devCluster) string {
	flag := w.startEmptySchedulersAtFormerAddress(dev)
	w.runCommand("restore cluster.backup --as-copy --wait=false %s", flag)
	return flag
}

func TestClientDoesNotFollowACopyAtAFormerAddress(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	copyFlag := w.startCopyAtFormerAddress(dev)
	require.NotEqual(t, w.getClusterID(""), w.getClusterID(copyFlag))
	for _, scheduler := range dev.getSchedulers() {
		killNode(t, *scheduler)
	}

	config, err := client.LoadConfig(w.getPath("cluster", "client.yaml"))
	require.NoError(t, err)
	config.RetryTimeout = 2 * time.Second
	sourceClient, err := client.New(config)
	require.NoError(t, err)
	defer sourceClient.Close()
	_, err = sourceClient.GetStatus(t.Context())
	assert.ErrorIs(t, err, client.ErrUnavailable)
	reloaded, err := client.LoadConfig(w.getPath("cluster", "client.yaml"))
	require.NoError(t, err)
	assert.Equal(t, config.Schedulers, reloaded.Schedulers)
}

func TestClientThatMissedAReplacementDoesNotFollowACopy(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	idleConfig := w.copyClient()
	w.getClusterID(w.startCopyAtFormerAddress(dev))
	for _, scheduler := range dev.getSchedulers() {
		killNode(t, *scheduler)
	}
	_, _, err := w.tryCommand("dataset list --config %s", idleConfig)
	assert.Error(t, err, "the idle client has reached the copy")
}

func TestClientThatMissedAReplacementReachesItsClusterBesideACopy(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	idleConfig := w.copyClient()
	require.NotEqual(t, w.getClusterID(w.startCopyAtFormerAddress(dev)), w.getClusterID(""))
	w.runCommand("dataset create later --config %s", idleConfig)
	assert.Contains(t, w.runCommand("dataset list"), "later")
	assert.Equal(t, w.getClusterID(""), w.getClusterID("--config "+idleConfig))
}

func TestClientThatMissedTwoReplacementsReachesItsCluster(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	idleConfig := w.copyClient()
	for _, scheduler := range dev.getSchedulers()[1:] {
		w.replaceScheduler(dev, scheduler)
	}
	assert.Equal(t, w.getClusterID(""), w.getClusterID("--config "+idleConfig))
}

func TestClientThatMissedAReplacementDoesNotFollowAnUndeclaredCopy(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	idleConfig := w.copyClient()
	w.getClusterID(w.startEmptySchedulersAtFormerAddress(dev))
	for _, scheduler := range dev.getSchedulers() {
		killNode(t, *scheduler)
	}
	_, _, err := w.tryCommand("dataset list --config %s", idleConfig)
	assert.Error(t, err, "the idle client has reached the undeclared copy")
}

// openClientOfFallback returns a client whose only current address is learnedAddress, and whose fallback is the first scheduler.
func (w workspace) openClientOfFallback(dev *devCluster, learnedAddress string) *client.Client {
	path := w.copyClient()
	file, err := clientfile.Read(path)
	require.NoError(w.t, err)
	file.Schedulers = []string{getAddress(*dev.getSchedulers()[0])}
	require.NoError(w.t, clientfile.Write(path, file))
	record, err := json.Marshal(addresslist.Record{Configured: file.Schedulers, Learned: []string{learnedAddress}})
	require.NoError(w.t, err)
	require.NoError(w.t, os.WriteFile(filepath.Join(file.Credentials, "schedulers.json"), record, 0o600))
	administrator, err := client.Open(path)
	require.NoError(w.t, err)
	w.t.Cleanup(administrator.Close)
	return administrator
}

func TestFallbackAddressAnswersBeforeItsSchedulerIsReady(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	schedulers, unreachableAddress := dev.getSchedulers(), portstest.ReserveAddress(t)
	for _, scheduler := range schedulers {
		killNode(t, *scheduler)
	}
	w.startNode(schedulers[0], "--data-dir", t.TempDir(), "--advertise-address", unreachableAddress)
	waitUntilNotReady(t, *schedulers[0], "")

	response, err := w.openClientOfFallback(dev, unreachableAddress).ListSchedulers(t.Context())
	require.NoError(t, err)
	assert.Len(t, response.Schedulers, 3)
}
