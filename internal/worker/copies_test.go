package worker

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/worker/chunkstore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// obstructFile makes opening path fail with ELOOP, even for root, until restoreFile is called.
// restoreFile fails if the worker has deleted the path.
func obstructFile(t *testing.T, path string) (restoreFile func()) {
	require.NoError(t, os.Link(path, path+".intact"))
	require.NoError(t, os.Symlink(path, path+".loop"))
	require.NoError(t, os.Rename(path+".loop", path))
	return func() {
		require.FileExists(t, path)
		require.NoError(t, os.Rename(path+".intact", path))
	}
}

func TestCopySurvivesReadsWhileItsDirectoryIsMissing(t *testing.T) {
	w, data := startWithReplica(t)
	w.stop()
	request := w.startProcess().newRequest(1)
	directory := filepath.Join(w.config.DataDirectory, "chunks")
	require.NoError(t, os.Rename(directory, directory+".unmounted"))
	status, _ := sendRequest(w.gateway, request)
	require.NotEqual(t, http.StatusOK, status)
	w.waitForProblem("the disk has failed")
	require.NoError(t, os.Rename(directory+".unmounted", directory))
	w.requireServes(1, data)
}

func TestUnreadableCopyStopsCountingUntilItRecovers(t *testing.T) {
	w, data := startWithReplica(t)
	restoreFile := obstructFile(t, w.getPath("chunks", 1))
	w.waitUntilAbsent(1)
	w.setState(1, pb.ReplicaState_REPLICA_STATE_UNSPECIFIED)
	restoreFile()
	report := w.waitForReport(func(report *pb.WorkerReport) bool { return len(report.Unknown) > 0 })
	assert.EqualValues(t, len(data), report.Unknown[0].Size)
	w.requireServes(1, data)
}

func TestUnreadableCopyIsDeletedOnlyIfItCanBeDownloaded(t *testing.T) {
	w, data := startWithReplica(t)
	require.NoError(t, os.Remove(filepath.Join(w.originDirectory, "1")))
	obstructFile(t, w.getPath("chunks", 1))
	w.waitUntilAbsent(1)
	w.setState(1, stateAssigned)
	w.waitForReport(func(report *pb.WorkerReport) bool { return len(report.Failures) > 0 })
	require.FileExists(t, w.getPath("chunks", 1))

	w.setState(1, stateCancelling)
	w.waitUntilAbsent(1)
	w.addData(1, data)
	w.placeReplica(1)
	w.requireServes(1, data)
}

func TestDeletedCopyIsReportedWithoutARead(t *testing.T) {
	w, _ := startWithReplica(t)
	require.NoError(t, os.Remove(w.getPath("chunks", 1)))
	w.waitUntilAbsent(1)
}

func TestWorkerStartsWithAnUnreadableCopy(t *testing.T) {
	for _, subdirectory := range []string{"chunks", "metadata"} {
		t.Run(subdirectory, func(t *testing.T) {
			w, first := startWithReplica(t)
			second := w.addObject(2, 1000)
			w.placeReplica(2)
			w.stop()
			restoreFile := obstructFile(t, w.getPath(subdirectory, 1))
			w.startProcess().requireServes(2, second)
			w.waitUntilAbsent(1)
			restoreFile()
			w.waitForReport(func(report *pb.WorkerReport) bool { return len(report.Absent) == 0 })
			w.takeRequests()
			w.placeReplica(1)
			w.requireServes(1, first)
			assert.Empty(t, w.takeRequests())
		})
	}
}

func TestAdoptionOfAFormerDataDirectoryLosesNoReplica(t *testing.T) {
	w, data := startWithReplica(t)
	// The second former directory holds symbolic links.
	for _, suffix := range []string{".first", ".second"} {
		w.stop()
		former := w.scheduler.copyRecord(w.name).session
		require.NoError(t, os.Rename(w.config.DataDirectory, w.config.DataDirectory+suffix))
		w.config.AdoptDirectory = filepath.Join(w.config.DataDirectory+suffix, "chunks")
		w.startProcess().waitForReport(func(report *pb.WorkerReport) bool { return report.Session != former && report.OfferedBelow > 0 })
		require.False(t, w.scheduler.copyRecord(w.name).hasReportedAbsence)
		w.requireServes(1, data)
	}
}

func TestUnreadableCopySurvivesTheDownloadOfAWrongObject(t *testing.T) {
	w, data := startWithReplica(t)
	require.NoError(t, os.WriteFile(filepath.Join(w.originDirectory, "1"), make([]byte, len(data)), 0o644))
	restoreFile := obstructFile(t, w.getPath("chunks", 1))
	w.waitUntilAbsent(1)
	w.setState(1, stateAssigned)
	w.waitForReport(func(report *pb.WorkerReport) bool { return len(report.Failures) > 0 })
	restoreFile()
	w.waitUntilComplete(1)
	w.requireServes(1, data)
	w.waitForStatus(func(status *Status) bool { return status.UsedBytes == getCharge(t, len(data)) })
}

func TestUnreadableCopyIsDeletedOnlyAtItsFloor(t *testing.T) {
	f := newFixture(t)
	f.scheduler.commitChange(func() {
		f.scheduler.settings.GraceWindow, f.scheduler.settings.MaxQueryDuration, f.scheduler.replicaFloor = time.Second, time.Second, 2
	})
	f.addObject(1, 1000)
	w := f.createWorker("alpha").startProcess()
	w.placeReplica(1)
	f.createWorker("beta").startProcess().placeReplica(1)
	obstructFile(t, w.getPath("chunks", 1))
	w.waitUntilAbsent(1)
	isDeleted := func() bool { _, err := os.Lstat(w.getPath("chunks", 1)); return err != nil }
	require.Never(t, isDeleted, 2*reviewInterval, 10*time.Millisecond)
	f.scheduler.commitChange(func() { f.scheduler.replicaFloor, f.scheduler.quarantinedName = 1, "beta" })
	require.Never(t, isDeleted, f.scheduler.settings.SilenceTimeout()+2*reviewInterval, 10*time.Millisecond, "the other holder is quarantined")
	f.scheduler.commitChange(func() { f.scheduler.quarantinedName = "" })
	w.waitUntil(isDeleted)
}

