package gateway

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newProxyConfig(t *testing.T, header string) Config {
	config := Config{ListenAddress: ":0", ClientHeader: header, TrustedProxies: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}}
	require.NoError(t, config.applyDefaults())
	return config
}

func TestOnlyATrustedProxyNamesTheClient(t *testing.T) {
	config := newProxyConfig(t, "")
	identify := func(peer string, lines ...string) any {
		return config.identifyClient(&http.Request{RemoteAddr: peer, Header: http.Header{"X-Forwarded-For": lines}})
	}
	const proxy, client = "10.0.0.1:5", "192.0.2.1:7"
	assert.Equal(t, identify(client), identify(proxy, "192.0.2.1"))
	assert.Equal(t, identify(client), identify("[::ffff:10.0.0.1]:5", "192.0.2.1:999"))
	assert.Equal(t, identify(client), identify(client, "198.51.100.1"), "the peer is no proxy")
	assert.Equal(t, identify(client), identify(proxy, "198.51.100.1, 192.0.2.1 ,10.0.0.2"), "the client has forged the first entry")
	assert.Equal(t, identify(client), identify(proxy, "198.51.100.1", "192.0.2.1", ""))
	assert.Equal(t, identify("[2001:db8::1]:1"), identify(proxy, "2001:db8::2"))
	assert.Equal(t, identify(proxy), identify(proxy, ""))
	assert.NotEqual(t, identify(proxy), identify(proxy, "10.0.0.2"))
	assert.Equal(t, identify(proxy, "customer-1"), identify("10.0.0.2:1", "customer-1"))
	assert.NotEqual(t, identify(proxy, "customer-1"), identify(proxy, "customer-2"))
}

func TestClientHeaderNeedsAProxyAndAValidName(t *testing.T) {
	assert.ErrorContains(t, (&Config{ListenAddress: ":0", ClientHeader: "X-Customer"}).applyDefaults(), "--trusted-proxy")
	config := newProxyConfig(t, "")
	config.ClientHeader = "X Customer"
	assert.ErrorContains(t, config.applyDefaults(), "invalid client header")
}

func TestAccessLogNamesTheClientAndTheResult(t *testing.T) {
	var log strings.Builder
	config := newProxyConfig(t, "x-customer")
	config.Logger = slog.New(slog.NewTextHandler(&log, nil))
	request := httptest.NewRequest(http.MethodGet, "/v1/datasets", nil)
	request.RemoteAddr = "10.0.0.1:5"
	request.Header.Set("X-Customer", `a "b"`)
	current := &exchange{server: &server{config: config}, request: request, status: http.StatusOK}
	current.logAccess("datasets", newProblem(codeRangeGap, ""), time.Now())
	assert.Contains(t, log.String(), `client="a \"b\"" method=GET uri=/v1/datasets endpoint=datasets status=404 code=range_gap sent_bytes=0`)
}
