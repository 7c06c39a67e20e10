package client

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestLongAttemptsDoNotUseUpTheRetryTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newTestClient(t, Config{Schedulers: []string{"scheduler"}})
		attemptCount := 0
		err := client.retry(t.Context(), client.config.Schedulers, new(atomic.Int64), func(int, time.Duration) error {
			attemptCount++
			time.Sleep(2 * DefaultRetryTimeout)
			return transientError{error: errNoLeader}
		})
		assert.ErrorIs(t, err, ErrUnavailable)
		assert.EqualValues(t, DefaultRetryTimeout/DefaultAttemptTimeout, attemptCount)
	})
}
