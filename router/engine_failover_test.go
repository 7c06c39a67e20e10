package router_test

import (
	"bytes"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/router"
)

// newPausingFault sends the correct engine answer in two halves, each after pause.
func newPausingFault(pause time.Duration) fakecluster.Fault {
	return fakecluster.Fault{TrickleInterval: pause, TrickleSize: len(expectedEngineAnswer) / 2}
}

func newTruncatingFault(size int) fakecluster.Fault {
	return fakecluster.Fault{Alter: func(data []byte) []byte { return data[:size] }}
}

func TestShorterAnswerDoesNotEndAPausedEngineAnswer(t *testing.T) {
	r := startRouter(t, nil, router.Config{})
	query, chunk := r.pinNewest()
	// A request that starts after the reader is open gets only the first byte of the answer.
	pausing := fakecluster.Fault{TrickleInterval: 2 * r.cluster.Snapshot().Settings().SilenceTimeout(), Alter: func([]byte) []byte { return []byte("ab") }}
	r.setFirstReadFault(pausing, fakecluster.Fault{Delay: time.Hour})
	reader, err := query.OpenEngine(t.Context(), chunk, 0, 10, router.EngineRequest{SkipAgreement: true})
	r.cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault {
		return fakecluster.Fault{Alter: func([]byte) []byte { return []byte("a") }}
	})
	answer, err := readAll(reader, err)
	require.NoError(t, err)
	assert.Equal(t, "ab", string(answer))
}

func TestShorterAnswerDoesNotEndABrokenEngineAnswer(t *testing.T) {
	r := startRouter(t, nil, router.Config{})
	r.setFirstReadFault(fakecluster.Fault{BreakAfter: 50000}, newTruncatingFault(50000))
	_, err := r.runEngine(false)
	require.ErrorIs(t, err, router.ErrEngineFailed)
}

func TestSlowEngineAnswerIsComputedOnce(t *testing.T) {
	r := startRouter(t, nil, router.Config{})
	const writeCount = 50
	interval := 3 * r.cluster.Snapshot().Settings().SilenceTimeout() / writeCount
	slow := fakecluster.Fault{TrickleInterval: interval, TrickleSize: len(expectedEngineAnswer) / writeCount}
	r.setWorkerFaults(slow, slow, slow)
	query, chunk := r.pinNewest()
	reader, err := query.OpenEngine(t.Context(), chunk, 0, 10, router.EngineRequest{Body: []byte(engineBody), SkipAgreement: true})
	attemptCount := r.getCounter("read_attempts_total", "")
	answer, err := readAll(reader, err)
	require.NoError(t, err)
	assert.True(t, bytes.Equal(expectedEngineAnswer, answer), "the answer is wrong")
	assert.Equal(t, attemptCount, r.getCounter("read_attempts_total", ""))
}

func TestEngineRequestOutlastsATemporaryLinkFault(t *testing.T) {
	for name, isAnswerStarted := range map[string]bool{"before the answer": false, "within the answer": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := fakecluster.New(t, nil)
			cluster.Replicas = []uint32{1}
			r := startRouterOf(t, cluster, router.Config{})
			// A locked linkMutex delays the worker's bytes, as retransmissions do.
			var linkMutex sync.RWMutex
			r.startLinks(func(gateway net.Conn, data []byte) bool {
				linkMutex.RLock()
				defer linkMutex.RUnlock()
				return writeData(gateway, data)
			})
			query, chunk := r.pinNewest()
			cluster.StartForwarder()
			silenceTimeout := cluster.Snapshot().Settings().SilenceTimeout()
			startLinkFault := sync.OnceFunc(func() {
				linkMutex.Lock()
				// The fault outlasts a path check.
				time.AfterFunc(3*silenceTimeout+2*time.Second, linkMutex.Unlock)
			})
			var requestCount atomic.Int64
			cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault {
				if requestCount.Add(1) > 1 {
					// Only the first request can deliver the answer.
					return fakecluster.Fault{Delay: time.Hour}
				}
				if !isAnswerStarted {
					startLinkFault()
				}
				return newPausingFault(silenceTimeout / 2)
			})
			reader, err := query.OpenEngine(t.Context(), chunk, 0, 10, router.EngineRequest{Body: []byte(engineBody), SkipAgreement: true})
			require.NoError(t, err)
			firstByte := make([]byte, 1)
			_, err = reader.Read(firstByte)
			require.NoError(t, err)
			startLinkFault()
			remainder, err := readAll(reader, nil)
			require.NoError(t, err)
			assert.True(t, bytes.Equal(expectedEngineAnswer, append(firstByte, remainder...)), "the answer is wrong")
			assert.LessOrEqual(t, requestCount.Load(), int64(2), "requests, of which one is the detour")
		})
	}
}
