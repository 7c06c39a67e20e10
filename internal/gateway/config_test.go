package gateway_test

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
)

func TestInvalidConfigIsRefused(t *testing.T) {
	for expected, config := range map[string]gateway.Config{
		"-1 concurrent queries": {MaxConcurrentQueries: -1},
		"5242880 bytes":         {MaxQueryBodySize: 5 << 20},
		"both a certificate":    {TLSKeyFile: "key.pem"},
		`"missing.pem"`:         {TLSCertificateFile: "missing.pem", TLSKeyFile: "missing.pem"},
		`public URL "example"`:  {PublicURL: "example"},
		"idle timeout -1s":      {IdleTimeout: -time.Second},
		"queue timeout -1s":     {QueueTimeout: -time.Second},
		"CORS origin":           {CORSOrigin: "https://app.invalid/page"},
		"token":                 {JoinToken: "invalid"},
	} {
		config.ListenAddress = "127.0.0.1:0"
		assert.ErrorContains(t, gateway.Run(t.Context(), config), expected)
	}
}

func TestPublicURLPrefixesChunkURLs(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 10)
	g := launchGateway(t, cluster, gateway.Config{PublicURL: "https://data.invalid/archive/"}).waitUntilCurrent()
	listed := g.listChunks("").Chunks[0]
	assert.Equal(t, "https://data.invalid/archive/v1/datasets/events/snapshots/2/versions/1/"+listed.SHA256, listed.URL)
}

func TestRenewedCertificateIsServedWithoutRestart(t *testing.T) {
	t.Parallel()
	authority, directory := pkitest.New(t).Authority, t.TempDir()
	saveCertificate := func(name string) {
		credentials, err := authority.Issue(pkitest.NewIdentity(pki.RoleOrigin, name), "127.0.0.1")
		require.NoError(t, err)
		require.NoError(t, credentials.Save(directory))
	}
	saveCertificate("first")
	pair := filepath.Join(directory, pki.NodeFile)
	g := launchGateway(t, fakecluster.New(t, map[string]string{"heartbeat_interval": "200ms"}), gateway.Config{TLSCertificateFile: pair, TLSKeyFile: pair})
	isServed := func(name string) bool {
		connection, err := tls.Dial("tcp", g.address, &tls.Config{InsecureSkipVerify: true})
		if err != nil {
			return false
		}
		defer connection.Close()
		return connection.ConnectionState().PeerCertificates[0].Subject.CommonName == name
	}
	require.True(t, isServed("first"))

	require.NoError(t, os.WriteFile(pair, []byte("half written"), 0o600))
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		require.True(t, isServed("first"), "an invalid file must not replace the certificate")
	}
	saveCertificate("second")
	g.waitUntil(func() bool { return isServed("second") })
}

func TestClientTLSAbortsHTTP2Stream(t *testing.T) {
	t.Parallel()
	credentials, err := pkitest.New(t).Authority.Issue(pkitest.NewIdentity(pki.RoleOrigin, "public"), "127.0.0.1")
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, credentials.Save(directory))
	authority, err := os.ReadFile(filepath.Join(directory, pki.CAFile))
	require.NoError(t, err)
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(authority))

	cluster, pair := fakecluster.New(t, nil), filepath.Join(directory, pki.NodeFile)
	cluster.PutChunks(0, 10, 20)
	g := launchGateway(t, cluster, gateway.Config{TLSCertificateFile: pair, TLSKeyFile: pair})
	g.url, g.client.Transport = "https://"+g.address, &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}
	requireBody(t, g.waitUntilCurrent().getRows(0, 20), http.StatusOK, cluster.FormatAnswer(0, 20))
	assert.True(t, strings.HasPrefix(g.listChunks("").Chunks[0].URL, g.url))

	cluster.SetFaults(func(_ *fakecluster.Worker, version uint64) (fault fakecluster.Fault) {
		if version == 2 {
			fault.Status = http.StatusNotFound
		}
		return fault
	})
	assert.ErrorContains(t, g.getRows(0, 20).err, "stream error")
}
