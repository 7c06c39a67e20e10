package addresslist

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

// announcingTransport answers each request with itself as the announcement.
type announcingTransport string

func (a announcingTransport) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{Header: {string(a)}}, Body: http.NoBody}, nil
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

func TestFallbackAddressesSurviveReplacementsInAPeerNetwork(t *testing.T) {
	config, saveCount := newStoredConfig()
	list := New(*config)
	learnAll(list, "a", "a b p3", "a p2 p3", "p1 p2 p3", "p1 q2 p3", "p1 q2 q3", "p1 q2 q3", "")
	assert.Equal(t, 5, *saveCount)
	for _, list := range []*List{list, New(*config)} {
		assert.NoError(t, list.CheckAddress(t.Context(), announcingTransport("p1,q2,q3"), "b"))
		assert.ErrorContains(t, list.CheckAddress(t.Context(), announcingTransport("x,b,z"), "b"), "belongs to the cluster at")
		assert.ErrorContains(t, list.CheckAddress(t.Context(), announcingTransport("x,y,z"), "b"), "belongs to the cluster at")
		assert.Equal(t, strings.Fields("a p2 p3 b c"), list.GetAll())
	}
}

func TestLaterAnnouncementReplacesAnIndirectOne(t *testing.T) {
	for _, later := range []string{"a p2 p3", "a p2 r3", "r1 p2 p3"} {
		config, _ := newStoredConfig()
		learnAll(New(*config), "a", "a p2 p3", "p1 p2 p3", later)
		assert.Error(t, New(*config).CheckAddress(t.Context(), announcingTransport("p1,y,z"), "b"), later)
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
	testenv.ExpectFailure(t, "belongs to the cluster at")
	config, _ := newStoredConfig()
	learnAll(New(*config), "a", "a p2 p3")
	assert.NoError(t, New(*config).CheckAddress(t.Context(), announcingTransport("p1,q2,q3"), "b"))
}

func TestIdleClientReachesSchedulersThatReturnedToTheirFirstAddresses(t *testing.T) {
	testenv.ExpectFailure(t, "belongs to the cluster at")
	config, _ := newStoredConfig()
	list := New(*config)
	learnAll(list, "c", "x b c", "x y c")
	learnAll(list, "x", "x y z")
	assert.NoError(t, New(*config).CheckAddress(t.Context(), announcingTransport("a,b,c"), "a"))
}
