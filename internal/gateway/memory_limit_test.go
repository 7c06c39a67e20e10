package gateway

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/router"
)

func TestMemoryLimitAndCacheSizeDefaultEachOther(t *testing.T) {
	for _, test := range []struct {
		memoryLimit, cacheSize, expectedLimit, expectedCacheSize int64
		expectedQueryCount                                       int
	}{
		{0, 0, 8 << 30, 512 << 20, 4096},
		{0, router.NoCache, 7680 << 20, router.NoCache, 4096},
		{0, 20 << 30, 7680<<20 + 20<<30, 20 << 30, 4096},
		{1 << 30, 0, 1 << 30, 64 << 20, 388},
		{64 << 30, 0, 64 << 30, 4 << 30, 4096},
	} {
		config := Config{MemoryLimit: test.memoryLimit, CacheSize: test.cacheSize}
		shares, err := config.applyMemoryDefaults()
		require.NoError(t, err)
		assert.Equal(t, test.expectedLimit, config.MemoryLimit)
		assert.Equal(t, test.expectedCacheSize, config.CacheSize)
		assert.Equal(t, test.expectedQueryCount, shares.queryCount)
		longestRowErr := new(memorybudget.Budget).AddBytes(listScopes(shares.buffers, httpserver.Client{}), rows.MaxLineSize+64<<10)
		assert.NoError(t, longestRowErr)
	}
	for _, config := range []Config{{MemoryLimit: 512 << 20}, {MemoryLimit: 4 << 30, CacheSize: 4 << 30}} {
		_, err := config.applyMemoryDefaults()
		assert.ErrorContains(t, err, "expected at least 960 MiB more than the cache")
	}
}
