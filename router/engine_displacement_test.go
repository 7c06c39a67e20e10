package router_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/router"
)

func TestFaultyBackupsDoNotTruncateARunningEngineAnswer(t *testing.T) {
	t.Run("two operators end at the returned bytes", func(t *testing.T) {
		checkLongAnswerIsKept(t, fakecluster.Fault{Alter: func([]byte) []byte { return []byte("ab") }})
	})
	t.Run("one engine ends after a further byte", func(t *testing.T) {
		checkLongAnswerIsKept(t, fakecluster.Fault{Alter: func([]byte) []byte { return []byte("abc") }})
	})
}

func TestUnorderedBackupDoesNotDisplaceARunningEngineAnswer(t *testing.T) {
	checkLongAnswerIsKept(t, fakecluster.Fault{BreakAfter: 3, Stall: true, Alter: func([]byte) []byte { return []byte("abdc") }})
}

// checkLongAnswerIsKept reads "abcd" from a healthy engine, which pauses after "ab" until well after half of
// max_query_duration. backupFault applies to each request that starts after the reader is open.
func checkLongAnswerIsKept(t *testing.T, backupFault fakecluster.Fault) {
	const expected = "abcd"
	r := startRouter(t, map[string]string{"heartbeat_interval": "500ms", "max_query_duration": "20s"}, router.Config{})
	var isOpen atomic.Bool
	r.cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault {
		if isOpen.Load() {
			return backupFault
		}
		return fakecluster.Fault{TrickleInterval: 7500 * time.Millisecond, TrickleSize: 2, Alter: func([]byte) []byte { return []byte(expected) }}
	})
	query, chunk := r.pinNewest()
	reader, err := query.OpenEngine(t.Context(), chunk, 0, 10, router.EngineRequest{SkipAgreement: true})
	isOpen.Store(true)
	answer, err := readAll(reader, err)
	require.NoError(t, err)
	assert.Equal(t, expected, string(answer))
}
