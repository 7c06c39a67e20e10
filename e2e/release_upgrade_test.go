package e2e

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// lastRelease is the commit of v0.5.0.
const lastRelease = "34961988"

// releasesWithArchives are v0.4.0 and v0.5.0, which also have preconditions.
var releasesWithArchives = []string{"14252be6", lastRelease}

// releaseBuilders has each released commit.
var releaseBuilders = map[string]func() (string, error){
	"b376605": newReleaseBuilder("b376605"), "673dc45": newReleaseBuilder("673dc45"), "43b8777": newReleaseBuilder("43b8777"),
	"14252be6": newReleaseBuilder("14252be6"), lastRelease: newReleaseBuilder(lastRelease),
}

// newReleaseBuilder builds a commit once, from an archive, so that it needs no Git history:
//
//	git archive COMMIT go.mod go.sum cmd client router internal proto ':!*_test.go' ':!*/testdata/*' | gzip -9n
func newReleaseBuilder(commit string) func() (string, error) {
	return sync.OnceValues(func() (string, error) {
		directory, err := os.MkdirTemp(filepath.Dir(binaryPath), "release-")
		if err != nil {
			return "", err
		}
		for _, argv := range [][]string{
			{"tar", "-xzf", "testdata/release-" + commit + ".tar.gz", "-C", directory},
			{"go", "build", "-C", directory, "-buildvcs=false", "-trimpath", "./cmd/chunksched"},
		} {
			if output, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
				return "", fmt.Errorf("%v: %w\n%s", argv, err, output)
			}
		}
		return filepath.Join(directory, "chunksched"), nil
	})
}

// withRelease returns the same workspace, with commands that run the binary of a released commit.
func (w workspace) withRelease(commit string) workspace {
	var err error
	w.binary, err = releaseBuilders[commit]()
	require.NoError(w.t, err)
	return w
}

// rerunImportOfMovedObject leaves a log entry that v0.1.0 skips and v0.2.0 accepts.
func (w workspace) rerunImportOfMovedObject(dev *devCluster) {
	w.runCommand("dataset create moved")
	origin, rows := dev.listNodes("origin")[0], buildRows(0, 10, 0)
	for _, name := range []string{"staging.jsonl", "archive.jsonl"} {
		require.NoError(w.t, os.WriteFile(filepath.Join(origin.DataDirectory, "objects", name), []byte(rows), 0o600))
	}
	for _, name := range []string{"staging.jsonl", "archive.jsonl", "staging.jsonl"} {
		w.writeFile("manifest.jsonl", fmt.Sprintf(`{"start":0,"end":10,"url":"https://%s/%s","size":%d,"sha256":"%x","format":"jsonl"}`,
			getAddress(origin), name, len(rows), sha256.Sum256([]byte(rows))))
		w.runCommand("chunk import moved manifest.jsonl --wait")
	}
}

func TestDirectoriesAndBackupOfTheReleaseOpenWhole(t *testing.T) {
	for commit := range releaseBuilders {
		t.Run(commit, func(t *testing.T) { openDirectoriesAndBackup(t, commit, "marks") })
	}
}

func TestArchiveAndRunningDirectoriesOfTheReleaseOpenWhole(t *testing.T) {
	for _, commit := range releasesWithArchives {
		for _, loss := range []string{"nothing", "disks"} {
			t.Run(commit+" lost "+loss, func(t *testing.T) { openDirectoriesAndBackup(t, commit, loss) })
		}
	}
}

