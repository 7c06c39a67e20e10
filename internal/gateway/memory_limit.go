package gateway

import (
	"cmp"
	"fmt"

	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
)

// This file divides Config.MemoryLimit. Each use has its own share, so that none can starve another.

const (
	// DefaultMemoryLimit holds the default cache and fullShares.
	DefaultMemoryLimit = 8 << 30
	// The default cache has 1/defaultCacheDivisor of the limit.
	defaultCacheDivisor = 16
	// fixedMemory is for the program, the snapshot, ZIP directories, connections to workers and queries' read-ahead.
	fixedMemory = 256 << 20
	// fullShares is the memory that gives each share its size in newMemoryShares. The scopes take 2.3 GiB of it,
	// the queries and the connections 1.5 GiB each, and the rest is the garbage collector's.
	fullShares = DefaultMemoryLimit - DefaultMemoryLimit/defaultCacheDivisor - fixedMemory
	// minShares leaves one client enough buffers for the longest row.
	minShares = 704 << 20
)

type memoryShares struct {
	requests memorybudget.Scope
	// followers takes over the requests that wait for a change. It holds followerCount ordinary ones.
	followers memorybudget.Scope
	// refusals has the requests that requests refuses, until their error is sent.
	refusals memorybudget.Scope
	// buffers has long rows, parsed filters and the bodies of engine queries.
	buffers                           memorybudget.Scope
	compression, scans, scanReadAhead memorybudget.Scope
	// followerCount leaves connections for other queries.
	queryCount, connectionCount, followerCount int
}

// applyMemoryDefaults sets MemoryLimit and CacheSize, and returns the shares of the other uses.
func (c *Config) applyMemoryDefaults() (memoryShares, error) {
	if c.CacheSize == 0 {
		c.CacheSize = cmp.Or(c.MemoryLimit, DefaultMemoryLimit) / defaultCacheDivisor
	}
	otherSize := max(c.CacheSize, 0) + fixedMemory
	c.MemoryLimit = cmp.Or(c.MemoryLimit, fullShares+otherSize)
	if c.MemoryLimit-otherSize < minShares {
		return memoryShares{}, fmt.Errorf("a memory limit of %d MiB with a cache of %d MiB leaves too little for "+
			"queries: expected at least %d MiB more than the cache",
			c.MemoryLimit>>20, max(c.CacheSize, 0)>>20, (minShares+fixedMemory)>>20)
	}
	return newMemoryShares(float64(c.MemoryLimit-otherSize) / fullShares), nil
}

// newMemoryShares does not raise the counts for a scale above 1, because memory is not their only cost.
func newMemoryShares(scale float64) memoryShares {
	newScope := func(description string, mebibytes float64) memorybudget.Scope {
		return memorybudget.Scope{Description: description, Limit: int(mebibytes * scale * (1 << 20))}
	}
	connectionCount := int(min(scale, 1) * httpserver.DefaultMaxConnections)
	return memoryShares{
		requests: newScope("requests", 256), followers: newScope("waiting requests", 512),
		refusals: newScope("refusals", 16), buffers: newScope("buffers", 256),
		compression: newScope("compression", 256),
		scans:       newScope("scans", 768), scanReadAhead: newScope("the read-ahead of scans", 256),
		queryCount:      int(min(scale, 1) * DefaultMaxConcurrentQueries),
		connectionCount: connectionCount, followerCount: connectionCount * 3 / 4,
	}
}
