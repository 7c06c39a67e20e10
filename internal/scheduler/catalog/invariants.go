package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// CheckInvariants returns the first inconsistency of the catalog. It visits every version.
func (c *Catalog) CheckInvariants() error {
	var group errgroup.Group
	var unindexedCount atomic.Int64
	var digest atomic.Uint64
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, dataset := range c.datasets.Scan {
		unindexedCount.Add(-int64(dataset.visible.Len()))
		digest.Add(dataset.computeDigest())
		group.Go(func() error {
			if err := c.checkDataset(dataset); err != nil {
				return fmt.Errorf("dataset %d (%q): %w", dataset.id, dataset.name, err)
			}
			return nil
		})
	}
	const minVersionsPerShard = 1 << 16
	shardCount := min(runtime.GOMAXPROCS(0), c.versions.Len()/minVersionsPerShard+1)
	for shard := range shardCount {
		group.Go(func() error {
			visibleCount, shardDigest, err := c.checkVersionShard(c.versions.IterateShard(shard, shardCount))
			unindexedCount.Add(visibleCount)
			digest.Add(shardDigest)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if count := unindexedCount.Load(); count != 0 {
		return fmt.Errorf("%d visible versions have the start of another", count)
	}
	for change := range c.PendingChanges() {
		if change.id > c.lastChange || change.decidedSequence > c.sequence {
			return fmt.Errorf("change %d is above last_change %d, or was decided after record %d", change.id, c.lastChange, c.sequence)
		}
		if err := cmp.Or(change.checkVersions(), c.checkWriterOrder(change)); err != nil {
			return fmt.Errorf("change %d: %w", change.id, err)
		}
		digest.Add(change.computeDigest())
	}
	for _, writer := range c.writers.Scan {
		digest.Add(computeWriterDigest(writer))
	}
	if expected := digest.Load(); c.digest != expected {
		return fmt.Errorf("the digest is %x, and its contents give %x", c.digest, expected)
	}
	return nil
}

func (c *Catalog) checkVersionShard(versions iter.Seq[Version]) (visibleCount int64, digest uint64, err error) {
	for version := range versions {
		if version.id == 0 || version.id > c.lastVersion || version.phase == Expired || (version.phase == Pending) != (!version.change.IsZero()) {
			return 0, 0, fmt.Errorf("the %s version %d is above last_version %d, or its phase contradicts the pending changes", version.phase, version.id, c.lastVersion)
		}
		if err := c.checkParts(version); err != nil {
			return 0, 0, err
		}
		if version.phase == Visible && !version.IsPart() {
			visibleCount++
		}
		digest += version.computeDigest()
	}
	return visibleCount, digest, nil
}

func (c *Catalog) checkDataset(dataset Dataset) error {
	if dataset.id > c.lastDataset || dataset.isDeleted && dataset.visible.Len()+dataset.pendingCount > 0 {
		return fmt.Errorf("it is above last_dataset %d, or is deleted and not empty", c.lastDataset)
	}
	previousEnd := allKeys.start
	checkRange := func(keys keyRange, value stamp) error {
		if keys.start < previousEnd || keys.start >= keys.end || value.number == 0 || value.number > c.lastNumber {
			return fmt.Errorf("range %s is empty, overlaps its predecessor, or has a stamp (%d) outside 1 to last_number %d", keys, value.number, c.lastNumber)
		}
		previousEnd = keys.end
		return nil
	}
	var expected datasetRow
	for version := range dataset.visible.Values() {
		if err := checkRange(version.getKeys(), version.stamp); err != nil {
			return err
		}
		Dataset{&expected}.accountVisible(version, +1)
	}
	if expected.visibleChunks != dataset.visibleChunks || expected.visibleBytes != dataset.visibleBytes || expected.chunksWithoutRoot != dataset.chunksWithoutRoot {
		return errors.New("its totals differ from those of its visible chunks")
	}
	previousEnd = allKeys.start
	for _, deleted := range dataset.deletedRanges.Scan {
		if err := checkRange(deleted.keyRange, deleted.stamp); err != nil {
			return err
		}
		expected.deletedRangeDigest += deleted.computeDigest()
	}
	if expected.deletedRangeDigest != dataset.deletedRangeDigest {
		return errors.New("its digest differs from that of its deleted ranges")
	}
	return nil
}
