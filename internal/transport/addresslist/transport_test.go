package addresslist

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTransportSendsNoRequestToAnotherClusterAtAFallbackAddress(t *testing.T) {
	// The test's server has the address "self". The configured addresses are a, b and self.
	for name, test := range map[string]struct {
		learned, announced string
		probeStatus        int
		expectedError      string
		expectedCurrent    string
	}{
		"a copy":                             {"a,b,n", "x,y,self", 200, "belongs to the cluster at", "a,b,n"},
		"a copy at all configured addresses": {"x,y,z", "a,b,self", 200, "belongs to the cluster at", "x,y,z"},
		"a copy behind a proxy":              {"a,b,n", "x,y,z", 200, "belongs to the cluster at", "a,b,n"},
		"another cluster of v0.4.0":          {"a,b,n", "x,y,self", 404, "belongs to the cluster at", "a,b,n"},
		"v0.4.0 is not ready":                {"a,b,n", "", 503, "announces no addresses", "a,b,n"},
		"an address for peers only":          {"a,b,n", "a,b,n", 200, "", "a,b,n"},
		"an address for peers of v0.4.0":     {"a,b,n", "a,b,n", 404, "", "a,b,n"},
		"a replacement is undone":            {"a,b,n", "a,b,self", 200, "", "a,b,self"},
		"a join":                             {"a,b,n", "", 200, "", "a,b,n"},
		"a current address needs no probe":   {"a,n,self", "x,y,self", 503, "", "x,y,self"},
	} {
		t.Run(name, func(t *testing.T) {
			var isCalled atomic.Bool
			server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				writer.Header().Set(Header, strings.ReplaceAll(test.announced, "self", request.Host))
				if request.URL.Path == ProbePath {
					writer.WriteHeader(test.probeStatus)
				} else {
					isCalled.Store(true)
				}
			}))
			defer server.Close()
			parseList := func(text string) []string {
				return strings.Split(strings.ReplaceAll(text, "self", server.Listener.Addr().String()), ",")
			}
			configured := parseList("a,b,self")
			list := New(Config{Addresses: configured, Stored: Record{Configured: configured, Learned: parseList(test.learned)}})
			client := http.Client{Transport: Transport{Transport: server.Client().Transport.(*http.Transport), List: list}}
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+"/call", strings.NewReader("change"))
			require.NoError(t, err)
			response, err := client.Do(request)
			if err == nil {
				require.NoError(t, response.Body.Close())
			}
			if test.expectedError == "" {
				assert.NoError(t, err)
			} else {
				assert.ErrorContains(t, err, test.expectedError)
			}
			assert.Equal(t, test.expectedError == "", isCalled.Load())
			assert.Equal(t, parseList(test.expectedCurrent), list.GetCurrent())
		})
	}
}

func TestExpectsInitialCluster(t *testing.T) {
	initial := []string{"a", "b", "c"}
	for name, test := range map[string]struct {
		dialed, expected, announced string
		expectedResult              bool
	}{
		"a caller of the source":                 {"a", "a,b,c", "a,x,y", true},
		"one that missed the second replacement": {"n", "n,b,c", "n,x,y", true},
		"a caller of the copy":                   {"a", "a,x,y", "a,x,y", false},
		"two replacements in the copy":           {"a", "a,x,y", "a,p,q", false},
		"a replacement in a clone":               {"a", "a,b,c", "a,b,x", false},
		"an override with one address":           {"a", "a", "a,x,y", false},
		"proxies at the initial addresses":       {"a", "a,b,c", "x,y,z", false},
		"a caller of v0.4.0":                     {"a", "", "a,x,y", false},
	} {
		request := &http.Request{Host: test.dialed, Header: http.Header{expectedHeader: {test.expected}}}
		assert.Equal(t, test.expectedResult, ExpectsInitialCluster(request, parseAddresses(test.announced), initial), name)
	}
}
