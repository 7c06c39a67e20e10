package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/transport/clientfile"
)

func readClientFile(t *testing.T, flag string) clientfile.File {
	file, err := clientfile.Read(strings.TrimPrefix(flag, "--config "))
	require.NoError(t, err)
	return file
}

// forgetClusterOfClient makes the default client one that has used no cluster, so that only the schedulers' own checks
// refuse it.
func (w workspace) forgetClusterOfClient() {
	require.NoError(
		w.t,
		os.Remove(
			filepath.Join(readClientFile(w.t, w.getPath("cluster", "client.yaml")).Credentials, "schedulers.json"),
		),
	)
}

func TestEmptySchedulersWithoutAnyEvidenceRefuseAFormerClient(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	w.runCommand("backup cluster.backup")
	clusterID := w.getClusterID("")
	killWorkersAndGateways(t, dev)
	waitUntil(t, "the credentials name the cluster", func() bool { return len(w.listFormerClusterFiles()) == 3 })
	for _, path := range w.listFormerClusterFiles() {
		require.NoError(t, os.Remove(path))
	}
	w.loseSchedulerDisksAndArchive(dev)
	assert.Contains(t, w.runFailingCommand("dataset create events"), "has no chunks, and the caller has used cluster")
	w.runCommand("restore cluster.backup --wait=false")
	assert.Equal(t, clusterID, w.getClusterID(""))
}

func TestCopiedCredentialsReachACopyAtAllFormerAddresses(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	var formerAddresses []string
	for _, scheduler := range dev.getSchedulers() {
		formerAddresses = append(formerAddresses, w.replaceScheduler(dev, scheduler))
	}
	sourceID := w.getClusterID("")
	w.runCommand("backup cluster.backup")
	flag := "--config " + w.copyClient()
	require.ElementsMatch(t, formerAddresses, readClientFile(t, flag).Schedulers)
	for _, scheduler := range w.startSchedulersAt(dev, formerAddresses, func(node) string { return t.TempDir() }, "--archive", "file://"+t.TempDir()) {
		waitUntilNodeIsReady(t, scheduler)
	}

	w.runCommand("restore cluster.backup --as-copy --wait=false %s", flag)
	copyID := w.getClusterID(flag)
	require.NotEqual(t, sourceID, copyID, "the copy's client dials the source")
	assert.Equal(t, copyID, readClientFile(t, flag).CopyID)
	w.runCommand("dataset create staging %s", flag)
	assert.Equal(t, sourceID, w.getClusterID(""))
	assert.NotContains(t, w.runCommand("dataset list"), "staging")
}

func TestCopyServesItsOwnNodesAndClientsOnly(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	w.runCommand("backup cluster.backup")
	scheduler, flag := w.startCopy(dev, t.TempDir(), func(node) string { return t.TempDir() })
	waitUntilNodeIsReady(t, scheduler)
	w.runCommand("restore cluster.backup --as-copy --wait=false %s", flag)
	copyID, addresses := w.getClusterID(flag), strings.Join(readClientFile(t, flag).Schedulers, ",")

	sourceToken := strings.TrimSpace(w.runCommand("token create --role worker --name stray"))
	waitForOutput(t, w.startVolunteer(sourceToken, "stray", "--schedulers", addresses), "belongs to the copy "+copyID)
	token := strings.TrimSpace(w.runCommand("token create --role worker --name staging %s", flag))
	w.startVolunteer(token, "staging")
	w.deleteDatasetOfCopy(flag)
	invited := runJSONCommand[invitation](w, "token create --role worker --operator alice --uses 1 %s", flag).Token
	w.startVolunteer(invited, "invited", "--name", "invited")
	waitUntil(t, "both workers have registered", func() bool {
		nodes := w.runCommand("node list %s", flag)
		return strings.Contains(nodes, "staging") && strings.Contains(nodes, "alice.invited")
	})
	assert.NotContains(t, w.runCommand("node list %s", flag), "stray")
	assert.NotContains(t, w.runCommand("node list"), "staging")

	publisherConfig := strings.TrimSpace(
		w.runCommand("token create --role publisher --name etl --dataset staging %s", flag),
	)
	w.runCommand("dataset create staging %s", flag)
	assert.Contains(t, w.runCommand("dataset list --config %s", publisherConfig), "staging")

	// The source refuses the copy's clients too.
	misdirected := w.redirectClient(publisherConfig, readClientFile(t, w.getPath("cluster", "client.yaml")).Schedulers)
	assert.Contains(t, w.runFailingCommand("dataset list %s", misdirected), "belongs to no copy")
}

func TestCopyWithItsOwnCANeedsNoCopyID(t *testing.T) {
	w := newWorkspace(t)
	w.startWithRows(1, 1, "heartbeat_interval=500ms")
	w.runCommand("backup cluster.backup")
	staging := workspace{t: t, directory: t.TempDir()}
	staging.startDev("--workers", "1", "--gateways", "1", "--set", "heartbeat_interval=500ms")
	// The origin of this cluster lacks the object.
	staging.runCommand("restore %s --as-copy --force --wait=false", w.getPath("cluster.backup"))
	assert.NotEqual(t, w.getClusterID(""), staging.getClusterID(""))
	assert.Empty(t, readClientFile(t, staging.getPath("cluster", "client.yaml")).CopyID)
}
