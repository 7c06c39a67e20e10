package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// serveClock returns the address of a server whose clock is offset ahead of the local one.
func serveClock(t *testing.T, credentials *Credentials, offset time.Duration) string {
	endpoint := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Date", time.Now().Add(offset).UTC().Format(http.TimeFormat))
		credentials.clock.writeMedian(writer.Header())
	}))
	endpoint.Listener = tls.NewListener(endpoint.Listener, credentials.PublicServerTLS())
	endpoint.Start()
	t.Cleanup(endpoint.Close)
	return endpoint.Listener.Addr().String()
}

// newSchedulerWithPeers has sampled its own clock, and that of one peer for each offset.
func newSchedulerWithPeers(t *testing.T, authority *Authority, offsets ...time.Duration) *Credentials {
	server := issueCredentials(t, authority, schedulerIdentity)
	addresses := []string{serveClock(t, server, 0)}
	for index, offset := range offsets {
		peer := issueCredentials(t, authority, Identity{Role: RoleScheduler, Name: fmt.Sprint("peer", index)})
		peer.installShiftedCertificate(t, authority, offset)
		addresses = append(addresses, serveClock(t, peer, offset))
	}
	server.sampleClocks(t.Context(), addresses)
	require.Len(t, server.clock.samples, len(offsets))
	return server
}

func getStatusCode(server, client *Credentials) int {
	return serveRequest(server, client, func(http.ResponseWriter, *http.Request) {}).Code
}

func TestSchedulerWithASlowClockRefusesExpiredCredentials(t *testing.T) {
	for _, offset := range []time.Duration{2 * time.Hour, 10 * day} {
		authority := newTestAuthority(t, time.Hour)
		server := newSchedulerWithPeers(t, authority, offset, offset)
		admin := issueCredentials(t, authority, adminIdentity)
		assert.Equal(t, http.StatusUnauthorized, getStatusCode(server, admin), "the expired credentials are accepted")
		admin.installShiftedCertificate(t, authority, offset)
		assert.Equal(t, http.StatusOK, getStatusCode(server, admin))

		// This scheduler announces no median, so the token starts by the slow clock.
		authority.schedulers = []string{serveClock(t, newSchedulerWithPeers(t, authority), 0)}
		token, err := authority.CreateToken(workerIdentity, time.Hour)
		require.NoError(t, err)
		_, err = identityService{credentials: server}.Join(t.Context(), &pb.JoinRequest{Token: token})
		assert.ErrorContains(t, err, "expired at")
	}
}

