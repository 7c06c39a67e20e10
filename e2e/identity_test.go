package e2e

import (
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// expiredLifetime ends a certificate before now, despite the 48 hours allowed for clock skew.
const expiredLifetime = -49 * time.Hour

func loadCredentials(t *testing.T, directory string) *pki.Credentials {
	credentials, err := pki.Load(directory)
	require.NoError(t, err)
	return credentials
}

func (w workspace) getCredentialsDirectory(target node) string {
	if target.Role == "scheduler" {
		return w.getPath("cluster", "pki", target.Name)
	}
	paths, _ := filepath.Glob(filepath.Join(target.DataDirectory, "*", pki.NodeFile))
	if len(paths) == 0 {
		return target.DataDirectory
	}
	return filepath.Dir(paths[0])
}

// reissueCertificate replaces the certificate in directory by one with the lifetime.
func (w workspace) reissueCertificate(directory string, lifetime time.Duration) {
	authority, err := pki.LoadAuthority(w.getPath("cluster", "pki"))
	require.NoError(w.t, err)
	authority.CertificateLifetime = lifetime
	credentials, err := authority.Issue(loadCredentials(w.t, directory).Identity())
	require.NoError(w.t, err)
	require.NoError(w.t, credentials.Save(directory))
}

// sendRequest returns the status 0 and the error's text if there is no response.
func sendRequest(t *testing.T, credentials *pki.Credentials, target node, method, path, body string) (int, string) {
	transport := &http.Transport{TLSClientConfig: credentials.ClientTLS(pki.Role(target.Role), target.Name)}
	defer transport.CloseIdleConnections()
	request, err := http.NewRequestWithContext(t.Context(), method, target.URL+path, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := (&http.Client{Transport: transport, Timeout: testTimeout}).Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

func TestCredentialsGrantOnlyTheirRoleUntilRevoked(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(2, 2, "heartbeat_interval=1s")
	worker, origin := dev.getNode("worker-1"), dev.getNode("origin")
	credentials := loadCredentials(t, w.getCredentialsDirectory(worker))
	for _, scheduler := range dev.listNodes("scheduler") {
		for _, path := range []string{
			"/chunksched.v1.SchedulerService/SubmitChange", "/chunksched.v1.SchedulerService/RevokeNode",
			"/chunksched.v1.PeerService/ForwardReports", "/chunksched.v1.NodeService/StreamGateway", "/consensus/v1/status",
		} {
			status, body := sendRequest(t, credentials, scheduler, http.MethodPost, path, "{}")
			assert.Equal(t, http.StatusForbidden, status, "%s: %s", path, body)
		}
	}
	emptyObject := "/events/e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
	status, _ := sendRequest(t, credentials, origin, http.MethodPut, emptyObject, "")
	assert.Equal(t, http.StatusForbidden, status)
	assert.Contains(t, w.runFailingNode(dev.getNode("scheduler-1"), "--credentials", w.getCredentialsDirectory(worker), "--listen", "127.0.0.1:0"), "expected a scheduler")

	w.runCommand("dataset create own --replicas 1")
	w.runCommand("token create --role publisher --name etl --dataset own --output etl")
	w.runCommand("chunk put own rows.jsonl --range 0:100 --wait --config etl/client.yaml")
	for _, command := range []string{"chunk put events rows.jsonl --range 0:100", "chunk delete events --range 0:100", "chunk list events", "change cancel 1", "backup b", "pause deletions"} {
		assert.Regexp(t, "etl|credentials", w.runFailingCommand("%s --config etl/client.yaml", command), command)
	}
	status, _ = sendRequest(t, loadCredentials(t, w.getPath("etl")), origin, http.MethodPut, emptyObject, "")
	assert.Equal(t, http.StatusForbidden, status)
	w.runCommand("node revoke etl")
	waitUntil(t, "the publisher is refused", func() bool {
		_, stderr, _ := w.tryCommand("chunk list own --config etl/client.yaml")
		return strings.Contains(stderr, "revoked")
	})

	sources := map[string]string{"origin": strings.TrimPrefix(w.listChunks()[0].URL, origin.URL), "worker-2": "/v1/versions/1"}
	for name, path := range sources {
		_, body := sendRequest(t, credentials, dev.getNode(name), http.MethodGet, path, "")
		require.Equal(t, buildRows(0, 100, 0), body)
	}
	w.runCommand("node revoke worker-1")
	waitUntilNotReady(t, worker, "revoked")
	for name, path := range sources {
		waitUntil(t, name+" refuses the revoked worker", func() bool {
			status, _ := sendRequest(t, credentials, dev.getNode(name), http.MethodGet, path, "")
			return status != http.StatusOK
		})
	}
	w.runCommand("query events --from 0 --to 100 --min-snapshot %d", w.getStatus().Snapshot)
	requestCount := sumMetric(t, worker, "worker_requests_total")
	for range 50 {
		requireRevision(t, dev.getNode("gateway-1"), 0)
	}
	assert.Equal(t, requestCount, sumMetric(t, worker, "worker_requests_total"))
	killNode(t, worker)
	assert.Contains(t, w.runFailingNode(worker, "--data-dir", "empty"), "revoked")
}

func TestWorkerReportsOnlyForItselfAndAtALimitedRate(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=2s")
	stopReaders := startReaders(t, dev)
	credentials, err := pki.Obtain(t.Context(), pki.JoinConfig{Token: w.runCommand("token create --role worker --name other")})
	require.NoError(t, err)
	transport := &http.Transport{TLSClientConfig: credentials.ClientTLS(pki.RoleScheduler, ""), ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	connection := httpserver.NewConnectClient(&http.Client{Transport: transport}, getAddress(dev.getNode(w.getStatus().Leader)))
	stream, err := chunkschedv1connect.NewNodeServiceClient(connection).StreamWorker(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(&pb.WorkerMessage{Message: &pb.WorkerMessage_Hello{Hello: &pb.Hello{ProtocolVersion: nodeprotocol.ProtocolVersion, FeatureLevel: nodeprotocol.FeatureLevel}}}))
	report := &pb.WorkerReport{
		Name: "worker-1", Operator: "worker-1", Session: 1,
		Spec: &pb.WorkerSpec{Address: getAddress(dev.getNode("worker-1")), Capacity: 1 << 30, DownloadBudget: 1e6},
	}
	sendReport := func() error {
		report.Sequence++
		return stream.Send(&pb.WorkerMessage{Message: &pb.WorkerMessage_Report{Report: report}})
	}
	waitUntil(t, "the report has registered the certificate's name", func() bool {
		require.NoError(t, sendReport())
		return regexp.MustCompile("(?m)^other +other .*unreachable").MatchString(w.runCommand("node list"))
	})
	assert.Regexp(t, "(?m)^worker-1 .* 10 GB +alive$", w.runCommand("node list"))

	for deadline := time.Now().Add(testTimeout); sendReport() == nil; {
		require.True(t, time.Now().Before(deadline), "the scheduler accepted %d reports", report.Sequence)
	}
	for err == nil {
		_, err = stream.Receive()
	}
	assert.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(err), err)
	w.putRows(100, 1)
	stopReaders()
}

func TestEveryRoleReplacesADueOrExpiredCertificate(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=1s")
	var nodes []*node
	for _, name := range []string{"scheduler-1", "origin", "worker-1", "gateway-1"} {
		nodes = append(nodes, new(dev.getNode(name)))
	}
	for index, lifetime := range []time.Duration{6 * time.Second, expiredLifetime} {
		for _, target := range nodes {
			killNode(t, *target)
			w.reissueCertificate(w.getCredentialsDirectory(*target), lifetime)
			w.startNode(target)
		}
		for _, target := range nodes {
			waitUntilNodeIsReady(t, *target)
			waitUntil(t, target.Name+" has stored a new certificate", func() bool {
				return time.Until(loadCredentials(t, w.getCredentialsDirectory(*target)).ExpiresAt()) > 80*24*time.Hour
			})
		}
		w.waitUntilSchedulersRecover()
		w.putRows(100, index+1)
		assert.Equal(t, buildRows(0, 100, index+1), w.runCommand("query events --from 0 --to 100 --min-snapshot %d", w.getStatus().Snapshot))
	}
	for _, role := range []string{"worker", "gateway", "origin"} {
		token, err := pki.ParseToken(w.runCommand("token create --role %s", role))
		require.NoError(t, err)
		assert.Zero(t, token.ExpiresAt, "a %s needs its token whenever it has no valid certificate", role)
	}

	w.runCommand("token create --role publisher --name etl --dataset events --output etl --ttl 30s")
	firstExpiry := loadCredentials(t, w.getPath("etl")).ExpiresAt()
	waitUntil(t, "the client has renewed its certificate", func() bool {
		w.runCommand("chunk list events --config etl/client.yaml")
		return loadCredentials(t, w.getPath("etl")).ExpiresAt().After(firstExpiry)
	})
	assert.WithinDuration(t, firstExpiry, loadCredentials(t, w.getPath("etl")).ExpiresAt(), time.Hour, "a renewal keeps the --ttl")
	w.runCommand("chunk list events --config etl/client.yaml")
	w.reissueCertificate(w.getPath("etl"), expiredLifetime)
	assert.Regexp(t, `"etl" expired at .* token create`, w.runFailingCommand("chunk list events --config etl/client.yaml"))
	w.runCommand("token create --role publisher --name etl --dataset events --output renewed")
	w.runCommand("chunk list events --config renewed/client.yaml")
}
