package origin_test

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
)

func formatS3Error(code, message string) string {
	return "<Error><Code>" + code + "</Code><Message>" + message + "</Message><SignatureProvided>confidential</SignatureProvided></Error>"
}

func TestOpenRangeClassifiesResponses(t *testing.T) {
	type headers = map[string]string
	for name, testCase := range map[string]struct {
		status     int
		headers    headers
		body       string
		kind       origin.Kind
		message    string
		retryAfter time.Duration
	}{
		"missing":         {status: 404, kind: origin.KindObject, message: "404"},
		"forbidden":       {status: 403, body: formatS3Error("AccessDenied", "Access Denied"), kind: origin.KindAccess, message: "AccessDenied"},
		"expired":         {status: 403, body: formatS3Error("AccessDenied", "Request has expired"), kind: origin.KindExpired, message: "expired"},
		"signer is ahead": {status: 403, body: formatS3Error("AccessDenied", "Request is not valid yet"), kind: origin.KindExpired, message: "not valid yet"},
		"expired session": {status: 400, body: formatS3Error("ExpiredToken", ""), kind: origin.KindExpired, message: "ExpiredToken"},
		"stale session":   {status: 400, body: formatS3Error("TokenRefreshRequired", ""), kind: origin.KindExpired, message: "TokenRefreshRequired"},
		"throttled":       {status: 503, headers: headers{"Retry-After": "7"}, body: formatS3Error("SlowDown", ""), message: "SlowDown", retryAfter: 7 * time.Second},
		"throttled until a date": {
			status: 429, headers: headers{"Date": "Mon, 01 Jan 2001 00:00:00 GMT", "Retry-After": "Mon, 01 Jan 2001 00:00:09 GMT"},
			message: "429", retryAfter: 9 * time.Second,
		},
		"throttled for days": {status: 503, headers: headers{"Retry-After": "999999"}, message: "503", retryAfter: 5 * time.Minute},
		"redirect":           {status: 302, headers: headers{"Location": "/other"}, kind: origin.KindAccess, message: "redirects are not followed"},
		"range ignored":      {status: 200, body: "0123456789", kind: origin.KindAccess, message: "ignores the Range header"},
		"unsatisfiable":      {status: 416, kind: origin.KindObject, message: "shorter"},
		"other size":         {status: 206, headers: headers{"Content-Range": "bytes 2-5/11"}, body: "2345", kind: origin.KindObject, message: "has 11 bytes"},
		"other range":        {status: 206, headers: headers{"Content-Range": "bytes 0-3/10"}, body: "0123", kind: origin.KindAccess, message: "at offset 2"},
		"no Content-Range":   {status: 206, body: "2345", kind: origin.KindAccess, message: "invalid Content-Range"},
		"short body":         {status: 206, headers: headers{"Content-Range": "bytes 2-5/10", "Transfer-Encoding": "chunked"}, body: "23", message: "2 bytes before"},
		"long body":          {status: 206, headers: headers{"Content-Range": "bytes 2-5/10", "Transfer-Encoding": "chunked"}, body: "234567", kind: origin.KindAccess, message: "longer"},
		"broken connection":  {status: 206, headers: headers{"Content-Range": "bytes 2-5/10", "Content-Length": "4"}, body: "23", message: "unexpected EOF"},
	} {
		t.Run(name, func(t *testing.T) {
			var requestCount atomic.Int32
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				requestCount.Add(1)
				assert.Equal(t, "bytes=2-5", request.Header.Get("Range"))
				assert.Equal(t, "chunksched-worker/w1", request.UserAgent())
				for key, value := range testCase.headers {
					writer.Header().Set(key, value)
				}
				writer.WriteHeader(testCase.status)
				_, _ = io.WriteString(writer, testCase.body)
			}))
			defer server.Close()
			received, err := readRange(t, origin.NewClient(nil, "chunksched-worker/w1"), server.URL+"/object?X-Amz-Signature=confidential", newRange(2, 4, 10))
			require.ErrorContains(t, err, testCase.message)
			assert.Equal(t, testCase.kind, origin.GetKind(err))
			assert.NotContains(t, err.Error(), "confidential")
			assert.LessOrEqual(t, len(received), 4)
			assert.EqualValues(t, 1, requestCount.Load())
			if testCase.status >= 300 {
				var originErr *origin.Error
				require.ErrorAs(t, err, &originErr)
				assert.True(t, originErr.Rejected)
				assert.Equal(t, testCase.retryAfter, originErr.RetryAfter)
			}
		})
	}
}

func TestOpenRangeAcceptsUnknownCompleteLength(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Range", "bytes 2-5/*")
		writer.WriteHeader(http.StatusPartialContent)
		_, _ = io.WriteString(writer, "2345")
	}))
	defer server.Close()
	client := origin.NewClient(nil, "test")
	received, err := readRange(t, client, server.URL, newRange(2, 4, 10))
	require.NoError(t, err)
	assert.Equal(t, "2345", string(received))
	_, err = readRange(t, client, server.URL, newRange(3, 4, 10))
	assert.ErrorContains(t, err, "at offset 3")
}

func TestOpenRangeOfWholeObject(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, strings.TrimPrefix(request.URL.Path, "/"))
	}))
	defer server.Close()
	client := origin.NewClient(nil, "test")
	for _, content := range []string{"", "0123"} {
		size := int64(len(content))
		received, err := readRange(t, client, server.URL+"/"+content, newRange(0, size, size))
		require.NoError(t, err)
		assert.Equal(t, content, string(received))
	}
	for _, selected := range []origin.Range{newRange(0, 5, 5), newRange(0, 0, 0), newRange(0, 0, 4), newRange(-1, 2, 4), newRange(3, 2, 4)} {
		_, err := readRange(t, client, server.URL+"/0123", selected)
		assert.Equal(t, origin.KindObject, origin.GetKind(err), "%+v", selected)
	}
}

func TestRejectedOnlyIfNoRequestWasSent(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer server.Close()
	// The first URL fails in the TLS handshake.
	for objectURL, rejected := range map[string]bool{"https://" + server.Listener.Addr().String(): true, server.URL: false} {
		_, err := readRange(t, origin.NewClient(nil, "test"), objectURL+"/a?X-Amz-Signature=confidential", newRange(0, 1, 1))
		var originErr *origin.Error
		require.ErrorAs(t, err, &originErr)
		assert.Equal(t, origin.KindTransient, originErr.Kind)
		assert.Equal(t, rejected, originErr.Rejected)
		assert.NotContains(t, err.Error(), "confidential")
	}
}

func TestClientRefusesOtherServers(t *testing.T) {
	cluster := pkitest.New(t)
	client := origin.NewClient(cluster.Issue(pki.RoleWorker, "w1"), "test")
	handler := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the client sent a request") })
	untrusted := httptest.NewUnstartedServer(handler)
	untrusted.TLS = &tls.Config{ClientAuth: tls.RequestClientCert}
	untrusted.StartTLS()
	defer untrusted.Close()
	for serverURL, message := range map[string]string{
		untrusted.URL: "x509",
		"https://" + pkitest.Serve(t, cluster.Issue(pki.RoleWorker, "w2").ServerTLS(), handler):       "required role origin",
		"https://" + pkitest.Serve(t, pkitest.New(t).Issue(pki.RoleOrigin, "o").ServerTLS(), handler): "x509",
	} {
		_, err := readRange(t, client, serverURL+"/a", newRange(0, 1, 1))
		assert.ErrorContains(t, err, message)
	}
}
