package router_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/router"
)

func TestSuspendedTimeCountsTowardStaleness(t *testing.T) {
	r := startRouter(t, map[string]string{"grace_window": "10m"}, router.Config{})
	r.pinNewest()
	var offset atomic.Int64
	r.AddWallClockOffset(&offset)
	isStaleAfterStep := func(step time.Duration) bool {
		offset.Add(int64(step))
		_, err := r.Pin(t.Context(), 0)
		return errors.Is(err, router.ErrStale)
	}
	require.False(t, isStaleAfterStep(0))
	r.cluster.Silent.Store(true)
	require.False(t, isStaleAfterStep(-time.Hour))
	require.False(t, isStaleAfterStep(6*time.Minute))
	require.True(t, isStaleAfterStep(6*time.Minute))
	require.True(t, isStaleAfterStep(-time.Hour))
	r.cluster.Silent.Store(false)
	require.Eventually(t, func() bool { return !isStaleAfterStep(0) }, waitTimeout, pollInterval)
}
