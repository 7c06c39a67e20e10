package router

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestChunkThatFailedAheadIsOpenedAgain(t *testing.T) {
	for _, test := range []struct {
		cause, expected error
		outageDuration  time.Duration
	}{
		{ErrUnavailable, nil, time.Second}, {ErrOverloaded, nil, time.Second},
		{ErrUnavailable, ErrUnavailable, time.Hour}, {ErrNoRoot, ErrNoRoot, time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			open := func(_ context.Context, chunk *Chunk) (*Reader, error) {
				if chunk.Version == 2 && time.Since(startedAt) < test.outageDuration {
					return nil, test.cause
				}
				return new(Reader), nil
			}
			var results []error
			for _, err := range OpenInOrder(t.Context(), slices.Values([]*Chunk{{Version: 1}, {Version: 2}}), open) {
				results = append(results, err)
				time.Sleep(time.Minute)
			}
			assert.Equal(t, []error{nil, test.expected}, results, "%v for %s", test.cause, test.outageDuration)
		})
	}
}