func TestDanglingLinkOccupiesNoCapacity(t *testing.T) {
	f := newFixture(t)
	w, data := f.createWorker("alpha"), f.addObject(1, 1000)
	w.config.Capacity, w.config.AdoptDirectory = getCharge(t, 1000)*3/2, t.TempDir()
	original := filepath.Join(w.config.AdoptDirectory, "chunk")
	require.NoError(t, os.WriteFile(original, data, 0o644))
	w.startProcess().placeReplica(1)
	require.NoError(t, os.Remove(original))
	w.waitUntilAbsent(1)
	f.addObject(2, 1000)
	w.placeReplica(2)
	w.setState(2, stateDropping)
	w.waitUntilAbsent(2)
	w.placeReplica(1)
	w.requireServes(1, data)
}

func TestWorkerReconcilesAfterOfferingEveryFileDuringTheHashing(t *testing.T) {
	f := newFixture(t)
	w := f.createWorker("alpha")
	w.config.Capacity, w.config.AdoptDirectory = 1<<30, t.TempDir()
	// Hashing this sparse file takes longer than the registration and a heartbeat interval.
	const size, zerosSHA256 = 512 << 20, "9acca8e8c22201155389f65abbf6bc9723edc7384ead80503839f49dcc56d767"
	original := filepath.Join(w.config.AdoptDirectory, "chunk")
	require.NoError(t, os.WriteFile(original, nil, 0o644))
	require.NoError(t, os.Truncate(original, size))
	f.addData(1, nil, func(chunk *pb.ChunkSpec) { chunk.Size, chunk.Sha256, chunk.Root = size, zerosSHA256, "" })
	w.setState(1, stateListed)
	w.setState(2, stateListed)
	w.startProcess().waitUntilAbsent(2)
}

func TestUnreadableCopyIsRepairedWithoutSpaceForTwoFiles(t *testing.T) {
	f := newFixture(t)
	f.scheduler.commitChange(func() {
		f.scheduler.settings.GraceWindow, f.scheduler.settings.MaxQueryDuration, f.scheduler.replicaFloor = time.Second, time.Second, 3
	})
	w, data := f.createWorker("alpha"), f.addObject(1, 1000)
	w.config.Capacity = getCharge(t, 1000) * 3 / 2
	w.startProcess().placeReplica(1)
	f.createWorker("beta").startProcess().placeReplica(1)
	obstructFile(t, w.getPath("chunks", 1))
	w.waitUntilAbsent(1)
	w.setState(1, stateAssigned)
	isDeleted := func() bool { _, err := os.Readlink(w.getPath("chunks", 1)); return err != nil }
	require.Never(t, isDeleted, 2*reviewInterval, 10*time.Millisecond, "only one other worker holds the version")
	f.createWorker("gamma").startProcess().placeReplica(1)
	w.waitUntil(isDeleted)
	// A scheduler cancels a download that has failed for lack of space, and assigns it again.
	w.setState(1, stateCancelling)
	w.waitUntilAbsent(1)
	w.placeReplica(1)
	w.requireServes(1, data)
}

func TestRestartResumesTheRepairOfAnUnreadableCopy(t *testing.T) {
	f := newFixture(t)
	w, data := f.createWorker("alpha").startProcess(), f.addObject(1, 300_000)
	w.placeReplica(1)
	obstructFile(t, w.getPath("chunks", 1))
	w.stop()
	f.interceptOrigin(stallAfterFirstRange)
	w.startProcess().waitUntilAbsent(1)
	w.setState(1, stateAssigned)
	received := w.waitUntilStalled()
	w.stop()
	f.interceptOrigin(nil)
	f.takeRequests()
	w.startProcess().waitUntilComplete(1)
	assert.Equal(t, received, f.takeLowestOffset())
	w.requireServes(1, data)
	w.waitForStatus(func(status *Status) bool { return status.UsedBytes == getCharge(t, len(data)) })
}

// getCharge returns the capacity that a chunk of size bytes occupies in a temporary directory.
func getCharge(t *testing.T, size int) int64 {
	store, err := chunkstore.Open(t.TempDir())
	require.NoError(t, err)
	defer store.Close()
	return nodeprotocol.GetCopyCharge(&pb.WorkerSpec{BlockSize: store.GetBlockSize()}, int64(size))
}

func TestUsedBytesIncludeTheMetadataOfEqualCopies(t *testing.T) {
	w, data := startWithReplica(t)
	w.addData(2, data)
	w.placeReplica(2)
	store, err := chunkstore.Open(t.TempDir())
	require.NoError(t, err)
	defer store.Close()
	metadataCharge := nodeprotocol.GetMetadataCharge(&pb.WorkerSpec{BlockSize: store.GetBlockSize()}, int64(len(data)))
	require.Positive(t, metadataCharge)
	w.waitForStatus(func(status *Status) bool { return status.UsedBytes == getCharge(t, len(data))+metadataCharge })
	w.setState(1, stateDropping)
	w.waitForStatus(func(status *Status) bool { return status.UsedBytes == getCharge(t, len(data)) })
}