func TestHandshakeUsesTheMedianClock(t *testing.T) {
	authority := newTestAuthority(t, time.Hour)
	address := serveClock(t, newSchedulerWithPeers(t, authority, 10*day, 10*day), 0)
	worker := issueCredentials(t, authority, workerIdentity)
	sendRequest := func() error {
		transport := &http.Transport{TLSClientConfig: worker.ClientTLS(RoleScheduler, ""), DisableKeepAlives: true}
		response, err := transport.RoundTrip(httptest.NewRequest(http.MethodHead, "https://"+address, nil))
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	require.Error(t, sendRequest(), "the expired certificate is accepted")
	worker.installShiftedCertificate(t, authority, 10*day)
	assert.NoError(t, sendRequest())
}

func TestOneWrongClockChangesNoLifetime(t *testing.T) {
	for name, offsets := range map[string][]time.Duration{
		"fast local clock": {-day, -day}, "fast peer": {10 * day, 0}, "slow peer": {-10 * day, 0},
		"only a fast peer": {10 * day}, "only a slow peer": {-10 * day},
	} {
		authority := newTestAuthority(t, time.Hour)
		server, admin := newSchedulerWithPeers(t, authority, offsets...), issueCredentials(t, authority, adminIdentity)
		if name == "fast local clock" {
			admin.installShiftedCertificate(t, authority, -day)
		}
		assert.Equal(t, http.StatusOK, serveRequest(server, admin, func(_ http.ResponseWriter, request *http.Request) {
			time.Sleep(20 * time.Millisecond)
			assert.NoError(t, request.Context().Err(), name)
		}).Code, name)
		admin.installShiftedCertificate(t, authority, -2*time.Hour)
		assert.Equal(t, http.StatusUnauthorized, getStatusCode(server, admin), name)
	}
}

func TestOnlySchedulersOfTheClusterSupplyOneClockEach(t *testing.T) {
	authority := newTestAuthority(t, 0)
	server := issueCredentials(t, authority, schedulerIdentity)
	peer := issueCredentials(t, authority, Identity{Role: RoleScheduler, Name: "s2"})
	foreignScheduler := issueCredentials(t, newTestAuthority(t, 0), Identity{Role: RoleScheduler, Name: "s3"})
	var addresses []string
	for _, credentials := range []*Credentials{peer, peer, foreignScheduler, issueCredentials(t, authority, workerIdentity)} {
		addresses = append(addresses, serveClock(t, credentials, day))
	}
	server.sampleClocks(t.Context(), addresses)
	assert.WithinDuration(t, time.Now(), server.clock.getTime(), time.Minute)
}

func TestSlowClockWithoutAMajorityRefusesExpiredCredentials(t *testing.T) {
	authority := newTestAuthority(t, time.Hour)
	server, admin := newSchedulerWithPeers(t, authority, 2*time.Hour), issueCredentials(t, authority, adminIdentity)
	assert.Equal(t, http.StatusUnauthorized, getStatusCode(server, admin), "the expired credentials are accepted")
}

func TestCertificatesAreIssuedByTheMedianClock(t *testing.T) {
	for _, offset := range []time.Duration{-20 * time.Hour, 20 * time.Hour} {
		authority := newTestAuthority(t, time.Hour)
		server, admin := newSchedulerWithPeers(t, authority, offset, offset), issueCredentials(t, authority, adminIdentity)
		admin.installShiftedCertificate(t, authority, offset)
		checkIssueTime := func(response interface{ GetCertificate() []byte }, err error) {
			require.NoError(t, err)
			leaf, err := x509.ParseCertificate(response.GetCertificate())
			require.NoError(t, err)
			issuedAt, _ := getLifetime(leaf)
			assert.WithinDuration(t, time.Now().Add(offset), issuedAt, time.Minute)
		}
		_, certificateRequest, err := createCertificateRequest()
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, serveRequest(server, admin, func(_ http.ResponseWriter, request *http.Request) {
			checkIssueTime(identityService{credentials: server}.Renew(request.Context(), &pb.RenewRequest{CertificateRequest: certificateRequest}))
		}).Code)
		token, err := authority.CreateToken(workerIdentity, 0, serveClock(t, server, 0))
		require.NoError(t, err)
		checkIssueTime(identityService{credentials: server}.Join(t.Context(), &pb.JoinRequest{Token: token, CertificateRequest: certificateRequest}))
	}
}

// joinWithTokenOfSlowClock creates a token on a machine whose clock is two hours behind the schedulers, and joins with it.
func joinWithTokenOfSlowClock(t *testing.T, lifetime time.Duration) error {
	authority := newTestAuthority(t, 0)
	server := newSchedulerWithPeers(t, authority, 2*time.Hour, 2*time.Hour)
	peer := issueCredentials(t, authority, Identity{Role: RoleScheduler, Name: "peer0"})
	token, err := authority.CreateToken(workerIdentity, lifetime, serveClock(t, server, 2*time.Hour), serveClock(t, peer, 2*time.Hour))
	require.NoError(t, err)
	_, certificateRequest, err := createCertificateRequest()
	require.NoError(t, err)
	_, err = identityService{credentials: server}.Join(t.Context(), &pb.JoinRequest{Token: token, CertificateRequest: certificateRequest})
	return err
}

func TestTokenThatOutlastsTheClockErrorIsAccepted(t *testing.T) {
	assert.NoError(t, joinWithTokenOfSlowClock(t, 3*time.Hour))
}

func TestTokenCreatedWithASlowClockLastsItsLifetime(t *testing.T) {
	assert.NoError(t, joinWithTokenOfSlowClock(t, time.Hour))
}
