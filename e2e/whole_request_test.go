package e2e

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRepeatedPutRepairsAnObjectThatNoSchedulerHasRead(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "1", "--gateways", "1", "--set", "cycle=100ms")
	w.runCommand("dataset create events --replicas 1")
	getObjectPath := func() string {
		return "cluster/data/origin/objects" + strings.TrimPrefix(w.listChunks()[0].URL, dev.getNode("origin").URL)
	}
	requireRepair := func(command, rows string, isMissing bool) {
		t.Helper()
		assert.Contains(t, w.runCommand("%s", command), "is visible")
		objectPath := getObjectPath()
		require.NoError(t, os.Remove(w.getPath(objectPath)))
		if !isMissing {
			w.writeFile(objectPath, strings.Repeat("x", len(rows)))
		}
		w.runCommand("%s", command)
		stored, err := os.ReadFile(w.getPath(getObjectPath()))
		require.NoError(t, err)
		require.Equal(t, rows, string(stored), command)
	}
	const put = "chunk put events rows.jsonl --range 0:100 --wait "
	for revision, getFlags := range []func() string{
		func() string { return "" },
		func() string { return "--based-on " + w.getBase() },
		func() string { return fmt.Sprint("--expect ", w.listChunks()[0].Version) },
		func() string { return "--idempotency-key edit --based-on " + w.getBase() },
	} {
		w.writeFile("rows.jsonl", buildRows(0, 100, revision))
		requireRepair(put+getFlags(), buildRows(0, 100, revision), false)
	}

	w.writeFile("job.csv", w.buildManifest(dev, record{0, 9}))
	w.runCommand("chunk import events job.csv --force --wait")
	w.writeFile("rows.jsonl", buildRows(0, 100, 9))
	assert.Contains(t, w.runCommand(put), "changes nothing")
	requireRepair(put, buildRows(0, 100, 9), true)
}

func TestFormatOfAManifestIsNotStated(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "cycle=100ms")
	line := strings.TrimSpace(w.storeObject(dev, "page", 100, 200, "<html>not found</html>"))
	w.writeFile("job.csv", "start,end,url,size,sha256,format\n"+line+",opaque\n")
	assert.Contains(t, w.runFailingCommand("chunk import events job.csv --wait"), "state its format (--format)")
	assert.Contains(t, w.runFailingCommand("chunk import events job.csv --format jsonl --wait"), "has the format opaque in the manifest")
	assert.Len(t, w.listChunks(), 1)
	w.runCommand("chunk import events job.csv --format opaque --wait")
	assert.Len(t, w.listChunks(), 2)
}

func TestKeyedRerunFailsAfterASharedChangeWasCancelled(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "cycle=100ms")
	w.runCommand("pause downloads")
	w.writeFile("job.csv", w.buildManifest(dev, record{100, 0}, record{200, 0}))
	sharedID := runJSONCommand[struct{ Changes []changeStatus }](w, "chunk import events job.csv --atomic").Changes[0].ID
	const command = "chunk import events job.csv --idempotency-key job"
	assert.Contains(t, w.runCommand(command), "shares 2 with pending changes")
	w.runCommand("change cancel %d", sharedID)
	assert.Contains(t, w.runFailingCommand(command), fmt.Sprintf("change %d was cancelled", sharedID))
}

func TestPutRefusesAFileThatGrowsBeforeItsSubmission(t *testing.T) {
	w := newWorkspace(t)
	w.startWithRows(1, 1, "cycle=100ms")
	w.writeFile("job.jsonl", buildRows(0, 99, 1))
	basePath := w.getPath("base.pipe")
	require.NoError(t, syscall.Mkfifo(basePath, 0o600))
	go func() {
		// The command opens --base after it has taken the size of its file.
		pipe, err := os.OpenFile(basePath, os.O_WRONLY, 0)
		if assert.NoError(t, err) {
			assert.NoError(t, errors.Join(os.WriteFile(w.getPath("job.jsonl"), []byte(buildRows(0, 100, 1)), 0o600), pipe.Close()))
		}
	}()
	assert.Contains(t, w.runFailingCommand("chunk put events job.jsonl --range 0:100 --base base.pipe --force --wait"), "longer than")
	w.requireRecords(record{0, 0})
}
