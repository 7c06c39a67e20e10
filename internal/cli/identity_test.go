package cli

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

func TestLifetimeOfClientCredentialsStartsByTheSchedulersClocks(t *testing.T) {
	const clockOffset = 20 * time.Hour
	directory := filepath.Join(t.TempDir(), "cluster")
	var servers []*httptest.Server
	var addresses []string
	for range 3 {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Date", time.Now().Add(clockOffset).UTC().Format(http.TimeFormat))
		}))
		t.Cleanup(server.Close)
		servers, addresses = append(servers, server), append(addresses, server.Listener.Addr().String())
	}
	_, err := executeCommand(t, "init", "--dir", directory, "--schedulers", strings.Join(addresses, ","))
	require.NoError(t, err)
	for index, server := range servers {
		credentials, err := pki.Load(filepath.Join(directory, fmt.Sprint("scheduler-", index+1)))
		require.NoError(t, err)
		server.Listener = tls.NewListener(server.Listener, credentials.PublicServerTLS())
		server.Start()
	}
	for _, roleArguments := range [][]string{{"admin"}, {"publisher", "--dataset", "events"}} {
		output, err := executeCommand(t, append([]string{"token", "create", "--dir", directory, "--ttl", "1h", "--role"}, roleArguments...)...)
		require.NoError(t, err)
		credentials, err := pki.Load(filepath.Dir(output))
		require.NoError(t, err)
		certificate, err := credentials.PublicServerTLS().GetCertificate(nil)
		require.NoError(t, err)
		leaf := certificate.Leaf
		// The allowance for clock skew is equal at both ends of the validity.
		midpoint := leaf.NotBefore.Add(leaf.NotAfter.Sub(leaf.NotBefore) / 2)
		assert.WithinDuration(t, time.Now().Add(clockOffset+30*time.Minute), midpoint, time.Minute, roleArguments[0])
	}
}

func TestTokensAreCreatedOffline(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "cluster")
	// No request to these addresses is ever answered.
	var schedulers []string
	for range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		schedulers = append(schedulers, listener.Addr().String())
	}
	initArguments := []string{"init", "--dir", directory, "--schedulers", "first=" + strings.Join(schedulers, ","), "--gateway", "https://g.invalid"}
	output, err := executeCommand(t, initArguments...)
	require.NoError(t, err)
	assert.Contains(t, output, "--peers first="+schedulers[0]+",scheduler-3="+schedulers[2])
	_, err = executeCommand(t, initArguments...)
	require.ErrorContains(t, err, "is not empty")

	output, err = executeCommand(t, "token", "create", "--dir", directory, "--role", "worker", "--name", "w1", "--operator", "alice")
	require.NoError(t, err)
	authority, err := pki.LoadAuthority(directory)
	require.NoError(t, err)
	token, err := authority.VerifyToken(output)
	require.NoError(t, err)
	assert.Equal(t, pki.Identity{Role: pki.RoleWorker, Name: "w1", Operator: "alice"}, token.Identity)
	assert.Equal(t, schedulers, token.Schedulers)
	assert.Zero(t, token.ExpiresAt)
	output, err = executeCommand(t, "token", "create", "--dir", directory, "--role", "gateway", "--ttl", "1h")
	require.NoError(t, err)
	token, err = authority.VerifyToken(output)
	require.NoError(t, err)
	assert.WithinDuration(t, time.Now().Add(time.Hour), token.ExpiresAt, 10*time.Minute)

	output, err = executeCommand(t, "token", "create", "--dir", directory, "--role", "publisher", "--dataset", "a,b")
	require.NoError(t, err)
	moved := filepath.Join(t.TempDir(), "moved")
	require.NoError(t, os.Rename(filepath.Dir(output), moved))
	config, err := client.LoadConfig(filepath.Join(moved, "client.yaml"))
	require.NoError(t, err)
	assert.Equal(t, schedulers, config.Schedulers)
	assert.Equal(t, []string{"https://g.invalid"}, config.Gateways)
	credentials, err := pki.Load(moved)
	require.NoError(t, err)
	assert.Equal(t, []string{"a", "b"}, credentials.Identity().Datasets)
	assert.Nil(t, credentials.Authority())
}
