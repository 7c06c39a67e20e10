package worker

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestReplacedVersionStaysRefusedAfterARestart(t *testing.T) {
	w, data := startWithReplica(t)
	isRefused := func(horizon time.Duration) bool {
		request := w.newRequest(1)
		request.Header.Set(workerapi.RefuseReplacedHeader, workerapi.StaleQuery{Horizon: horizon}.String())
		status, _ := sendRequest(w.gateway, request)
		return status == workerapi.StatusReplaced
	}
	w.scheduler.setEntry(w.name, &pb.AssignmentEntry{Version: 1, State: pb.ReplicaState_REPLICA_STATE_RETIRED, Replaced: true})
	w.waitUntil(func() bool { return isRefused(time.Second) })
	w.stop()
	w.scheduler.commitChange(func() { w.scheduler.unavailable = true })
	w.startProcess().requireServes(1, data)
	assert.True(t, isRefused(time.Second))
	assert.False(t, isRefused(time.Hour))
}

func TestRevocationWarningIsStored(t *testing.T) {
	w, _ := startWithReplica(t)
	isStored := func() bool {
		file, err := openStateFile(nil, w.config.DataDirectory, Limits{})
		return err == nil && file.getState().AreRevocationsUnknown
	}
	w.scheduler.commitChange(func() { w.scheduler.areRevocationsUnknown = true })
	w.waitUntil(isStored)
	w.stop()
	w.scheduler.commitChange(func() { w.scheduler.unavailable = true })
	w.startProcess().stop()
	assert.True(t, isStored())
}

func TestDamagedStateFilesPreventTheStart(t *testing.T) {
	for name, key := range map[string]string{"worker.json": `"download_budget":`, "store.json": `"cluster_id":"`} {
		t.Run(name, func(t *testing.T) {
			w, _ := startWithReplica(t)
			w.stop()
			path := filepath.Join(w.config.DataDirectory, name)
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			_, value, _ := bytes.Cut(data, []byte(key))
			value[0] ^= 1
			require.NoError(t, os.WriteFile(path, data, 0o644))
			ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
			defer cancel()
			assert.ErrorContains(t, Run(ctx, w.config), name+": the file is damaged")
		})
	}
}

func TestStateFilesWithoutAChecksumOpen(t *testing.T) {
	w, data := startWithReplica(t)
	w.stop()
	for name, contents := range map[string]string{
		"store.json":  `{"format":1,"cluster_id":"first"}`,
		"worker.json": `{"format":1,"limits":{"capacity":5000000,"download_budget":3e6},"configured":{"capacity":10485760,"download_budget":2097152}}`,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(w.config.DataDirectory, name), []byte(contents), 0o644))
	}
	status := w.startProcess().waitForStatus(func(status *Status) bool { return status.InContact })
	assert.Equal(t, Limits{Capacity: 5e6, DownloadBudget: 3e6}, status.Limits)
	w.requireServes(1, data)
}

// restartAfterCorrection replaces version 1 while the worker is stopped, and restarts the worker
// after applying fault to the scheduler. It returns a stale gateway's request for that version.
func restartAfterCorrection(t *testing.T, fault func(*scriptedScheduler)) (*testWorker, *http.Request) {
	w, _ := startWithReplica(t)
	w.stop()
	w.scheduler.setEntry(w.name, &pb.AssignmentEntry{Version: 1, State: pb.ReplicaState_REPLICA_STATE_RETIRED, Replaced: true})
	w.scheduler.commitChange(func() { fault(w.scheduler) })
	request := w.startProcess().newRequest(1)
	request.Header.Set(workerapi.RefuseReplacedHeader, workerapi.StaleQuery{}.String())
	return w, request
}

func TestStaleQueryWaitsForTheFirstAssignment(t *testing.T) {
	w, request := restartAfterCorrection(t, func(s *scriptedScheduler) {
		s.isRegistrationBlocked, s.settings.HeartbeatInterval = true, 2*time.Second
	})
	time.AfterFunc(1500*time.Millisecond, func() { w.scheduler.commitChange(func() { w.scheduler.isRegistrationBlocked = false }) })
	status, _ := sendRequest(w.gateway, request)
	assert.Equal(t, workerapi.StatusReplaced, status)
}

func TestIsolatedWorkerRefusesAVersionReplacedDuringItsDowntime(t *testing.T) {
	w, request := restartAfterCorrection(t, func(s *scriptedScheduler) { s.unavailable = true })
	request.Header.Set(workerapi.RefuseReplacedHeader, workerapi.StaleQuery{Horizon: time.Hour, IsIsolated: true}.String())
	status, _ := sendRequest(w.gateway, request)
	assert.Equal(t, workerapi.StatusReplaced, status)
}

func TestMissedCorrectionIsRefusedWhileNoSchedulerIsReachable(t *testing.T) {
	testenv.ExpectFailure(t, "the worker serves the replaced version")
	w, request := restartAfterCorrection(t, func(s *scriptedScheduler) { s.unavailable = true })
	status, _ := sendRequest(w.gateway, request)
	assert.NotEqual(t, http.StatusOK, status, "the worker serves the replaced version")
}
