package pki_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
)

const waitTimeout = 2 * time.Minute

// runHandshake connects in memory. It returns the server's view and the errors of both sides.
func runHandshake(serverConfig, clientConfig *tls.Config) (tls.ConnectionState, error) {
	// A pipe has no buffer, so a relay lets one side send an alert while the other writes.
	serverEnd, serverRelay := net.Pipe()
	clientEnd, clientRelay := net.Pipe()
	go func() { _, _ = io.Copy(serverRelay, clientRelay); serverRelay.Close() }()
	go func() { _, _ = io.Copy(clientRelay, serverRelay); clientRelay.Close() }()
	clientErr := make(chan error)
	go func() {
		// Reading stores the session ticket.
		_, err := io.ReadAll(tls.Client(clientEnd, clientConfig))
		clientEnd.Close()
		clientErr <- err
	}()
	server := tls.Server(serverEnd, serverConfig)
	serverErr := server.Handshake()
	serverEnd.Close()
	return server.ConnectionState(), errors.Join(serverErr, <-clientErr)
}

func TestHandshakeChecksRoleNameAndCluster(t *testing.T) {
	cluster, other := pkitest.New(t), pkitest.New(t)
	worker, gateway := cluster.Issue(pki.RoleWorker, "w1"), cluster.Issue(pki.RoleGateway, "g1")
	server := worker.ServerTLS(pki.RoleGateway)
	state, err := runHandshake(server, gateway.ClientTLS(pki.RoleWorker, "w1"))
	require.NoError(t, err)
	identity, err := worker.Authorize(&state)
	require.NoError(t, err)
	assert.Equal(t, gateway.Identity(), identity)

	foreignClient := other.Issue(pki.RoleGateway, "g1").ClientTLS(pki.RoleWorker, "")
	foreignClient.VerifyConnection = nil
	oldProtocol := gateway.ClientTLS(pki.RoleWorker, "")
	oldProtocol.MinVersion, oldProtocol.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	for message, client := range map[string]*tls.Config{
		`expected "w2"`:                gateway.ClientTLS(pki.RoleWorker, "w2"),
		"required role scheduler":      gateway.ClientTLS(pki.RoleScheduler, ""),
		"required role gateway":        cluster.Issue(pki.RolePublisher, "p").ClientTLS(pki.RoleWorker, ""),
		"belongs to another cluster":   other.Issue(pki.RoleGateway, "g1").ClientTLS(pki.RoleWorker, ""),
		"signed by unknown authority":  foreignClient,
		"didn't provide a certificate": {InsecureSkipVerify: true},
		"unsupported versions":         oldProtocol,
	} {
		_, err := runHandshake(server, client)
		assert.ErrorContains(t, err, message)
	}
}

func TestResumedSessionIsChecked(t *testing.T) {
	for message, alter := range map[string]func(worker, gateway *pki.Credentials, server, client *tls.Config){
		`gateway "g1" is revoked`: func(worker, _ *pki.Credentials, _, _ *tls.Config) { worker.SetRevokedNames([]string{"g1"}) },
		`worker "w1" is revoked`:  func(_, gateway *pki.Credentials, _, _ *tls.Config) { gateway.SetRevokedNames([]string{"w1"}) },
		`expected "w2"`: func(_, gateway *pki.Credentials, _, client *tls.Config) {
			client.VerifyConnection = gateway.ClientTLS(pki.RoleWorker, "w2").VerifyConnection
		},
		"required role admin": func(worker, _ *pki.Credentials, server, _ *tls.Config) {
			server.VerifyConnection = worker.ServerTLS(pki.RoleAdmin).VerifyConnection
		},
	} {
		cluster := pkitest.New(t)
		worker, gateway := cluster.Issue(pki.RoleWorker, "w1"), cluster.Issue(pki.RoleGateway, "g1")
		server := worker.ServerTLS(pki.RoleGateway)
		for _, expectResumed := range []bool{false, true} {
			state, err := runHandshake(server, gateway.ClientTLS(pki.RoleWorker, "w1"))
			require.NoError(t, err)
			require.Equal(t, expectResumed, state.DidResume)
		}
		client := gateway.ClientTLS(pki.RoleWorker, "w1")
		alter(worker, gateway, server, client)
		state, err := runHandshake(server, client)
		assert.ErrorContains(t, err, message)
		assert.True(t, state.DidResume)
	}
}

func TestCertificateToleratesClockSkewAndExpires(t *testing.T) {
	const day = 24 * time.Hour
	synctest.Test(t, func(t *testing.T) {
		cluster := pkitest.New(t)
		worker, gateway := cluster.Issue(pki.RoleWorker, "w1"), cluster.Issue(pki.RoleGateway, "g1")
		for offset, valid := range map[time.Duration]bool{-3 * day: false, -2 * day: true, 92 * day: true, 93 * day: false} {
			server := worker.ServerTLS()
			server.Time = func() time.Time { return time.Now().Add(offset) }
			_, err := runHandshake(server, gateway.ClientTLS(pki.RoleWorker, "w1"))
			assert.Equal(t, valid, err == nil, "offset %s: %v", offset, err)
		}
		time.Sleep(29 * day)
		assert.False(t, worker.IsRenewalDue())
		time.Sleep(62 * day)
		assert.True(t, worker.IsRenewalDue())
		server, client := worker.ServerTLS(), cluster.Issue(pki.RoleGateway, "g2").ClientTLS(pki.RoleWorker, "w1")
		_, err := runHandshake(server, client)
		require.NoError(t, err)
		time.Sleep(2 * day)
		_, err = runHandshake(server, client)
		assert.ErrorContains(t, err, "expired", "a cached session must not outlive the certificate")
	})
}

