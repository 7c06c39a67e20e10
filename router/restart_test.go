package router

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
)

func TestRestartKeepsTheDeadline(t *testing.T) {
	cluster := fakecluster.New(t, map[string]string{"heartbeat_interval": "200ms", "max_query_duration": "10s"})
	cluster.PutChunks(0, 10)
	original := cluster.Snapshot()
	cluster.PutChunks(0, 10)
	corrected := cluster.Snapshot()
	synctest.Test(t, func(t *testing.T) {
		router, expected := newOfflineRouter(t, original, nil), time.Now().Add(10*time.Second)
		query := pinQuery(t, router)
		var deadlines []time.Time
		require.NoError(t, query.RunWithRestart(t.Context(), func(current *Query) error {
			if deadlines = append(deadlines, current.Deadline()); current.Snapshot() == corrected {
				return nil
			}
			time.Sleep(time.Second)
			router.published.Load().Snapshot = corrected
			return gatewaycore.ErrRestart
		}))
		assert.Equal(t, []time.Time{expected, expected}, deadlines)
	})
}
