package router_test

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/router"
)

// Engines whose row order varies can agree on a prefix of any length.
func TestPausedEngineAnswerOutlastsReplicasThatAgreeOnlyOnAPrefix(t *testing.T) {
	const groupSize = 512 << 10
	r := startRouter(t, map[string]string{"heartbeat_interval": "500ms"}, router.Config{})
	expected := []byte(strings.Repeat("a", groupSize) + strings.Repeat("b", groupSize))
	var isOpen atomic.Bool
	var backupCount atomic.Int64
	r.cluster.SetFaults(func(worker *fakecluster.Worker, _ uint64) fakecluster.Fault {
		if !isOpen.Load() {
			return fakecluster.Fault{TrickleInterval: 3 * time.Second, TrickleSize: groupSize, Alter: func([]byte) []byte { return expected }}
		}
		return fakecluster.Fault{Alter: func([]byte) []byte {
			if backupCount.Add(1) > 2 {
				return []byte(strings.Repeat("d", 2*groupSize))
			}
			return []byte(strings.Repeat("a", groupSize) + strings.Repeat("c", groupSize) + worker.Name)
		}}
	})
	query, chunk := r.pinNewest()
	reader, err := query.OpenEngine(t.Context(), chunk, 0, 10, router.EngineRequest{SkipAgreement: true})
	isOpen.Store(true)
	answer, err := readAll(reader, err)
	require.NoError(t, err)
	assert.True(t, bytes.Equal(expected, answer), "the answer is wrong")
}

// A further request would occupy a slot of an engine, which then refuses another query.
func TestSelectiveScanOfARunningWorkerIsComputedOnce(t *testing.T) {
	const expected = "a row in each interval"
	r := startRouter(t, map[string]string{"heartbeat_interval": "500ms"}, router.Config{})
	scan := fakecluster.Fault{TrickleInterval: 200 * time.Millisecond, Alter: func([]byte) []byte { return []byte(expected) }}
	r.setWorkerFaults(scan, scan, scan)
	query, chunk := r.pinNewest()
	reader, err := query.OpenEngine(t.Context(), chunk, 0, 10, router.EngineRequest{SkipAgreement: true})
	attemptCount := r.getCounter("read_attempts_total", "")
	answer, err := readAll(reader, err)
	require.NoError(t, err)
	assert.Equal(t, expected, string(answer))
	assert.Equal(t, attemptCount, r.getCounter("read_attempts_total", ""))
}

// The gateway cannot tell this from the truncated answers of TestShorterAnswerDoesNotEndABrokenEngineAnswer.
func TestEngineAnswerOutlastsABreakAfterItsLastByte(t *testing.T) {
	testenv.ExpectFailure(t, "its answer ends at offset")
	r := startRouter(t, nil, router.Config{})
	// BreakAfter applies only to a longer answer. The appended byte is never sent.
	breaking := fakecluster.Fault{BreakAfter: len(expectedEngineAnswer), Alter: func(data []byte) []byte { return append(data, 0) }}
	r.setFirstReadFault(breaking, fakecluster.Fault{Delay: time.Second})
	require.NoError(t, r.checkEngine(false))
}

func TestOneShorterAnswerAtEachBreakDoesNotEndAnEngineAnswer(t *testing.T) {
	r := startRouter(t, map[string]string{"heartbeat_interval": "10s", "repair_delay": "10m"}, router.Config{})
	faults := []fakecluster.Fault{{BreakAfter: 40000}, newTruncatingFault(40000), {BreakAfter: 50000}, newTruncatingFault(50000), {}}
	var requestCount atomic.Int64
	r.cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault { return faults[min(requestCount.Add(1)-1, 4)] })
	require.NoError(t, r.checkEngine(false))
	assert.EqualValues(t, len(faults), requestCount.Load())
}
