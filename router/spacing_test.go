package router

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnlyAttemptsThatWaitedTogetherAreSpaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		spacing, startedAt := newSendSpacing(8*time.Second), time.Now()
		time.Sleep(time.Millisecond)
		assert.Zero(t, spacing.reserveSend(startedAt))
		assert.Zero(t, spacing.reserveSend(startedAt), "a hedge of a new read")

		time.Sleep(5 * time.Second)
		assert.Zero(t, spacing.reserveSend(startedAt))
		assert.Equal(t, time.Second, spacing.reserveSend(startedAt))
		time.Sleep(time.Second)
		assert.Zero(t, spacing.reserveSend(startedAt))
		assert.Zero(t, spacing.reserveSend(time.Now()), "a retry after the last request")
	})
}
