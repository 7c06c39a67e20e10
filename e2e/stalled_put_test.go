package e2e

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/transport/clientfile"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// startStalledCommand returns once the command is reading the file name. finishCommand supplies content, and returns the output.
func (w workspace) startStalledCommand(subcommand, name, flag, content string) (finishCommand func() string) {
	require.NoError(w.t, syscall.Mkfifo(w.getPath(name), 0o600))
	command := w.startProcess(binaryPath, "chunk", subcommand, "events", name, flag, "--wait", "--timeout", testTimeout.String())
	input, err := os.OpenFile(w.getPath(name), os.O_WRONLY, 0)
	require.NoError(w.t, err)
	return func() string {
		_, err := input.WriteString(content)
		require.NoError(w.t, err)
		require.NoError(w.t, input.Close())
		<-command.exited
		output, err := os.ReadFile(command.outputPath)
		require.NoError(w.t, err)
		return string(output)
	}
}

func (w workspace) startStalledPut(name string, revision int) (finishPut func() string) {
	return w.startStalledCommand("put", name, "--range=0:100", buildRows(0, 100, revision))
}

func TestStalledFirstRunOfAnImportOrDeletionKeepsALaterCorrection(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=2s")
	startImport := func(name string, revision int, records string) func() string {
		manifest := manifestHeader + w.storeObject(dev, name, 0, 100, buildRows(0, 100, revision)) + records
		w.writeFile(name+".csv", manifest)
		return w.startStalledCommand("import", name+".pipe", "--atomic=false", manifest)
	}
	finishSingle := startImport("single", 1, "")
	finishBatch := startImport("batch", 2, w.storeObject(dev, "appended", 100, 200, buildRows(100, 200, 0)))
	deletionOptions := client.ChangeOptions{StartedAt: time.Now()}
	w.putChunk(0, 100, 3)

	assert.Contains(t, finishSingle(), "is outdated")
	assert.Contains(t, w.runFailingCommand("chunk import events single.csv"), "is outdated")
	assert.Contains(t, finishBatch(), "only part of the import was applied")
	cluster, err := client.Open(w.getPath("cluster", "client.yaml"))
	require.NoError(t, err)
	defer cluster.Close()
	_, err = cluster.Delete(t.Context(), "events", &pb.KeyRange{End: 100}, deletionOptions)
	require.ErrorContains(t, err, "was submitted after it")
	assert.Equal(t, buildRows(0, 100, 3)+buildRows(100, 200, 0), w.runCommand("query events"))
}

func TestPutThatStallsBeforeItsFirstCallKeepsALaterChange(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=2s")
	finishFirst, finishSecond := w.startStalledPut("first.jsonl", 1), w.startStalledPut("second.jsonl", 2)
	w.writeFile("correction.csv", manifestHeader+w.storeObject(dev, "correction", 0, 100, buildRows(0, 100, 3)))
	w.runCommand("leader transfer")
	w.runCommand("chunk import events correction.csv --wait")
	assert.Contains(t, finishFirst(), "is outdated")

	w.restartSchedulers(dev, func() {})
	assert.Contains(t, finishSecond(), "is outdated")
	assert.Equal(t, buildRows(0, 100, 3), w.runCommand("query events"))
	w.putChunk(0, 100, 4)
}

func putUnchangedRows(ctx context.Context, t *testing.T, configPath string) error {
	cluster, err := client.Open(configPath)
	require.NoError(t, err)
	defer cluster.Close()
	rows := buildRows(0, 100, 0)
	_, err = cluster.Put(ctx, "events", client.Object{End: 100, Content: strings.NewReader(rows), Size: int64(len(rows))}, client.PutOptions{})
	return err
}

func (w workspace) checkRerunOfUnrecordedPut(beforeRerun func()) {
	t, configPath := w.t, w.getPath("cluster", "client.yaml")
	w.startDev("--workers", "1", "--gateways", "1")
	w.runCommand("dataset create events --replicas 1")
	expired, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	require.Error(t, putUnchangedRows(expired, t, configPath))
	w.putChunk(0, 100, 1)
	beforeRerun()
	assert.ErrorContains(t, putUnchangedRows(t.Context(), t, configPath), "is outdated", "the rerun replaced the correction")
}

func TestRerunOfAPutThatReachedNoSchedulerKeepsALaterCorrection(t *testing.T) {
	w := newWorkspace(t)
	w.checkRerunOfUnrecordedPut(func() { assert.Len(t, w.listPutMarkers(), 1) })
	assert.Empty(t, w.listPutMarkers())
}

func TestRerunOfAnUnrecordedPutOnAnotherMachineKeepsALaterCorrection(t *testing.T) {
	testenv.ExpectFailure(t, "the rerun replaced the correction")
	w := newWorkspace(t)
	w.checkRerunOfUnrecordedPut(func() { require.NoError(t, os.Remove(w.listPutMarkers()[0])) })
}

func (w workspace) listPutMarkers() []string { return w.listMarkers("put-*") }

func (w workspace) listMarkers(pattern string) []string {
	config, err := clientfile.Read(w.getPath("cluster", "client.yaml"))
	require.NoError(w.t, err)
	paths, err := filepath.Glob(filepath.Join(config.Credentials, pattern))
	require.NoError(w.t, err)
	return paths
}

func TestRerunOfAnImportOrDeletionThatReachedNoSchedulerKeepsALaterCorrection(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=2s")
	storeManifest := func(name string, revision int, records string) {
		w.writeFile(name+".csv", manifestHeader+w.storeObject(dev, name, 0, 100, buildRows(0, 100, revision))+records)
	}
	storeManifest("single", 1, "")
	storeManifest("batch", 2, w.storeObject(dev, "appended", 100, 200, buildRows(100, 200, 0)))
	commands := []string{"chunk delete events --range 0:100", "chunk import events single.csv", "chunk import events batch.csv"}
	w.restartSchedulers(dev, func() {
		for _, command := range commands {
			require.Contains(t, w.runFailingCommand("%s --timeout 2s", command), "last attempt")
		}
	})
	w.putChunk(0, 100, 3)
	assert.Contains(t, w.runFailingCommand("%s", commands[0]), "was submitted after it")
	assert.Contains(t, w.runFailingCommand("%s", commands[1]), "is outdated")
	w.runCommand("%s --wait", commands[2])
	assert.Equal(t, buildRows(0, 100, 3)+buildRows(100, 200, 0), w.runCommand("query events"))
}

func (w workspace) restartSchedulers(dev *devCluster, duringOutage func()) {
	schedulers := dev.listNodes("scheduler")
	w.waitUntilSchedulersRecover()
	for _, scheduler := range schedulers {
		killNode(w.t, scheduler)
	}
	duringOutage()
	for _, scheduler := range schedulers {
		w.startNode(&scheduler)
	}
}

func TestCorrectionThatFailedBeforeARestoreFollowsTheRepeatedChange(t *testing.T) {
	w := newWorkspace(t)
	w.startDev("--workers", "1", "--gateways", "1")
	w.runCommand("dataset create events --replicas 1")
	w.putChunk(0, 100, 1)
	w.runCommand("backup cluster.backup")
	w.putChunk(0, 100, 2)
	expired, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	// The age in a gateway's report is too low by its time in transit.
	time.Sleep(3 * time.Second)
	configPath := w.getPath("cluster", "client.yaml")
	require.Error(t, putUnchangedRows(expired, t, configPath))
	w.runCommand("restore cluster.backup")
	w.putChunk(0, 100, 2)
	w.runCommand("resume deletions")
	assert.NoError(t, putUnchangedRows(t.Context(), t, configPath))
}
