package pki

import (
	"context"
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

const day = 24 * time.Hour

var (
	workerIdentity    = Identity{Role: RoleWorker, Name: "w1", Operator: "alice"}
	schedulerIdentity = Identity{Role: RoleScheduler, Name: "s1"}
	adminIdentity     = Identity{Role: RoleAdmin, Name: "guest"}
)

func newTestAuthority(t *testing.T, lifetime time.Duration) *Authority {
	authority, err := NewAuthority(nil)
	require.NoError(t, err)
	authority.CertificateLifetime = lifetime
	return authority
}

func issueCredentials(t *testing.T, authority *Authority, identity Identity) *Credentials {
	credentials, err := authority.Issue(identity)
	require.NoError(t, err)
	return credentials
}

// shiftValidity returns the certificate that a clock with the offset would have issued.
func shiftValidity(t *testing.T, authority *Authority, encoded []byte, offset time.Duration) *x509.Certificate {
	leaf, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	leaf.NotBefore, leaf.NotAfter = leaf.NotBefore.Add(offset), leaf.NotAfter.Add(offset)
	leaf, err = signCertificate(leaf, authority.certificate, leaf.PublicKey.(*ecdsa.PublicKey), authority.key)
	require.NoError(t, err)
	return leaf
}

func (c *Credentials) installShiftedCertificate(t *testing.T, authority *Authority, offset time.Duration) {
	current := c.certificate.Load()
	c.installKeyPair(&tls.Certificate{Leaf: shiftValidity(t, authority, current.Leaf.Raw, offset), PrivateKey: current.PrivateKey})
}

func (c *Credentials) verifyOwnCertificate() error {
	_, err := c.certificate.Load().Leaf.Verify(x509.VerifyOptions{Roots: c.roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	return err
}

// skewedService answers its first call with a clock that has the offset.
type skewedService struct {
	identityService
	t      *testing.T
	offset atomic.Int64
}

func (s *skewedService) Join(ctx context.Context, request *pb.JoinRequest) (*pb.JoinResponse, error) {
	offset := time.Duration(s.offset.Swap(0))
	if token, _ := ParseToken(request.Token); !token.ExpiresAt.IsZero() && time.Until(token.ExpiresAt) < offset {
		return nil, connect.NewError(connect.CodeUnauthenticated, "the join token has expired")
	}
	response, err := s.identityService.Join(ctx, request)
	if err == nil {
		response.Certificate = shiftValidity(s.t, s.credentials.authority, response.Certificate, offset).Raw
	}
	return response, err
}

func (s *skewedService) Renew(ctx context.Context, request *pb.RenewRequest) (*pb.RenewResponse, error) {
	response, err := s.identityService.Renew(ctx, request)
	if err == nil {
		response.Certificate = shiftValidity(s.t, s.credentials.authority, response.Certificate, time.Duration(s.offset.Swap(0))).Raw
	}
	return response, err
}

// serveSkewedSchedulers gives authority three schedulers. The one that is called first has the offset.
func serveSkewedSchedulers(t *testing.T, authority *Authority, offset time.Duration) {
	scheduler, server, procedures, mux := issueCredentials(t, authority, schedulerIdentity), connect.NewServer(), http.NewServeMux(), http.NewServeMux()
	service := &skewedService{identityService: identityService{credentials: scheduler}, t: t}
	service.offset.Store(int64(offset))
	chunkschedv1connect.RegisterIdentityServiceHandler(server, service)
	connecthttp.Mount(procedures, server)
	mux.Handle(chunkschedv1connect.IdentityServiceJoinProcedure, procedures)
	mux.Handle(chunkschedv1connect.IdentityServiceRenewProcedure, scheduler.Require(procedures))
	for range 3 {
		endpoint := httptest.NewUnstartedServer(mux)
		endpoint.Listener = tls.NewListener(endpoint.Listener, scheduler.PublicServerTLS())
		endpoint.Start()
		t.Cleanup(endpoint.Close)
		authority.schedulers = append(authority.schedulers, endpoint.Listener.Addr().String())
	}
}

func joinWorker(t *testing.T, authority *Authority, tokenLifetime time.Duration) *Credentials {
	token, err := authority.CreateToken(workerIdentity, tokenLifetime)
	require.NoError(t, err)
	worker, err := Obtain(t.Context(), JoinConfig{Token: token})
	require.NoError(t, err)
	return worker
}

func TestJoinSkipsASchedulerWithAWrongClock(t *testing.T) {
	for name, test := range map[string]struct{ offset, tokenLifetime time.Duration }{
		"ahead": {10 * day, 0}, "behind": {-100 * day, 0}, "past the expiry of the token": {day, time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			authority := newTestAuthority(t, 0)
			serveSkewedSchedulers(t, authority, test.offset)
			assert.NoError(t, joinWorker(t, authority, test.tokenLifetime).verifyOwnCertificate())
		})
	}
}

func TestRenewalSkipsASchedulerWithAWrongClock(t *testing.T) {
	for _, offset := range []time.Duration{10 * day, -2 * time.Hour, -10 * day} {
		authority := newTestAuthority(t, time.Hour)
		serveSkewedSchedulers(t, authority, offset)
		admin := issueCredentials(t, authority, adminIdentity)
		firstExpiry := admin.ExpiresAt()
		require.NoError(t, admin.Renew(t.Context()))
		assert.WithinDuration(t, firstExpiry, admin.ExpiresAt(), time.Hour, "offset %s", offset)
	}
}

func TestNodeRejoinsIfItsCertificateIsNotYetValid(t *testing.T) {
	authority := newTestAuthority(t, 0)
	serveSkewedSchedulers(t, authority, 0)
	worker := joinWorker(t, authority, 0)
	worker.installShiftedCertificate(t, authority, 10*day)
	assert.True(t, worker.IsRenewalDue())
	require.NoError(t, worker.Renew(t.Context()))
	assert.NoError(t, worker.verifyOwnCertificate())
}

func TestRunningSchedulerReplacesItsCertificateAfterAClockStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := newTestAuthority(t, 0)
		scheduler := issueCredentials(t, authority, schedulerIdentity)
		var renewals sync.WaitGroup
		t.Cleanup(renewals.Wait)
		renewals.Go(func() { scheduler.RunRenewal(t.Context(), slog.New(slog.DiscardHandler)) })
		for _, offset := range []time.Duration{40 * day, -100 * day} {
			synctest.Wait()
			scheduler.installShiftedCertificate(t, authority, offset)
			time.Sleep(10 * time.Second)
			assert.NoError(t, scheduler.verifyOwnCertificate(), "offset %s", offset)
		}
	})
}

