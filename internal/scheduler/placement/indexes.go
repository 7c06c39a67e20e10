package placement

import (
	"runtime"
	"slices"
	"sync"

	"github.com/fathom-archive/chunksched/internal/base/idtable"
	"github.com/fathom-archive/chunksched/internal/base/sortedlist"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file derives, on several cores, what Apply maintains one record at a time.

const (
	maxShardCount       = 16
	minVersionsPerShard = 1000
)

// shardIndex covers a part of the versions.
type shardIndex struct {
	// workers is by slot.
	workers   []workerIndex
	irregular []Version
	contents  [contentBucketCount][]contentEntry
}

type workerIndex struct {
	references []idtable.Reference
	checksum   uint64
	blockSize  uint32
	usage      Usage
}

func (s *State) countShards() int {
	return min(runtime.GOMAXPROCS(0), maxShardCount, s.versions.Len()/minVersionsPerShard+1)
}

// buildIndexes takes a state that has only its rows.
func (s *State) buildIndexes() {
	shards := make([]shardIndex, s.countShards())
	var group sync.WaitGroup
	for index := range shards {
		group.Go(func() { shards[index] = s.indexShard(index, len(shards)) })
	}
	group.Wait()
	colliding := make([][]Version, len(shards))
	for index := range shards {
		group.Go(func() { colliding[index] = s.fillContentBuckets(shards, index) })
	}
	s.mergeShards(shards)
	group.Wait()
	for _, version := range slices.Concat(colliding...) {
		// The shards have charged each record by itself.
		for replica := range version.Replicas() {
			s.addReference(version, replica, -1)
		}
		s.contents.addVersion(version)
		for replica := range version.Replicas() {
			s.addReference(version, replica, +1)
			s.accountDuplicate(version, replica, +1)
		}
	}
}

func (s *State) indexShard(shard, shardCount int) shardIndex {
	// Counting first avoids the garbage of growing slices.
	recordCounts := make([]int32, len(s.context.workers))
	for version := range s.versions.IterateShard(shard, shardCount) {
		for _, row := range version.replicas {
			recordCounts[row.getSlot()]++
		}
	}
	result := shardIndex{workers: make([]workerIndex, len(recordCounts))}
	for slot, count := range recordCounts {
		if index := &result.workers[slot]; count > 0 {
			index.references, index.blockSize = make([]idtable.Reference, 0, count), s.context.workers[slot].spec.GetBlockSize()
		}
	}
	for version := range s.versions.IterateShard(shard, shardCount) {
		result.addRecords(version)
		if !version.Dataset().IsZero() {
			hash := s.contents.hashKey(version.getContentKey())
			result.contents[hash%contentBucketCount] = append(result.contents[hash%contentBucketCount], contentEntry{hash, version.reference})
		}
		if version.isIrregular() {
			result.irregular = append(result.irregular, version)
		}
	}
	return result
}

// addRecords computes a record's terms only if their inputs differ from those of the previous record.
func (s *shardIndex) addRecords(version Version) {
	type inputs struct {
		state     pb.ReplicaState
		size      int64
		blockSize uint32
	}
	var previous inputs
	var hash uint64
	var charge int64
	for position := range version.replicas {
		replica := version.ReplicaAt(position)
		index := &s.workers[replica.getSlot()]
		if current := (inputs{replica.State(), version.GetCopySize(replica), index.blockSize}); current != previous {
			previous, hash, charge = current, version.hashEntry(current.state), version.getCopyCharge(replica)
		}
		index.references, index.checksum = append(index.references, version.reference), index.checksum+hash
		index.usage.addCopy(version, previous.state, previous.size, charge, +1)
		index.usage.UsedBytes += charge
	}
}

// fillContentBuckets fills one in len(shards) of the buckets.
func (s *State) fillContentBuckets(shards []shardIndex, firstBucket int) (colliding []Version) {
	var entries []contentEntry
	for bucket := firstBucket; bucket < contentBucketCount; bucket += len(shards) {
		entries = entries[:0]
		for index := range shards {
			entries = append(entries, shards[index].contents[bucket]...)
		}
		colliding = append(colliding, s.contents.fillBucket(bucket, entries)...)
	}
	return colliding
}

func (s *State) mergeShards(shards []shardIndex) {
	var references []idtable.Reference
	for worker := range s.Workers() {
		references = references[:0]
		for shard := range shards {
			index := &shards[shard].workers[worker.slot]
			references, index.references = append(references, index.references...), nil
			worker.checksum += index.checksum
			worker.usage.addUsage(&index.usage)
		}
		worker.versions = sortedlist.NewFromSorted(references)
		s.totals.addUsage(&worker.usage)
	}
	for _, shard := range shards {
		s.indexIrregular(slices.Values(shard.irregular))
	}
}
