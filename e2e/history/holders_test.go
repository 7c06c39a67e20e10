//go:build linux

package history

import (
	"context"
	"path/filepath"
	"reflect"
	"slices"
	"time"
)

// This file records who holds each chunk, so that only faults of those workers excuse a failed read of it.

// splitEngineReadCount is a key of checker.counts.
const splitEngineReadCount = "engine queries of a chunk in parts"

// holderListing is a dataset's listing that differs from the previous one of its gateway.
type holderListing struct {
	Dataset  string
	Snapshot uint64
	Chunks   []heldChunk
	At       time.Duration
}

type heldChunk struct {
	listedChunk
	Replicas []string
	Parts    []listedPart `json:",omitempty"`
}

func (h heldChunk) hasParts() bool { return h.Parts != nil }

// wholeCopy is the first sight of a file on a disk. No listing names the whole copies of a chunk in parts.
type wholeCopy struct {
	Worker, SHA256 string
	At             time.Duration
}

func (c *cluster) runHolderScanner(ctx context.Context, gateway *node) {
	previous := map[string][]heldChunk{}
	for sleepFor(ctx, 100*time.Millisecond) {
		c.recordHolders(gateway, previous)
	}
}

// recordHolders updates previous, which has the chunks of each dataset.
func (c *cluster) recordHolders(gateway *node, previous map[string][]heldChunk) {
	versions, _ := c.listVersions(gateway, true)
	listings := map[string]holderListing{}
	for _, v := range versions {
		listings[v.dataset] = holderListing{v.dataset, v.snapshot, append(listings[v.dataset].Chunks, heldChunk{v.listedChunk, v.Replicas, v.Parts}), c.getTime()}
	}
	for dataset, listing := range listings {
		if !reflect.DeepEqual(previous[dataset], listing.Chunks) {
			previous[dataset] = listing.Chunks
			appendRecord(c, &c.history.HolderListings, listing)
		}
	}
}

func (c *cluster) runWholeCopyScanner(ctx context.Context) {
	isRecorded := map[string]bool{}
	for sleepFor(ctx, 100*time.Millisecond) {
		for _, worker := range c.workers {
			for _, path := range worker.listFiles("chunks") {
				if name := filepath.Base(path); !isRecorded[path] && c.getContent(name) != nil {
					isRecorded[path] = true
					appendRecord(c, &c.history.WholeCopies, wholeCopy{worker.name, name, c.getTime()})
				}
			}
		}
	}
}

// readTarget selects a version, or else the chunks of a dataset that overlap the keys [fromKey, toKey).
type readTarget struct {
	version        uint64
	dataset        string
	fromKey, toKey int
	// snapshot is that of the answer. Files lost since graceWindow before listedAt may still be listed.
	snapshot uint64
	listedAt time.Duration
}

func (c *checker) newKeyTarget(r read, fromKey, toKey int) readTarget {
	target := readTarget{dataset: "events", fromKey: fromKey, toKey: toKey, snapshot: r.Snapshot, listedAt: r.Start}
	if target.snapshot == 0 {
		target.snapshot = c.findSnapshotBefore(r.Start)
	}
	if r.IsStale {
		target.listedAt = min(r.Start, c.findPublicationTime(r.Snapshot))
	}
	return target
}

// findPublicationTime returns when a client first knew snapshot or a later one.
func (m *model) findPublicationTime(snapshot uint64) time.Duration {
	earliest := never
	for number, publishedAt := range m.publishedAt {
		if number >= snapshot {
			earliest = min(earliest, publishedAt)
		}
	}
	return earliest
}

// listHeldChunks returns the target's chunks in the last listing up to its snapshot. A scanner can miss
// a short-lived listing, so it also returns those of the next one.
func (c *checker) listHeldChunks(target readTarget) (earlier, later []heldChunk) {
	var earlierSnapshot, laterSnapshot uint64
	for _, listing := range c.HolderListings {
		if target.version == 0 && listing.Dataset != target.dataset {
			continue
		}
		chunks := slices.DeleteFunc(slices.Clone(listing.Chunks), func(held heldChunk) bool {
			if target.version != 0 {
				return held.Version != target.version
			}
			return held.End <= target.fromKey || held.Start >= target.toKey
		})
		switch {
		case target.version != 0 && len(chunks) == 0:
		case listing.Snapshot <= target.snapshot && listing.Snapshot >= earlierSnapshot:
			earlier, earlierSnapshot = chunks, listing.Snapshot
		case listing.Snapshot > target.snapshot && (laterSnapshot == 0 || listing.Snapshot < laterSnapshot):
			later, laterSnapshot = chunks, listing.Snapshot
		}
	}
	return earlier, later
}

func (c *checker) hasHeldChunk(target readTarget, matches func(heldChunk) bool) bool {
	earlier, later := c.listHeldChunks(target)
	return slices.ContainsFunc(slices.Concat(earlier, later), matches)
}

// countFaultyHolders counts the holders with a fault for which hinders holds during r, or with a loss of files that a listing at listedAt may not reflect.
func (c *checker) countFaultyHolders(holders []string, r read, listedAt time.Duration, hinders func(fault) bool) (count int) {
	for _, holder := range holders {
		if slices.ContainsFunc(c.Faults, func(f fault) bool {
			return f.Target == holder && hinders(f) && (f.overlaps(r.interval) || f.losesFiles() && f.overlaps(interval{listedAt - graceWindow, r.End}))
		}) {
			count++
		}
	}
	return count
}

// lacksIntactHolder reports whether every holder of the chunk, or of one of its parts, was faulty. A chunk that nobody holds has no excuse.
func (c *checker) lacksIntactHolder(held heldChunk, r read, listedAt time.Duration) bool {
	return slices.ContainsFunc(append([]listedPart{{held.Replicas}}, held.Parts...), func(part listedPart) bool {
		return len(part.Replicas) > 0 && c.countFaultyHolders(part.Replicas, r, listedAt, fault.hindersReads) == len(part.Replicas)
	})
}

// mayHaveNoCopy allows for replaced versions, which have no floor, and for stale gateways, which know no repair.
func (c *checker) mayHaveNoCopy(r read, target readTarget) bool {
	return c.hasHeldChunk(target, func(held heldChunk) bool { return c.lacksIntactHolder(held, r, target.listedAt) })
}

// listEngineHolders returns the workers whose engines could have answered r.
func (c *checker) listEngineHolders(held heldChunk, r read) (holders []string) {
	if !held.hasParts() {
		return held.Replicas
	}
	for _, found := range c.WholeCopies {
		if found.SHA256 == held.SHA256 && found.At < r.End {
			holders = append(holders, found.Worker)
		}
	}
	return holders
}

// listFormerHolders returns each worker that any listing names as a holder of the whole version.
func (c *checker) listFormerHolders(version uint64) (holders []string) {
	for _, listing := range c.HolderListings {
		for _, held := range listing.Chunks {
			if held.Version == version && !held.hasParts() {
				holders = append(holders, held.Replicas...)
			}
		}
	}
	slices.Sort(holders)
	return slices.Compact(holders)
}
