package gateway_test

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/router"
)

// startProxiedGateway trusts 127.0.0.1 as a proxy. readLog returns its log, with every request.
func startProxiedGateway(t *testing.T, cluster *fakecluster.Cluster) (_ *testGateway, readLog func() string) {
	log, err := os.Create(filepath.Join(t.TempDir(), "gateway.log"))
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error, 1)
	go func() {
		stopped <- gateway.Run(ctx, gateway.Config{
			CacheSize: router.NoCache,
			JoinToken: cluster.CreateToken(), Listener: listener, Logger: slog.New(slog.NewTextHandler(log, nil)),
			TrustedProxies: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}, AccessLog: true,
		})
	}()
	started := &testGateway{t: t, cluster: cluster, address: listener.Addr().String(), url: "http://" + listener.Addr().String(), client: &http.Client{Transport: &http.Transport{}}}
	t.Cleanup(func() {
		started.client.CloseIdleConnections()
		cancel()
		assert.NoError(t, <-stopped)
		log.Close()
	})
	return started.waitUntilCurrent(), func() string {
		content, _ := os.ReadFile(log.Name()) // A failure shows as missing lines.
		return string(content)
	}
}

var proxyCount atomic.Int64

// startProxy runs a configuration of deploy/proxy, with only its addresses and paths replaced. Its second
// gateway is down. The client of the result offers HTTP/2.
func startProxy(t *testing.T, program, configuration string, backend *testGateway) *testGateway {
	executable, err := exec.LookPath(program)
	if err != nil {
		testenv.SkipUnlessRequired(t, "%s is not on PATH", program)
	}
	directory, certificateSource := t.TempDir(), httptest.NewUnstartedServer(nil)
	certificateSource.EnableHTTP2 = true
	certificateSource.StartTLS()
	certificateSource.Close()
	key, err := x509.MarshalPKCS8PrivateKey(certificateSource.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	chainPEM, keyPEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateSource.Certificate().Raw}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})
	// Unix sockets need no free port, but would hide the client's address. So the proxy has a loopback address of its own.
	address := fmt.Sprintf("127.%d.%d.%d:8443", 64+proxyCount.Add(1)%128, os.Getpid()>>8&0xff, 1+os.Getpid()%254)
	configuration = strings.NewReplacer("192.0.2.1:8080", backend.address, "192.0.2.2:8080", strings.Replace(address, ":8443", ":8080", 1),
		"/etc/chunksched", directory, "listen 443", "listen "+address, "bind :443", "bind "+address).Replace(configuration)
	arguments := []string{"-db", "-f", filepath.Join(directory, "configuration")}
	if program == "nginx" {
		for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
			configuration += fmt.Sprintf("%s_temp_path %s/%s;\n", kind, directory, kind)
		}
		configuration = fmt.Sprintf("daemon off; master_process off; pid %s/pid; error_log stderr; events {} http { access_log off; %s }", directory, configuration)
		arguments = []string{"-e", "stderr", "-c", filepath.Join(directory, "configuration")}
	}
	for name, content := range map[string]string{"chain.pem": string(chainPEM), "key.pem": string(keyPEM), "chain-and-key.pem": string(chainPEM) + string(keyPEM), "configuration": configuration} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	process := exec.CommandContext(t.Context(), executable, arguments...)
	process.Stderr = t.Output()
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // The end of the test kills it.
	client := certificateSource.Client()
	transport := client.Transport.(*http.Transport)
	transport.TLSClientConfig.ServerName = "example.com"
	transport.DialContext = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}).DialContext
	return (&testGateway{t: t, cluster: backend.cluster, url: "https://" + address, client: client}).waitUntilCurrent()
}

func TestDocumentedProxiesKeepThePromisesOfAGateway(t *testing.T) {
	t.Parallel()
	for program, fileName := range map[string]string{"nginx": "nginx.conf", "haproxy": "haproxy.cfg"} {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			configuration, err := os.ReadFile("../../deploy/proxy/" + fileName)
			require.NoError(t, err)
			timeout, err := time.ParseDuration(regexp.MustCompile(`(?:proxy_read_timeout|timeout server) (\w+)`).FindStringSubmatch(string(configuration))[1])
			require.NoError(t, err)
			assert.Greater(t, timeout, 30*time.Minute, "the default of max_query_duration")

			cluster := fakecluster.New(t, nil)
			cluster.PutChunks(0, 20000, 40000)
			backend, readLog := startProxiedGateway(t, cluster)
			proxy := startProxy(t, program, string(configuration), backend)
			for range 4 {
				requireBody(t, proxy.getRows(0, 40000), http.StatusOK, cluster.FormatAnswer(0, 40000))
			}

			requireBody(t, proxy.get(datasetPath+"/rows?to=1", "X-Forwarded-For", "203.0.113.7"), http.StatusOK, cluster.FormatAnswer(0, 1))
			proxy.waitUntil(func() bool { return strings.Contains(readLog(), "/rows?to=1") })
			assert.Regexp(t, `client=127\.0\.0\.2 .*/rows\?to=1`, readLog())

			stream := proxy.follow("from=40000", "")
			stream.readBatch()
			stream.requireBatch(cluster.PutChunks(40000, 40001), 40001, cluster.FormatAnswer(40000, 40001))
			stream.requireBatch(cluster.DeleteChunks(40000, 40001), 40000, nil, [2]int64{40000, 40001})

			cluster.SetFaults(func(_ *fakecluster.Worker, version uint64) fakecluster.Fault {
				return fakecluster.Fault{Status: int(version-1) * http.StatusInternalServerError}
			})
			for _, encoding := range []string{"identity", "zstd"} {
				aborted := proxy.get(datasetPath+"/rows", "Accept-Encoding", encoding)
				assert.Equal(t, http.StatusOK, aborted.status)
				assert.Error(t, aborted.err, "the abort of an answer in the encoding %s", encoding)
			}
			requireBody(t, proxy.getRows(0, 10), http.StatusOK, cluster.FormatAnswer(0, 10))
		})
	}
}

func TestTrustedProxyThatNamesNoClientIsReported(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 10)
	_, readLog := startProxiedGateway(t, cluster)
	assert.Regexp(t, "level=WARN .*names no client.*X-Forwarded-For", readLog())
}
