package main

import (
	"fmt"
	"net/http"
	"sort"
	"time"
)

// watchDelay is the longest time from a file's creation to its event.
const watchDelay = 2 * time.Second

// findContents returns a dataset's contents in a snapshot, and the change that follows, if any.
func (c *checker) findContents(dataset string, snapshot uint64) (current contents, next *event) {
	changes := c.changes[dataset]
	count := sort.Search(len(changes), func(index int) bool { return changes[index].Change.Snapshot > snapshot })
	if count > 0 {
		current = changes[count-1].Change.Contents
	}
	if count < len(changes) {
		next = &changes[count]
	}
	return current, next
}

// identifyChunk returns a key for the bytes that the model gives a listed chunk.
func (c *checker) identifyChunk(dataset string, chunk listedChunk) (string, contents) {
	current, _ := c.findContents(dataset, chunk.ListedIn)
	return fmt.Sprint(dataset, chunk.Start, current.Revisions[chunk.Start/keysPerSegment:chunk.End/keysPerSegment]), current
}

func (c *checker) getChunkBytes(dataset string, chunk listedChunk) []byte {
	const maxCachedChunks = 300
	key, current := c.identifyChunk(dataset, chunk)
	if len(c.chunkBytes) > maxCachedChunks {
		clear(c.chunkBytes)
	}
	if c.chunkBytes[key] == nil {
		c.chunkBytes[key] = current.generateRows(dataset, chunk.Start, chunk.End)
	}
	return c.chunkBytes[key]
}

func (c *checker) getChunkHash(dataset string, chunk listedChunk) string {
	key, _ := c.identifyChunk(dataset, chunk)
	if c.chunkHashes[key] == "" {
		c.chunkHashes[key] = computeSHA256(c.getChunkBytes(dataset, chunk))
	}
	return c.chunkHashes[key]
}

func (c *checker) checkRead(e event) {
	read := e.Read
	c.counters["reads"]++
	current, next := c.findContents(read.Dataset, read.Snapshot)
	if read.Snapshot != 0 && read.Kind != "bytes" {
		c.require("P2 monotonic snapshots", read.Snapshot >= c.lastSnapshots[read.Reader], e)
		c.lastSnapshots[read.Reader] = read.Snapshot
		c.require("old answer is marked stale", read.IsStale || next == nil || read.StartedAt <= next.At+graceWindow, e)
	}
	hasGatewayFault := c.hasFault(read.Gateway, read.StartedAt, e.At)
	if !hasGatewayFault {
		c.recordMaximum("longest read, ms", int((e.At - read.StartedAt).Milliseconds()))
	}
	switch {
	case read.Code == "unknown_dataset" && read.Kind != "bytes":
		c.require("P6 true absence", len(current.Bounds) == 0, e)
		c.recordListing(read)
	case read.Code == "range_gap":
		c.require("P6 true absence", read.To > current.getEndKey(), e)
	case read.Error != "" || read.Status >= http.StatusBadRequest:
		c.counters["failed reads "+read.Code]++
		needsScheduler := read.Code == "not_ready" || read.Code == "stale_snapshot"
		isOutage := needsScheduler && c.hasFault("quorum", read.StartedAt, e.At)
		c.require("P1 P10 read succeeds", hasGatewayFault || isOutage, e)
	case read.Kind == "chunks":
		c.checkListing(e, current)
	}
	if read.Kind != "chunks" && read.Status/100 == 2 {
		c.checkBody(e, current)
	}
}

// checkBody requires the whole answer, or a prefix of it if the client saw an abort.
func (c *checker) checkBody(e event, current contents) {
	read := e.Read
	var expected []byte
	if read.Kind == "bytes" {
		expected = c.getChunkBytes(read.Dataset, read.Chunks[0])
		expected = expected[min(read.From, len(expected)):min(read.To, len(expected))]
	} else {
		c.require("P6 no answer across a gap", read.To <= current.getEndKey(), e)
		expected = current.generateRows(read.Dataset, read.From, read.To)
	}
	if read.Error != "" {
		expected = expected[:min(read.Size, len(expected))]
	}
	c.require("P6 P10 exact answer", read.SHA256 == computeSHA256(expected), e)
	c.require("P10 answer is proven", read.IsProven || read.StartedAt < c.UpgradeEnd, e)
}

func (c *checker) recordListing(read *readEvent) {
	last := c.lastListings[read.Dataset]
	if last == nil || last.Snapshot <= read.Snapshot {
		c.lastListings[read.Dataset] = read
	}
}

func (c *checker) checkListing(e event, current contents) {
	read := e.Read
	if !c.require("P2 exact listing", len(read.Chunks) == len(current.Bounds), e) {
		return
	}
	c.recordListing(read)
	for index, chunk := range read.Chunks {
		start, end := current.getChunkRange(index)
		digest := c.getChunkHash(read.Dataset, chunk)
		hasRightHash := chunk.SHA256 == digest || chunk.SHA256 == "" && read.StartedAt < c.UpgradeEnd
		c.require("P2 exact listing", chunk.Start == start && chunk.End == end && hasRightHash, chunk, e)
		wasStored := func(worker string, history []event) bool {
			// A worker is trusted with keeping its copies.
			isForged := c.forgedCopies[forgedCopy{worker, chunk.Version}]
			if isForged || len(history) == 0 {
				return isForged
			}
			first := history[0]
			isIntact := first.File.SHA256 == digest || c.hasFault(first.File.Node, first.At, first.At, "corrupt-copies")
			return isIntact && (first.At <= e.At+watchDelay || c.hasFault(first.File.Node, first.At, first.At, "power-loss"))
		}
		c.require("P3 floor before visibility", c.countOperators(chunk.Version, wasStored) >= replicaFloor, chunk, e.At)
		if !read.IsStale {
			c.checkRetention(e, chunk)
			c.checkObject(digest, chunk, read.StartedAt+maxQueryDuration)
		}
	}
}

// checkRetention requires each listed copy to outlast the longest query that could have started with the listing.
func (c *checker) checkRetention(e event, chunk listedChunk) {
	for _, worker := range chunk.Replicas {
		for _, change := range c.files[[2]string{worker, fmt.Sprint(chunk.Version)}] {
			if change.File.SHA256 != "" || change.At < e.At+watchDelay || change.At > e.Read.StartedAt+maxQueryDuration {
				continue
			}
			isInjected := c.hasFault(worker, change.At, change.At, "empty-disk", "old-disk", "vanish-disk", "fail-disk")
			c.require("P1 retention", isInjected || c.hasFault(worker, 0, change.At, "corrupt-copies"), change, e.At)
		}
	}
}