// serveRequest passes one request of client to handler, behind Require.
func serveRequest(server, client *Credentials, handler http.HandlerFunc) *httptest.ResponseRecorder {
	recorder, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil)
	request.TLS = &tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{client.certificate.Load().Leaf}}}
	server.Require(handler).ServeHTTP(recorder, request)
	return recorder
}

func TestClientCredentialsEndWithTheirLifetime(t *testing.T) {
	for _, identity := range []Identity{adminIdentity, {Role: RolePublisher, Name: "etl", Datasets: []string{AllDatasets}}} {
		synctest.Test(t, func(t *testing.T) {
			authority, issuedAt := newTestAuthority(t, time.Hour), time.Now()
			server, client := issueCredentials(t, authority, schedulerIdentity), issueCredentials(t, authority, identity)
			answerAtOnce := func(http.ResponseWriter, *http.Request) {}
			assert.Empty(t, serveRequest(server, client, answerAtOnce).Header().Get("Connection"))
			time.Sleep(59 * time.Minute)
			response := serveRequest(server, client, answerAtOnce)
			assert.Equal(t, http.StatusOK, response.Code)
			assert.Equal(t, "close", response.Header().Get("Connection"), "a renewed certificate needs a new connection")

			serveRequest(server, client, func(_ http.ResponseWriter, request *http.Request) {
				ctx, cancel := context.WithTimeout(request.Context(), time.Hour)
				defer cancel()
				<-ctx.Done()
			})
			assert.WithinDuration(t, issuedAt.Add(time.Hour), time.Now(), time.Second, "an open call must end with the lifetime")
			time.Sleep(time.Second)
			response = serveRequest(server, client, answerAtOnce)
			assert.Equal(t, http.StatusUnauthorized, response.Code)
			assert.Regexp(t, "expired at .* token create", response.Body.String())
		})
	}
}

func TestClientWithASlowClockRenewsBeforeItsExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := newTestAuthority(t, time.Hour)
		admin := issueCredentials(t, authority, adminIdentity)
		admin.installShiftedCertificate(t, authority, time.Hour)
		time.Sleep(59 * time.Minute)
		assert.True(t, admin.IsRenewalDue(), "no renewal is due 1 minute before the expiry")
	})
}

func TestUploadOfARenewedClientOutlastsItsFirstCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := newTestAuthority(t, time.Hour)
		server := issueCredentials(t, authority, schedulerIdentity)
		serveRequest(server, issueCredentials(t, authority, adminIdentity), func(_ http.ResponseWriter, upload *http.Request) {
			time.Sleep(40 * time.Minute)
			serveRequest(server, issueCredentials(t, authority, adminIdentity), func(http.ResponseWriter, *http.Request) {})
			time.Sleep(40 * time.Minute)
			assert.NoError(t, upload.Context().Err(), "the upload was aborted")
			serveRequest(server, issueCredentials(t, authority, Identity{Role: RoleAdmin, Name: "other"}), func(http.ResponseWriter, *http.Request) {})
			time.Sleep(21 * time.Minute)
			assert.Error(t, upload.Context().Err(), "the upload must end with the client's last certificate")
		})
	})
}
