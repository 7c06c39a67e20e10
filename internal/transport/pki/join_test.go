package pki_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

func obtainCredentials(t *testing.T, token, directory string) (*pki.Credentials, error) {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	return pki.Obtain(ctx, pki.JoinConfig{Role: pki.RoleWorker, Token: token, Directory: directory, Logger: slog.New(slog.DiscardHandler)})
}

func readFiles(t *testing.T, directory string) map[string]string {
	files := map[string]string{}
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		require.NoError(t, err)
		files[entry.Name()] = string(content)
	}
	return files
}

func TestJoinStoresAndReusesCredentials(t *testing.T) {
	cluster := pkitest.New(t)
	scheduler, address := cluster.ServeScheduler("s1", http.NewServeMux())
	token, directory := cluster.CreateToken(pki.RoleWorker, "w1", address), filepath.Join(t.TempDir(), "credentials")
	joined, err := obtainCredentials(t, token, directory)
	require.NoError(t, err)
	assert.Equal(t, pkitest.NewIdentity(pki.RoleWorker, "w1"), joined.Identity())
	assert.Nil(t, joined.Authority())
	files := readFiles(t, directory)
	assert.Len(t, files, 3, "a worker must not hold the CA key")
	info, err := os.Stat(filepath.Join(directory, pki.NodeFile))
	require.NoError(t, err)
	assert.Equal(t, fs.FileMode(0o600), info.Mode().Perm())
	_, err = obtainCredentials(t, token, "")
	require.NoError(t, err, "a token is reusable")

	scheduler.SetRevokedNames([]string{"w1"})
	_, err = obtainCredentials(t, token, "")
	assert.ErrorContains(t, err, `worker "w1" is revoked`)
	assert.ErrorContains(t, joined.Renew(t.Context()), `worker "w1" is revoked`)
	for _, token := range []string{token, ""} {
		loaded, err := obtainCredentials(t, token, directory)
		require.NoError(t, err, "stored credentials need no scheduler")
		assert.Equal(t, []string{address}, loaded.Schedulers())
	}

	for message, token := range map[string]string{
		"belongs to another cluster":            pkitest.New(t, address).CreateToken(pki.RoleWorker, "w1"),
		`but the join token is for worker "w2"`: cluster.CreateToken(pki.RoleWorker, "w2", address),
		"expected the role worker":              cluster.CreateToken(pki.RoleGateway, "w1", address),
	} {
		_, err := obtainCredentials(t, token, directory)
		assert.ErrorContains(t, err, message)
	}
	assert.Equal(t, files, readFiles(t, directory))
}

func TestJoinReplacesExpiredCertificate(t *testing.T) {
	cluster := pkitest.New(t)
	var directory string
	// The clock of a synctest bubble starts in the year 2000.
	synctest.Test(t, func(*testing.T) { directory = cluster.IssueDirectory(pki.RoleWorker, "w1") })
	_, err := obtainCredentials(t, "", directory)
	require.ErrorContains(t, err, "expired at 2000-")
	_, address := cluster.ServeScheduler("s1", http.NewServeMux())
	credentials, err := obtainCredentials(t, cluster.CreateToken(pki.RoleWorker, "w1", address), directory)
	require.NoError(t, err)
	assert.True(t, credentials.ExpiresAt().After(time.Now()))
}

func TestRunningNodeRejoinsAfterItsCertificateExpired(t *testing.T) {
	cluster := pkitest.New(t)
	_, address := cluster.ServeScheduler("s1", http.NewServeMux())
	token := cluster.CreateToken(pki.RoleWorker, "w1", address)
	var credentials *pki.Credentials
	synctest.Test(t, func(t *testing.T) {
		var err error
		credentials, err = obtainCredentials(t, token, cluster.IssueDirectory(pki.RoleWorker, "w1"))
		require.NoError(t, err)
	})
	require.True(t, credentials.IsExpired())
	require.NoError(t, credentials.Renew(t.Context()))
	assert.False(t, credentials.IsExpired())
}

func TestJoinRetriesPastUnavailableSchedulers(t *testing.T) {
	t.Parallel()
	cluster := pkitest.New(t)
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer paused.Close()
	scheduler, mux := cluster.Issue(pki.RoleScheduler, "s1"), http.NewServeMux()
	scheduler.MountIdentityService(mux, nil)
	var requestCount atomic.Int32
	starting := pkitest.Serve(t, scheduler.PublicServerTLS(), http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) == 1 {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		mux.ServeHTTP(writer, request)
	}))
	_, err = obtainCredentials(t, cluster.CreateToken(pki.RoleWorker, "w1", paused.Addr().String(), starting), "")
	require.NoError(t, err)
	assert.GreaterOrEqual(t, requestCount.Load(), int32(2))
}

func TestTokenIsSentOnlyToSchedulersOfItsCluster(t *testing.T) {
	cluster := pkitest.New(t)
	getChain := func(credentials *pki.Credentials) *tls.Certificate {
		chain, err := credentials.ServerTLS().GetCertificate(nil)
		require.NoError(t, err)
		return chain
	}
	ca := getChain(cluster.Issue(pki.RoleScheduler, "s1")).Certificate[1]
	for message, server := range map[string]*pki.Credentials{
		"expected a scheduler": cluster.Issue(pki.RoleWorker, "w2"), "another cluster": pkitest.New(t).Issue(pki.RoleScheduler, "s1"),
	} {
		// The CA certificate is public, so any server can append it to its chain.
		chain := *getChain(server)
		chain.Certificate = [][]byte{chain.Certificate[0], ca}
		address := pkitest.Serve(t, &tls.Config{Certificates: []tls.Certificate{chain}}, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			t.Errorf("%s received the token", server.Identity())
		}))
		_, err := obtainCredentials(t, cluster.CreateToken(pki.RoleWorker, "w1", address), "")
		assert.ErrorContains(t, err, message)
		assert.NotErrorIs(t, err, context.DeadlineExceeded, "the refusal must be immediate")
	}
}

