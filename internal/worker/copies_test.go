package worker

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
