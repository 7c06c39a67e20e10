package origin_test

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
)

func TestClientReachesClusterOriginThroughProxy(t *testing.T) {
	cluster := pkitest.New(t)
	serveObject := func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "0123") }
	address := pkitest.Serve(t, cluster.Issue(pki.RoleOrigin, "origin").ServerTLS(pki.RoleWorker), http.HandlerFunc(serveObject))
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Proxy-Authorization") != "Basic YTpi" {
			writer.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		assert.Equal(t, address, request.RequestURI)
		server, dialErr := net.Dial("tcp", address)
		client, _, hijackErr := http.NewResponseController(writer).Hijack()
		if !assert.NoError(t, dialErr) || !assert.NoError(t, hijackErr) {
			return
		}
		defer client.Close()
		_, _ = io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(server, client); server.Close() }()
		_, _ = io.Copy(client, server)
	}))
	defer proxy.Close()
	readAs := func(user *url.Userinfo) ([]byte, error) {
		proxyURL := &url.URL{Scheme: "http", User: user, Host: proxy.Listener.Addr().String()}
		client := &origin.Client{HTTP: origin.NewProxiedHTTPClient(cluster.Issue(pki.RoleWorker, "w1"), proxyURL)}
		defer client.HTTP.CloseIdleConnections()
		return readRange(t, client, "https://"+address+"/object", newRange(0, 4, 4))
	}
	received, err := readAs(url.UserPassword("a", "b"))
	require.NoError(t, err)
	assert.Equal(t, "0123", string(received))
	_, err = readAs(nil)
	assert.ErrorContains(t, err, "407")
}
