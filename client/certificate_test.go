package client

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestUntrustedGatewayIsNotRetried(t *testing.T) {
	untrusted, trusted := httptest.NewTLSServer(serveRows("1")), httptest.NewServer(serveRows("1"))
	t.Cleanup(untrusted.Close)
	t.Cleanup(trusted.Close)
	client := newTestClient(t, Config{Gateways: []string{untrusted.URL, untrusted.URL}, RetryTimeout: 20 * time.Second, AttemptTimeout: time.Minute})
	_, _, err := client.ReadRows(t.Context(), testQuery)
	require.ErrorContains(t, err, "set gateway_ca")
	assert.NotErrorIs(t, err, ErrUnavailable)

	client = newTestClient(t, Config{Gateways: []string{untrusted.URL, trusted.URL}, AttemptTimeout: time.Minute})
	client.gatewayIndex.Store(0)
	_, _, err = client.ReadRows(t.Context(), testQuery)
	assert.NoError(t, err, "another gateway still answers")
}