func TestIdentityServiceRefusesInvalidRequests(t *testing.T) {
	cluster := pkitest.New(t)
	_, address := cluster.ServeScheduler("s1", http.NewServeMux())
	anonymous := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	client := chunkschedv1connect.NewIdentityServiceClient(httpserver.NewConnectClient(anonymous, address))
	for code, request := range map[connect.Code]*pb.JoinRequest{
		connect.CodeUnauthenticated:   {Token: pkitest.New(t, address).CreateToken(pki.RoleAdmin, "a")},
		connect.CodeInvalidArgument:   {Token: cluster.CreateToken(pki.RoleWorker, "w1", address), CertificateRequest: []byte("invalid")},
		connect.CodeResourceExhausted: {Token: strings.Repeat("a", 40<<10)},
	} {
		_, err := client.Join(t.Context(), request)
		assert.Equal(t, code, connect.CodeOf(err), err)
	}
	_, err := client.Renew(t.Context(), &pb.RenewRequest{})
	assert.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err))
	_, err = client.FindRevoked(t.Context(), &pb.FindRevokedRequest{})
	assert.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err))
}

func TestRenewalWithoutRestart(t *testing.T) {
	t.Parallel()
	cluster := pkitest.New(t)
	cluster.Authority.CertificateLifetime = time.Second
	scheduler, address := cluster.ServeScheduler("s1", http.NewServeMux())
	directory := t.TempDir()
	worker, err := obtainCredentials(t, cluster.CreateToken(pki.RoleWorker, "w1", address), directory)
	require.NoError(t, err)
	server, client, firstExpiry := scheduler.ServerTLS(), worker.ClientTLS(pki.RoleScheduler, "s1"), worker.ExpiresAt()
	_, err = runHandshake(server, client)
	require.NoError(t, err)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var renewals sync.WaitGroup
	renewals.Go(func() { worker.RunRenewal(ctx, slog.New(slog.DiscardHandler)) })
	require.Eventually(t, func() bool { return worker.ExpiresAt().After(firstExpiry) }, waitTimeout, 10*time.Millisecond)
	cancel()
	renewals.Wait()

	state, err := runHandshake(server, client)
	require.NoError(t, err)
	assert.Equal(t, worker.ExpiresAt(), state.PeerCertificates[0].NotAfter)
	stored, err := pki.Load(directory)
	require.NoError(t, err)
	assert.Equal(t, worker.ExpiresAt(), stored.ExpiresAt())
	assert.Equal(t, worker.Identity(), stored.Identity())
	registry := prometheus.NewRegistry()
	registry.MustRegister(worker.Collector())
	metrics, err := registry.Gather()
	require.NoError(t, err)
	assert.EqualValues(t, worker.ExpiresAt().Unix(), metrics[0].Metric[0].Gauge.GetValue())
}

func TestInit(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "cluster")
	schedulers := []pki.SchedulerSpec{{Name: "s1", Address: "127.0.0.1:7001", Hosts: []string{"s1.test"}}, {Name: "s2", Address: "s2.test:7002"}}
	_, err := pki.Init(directory, schedulers)
	require.NoError(t, err)
	authority, err := pki.LoadAuthority(directory)
	require.NoError(t, err)
	assert.Equal(t, []string{"127.0.0.1:7001", "s2.test:7002"}, authority.Schedulers())
	admin, err := pki.Load(filepath.Join(directory, pki.AdminName))
	require.NoError(t, err)
	assert.NoFileExists(t, filepath.Join(directory, pki.AdminName, "ca-key.pem"))
	assert.FileExists(t, filepath.Join(directory, pki.ClientFile))
	scheduler, err := pki.Load(filepath.Join(directory, "s1"))
	require.NoError(t, err)
	require.NoError(t, scheduler.Renew(t.Context()))
	_, err = runHandshake(scheduler.ServerTLS(pki.RoleAdmin), admin.ClientTLS(pki.RoleScheduler, "s1"))
	require.NoError(t, err)

	// A client such as curl verifies the host name, also after the renewal.
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM([]byte(readFiles(t, filepath.Join(directory, pki.AdminName))[pki.CAFile])))
	for host, valid := range map[string]bool{"127.0.0.1": true, "s1.test": true, "s2.test": false} {
		_, err := runHandshake(scheduler.PublicServerTLS(), &tls.Config{RootCAs: roots, ServerName: host})
		assert.Equal(t, valid, err == nil, "%s: %v", host, err)
	}

	_, err = pki.Init(directory, schedulers)
	assert.ErrorContains(t, err, "is not empty")
	for _, name := range []string{"admin", "S1", "../s3"} {
		_, err = pki.Init(t.TempDir(), append(schedulers[:2:2], pki.SchedulerSpec{Name: name, Address: "s3.test:7003"}))
		assert.ErrorContains(t, err, name)
	}
}