func getResponse(t *testing.T, client *http.Client, address string) string {
	response, err := client.Get("https://" + address)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return fmt.Sprintf("%d %s", response.StatusCode, body)
}

func TestRequire(t *testing.T) {
	cluster := pkitest.New(t)
	scheduler := cluster.Issue(pki.RoleScheduler, "s1")
	address := pkitest.Serve(t, scheduler.PublicServerTLS(), scheduler.Require(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		identity, _ := pki.GetIdentity(request.Context())
		fmt.Fprint(writer, identity, identity.Datasets)
	}), pki.RolePublisher))
	publisher := pkitest.NewHTTPClient(t, cluster.Issue(pki.RolePublisher, "p1"), pki.RoleScheduler, "s1")
	worker := pkitest.NewHTTPClient(t, cluster.Issue(pki.RoleWorker, "w1"), pki.RoleScheduler, "s1")
	anonymous := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}

	assert.Equal(t, `200 publisher "p1" [*]`, getResponse(t, publisher, address))
	assert.Contains(t, getResponse(t, worker, address), `403 worker "w1" does not have the required role publisher`)
	assert.Contains(t, getResponse(t, anonymous, address), "401 a client certificate")
	scheduler.SetRevokedNames([]string{"p1"})
	assert.Contains(t, getResponse(t, publisher, address), `403 publisher "p1" is revoked`)
}

func TestRevocationAbortsRequestsInProgress(t *testing.T) {
	for _, useHTTP2 := range []bool{false, true} {
		cluster := pkitest.New(t)
		worker := cluster.Issue(pki.RoleWorker, "w1")
		finished := make(chan string, 2)
		// The handler ignores its context, and blocks because the client does not read.
		address := pkitest.Serve(t, worker.ServerTLS(), worker.Require(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			for err := error(nil); err == nil; {
				_, err = writer.Write(make([]byte, 64<<10))
			}
			identity, _ := pki.GetIdentity(request.Context())
			finished <- identity.Name
		})))
		bodies := map[string]io.Reader{}
		for _, name := range []string{"g1", "g2"} {
			transport := &http.Transport{TLSClientConfig: cluster.Issue(pki.RoleGateway, name).ClientTLS(pki.RoleWorker, "w1"), ForceAttemptHTTP2: useHTTP2}
			response, err := (&http.Client{Transport: transport}).Get("https://" + address)
			require.NoError(t, err)
			defer response.Body.Close()
			bodies[name] = response.Body
		}
		worker.SetRevokedNames([]string{"g1"})
		select {
		case name := <-finished:
			assert.Equal(t, "g1", name)
		case <-time.After(waitTimeout):
			t.Fatal("the handler of the revoked client did not return")
		}
		_, err := io.Copy(io.Discard, bodies["g1"])
		assert.Error(t, err)
		_, err = io.CopyN(io.Discard, bodies["g2"], 32<<20)
		assert.NoError(t, err)
	}
}

func TestOnlyQueriesUseTheClassicalKeyExchange(t *testing.T) {
	cluster := pkitest.New(t)
	server, gateway := cluster.Issue(pki.RoleWorker, "w1").ServerTLS(), cluster.Issue(pki.RoleGateway, "g1")
	for expected, client := range map[tls.CurveID]*tls.Config{
		tls.CurveP256: gateway.QueryTLS("w1"), tls.X25519MLKEM768: gateway.ClientTLS(pki.RoleWorker, "w1"),
	} {
		state, err := runHandshake(server, client)
		require.NoError(t, err)
		assert.Equal(t, expected, state.CurveID)
	}
}

func BenchmarkHandshake(b *testing.B) {
	cluster := pkitest.New(b)
	worker, gateway := cluster.Issue(pki.RoleWorker, "w1"), cluster.Issue(pki.RoleGateway, "g1")
	for _, resume := range []bool{false, true} {
		b.Run(fmt.Sprintf("resume=%t", resume), func(b *testing.B) {
			server := worker.ServerTLS()
			server.SessionTicketsDisabled = !resume
			for b.Loop() {
				_, err := runHandshake(server, gateway.QueryTLS("w1"))
				require.NoError(b, err)
			}
		})
	}
}

func BenchmarkRequire(b *testing.B) {
	cluster := pkitest.New(b)
	worker := cluster.Issue(pki.RoleWorker, "w1")
	state, err := runHandshake(worker.ServerTLS(), cluster.Issue(pki.RoleGateway, "g1").ClientTLS(pki.RoleWorker, "w1"))
	require.NoError(b, err)
	handler := worker.Require(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), pki.RoleGateway)
	request := &http.Request{TLS: &state}
	b.ReportAllocs()
	for b.Loop() {
		handler.ServeHTTP(nil, request)
	}
}
