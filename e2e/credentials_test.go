package e2e

import (
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

func TestClientIsRefusedAfterItsTTL(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "0", "--gateways", "0")
	w.runCommand("token create --role admin --name guest --output guest")
	// TLS still accepts this certificate.
	w.reissueCertificate(w.getPath("guest"), -time.Minute)
	guest := loadCredentials(t, w.getPath("guest"))
	assert.Regexp(t, `"guest" expired at .* token create`, w.runFailingCommand("dataset create events --config guest/client.yaml"))
	assert.ErrorContains(t, guest.Renew(t.Context()), "expired at")
	status, _ := sendRequest(t, guest, dev.getNode("origin"), http.MethodGet, "/events/missing", "")
	assert.Zero(t, status, "the origin refuses the handshake")
}

func TestOnlyASchedulerMayHaveASchedulersName(t *testing.T) {
	const refusal = "has the name of a scheduler"
	w := newWorkspace(t)
	dev := w.startDev("--workers", "0", "--gateways", "0")
	for _, role := range []string{"worker", "admin"} {
		assert.Contains(t, w.runFailingCommand("token create --role %s --name scheduler-2", role), refusal)
	}

	// Earlier releases issued such credentials.
	authority, err := pki.LoadAuthority(w.getPath("cluster", "pki"))
	require.NoError(t, err)
	token, err := authority.CreateToken(pki.Identity{Role: pki.RoleGateway, Name: "scheduler-2"}, 0)
	require.NoError(t, err)
	_, err = pki.Obtain(t.Context(), pki.JoinConfig{Token: token})
	assert.ErrorContains(t, err, refusal)
	admin, err := authority.Issue(pki.Identity{Role: pki.RoleAdmin, Name: "scheduler-2"})
	require.NoError(t, err)
	assert.ErrorContains(t, admin.Renew(t.Context()), refusal)
	_, body := sendRequest(t, admin, dev.getNode("scheduler-1"), http.MethodGet, "/metrics", "")
	assert.Contains(t, body, refusal)
	waitUntil(t, "the origin refuses the handshake", func() bool {
		status, _ := sendRequest(t, admin, dev.getNode("origin"), http.MethodGet, "/events/missing", "")
		return status == 0
	})
	scheduler := loadCredentials(t, w.getCredentialsDirectory(dev.getNode("scheduler-2")))
	status, _ := sendRequest(t, scheduler, dev.getNode("origin"), http.MethodGet, "/events/missing", "")
	assert.Equal(t, http.StatusNotFound, status)
}

func TestDevReopensWithARevokedGateway(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "3", "--gateways", "2")
	w.runCommand("dataset create events")
	w.putRows(100, 0)
	w.runCommand("node revoke gateway-1")
	dev.stop(t, syscall.SIGINT)
	w.startDev()
	assert.Equal(t, buildRows(0, 100, 0), w.runCommand("query events --from 0 --to 100"))
}

func TestWorkerRefusesANodeWithASchedulersName(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "3", "--gateways", "1")
	w.runCommand("dataset create events")
	w.putRows(100, 0)
	authority, err := pki.LoadAuthority(w.getPath("cluster", "pki"))
	require.NoError(t, err)
	getStatus := func(name string) int {
		gateway, err := authority.Issue(pki.Identity{Role: pki.RoleGateway, Name: name})
		require.NoError(t, err)
		status, _ := sendRequest(t, gateway, dev.getNode("worker-1"), http.MethodGet, "/metrics", "")
		return status
	}
	require.NotZero(t, getStatus("gateway-2"))
	assert.Zero(t, getStatus("scheduler-2"), "the worker accepted the handshake")
}

func TestDashboardRenewsItsCertificate(t *testing.T) {
	w := newWorkspace(t)
	w.startDev("--workers", "0", "--gateways", "0")
	w.runCommand("token create --role admin --name guest --ttl 30s --output guest")
	firstExpiry := loadCredentials(t, w.getPath("guest")).ExpiresAt()
	proxy := w.startProcess(binaryPath, "dashboard", "--config", "guest/client.yaml")
	waitUntil(t, "dashboard renews its certificate", func() bool {
		proxy.requireRunning(t)
		return loadCredentials(t, w.getPath("guest")).ExpiresAt().After(firstExpiry)
	})
}
