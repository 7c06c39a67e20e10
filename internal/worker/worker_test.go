package worker

import (
	"net"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	"github.com/fathom-archive/chunksched/internal/worker/chunkstore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func startWithReplica(t *testing.T) (*testWorker, []byte) {
	f := newFixture(t)
	w := f.createWorker("alpha").startProcess()
	data := f.addObject(1, 100_000)
	w.placeReplica(1)
	return w, data
}

func (w *testWorker) waitForProblem(text string) {
	w.t.Helper()
	w.waitForStatus(func(status *Status) bool { return strings.Contains(status.Problem, text) })
}

func TestRestartWithoutSchedulerServesOnlyMembers(t *testing.T) {
	w, data := startWithReplica(t)
	revoked := pkitest.NewHTTPClient(t, w.cluster.Issue(pki.RoleGateway, "revoked"), pki.RoleWorker, "")
	status, _ := sendRequest(revoked, w.newRequest(1))
	require.Equal(t, http.StatusOK, status)
	w.scheduler.commitChange(func() { w.scheduler.revoked = []string{"revoked"} })
	w.waitUntil(func() bool { status, _ := sendRequest(revoked, w.newRequest(1)); return status != http.StatusOK })
	revoked.CloseIdleConnections()

	w.stop()
	w.scheduler.commitChange(func() { w.scheduler.unavailable = true })
	w.config.JoinToken = ""
	w.startProcess().requireServes(1, data)
	w.waitForProblem("the scheduler is unavailable")
	publisher := pkitest.NewHTTPClient(t, w.cluster.Issue(pki.RolePublisher, "publisher"), pki.RoleWorker, "")
	for _, client := range []*http.Client{revoked, publisher} {
		status, _ := sendRequest(client, w.newRequest(1))
		assert.Zero(t, status)
	}
}

func TestHeldCopyIsConfirmedAfterRestart(t *testing.T) {
	w, _ := startWithReplica(t)
	w.stop()
	w.takeRequests()
	w.startProcess().placeReplica(1)
	assert.Empty(t, w.takeRequests())
}

func TestOtherClusterDeletesNothing(t *testing.T) {
	w, data := startWithReplica(t)
	w.stop()
	w.scheduler.commitChange(func() { w.scheduler.clusterID = "second" })
	w.setState(1, stateDropping)
	w.startProcess().waitForProblem("another cluster")
	w.requireServes(1, data)
}

func TestSecondProcessIsRefused(t *testing.T) {
	w, data := startWithReplica(t)
	assert.ErrorIs(t, Run(t.Context(), w.config), chunkstore.ErrLocked)
	w.requireServes(1, data)
}

func TestCorruptCopyIsReportedAndReplaced(t *testing.T) {
	w, data := startWithReplica(t)
	require.NoError(t, os.WriteFile(w.getPath("chunks", 1), make([]byte, len(data)), 0o644))
	status, _ := sendRequest(w.gateway, w.newRequest(1))
	assert.Equal(t, workerapi.StatusCorrupt, status)
	w.waitUntilAbsent(1)
	w.placeReplica(1)
	w.requireServes(1, data)
}

func TestUnreachableWorkerIsToldSo(t *testing.T) {
	w, _ := startWithReplica(t)
	w.waitForStatus(func(status *Status) bool { return status.Problem == "" })
	w.scheduler.commitChange(func() { w.scheduler.probeError = "connection refused" })
	w.waitForProblem("--advertise-address and the firewall: connection refused")
}

func TestLeaveSurvivesRestart(t *testing.T) {
	w, _ := startWithReplica(t)
	_, err := w.control.SetLeaving(t.Context(), true)
	require.NoError(t, err)
	w.stop()
	_, err = w.control.GetStatus(t.Context(), false)
	require.ErrorIs(t, err, ErrNotRunning)

	status := w.startProcess().waitForStatus(func(status *Status) bool { return status.Draining && status.InContact })
	assert.False(t, status.SafeToSwitchOff)
	assert.Equal(t, []Replica{{Version: 1, State: "listed", Size: 100_000, Complete: true, Explanation: "gateways read it from this worker"}}, status.Replicas)
	w.setState(1, stateDropping)
	w.waitUntilAbsent(1)
	w.setState(1, pb.ReplicaState_REPLICA_STATE_UNSPECIFIED)
	w.waitForStatus(func(status *Status) bool { return status.SafeToSwitchOff })
}

func TestSetLimitsRegistersNewSession(t *testing.T) {
	w, data := startWithReplica(t)
	_, err := w.control.SetLimits(t.Context(), LimitChanges{Capacity: new(int64(-1))})
	require.ErrorContains(t, err, "invalid capacity -1")
	_, err = w.control.SetLimits(t.Context(), LimitChanges{Capacity: new(int64(5e6)), DownloadBudget: new(3e6), UploadLimit: new(4e6)})
	require.NoError(t, err)
	w.waitUntil(func() bool { return w.scheduler.copyRecord(w.name).spec.Capacity == 5e6 })
	w.requireServes(1, data)

	w.stop()
	w.config.DownloadBudget = 7e6
	status := w.startProcess().waitForStatus(func(*Status) bool { return true })
	assert.Equal(t, Limits{Capacity: 5e6, DownloadBudget: 7e6, UploadLimit: 4e6}, status.Limits)
}

func TestResolveAdvertiseAddress(t *testing.T) {
	wildcard := &net.TCPAddr{IP: net.IPv6unspecified, Port: 7000}
	for configured, expected := range map[string]string{
		"host:8000": "host:8000", "host": "host:7000", "2001:db8::1": "[2001:db8::1]:7000", "[2001:db8::1]": "[2001:db8::1]:7000",
		"": "", "0.0.0.0:7000": "", ":7000": "", "host:http": "", "host:0": "", "https://host:8000": "",
	} {
		address, err := resolveAdvertiseAddress(configured, wildcard)
		assert.Equal(t, expected, address, configured)
		assert.Equal(t, expected == "" && configured != "", err != nil, configured)
	}
}
