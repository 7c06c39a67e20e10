package router_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/router"
)

func TestOnlyAFreshProofOfAMissedChangeEndsReads(t *testing.T) {
	r := startRouter(t, map[string]string{"heartbeat_interval": "300ms", "grace_window": "1s"}, router.Config{})
	waitForResult := func(expectedErr error) {
		require.Eventually(t, func() bool { return errors.Is(r.readRows(r.pinNewest()), expectedErr) }, waitTimeout, pollInterval)
	}
	for _, worker := range r.cluster.Workers {
		worker.IsDisconnected.Store(true)
	}
	var isReplaying atomic.Bool
	var lastNonce atomic.Uint64
	r.cluster.Workers[0].RelayChallenge.Store(new(func(snapshot, nonce uint64) []byte {
		if !isReplaying.Load() {
			lastNonce.Store(nonce)
		}
		return r.cluster.SignMissedChange(snapshot, lastNonce.Load())
	}))
	waitForResult(nil)
	r.cluster.Silent.Store(true)
	waitForResult(router.ErrReplaced)
	isReplaying.Store(true)
	waitForResult(nil)
}
