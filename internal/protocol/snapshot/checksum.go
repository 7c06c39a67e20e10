package snapshot

import (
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

// Checksum returns the checksum of everything in the snapshot but its number and
// LastVersion. A submission raises that without taking a number, so it can be
// higher in a snapshot that a scheduler rebuilt from its state.
func (s *Snapshot) Checksum() uint64 {
	return s.entrySum + s.config.hash + hashValues(countersSeed, s.historyStart)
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

func hashChunk(chunk *Chunk) uint64 {
	hash := hashValues(chunkSeed, chunk.Version, xxhash.Sum64String(chunk.Dataset()), uint64(chunk.Start),
		uint64(chunk.End), uint64(chunk.Size), chunk.VisibleFrom, chunk.ReplacedAt)
	for _, id := range chunk.Replicas {
		hash = hashValues(hash, uint64(id))
	}
	return hash
}

func hashWorker(worker *Worker) uint64 {
	return hashValues(workerSeed, uint64(worker.ID), uint64(worker.Liveness),
		xxhash.Sum64String(worker.Name), xxhash.Sum64String(worker.Address))
}

func hashDataset(dataset *Dataset) uint64 {
	return hashValues(datasetSeed, xxhash.Sum64String(dataset.Name), xxhash.Sum64String(dataset.KeyField), uint64(dataset.Replicas))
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
