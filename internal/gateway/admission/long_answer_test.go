package admission

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnlyExcessLongAnswersAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, limit := NewGate(), maxSuspendedPerProcessor*runtime.GOMAXPROCS(0)
		checkSize := func(size int64) error {
			synctest.Wait()
			return gate.CheckAnswerSize(heavyClient, func() int64 { return size })
		}
		assert.NoError(t, gate.Yield(t.Context(), heavyClient, longAnswerBytes-1), "a short answer needs no slot")
		for range limit + 1 {
			assert.NoError(t, checkSize(longAnswerBytes+1))
			go func() { assert.NoError(t, gate.Yield(t.Context(), heavyClient, longAnswerBytes)) }()
		}
		assert.ErrorIs(t, checkSize(longAnswerBytes+1), ErrOverloaded)
		assert.NoError(t, checkSize(longAnswerBytes))
		assert.NoError(t, gate.CheckAnswerSize(lightClient, func() int64 { return longAnswerBytes + 1 }))
		gate.queue.startBatch(limit, time.Now())
		assert.NoError(t, checkSize(longAnswerBytes+1))
	})
}
