package workerclient

import (
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnlyARecentSharedRefusalIsReused(t *testing.T) {
	for name, test := range map[string]struct {
		err         error
		waiterCount int
		isReused    bool
	}{"shared": {syscall.ECONNREFUSED, 2, true}, "alone": {syscall.ECONNREFUSED, 1, false}, "timeout": {os.ErrDeadlineExceeded, 2, false}} {
		synctest.Test(t, func(t *testing.T) {
			pool := NewPool(1, func(Target) (*Connection, error) { return nil, test.err })
			acquire := func() {
				_, err := pool.Acquire(t.Context(), Target{}, 0)
				assert.ErrorIs(t, err, test.err)
			}
			// After this failure, the waiters share the next dial.
			acquire()
			for range test.waiterCount {
				go acquire()
			}
			time.Sleep(2 * redialInterval)
			assert.Equal(t, test.isReused, pool.GetSharedRefusal(Target{}, time.Second) != nil, name)
			assert.False(t, pool.HasRecentSuccess(Target{}, time.Second), name)
			time.Sleep(time.Second)
			assert.Nil(t, pool.GetSharedRefusal(Target{}, time.Second), name)
		})
	}
}
