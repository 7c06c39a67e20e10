package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

// injectFault makes strace apply fault to the system calls of target, until the returned function is called.
func (w workspace) injectFault(target node, systemCalls, fault string) (repair func()) {
	path, err := exec.LookPath("strace")
	if err != nil {
		testenv.SkipUnlessRequired(w.t, "strace is not installed")
	}
	tracer := w.startProcess(path, "-f", "-o", os.DevNull, "-e", "trace="+systemCalls, "-e", "inject="+systemCalls+":"+fault, "-p", fmt.Sprint(target.PID))
	waitUntil(w.t, "strace has attached", func() bool {
		output, _ := os.ReadFile(tracer.outputPath)
		if strings.Contains(string(output), "not permitted") {
			testenv.SkipUnlessRequired(w.t, "this user may not trace a process: %s", output)
		}
		return strings.Contains(string(output), "attached")
	})
	return func() { tracer.stop(w.t, syscall.SIGKILL) }
}

// getSchedulersByRole returns the leader and both followers.
func (w workspace) getSchedulersByRole(dev *devCluster) (leader, first, second node) {
	leader = dev.getNode(w.getStatus().Leader)
	followers := slices.DeleteFunc(dev.listNodes("scheduler"), func(scheduler node) bool { return scheduler.Name == leader.Name })
	return leader, followers[0], followers[1]
}

func TestSchedulerWithAFailedDiskLeavesAndRejoins(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ role, systemCalls, fault string }{
		{"leader", "fsync,fdatasync", "delay_enter=600s"},
		{"follower", "fsync,fdatasync", "delay_enter=600s"},
		{"leader", "fsync,fdatasync", "error=EIO"},
		{"leader", "pwrite64", "error=ENOSPC"},
	} {
		t.Run(test.role+" "+test.fault, func(t *testing.T) {
			w := newWorkspace(t)
			dev := w.startWithRows(4, 4, "heartbeat_interval=2s")
			stopReaders := startReaders(t, dev)
			faulty, follower, other := w.getSchedulersByRole(dev)
			if test.role == "follower" {
				faulty = follower
			}
			repair := w.injectFault(faulty, test.systemCalls, test.fault)
			startedAt := time.Now()
			w.putRows(100, 1)
			t.Logf("the correction was served after %s", time.Since(startedAt))
			waitUntilNotReady(t, faulty, "its disk has failed")
			assert.Contains(t, w.runCommand("status"), faulty.Name+": its disk has failed")

			repair()
			w.waitUntilSchedulersRecover()
			killNode(t, other)
			w.putRows(100, 2)
			stopReaders()
		})
	}
}

// startWithSlowSchedulerDisks adds delay to each fsync of each scheduler.
func (w workspace) startWithSlowSchedulerDisks(delay time.Duration) *devCluster {
	dev := w.startWithRows(1, 1, "heartbeat_interval=2s")
	for _, scheduler := range dev.listNodes("scheduler") {
		w.t.Cleanup(w.injectFault(scheduler, "fsync,fdatasync", "delay_enter="+delay.String()))
	}
	return dev
}

func TestSchedulersWithSlowDisksPublishAndElect(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithSlowSchedulerDisks(250 * time.Millisecond)
	w.putRows(100, 1)
	killNode(t, dev.getNode(w.getStatus().Leader))
	w.putRows(100, 2)
}

// Each commit takes longer than the client's default timeouts allow.
func TestSchedulersWithVerySlowDisksCommitACommand(t *testing.T) {
	w := newWorkspace(t)
	w.startWithSlowSchedulerDisks(3 * time.Second)
	w.runCommand("pause downloads")
}

// The change takes 40 log entries, whose commits together outlast the client's 15 s of retries.
func TestSchedulersWithSlowDisksCommitALargeChange(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithSlowSchedulerDisks(100 * time.Millisecond)
	w.importLargeChange(dev, 5000)
	assert.Len(t, runJSONCommand[struct{ Changes []any }](w, "change list filler").Changes, 1)
}

func TestTwoSchedulersContinueThroughRestartsAndAReboot(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=2s")
	lost, first, second := w.getSchedulersByRole(dev)
	gateway := dev.getNode("gateway-1")
	killNode(t, lost)
	for round, restarted := range [][]*node{{&first}, {&first, &second, &gateway}} {
		for _, target := range restarted {
			killNode(t, *target)
		}
		for _, target := range restarted {
			w.startNode(target)
		}
		for _, target := range restarted {
			waitUntilNodeIsReady(t, *target)
		}
		snapshot := w.putRows(100, round+1)
		assert.Equal(t, buildRows(0, 100, round+1), w.runCommand("query events --from 0 --to 100 --min-snapshot %d", snapshot))
		assert.Regexp(t, first.Name+" .* process only", w.runCommand("status"))
	}

	// An empty runtime directory is what a reboot leaves. Without the archive, only a vouch helps.
	origin := dev.getNode("origin")
	killNode(t, origin)
	killNode(t, first)
	w.environment = []string{"RUNTIME_DIRECTORY=" + w.getPath("run")}
	w.startNode(&first)
	stdout, stderr, err := w.tryCommand("status --json")
	require.Error(t, err)
	var outage struct{ Leader, Cause, Remedy string }
	require.NoError(t, json.Unmarshal([]byte(stdout), &outage), stderr)
	assert.Contains(t, outage.Cause, lost.Name+": it is unreachable")
	assert.Contains(t, outage.Cause, "reboot")
	assert.Contains(t, stderr, outage.Remedy)
	vouchCommand := "scheduler vouch --data-dir " + first.DataDirectory
	assert.Contains(t, outage.Remedy, vouchCommand)
	t.Log(stderr)
	w.runCommand("%s", vouchCommand)
	waitUntilNodeIsReady(t, first)
	w.startNode(&origin)
	w.putRows(100, 3)
	assert.Contains(t, w.runFailingCommand("%s", vouchCommand), "no scheduler is waiting")
}

func TestSchedulerWithADamagedLogNamesTheRecoveryStep(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=2s")
	damaged := dev.getNode("scheduler-1")
	killNode(t, damaged)
	require.NoError(t, os.Truncate(filepath.Join(damaged.DataDirectory, "raft.db"), int64(3*os.Getpagesize())))
	assert.Regexp(t, "raft.db.*empty the data directory", w.runFailingNode(damaged))
	require.NoError(t, os.RemoveAll(damaged.DataDirectory))
	w.startNode(&damaged)
	w.waitUntilSchedulersRecover()
}

func TestLeaderThatCannotDialDoesNotKeepAWorkerOut(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(3, 3, "heartbeat_interval=1s")
	w.waitUntilSchedulersRecover()
	leader, _, _ := w.getSchedulersByRole(dev)
	defer w.injectFault(leader, "connect", "error=ENETUNREACH")()
	worker := dev.getNode("worker-1")
	killNode(t, worker)
	w.startNode(&worker)
	w.putRows(100, 1)
	assert.NotEqual(t, leader.Name, w.getStatus().Leader)
}
