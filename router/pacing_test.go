package router

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestResumeSignalExistsOnlyWhileTheReadIsHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := make(channelPacer, 1)
		pacing := readPacing{pacer: pacer}
		// An abandoned run requests no connection.
		needed, abandon := context.WithCancel(t.Context())
		abandon()
		for range 2 {
			assert.Nil(t, pacing.getResumeSignal())
			assert.False(t, pacing.tryContinue(&backgroundRun{attemptGroup: new(attemptGroup), needed: needed}))
			resumed := pacing.getResumeSignal()
			(<-pacer)()
			<-resumed
			time.Sleep(pacingDelay)
		}
	})
}
