package router_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/router"
)

func TestOnlyAnIsolatedRouterIsUnready(t *testing.T) {
	r := startRouter(t, nil, router.Config{})
	waitForState := func(expectedErr error, isStale bool) {
		require.Eventually(t, func() bool {
			query, chunk := r.pinNewest()
			require.NoError(t, r.readRows(query, chunk))
			return errors.Is(r.CheckReady(), expectedErr) && query.IsStale() == isStale
		}, waitTimeout, pollInterval)
	}
	waitForState(nil, false)
	r.cluster.CutOff.Store(true)
	waitForState(router.ErrIsolated, true)
	r.cluster.Silent.Store(true)
	waitForState(nil, true)
	r.cluster.CutOff.Store(false)
	r.cluster.Silent.Store(false)
	waitForState(nil, false)
}

func TestDisconnectedHoldersServeOnlyWhileTheSchedulersAreDown(t *testing.T) {
	r := startRouter(t, map[string]string{"grace_window": "3s"}, router.Config{})
	waitForResult := func(expectedErr error) {
		require.Eventually(t, func() bool { return errors.Is(r.readRows(r.pinNewest()), expectedErr) }, waitTimeout, pollInterval)
	}
	for _, worker := range r.cluster.Workers {
		worker.IsDisconnected.Store(true)
	}
	waitForResult(nil)
	r.cluster.CutOff.Store(true)
	waitForResult(router.ErrReplaced)
	r.cluster.Silent.Store(true)
	waitForResult(nil)
}
