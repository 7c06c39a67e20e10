package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/router"
)

func TestOnlyAnOptedInQueryStartsBeyondTheGraceWindow(t *testing.T) {
	r := startRouter(t, map[string]string{"heartbeat_interval": "300ms", "grace_window": "2s"}, router.Config{})
	running, chunk := r.pinNewest()
	require.NoError(t, r.CheckReady())

	r.cluster.Silent.Store(true)
	time.Sleep(r.cluster.Snapshot().Settings().GraceWindow)
	require.ErrorIs(t, r.CheckReady(), router.ErrStale)
	_, err := r.Pin(t.Context(), 0)
	require.ErrorIs(t, err, router.ErrStale)
	require.NoError(t, r.readRows(running, chunk), "a query that started within the lease continues")
	stale, err := r.PinAllowingStale(t.Context(), 0)
	require.NoError(t, err)
	require.True(t, stale.IsStale())
	require.NoError(t, r.readRows(stale, chunk))

	r.cluster.Silent.Store(false)
	require.Eventually(t, func() bool { return r.CheckReady() == nil }, waitTimeout, pollInterval)
	require.NoError(t, r.readRows(r.pinNewest()))
}
