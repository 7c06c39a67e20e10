package origin_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
)

func TestOutageNamesOnlyTheOriginThatFails(t *testing.T) {
	t.Parallel()
	var status atomic.Int64
	status.Store(http.StatusBadGateway)
	mirror := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusForbidden) }))
	defer mirror.Close()
	failing := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(int(status.Load())) }))
	defer failing.Close()
	set, err := origin.NewSet(origin.SetConfig{URLs: []string{mirror.URL, failing.URL}})
	require.NoError(t, err)
	go set.WatchAvailability(t.Context(), func() bool { return true })

	require.Eventually(t, func() bool { return set.DescribeOutage() != "" }, time.Minute, 50*time.Millisecond)
	assert.Contains(t, set.DescribeOutage(), failing.URL+"/ does not answer the leader: status 502")
	status.Store(http.StatusNotFound)
	require.Eventually(t, func() bool { return set.DescribeOutage() == "" }, time.Minute, 50*time.Millisecond)
}
