package addresslist

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// mockScheduler answers each request with header, and records the last one.
type mockScheduler struct {
	header  http.Header
	request *http.Request
}

func (m *mockScheduler) RoundTrip(request *http.Request) (*http.Response, error) {
	m.request = request
	return &http.Response{StatusCode: http.StatusOK, Header: m.header, Body: http.NoBody}, nil
}

// callScheduler returns the header that the scheduler at address has received, apart from ExpectedHeader.
func callScheduler(t *testing.T, list *List, address string, responseHeader http.Header) http.Header {
	require.Contains(t, list.GetAll(), address)
	scheduler, expectedAddresses := &mockScheduler{header: responseHeader}, strings.Join(list.GetCurrent(), ",")
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+address+"/call", nil)
	require.NoError(t, err)
	response, err := Transport{RoundTripper: scheduler, List: list}.RoundTrip(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Empty(t, request.Header)
	require.Equal(t, "/call", scheduler.request.URL.Path)
	require.Equal(t, expectedAddresses, scheduler.request.Header.Get(ExpectedHeader))
	scheduler.request.Header.Del(ExpectedHeader)
	return scheduler.request.Header
}

// newStoredConfig has the addresses a, b and c, and saves its record in Stored.
func newStoredConfig() (config *Config, saveCount *int) {
	config, saveCount = &Config{Addresses: []string{"a", "b", "c"}}, new(int)
	config.Save = func(record Record) error {
		config.Stored = record
		*saveCount++
		return nil
	}
	return config, saveCount
}

func learnAll(list *List, dialedAddress string, announcements ...string) {
	for _, announcement := range announcements {
		list.Learn(dialedAddress, strings.Fields(announcement), logger)
	}
}

func TestRequestsNameTheClusterThatHasAnswered(t *testing.T) {
	config, saveCount := newStoredConfig()
	config.IsOverride = true
	assert.Empty(t, callScheduler(t, New(*config), "a", http.Header{ClusterIDHeader: {"cluster"}}))
	for _, responseHeader := range []http.Header{{ClusterIDHeader: {"cluster"}}, {}, {}} {
		assert.Equal(t, http.Header{ClusterIDHeader: {"cluster"}}, callScheduler(t, New(*config), "a", responseHeader))
	}
	assert.Equal(t, 1, *saveCount)
}

func TestCopyUsesNothingThatWasLearnedFromItsSource(t *testing.T) {
	config, _ := newStoredConfig()
	list := New(*config)
	callScheduler(t, list, "a", http.Header{Header: {"a,y,z"}, ClusterIDHeader: {"source"}})
	require.Equal(t, strings.Fields("a y z b c"), New(*config).GetAll())

	config.CopyID = "copy"
	list.SetCopyID("copy")
	for _, list := range []*List{list, New(*config)} {
		assert.Equal(t, strings.Fields("a b c"), list.GetAll())
		assert.Equal(t, http.Header{CopyIDHeader: {"copy"}}, callScheduler(t, list, "a", nil))
	}
}

func TestFallbackAddressesSurviveReplacementsInAPeerNetwork(t *testing.T) {
	config, _ := newStoredConfig()
	list := New(*config)
	learnAll(list, "a", "a b p3", "a p2 p3", "p1 p2 p3", "p1 q2 p3", "p1 q2 q3", "p1 q2 q3", "")
	for _, list := range []*List{list, New(*config)} {
		callScheduler(t, list, "b", http.Header{Header: {"p1,q2,q3"}})
		assert.Equal(t, strings.Fields("a p2 p3 b c"), list.GetAll())
	}
}

func TestRepeatedAnnouncementsAreNotStored(t *testing.T) {
	config, saveCount := newStoredConfig()
	list := New(*config)
	learnAll(list, "a", "p1 p2 p3")
	require.Zero(t, *saveCount, "a list of proxies")
	for _, dialedAddress := range []string{"a", "b", "a", "b"} {
		learnAll(list, dialedAddress, "a p2 p3")
	}
	assert.Equal(t, 1, *saveCount)
}

func TestIdleClientUsesFallbackAddressesAfterReplacementsInAPeerNetwork(t *testing.T) {
	config, _ := newStoredConfig()
	learnAll(New(*config), "a", "a p2 p3")
	callScheduler(t, New(*config), "b", http.Header{Header: {"p1,q2,q3"}})
}

func TestIdleClientReachesSchedulersThatReturnedToTheirFirstAddresses(t *testing.T) {
	config, _ := newStoredConfig()
	list := New(*config)
	learnAll(list, "c", "x b c", "x y c")
	learnAll(list, "x", "x y z")
	callScheduler(t, New(*config), "a", http.Header{Header: {"a,b,c"}})
	assert.Equal(t, strings.Fields("a b c"), New(*config).GetAll())
}

func TestExpectsOtherSchedulers(t *testing.T) {
	for name, test := range map[string]struct {
		current, announced string
		expected           bool
	}{
		"a caller without the header":      {"", "b y z", false},
		"a current address":                {"a b c", "b y z", false},
		"a proxy":                          {"a b c", "x y z", false},
		"a fallback address of its peers":  {"a p2 p3", "p1 p2 q3", false},
		"a fallback address alone":         {"a p2 p3", "x b z", true},
		"a fallback address of a proxy":    {"a p2 p3", "x y z", true},
		"all addresses of the credentials": {"x y z", "a b c", true},
	} {
		request := &http.Request{Host: "b", Header: http.Header{}}
		request.Header.Set(ExpectedHeader, strings.ReplaceAll(test.current, " ", ","))
		assert.Equal(t, test.expected, ExpectsOtherSchedulers(request, strings.Fields(test.announced)), name)
	}
}

func TestRequestsNameTheBranchThatHasAnswered(t *testing.T) {
	config, _ := newStoredConfig()
	callScheduler(t, New(*config), "a", http.Header{ClusterIDHeader: {"cluster"}, BranchIDHeader: {"7"}})
	for _, responseHeader := range []http.Header{{}, {ClusterIDHeader: {"cluster"}}} {
		assert.Equal(t, "7", callScheduler(t, New(*config), "a", responseHeader).Get(BranchIDHeader))
	}
	assert.Empty(t, callScheduler(t, New(*config), "a", nil).Get(BranchIDHeader))
}
