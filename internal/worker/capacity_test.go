package worker

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/worker/chunkstore"
)

func TestSelectCapacity(t *testing.T) {
	const offered, storedBytes, reserveBytes = 10_000, 5000, 80
	for name, test := range map[string]struct{ current, availableBytes, expected int64 }{
		"the first value is exact":             {0, 4900, 9900},
		"the offer is the limit":               {9999, 8000, offered},
		"a small change is skipped":            {9000, 3900, 9000},
		"a large loss":                         {9000, 2000, 7000},
		"a large gain":                         {6000, 2000, 7000},
		"the tolerance shrinks with the space": {5020, 0, 5000},
		"the reserve is restored":              {5000, -50, 4950},
		"the capacity stays valid":             {5000, -9000, 1},
	} {
		space := chunkstore.Space{AvailableBytes: test.availableBytes, ReserveBytes: reserveBytes}
		assert.Equal(t, test.expected, selectCapacity(test.current, offered, storedBytes, space), name)
	}
}