// openDirectoriesAndBackup takes what the schedulers lose before the upgrade: "nothing", "marks" or "disks".
func openDirectoriesAndBackup(t *testing.T, commit, loss string) {
	w := newWorkspace(t)
	release := w.withRelease(commit)
	dev := release.startDev("--workers", "3", "--gateways", "1")
	release.runCommand("dataset create events")
	release.putRows(1000, 0)
	w.writeFile("rows.jsonl", buildRows(0, 1000, 1))
	keyedPut := "chunk put events rows.jsonl --range 0:1000 --wait --idempotency-key job"
	// The releases with preconditions need a base for a correction.
	baseFlag := ""
	if slices.Contains(releasesWithArchives, commit) {
		baseFlag = " --force"
	}
	keyedPut += baseFlag
	keyed := runJSONCommand[changeStatus](release, "%s", keyedPut)
	w.writeFile("deleted.jsonl", buildRows(1000, 1010, 0))
	const deletedPut = "chunk put events deleted.jsonl --range 1000:1010 --wait"
	release.runCommand(deletedPut)
	release.runCommand("chunk delete events --range 1000:1010 --wait%s", baseFlag)
	release.runCommand("backup release.backup")
	expected := release.listChunks()
	dev.stop(t, syscall.SIGTERM)

	if loss != "nothing" {
		w.environment = append(w.environment, "RUNTIME_DIRECTORY="+t.TempDir())
	}
	for _, scheduler := range dev.getSchedulers() {
		if loss == "disks" {
			require.NoError(t, os.RemoveAll(scheduler.DataDirectory))
		}
	}
	dev = w.startDev()
	requireWhole := func() {
		w.waitForNewestCommandVersion()
		waitUntil(t, "every read is proven", w.areAllReadsProven)
		waitUntil(t, "the chunk has its floor", func() bool { return !w.getStatus().Restoring && w.getStatus().ChunksBelowFloor == 0 })
		assert.Equal(t, expected[0].Version, w.listChunks()[0].Version)
		assert.ElementsMatch(t, expected[0].Replicas, w.listChunks()[0].Replicas)
		assert.Equal(t, buildRows(0, 1000, 1), w.runCommand("query events --from 0 --to 1000"))
		assert.Equal(t, keyed.ID, runJSONCommand[changeStatus](w, "%s", keyedPut).ID)
		assert.Contains(t, w.runCommand("chunk put events rows.jsonl --range 0:1000"), "changes nothing")
		w.writeFile("outdated.jsonl", buildRows(0, 1000, 0))
		assert.Contains(t, w.runConflictingCommand("chunk put events outdated.jsonl --range 0:1000"), "--based-on")
		assert.Contains(t, w.runConflictingCommand(deletedPut), "--based-on")
		for _, worker := range dev.listNodes("worker") {
			assert.Zero(t, sumMetric(t, worker, "worker_downloaded_bytes_total"), worker.Name)
		}
	}
	requireWhole()
	w.runCommand("restore release.backup")
	requireWhole()
	signalNodes := func(signal syscall.Signal) {
		for _, target := range slices.Concat(dev.listNodes("worker"), dev.listNodes("gateway")) {
			require.NoError(t, syscall.Kill(target.PID, signal))
		}
	}
	// Empty schedulers that a node has contacted refuse every backup, which would hide the check of the file.
	signalNodes(syscall.SIGSTOP)
	w.loseSchedulerDisksAndArchive(dev)
	w.forgetClusterOfClient() // So do those whose caller has used another cluster.
	assert.Contains(t, w.runFailingCommand("backup release.backup"), "is a backup of cluster")
	signalNodes(syscall.SIGCONT)
	w.runCommand("restore release.backup")
	w.waitForEpoch(1)
	requireWhole()
}

// v0.2.0 replays the log of v0.1.0 with other results, on which its own entries then build.
func TestLogThatBothReleasesWroteKeepsItsLastResult(t *testing.T) {
	w := newWorkspace(t)
	first, second := w.withRelease("b376605"), w.withRelease("673dc45")
	dev := first.startDev("--workers", "3", "--gateways", "1")
	first.rerunImportOfMovedObject(dev)
	dev.stop(t, syscall.SIGTERM)

	dev = second.startDev()
	waitUntil(t, "every read is proven", second.areAllReadsProven)
	second.runCommand("dataset create events")
	second.putRows(1000, 0)
	expected := second.listChunks()[0].Version
	dev.stop(t, syscall.SIGTERM)

	w.startDev()
	require.Equal(t, expected, w.listChunks()[0].Version)
	require.Equal(t, buildRows(0, 1000, 0), w.runCommand("query events"))
}

// v0.3.0 writes a checkpoint when it opens an older directory, and restores a backup through its log.
func TestDirectoryWithACheckpointAndAnUnfinishedRestoreOpens(t *testing.T) {
	for _, hasWorkers := range []bool{false, true} {
		t.Run(fmt.Sprint("workers ran during the restore: ", hasWorkers), func(t *testing.T) {
			w := newWorkspace(t)
			w.withRelease("673dc45").startWithRows(3, 3, "heartbeat_interval=1s").stop(t, syscall.SIGTERM)
			release := w.withRelease("43b8777")
			dev := release.startDev()
			waitUntil(t, "each scheduler has a checkpoint", func() bool {
				return !slices.ContainsFunc(dev.listNodes("scheduler"), func(scheduler node) bool {
					paths, _ := filepath.Glob(filepath.Join(scheduler.DataDirectory, "snapshots", "*[0-9]"))
					return len(paths) == 0
				})
			})
			release.runCommand("backup release.backup")
			discardedSnapshot := release.putRows(100, 1)
			for _, worker := range dev.listNodes("worker") {
				if !hasWorkers {
					killNode(t, worker)
				}
			}
			release.runCommand("restore release.backup")
			waitUntil(t, "the restore has the expected stage", func() bool { return release.getStatus().Restoring != hasWorkers })
			dev.stop(t, syscall.SIGTERM)

			dev = w.startDev()
			waitUntil(t, "the restore has finished", func() bool { return !w.getStatus().Restoring && w.getStatus().ChunksBelowFloor == 0 })
			assert.Equal(t, buildRows(0, 100, 0), w.runCommand("query events"))
			assert.Equal(t, []string{"deletions"}, w.getStatus().Paused)
			_, _, err := w.tryCommand("chunk put events rows.jsonl --range 0:100 --based-on %d", discardedSnapshot)
			assert.Error(t, err)
			w.putRows(100, 2)
			w.loseSchedulerDisks(dev)
			w.waitForEpoch(2)
			assert.Equal(t, buildRows(0, 100, 2), w.runCommand("query events"))
		})
	}
}
