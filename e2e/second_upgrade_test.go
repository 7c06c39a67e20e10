package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// An upgrade is undone by putting the former disks back. Its archive stays in the origin, and lacks the later changes.
func TestArchiveOfAnUndoneUpgradeReplacesNoLaterChange(t *testing.T) {
	t.Parallel()
	for _, isRebooted := range []bool{false, true} {
		t.Run(fmt.Sprint("rebooted: ", isRebooted), func(t *testing.T) {
			w := newWorkspace(t)
			release := w.withRelease("43b8777")
			dev := release.startWithRows(1, 1, "heartbeat_interval=1s")
			dev.stop(t, syscall.SIGTERM)
			nodes := slices.Concat(dev.listNodes("scheduler"), dev.listNodes("worker"), dev.listNodes("gateway"))
			for _, n := range nodes {
				require.NoError(t, exec.CommandContext(t.Context(), "cp", "-a", n.DataDirectory, w.getPath(n.Name)).Run())
			}
			dev = w.startDev()
			w.runCommand("dataset create undone")
			dev.stop(t, syscall.SIGTERM)
			for _, n := range nodes {
				require.NoError(t, os.RemoveAll(n.DataDirectory))
				require.NoError(t, os.Rename(w.getPath(n.Name), n.DataDirectory))
			}
			downgraded := release.startDev()
			release.putRows(100, 1)
			downgraded.stop(t, syscall.SIGTERM)

			w.environment = append(w.environment, "CHUNKSCHED_CONFIG="+w.getPath("cluster/client.yaml"))
			if isRebooted {
				w.environment = append(w.environment, "RUNTIME_DIRECTORY="+t.TempDir())
			}
			for index := range dev.Nodes {
				w.startNode(&dev.Nodes[index])
			}
			waitUntil(t, "the schedulers refuse the archive", func() bool {
				stdout, stderr, _ := w.tryCommand("status")
				return strings.Contains(stdout+stderr, "--archive")
			})
			for _, scheduler := range dev.getSchedulers() {
				killNode(t, *scheduler)
				w.startNode(scheduler, "--archive", "file://"+w.getPath("replacement"))
			}
			w.waitUntilSchedulersRecover()
			assert.NotContains(t, w.runCommand("dataset list"), "undone")
			waitUntilNodeIsReady(t, dev.getNode("gateway-1"))
			assert.Equal(t, buildRows(0, 100, 1), w.runCommand("query events"))
		})
	}
}
