package cli

import (
	"net"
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
