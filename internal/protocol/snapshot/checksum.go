package snapshot

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// The checksum is part of the node protocol. It is a sum of entry hashes modulo
// 2^64, so it is independent of order and a delta updates it in constant time
// for each entry. The seeds separate the kinds of entry.
const (
	chunkSeed = iota + 1
	workerSeed
	datasetSeed
	settingSeed
	revokedSeed
	countersSeed
)

// checksums has one sum for the fields of each feature level.
type checksums struct{ base, extended uint64 }

func (c *checksums) add(entry checksums) {
	c.base += entry.base
	c.extended += entry.extended
}

func (c *checksums) subtract(entry checksums) { c.add(checksums{-entry.base, -entry.extended}) }

// Checksum covers the fields of feature level 0 but the number and LastVersion. A
// submission raises that without taking a number, so it can be higher in a snapshot
// that a scheduler rebuilt from its state.
func (s *Snapshot) Checksum() uint64 {
	return s.entrySum.base + s.totals.sums.base + s.config.hash + hashValues(countersSeed, s.historyStart)
}

// ExtendedChecksum covers the fields of feature level 1.
func (s *Snapshot) ExtendedChecksum() uint64 {
	counters := hashValues(countersSeed, uint64(countIf(s.proofsRequired)))
	for _, skipped := range s.skippedNumbers {
		counters = hashValues(counters, skipped.GetFirst(), skipped.GetLast())
	}
	return s.entrySum.extended + s.totals.sums.extended + counters
}

// CombinedChecksum covers the fields of both checksums.
func (s *Snapshot) CombinedChecksum() uint64 { return hashValues(s.Checksum(), s.ExtendedChecksum()) }

func (s *Snapshot) writeChecksums(delta *pb.SnapshotDelta) {
	delta.Checksum, delta.ExtendedChecksum = s.Checksum(), new(s.ExtendedChecksum())
}

func (s *Snapshot) verifyChecksums(delta *pb.SnapshotDelta) error {
	if s.Checksum() != delta.Checksum {
		return fmt.Errorf("%w: snapshot %d has checksum %016x, expected %016x", ErrChecksum, s.number, s.Checksum(), delta.Checksum)
	}
	if delta.ExtendedChecksum != nil && s.ExtendedChecksum() != *delta.ExtendedChecksum {
		return fmt.Errorf("%w: snapshot %d has extended checksum %016x, expected %016x, which is normal once after an upgrade of the schedulers",
			ErrChecksum, s.number, s.ExtendedChecksum(), *delta.ExtendedChecksum)
	}
	return nil
}

// hashValues folds the values into hash with the SplitMix64 step.
func hashValues(hash uint64, values ...uint64) uint64 {
	for _, value := range values {
		hash = hash*0x9e3779b97f4a7c15 + value
		hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
		hash = (hash ^ hash>>27) * 0x94d049bb133111eb
		hash ^= hash >> 31
	}
	return hash
}

// hashChunk also returns the chunk's term of Dataset.fingerprint.
func hashChunk(chunk *Chunk, datasetHash uint64) (sums checksums, identity uint64) {
	base := hashValues(chunkSeed, chunk.Version, datasetHash, uint64(chunk.Start), uint64(chunk.End), uint64(chunk.Size), chunk.VisibleFrom)
	contentHash := xxhash.Sum64(chunk.SHA256[:])
	identity, base = hashValues(base, contentHash), hashValues(base, chunk.ReplacedAt)
	if chunk.IsPart() {
		base = hashValues(base, chunk.parent, uint64(chunk.offset))
	}
	for _, id := range chunk.Replicas {
		base = hashValues(base, uint64(id))
	}
	return checksums{base, hashValues(chunkSeed, chunk.Version, contentHash, xxhash.Sum64(chunk.Root[:]), uint64(chunk.Format))}, identity
}

func hashPart(part *Chunk) checksums {
	sums, _ := hashChunk(part, xxhash.Sum64String(part.Dataset()))
	return sums
}

func hashWorker(worker *Worker) checksums {
	return checksums{
		base: hashValues(workerSeed, uint64(worker.ID), uint64(worker.Liveness), xxhash.Sum64String(worker.Name), xxhash.Sum64String(worker.Address)),
		extended: hashValues(workerSeed, uint64(worker.ID), xxhash.Sum64String(worker.Operator), xxhash.Sum64String(worker.Site),
			uint64(countIf(worker.Quarantined)), uint64(worker.FeatureLevel)),
	}
}

func hashDataset(dataset *Dataset) checksums {
	name := xxhash.Sum64String(dataset.Name)
	return checksums{
		base:     hashValues(datasetSeed, name, xxhash.Sum64String(dataset.KeyField), uint64(dataset.Replicas)),
		extended: hashValues(datasetSeed, name, uint64(dataset.Format), uint64(countIf(dataset.Deleted))),
	}
}

func hashConfig(message *pb.Settings, revokedNodes []string) (sum uint64) {
	for key, value := range message.GetValues() {
		sum += hashValues(settingSeed, xxhash.Sum64String(key), xxhash.Sum64String(value))
	}
	for _, name := range revokedNodes {
		sum += hashValues(revokedSeed, xxhash.Sum64String(name))
	}
	return sum
}
