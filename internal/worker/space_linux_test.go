package worker

import (
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestStartedDownloadDoesNotFillTheFileSystem(t *testing.T) {
	const diskSize, reserveSize, chunkSize = 16 << 20, 16 << 20 / 20, 1 << 20
	w, mountPoint := newFixture(t).createWorker("w1"), t.TempDir()
	if err := syscall.Mount("tmpfs", mountPoint, "tmpfs", 0, "size=16m"); err != nil {
		testenv.SkipUnlessRequired(t, "mounting a tmpfs is not permitted: %v", err)
	}
	t.Cleanup(func() { assert.NoError(t, syscall.Unmount(mountPoint, syscall.MNT_DETACH)) })
	w.config.DataDirectory, w.control = mountPoint, NewControlClient(mountPoint)
	w.startProcess()
	held := w.addObject(1, 1000)
	w.placeReplica(1)

	// Another program takes the space after the download has reserved it. The chunk would still fit.
	fillDisk := sync.OnceFunc(func() {
		assert.NoError(t, os.WriteFile(filepath.Join(mountPoint, "filler"), make([]byte, diskSize-chunkSize-reserveSize/4), 0o600))
	})
	w.interceptOrigin(func(http.ResponseWriter, *http.Request) bool { fillDisk(); return false })
	w.addObject(2, chunkSize)
	w.setState(2, stateAssigned)
	failure := w.waitForReport(func(report *pb.WorkerReport) bool { return len(report.Failures) > 0 }).Failures[0]
	assert.Equal(t, pb.FailureKind_FAILURE_KIND_DISK, failure.Kind)
	assert.Contains(t, failure.Message, "are kept free")
	w.waitForReport(func(report *pb.WorkerReport) bool { return report.Capacity > 0 && report.Capacity < chunkSize })
	w.requireServes(1, held)
}
