package gateway

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/scan"
)

func TestFilterOvertakesAWaiterOnlyWhileMemoryRemainsForIt(t *testing.T) {
	require.Less(t, scan.EstimateFilterMemory("key:0"+strings.Repeat(",0", 16<<10)), overtakingMargin)
	const size = 1 << 20
	// Without a queue timeout, a request that has to wait is refused.
	s := &server{shares: newMemoryShares(1)}
	newExchange := func() *exchange {
		return &exchange{server: s, request: httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)}
	}
	s.memory.GetQueue(s.shares.buffers).AddWaiter(listScopes(s.shares.buffers, newExchange().client)[0], 0)
	admittedCount := 0
	for newExchange().reserveQueuedBuffer(size) == nil {
		admittedCount++
	}
	assert.Greater(t, admittedCount, 150)
	assert.True(t, newExchange().TryResizeBuffer(0, overtakingMargin-size))
}
