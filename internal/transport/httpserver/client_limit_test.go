package httpserver_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
)

func TestFloodingClientLeavesSlotsForOthers(t *testing.T) {
	limit := httpserver.NewClientLimit(100)
	acquireAll := func(address string) int {
		count := 0
		for limit.Acquire(httpserver.ParseClient(address)) {
			count++
		}
		return count
	}
	assert.Equal(t, 80, acquireAll("[2001:db8::1]:1000"))
	assert.Zero(t, acquireAll("[2001:db8::2]:2000"), "the same /64 network")
	assert.Equal(t, 16, acquireAll("192.0.2.1:1000"))
	assert.Equal(t, 4, acquireAll("192.0.2.2:1000"))
	assert.Zero(t, acquireAll("192.0.2.3:1000"))
	limit.Release(httpserver.ParseClient("192.0.2.1:2000"))
	assert.Equal(t, 1, acquireAll("192.0.2.3:1000"))
}
