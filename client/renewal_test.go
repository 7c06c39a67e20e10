package client

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
)

func TestClientRenewsALifetimeBelowAnHourRepeatedly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := pkitest.New(t)
		cluster.Authority.CertificateLifetime = 10 * time.Minute
		client := newTestClient(t, Config{Schedulers: []string{"scheduler"}})
		// This role renews without a network.
		credentials := cluster.Issue(pki.RoleScheduler, "s1")
		client.config.credentials = credentials
		for range 3 {
			previousExpiry := credentials.ExpiresAt()
			time.Sleep(5 * time.Minute)
			client.renewCertificate(t.Context())
			assert.Equal(t, previousExpiry.Add(5*time.Minute), credentials.ExpiresAt())
		}
	})
}

func TestExpiryIsFinalOnlyIfEverySchedulerReportsIt(t *testing.T) {
	for _, refusingCount := range []int{2, 3} {
		client := newTestClient(t, Config{Schedulers: []string{"s1", "s2", "s3"}})
		client.lastAttemptAnswered.Store(true)
		client.schedulerIndex.Store(0)
		err := client.retryScheduler(t.Context(), func(_ []string, index int, _ time.Duration) error {
			if index < refusingCount {
				return connect.NewError(connect.CodeUnauthenticated, "expired")
			}
			return nil
		})
		if refusingCount == 2 {
			assert.NoError(t, err)
		} else {
			assert.Equal(t, &RefusalError{Code: connect.CodeUnauthenticated, Message: "expired"}, err)
		}
	}
}

func TestCredentialRefusalAfterAnUnknownOutcomeIsNotARefusalError(t *testing.T) {
	for code, message := range map[connect.Code]string{
		connect.CodeUnauthenticated: "expired", connect.CodePermissionDenied: "admin guest " + pki.ErrRevoked.Error(),
	} {
		client, attemptCount := newTestClient(t, Config{Schedulers: []string{"s1"}}), 0
		err := client.retryScheduler(t.Context(), func([]string, int, time.Duration) error {
			attemptCount++
			if attemptCount == 1 {
				return connect.NewError(connect.CodeInternal, "stream reset")
			}
			return connect.NewError(code, message)
		})
		assert.ErrorIs(t, err, ErrUnavailable)
		assert.NotErrorAs(t, err, new(*RefusalError))
		assert.ErrorContains(t, err, message)
	}
}

func TestExpiryIsReportedWhileASchedulerIsUnavailable(t *testing.T) {
	client := newTestClient(t, Config{Schedulers: []string{"s1", "s2"}, RetryTimeout: time.Nanosecond})
	client.lastAttemptAnswered.Store(true)
	client.schedulerIndex.Store(0)
	err := client.retryScheduler(t.Context(), func(_ []string, index int, _ time.Duration) error {
		if index == 0 {
			return connect.NewError(connect.CodeUnauthenticated, "expired")
		}
		return connect.NewError(connect.CodeUnavailable, "connection refused")
	})
	assert.ErrorContains(t, err, "expired")
}

func TestClientRenewsDuringATransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := pkitest.New(t)
		cluster.Authority.CertificateLifetime = 10 * time.Minute
		client := newTestClient(t, Config{Schedulers: []string{"scheduler"}})
		// This role renews without a network.
		client.config.credentials = cluster.Issue(pki.RoleScheduler, "s1")
		client.originHTTP.Transport = &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }}
		firstExpiry := client.config.credentials.ExpiresAt()
		assert.NoError(t, client.retryOrigin(t.Context(), "https://origin", func(_ context.Context, _ func()) error {
			time.Sleep(time.Hour)
			return nil
		}))
		assert.Greater(t, client.config.credentials.ExpiresAt().Sub(firstExpiry), 55*time.Minute)
	})
}

func TestTransferOutlastsTheCertificateThatBeganIt(t *testing.T) {
	t.Parallel()
	const lifetime = 9 * time.Second
	mux := http.NewServeMux()
	schedulerServer := httptest.NewUnstartedServer(mux)
	schedulerAddress := schedulerServer.Listener.Addr().String()
	cluster := pkitest.New(t, schedulerAddress)
	scheduler := cluster.Issue(pki.RoleScheduler, "s1")
	scheduler.MountIdentityService(mux, nil)
	schedulerServer.Listener = tls.NewListener(schedulerServer.Listener, scheduler.PublicServerTLS())
	schedulerServer.Start()
	t.Cleanup(schedulerServer.Close)
	server := cluster.Issue(pki.RoleOrigin, "origin")
	target := "https://" + pkitest.Serve(t, server.ServerTLS(), server.Require(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			time.Sleep(lifetime + 2*time.Second)
			assert.NoError(t, context.Cause(request.Context()))
		}
	})))
	cluster.Authority.CertificateLifetime = lifetime
	client := newTestClient(t, Config{Schedulers: []string{schedulerAddress}})
	client.config.credentials = cluster.Issue(pki.RoleAdmin, "admin")
	client.originHTTP = origin.NewHTTPClient(client.config.credentials)
	assert.NoError(t, client.retryOrigin(t.Context(), target, func(ctx context.Context, _ func()) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodPut, target, nil)
		require.NoError(t, err)
		response, err := client.originHTTP.Do(request)
		require.NoError(t, err)
		return response.Body.Close()
	}))
}
