package origin_test

import (
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
)

// A process loads the system's roots once, so the client runs in a child process.
func TestClientTrustsSystemRootsWithoutIdentifyingItself(t *testing.T) {
	const urlVariable = "CHUNKSCHED_TEST_SERVER_URL"
	if serverURL := os.Getenv(urlVariable); serverURL != "" {
		client := origin.NewClient(pkitest.New(t).Issue(pki.RoleWorker, "w1"), "test")
		assert.Equal(t, "0 certificates", sendRequest(t, client.HTTP, http.MethodGet, serverURL, nil).body)
		_, err := readRange(t, client, strings.Replace(serverURL, "127.0.0.1", "localhost", 1), newRange(0, 1, 1))
		assert.ErrorContains(t, err, "not localhost")
		return
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprintf(writer, "%d certificates", len(request.TLS.PeerCertificates))
	}))
	server.TLS = &tls.Config{ClientAuth: tls.RequestClientCert}
	server.StartTLS()
	defer server.Close()
	rootsPath := filepath.Join(t.TempDir(), "roots.pem")
	require.NoError(t, os.WriteFile(rootsPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), urlVariable+"="+server.URL, "SSL_CERT_FILE="+rootsPath)
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
	assert.Contains(t, string(output), "--- PASS")
}
