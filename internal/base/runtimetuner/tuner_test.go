package runtimetuner

import (
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestParallelismRisesAtOnceAndFallsSlowly(t *testing.T) {
	var policy parallelismPolicy
	observeLoads := func(usedCores ...float64) (isParallel bool) {
		for _, load := range usedCores {
			isParallel = policy.observeLoad(load)
		}
		return isParallel
	}
	almostIdle := slices.Repeat([]float64{0.01}, idleSamples-1)
	assert.True(t, observeLoads(almostIdle...))
	assert.True(t, observeLoads(0.5, 0.01), "a moderate load restarts the idle period")
	assert.False(t, observeLoads(almostIdle...))
	assert.False(t, observeLoads(0.5, 0.4, 0.5), "one processor serves a moderate load")
	assert.True(t, observeLoads(0.7))
}

func TestLoadMeterSeesBusyThread(t *testing.T) {
	meter := NewLoadMeter()
	defer meter.Close()
	for startTime := ReadCPUTime(); ReadCPUTime()-startTime < 20*time.Millisecond; {
		runtime.Gosched()
	}
	load := meter.MeasureLoad()
	assert.Positive(t, load.Running)
	if _, err := os.Stat("/proc/self/schedstat"); err != nil {
		return
	}
	meter.openNewThreads()
	var queueDelay time.Duration
	for _, current := range meter.threads {
		queueDelay += current.queueDelay
	}
	assert.Positive(t, queueDelay)
}
