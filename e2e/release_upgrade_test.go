package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// buildRelease builds the released commit from an archive, so that it needs no Git history:
//
//	git archive b376605 go.mod go.sum cmd client router internal proto ':!*_test.go' | gzip -9n
var buildRelease = sync.OnceValues(func() (string, error) {
	directory, err := os.MkdirTemp(filepath.Dir(binaryPath), "release-")
	if err != nil {
		return "", err
	}
	for _, argv := range [][]string{
		{"tar", "-xzf", "testdata/release-b376605.tar.gz", "-C", directory},
		{"go", "build", "-C", directory, "-buildvcs=false", "-trimpath", "./cmd/chunksched"},
	} {
		if output, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
			return "", fmt.Errorf("%v: %w\n%s", argv, err, output)
		}
	}
	return filepath.Join(directory, "chunksched"), nil
})

// withRelease returns the same workspace, with commands that run the released binary.
func (w workspace) withRelease() workspace {
	var err error
	w.binary, err = buildRelease()
	require.NoError(w.t, err)
	return w
}

func TestRollingUpgradeFromTheRelease(t *testing.T) {
	for _, roles := range [][]string{documentedUpgradeOrder, {"worker", "gateway", "origin", "scheduler"}} {
		t.Run(roles[0]+"s first", func(t *testing.T) {
			w := newWorkspace(t)
			release := w.withRelease()
			dev := release.startDev("--workers", "4", "--gateways", "2")
			release.runCommand("dataset create events")
			release.runCommand("dataset create corrected")
			release.putRows(1000, 0)
			revision := 0
			w.replaceNodesUnderQueries(dev, roles, func() {
				for _, publisher := range []workspace{release, w} {
					revision++
					rows := buildRows(0, 1, revision) + buildRows(1, 60_000, 0)
					w.writeFile("corrected.jsonl", rows)
					snapshot := runJSONCommand[struct{ Snapshot uint64 }](publisher, "chunk put corrected corrected.jsonl --range 0:60000 --wait").Snapshot
					for _, gateway := range dev.listNodes("gateway") {
						url := fmt.Sprintf("%s/v1/datasets/corrected/rows?from=0&to=60000&min_snapshot=%d", gateway.URL, snapshot)
						require.True(t, rows == requireResponse(t, "GET", url, "", 200), "revision %d at %s", revision, gateway.Name)
					}
				}
			})
			assert.NotContains(t, w.runCommand("status"), "faulty")
		})
	}
}

func TestDirectoriesAndBackupOfTheReleaseOpenWhole(t *testing.T) {
	w := newWorkspace(t)
	release := w.withRelease()
	dev := release.startDev("--workers", "3", "--gateways", "1")
	release.runCommand("dataset create events")
	release.putRows(1000, 0)
	w.writeFile("rows.jsonl", buildRows(0, 1000, 1))
	const keyedPut = "chunk put events rows.jsonl --range 0:1000 --wait --idempotency-key job"
	keyed := runJSONCommand[changeStatus](release, keyedPut)
	release.runCommand("backup release.backup")
	expected := release.listChunks()
	dev.stop(t, syscall.SIGTERM)

	dev = w.startDev()
	requireWhole := func() {
		waitUntil(t, "every read is proven", w.areAllReadsProven)
		waitUntil(t, "the chunk has its floor", func() bool { return !w.getStatus().Restoring && w.getStatus().ChunksBelowFloor == 0 })
		assert.Equal(t, expected[0].Version, w.listChunks()[0].Version)
		assert.ElementsMatch(t, expected[0].Replicas, w.listChunks()[0].Replicas)
		assert.Equal(t, buildRows(0, 1000, 1), w.runCommand("query events --from 0 --to 1000"))
		assert.Equal(t, keyed.ID, runJSONCommand[changeStatus](w, keyedPut).ID)
		assert.Contains(t, w.runCommand("chunk put events rows.jsonl --range 0:1000"), "changes nothing")
		w.writeFile("outdated.jsonl", buildRows(0, 1000, 0))
		assert.Contains(t, w.runFailingCommand("chunk put events outdated.jsonl --range 0:1000"), "outdated")
		for _, worker := range dev.listNodes("worker") {
			assert.Zero(t, sumMetric(t, worker, "worker_downloaded_bytes_total"), worker.Name)
		}
	}
	requireWhole()
	w.runCommand("restore release.backup")
	requireWhole()
}
