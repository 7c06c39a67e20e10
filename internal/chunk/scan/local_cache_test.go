package scan

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestLocalCacheEvictsTheLeastRecentlyUsedTable(t *testing.T) {
	cache := NewLocalCache(3 * (1000 + localEntryOverhead))
	for version := range uint64(4) {
		cache.SelectTable(0, 0).GetFooter()
		cache.SelectTable(version, 0).AddFooter(version, 1000)
	}
	cache.SelectTable(4, 0).AddFooter("too large", 2000)
	var footers []any
	for version := range uint64(5) {
		footers = append(footers, cache.SelectTable(version, 0).GetFooter())
	}
	assert.Equal(t, []any{uint64(0), nil, uint64(2), uint64(3), nil}, footers)
	assert.Nil(t, cache.SelectTable(0, 1).GetFooter())
}
