// Package snapshot holds the routing snapshot: the chunk versions that gateways
// serve and the workers that hold them.
//
// A Snapshot is immutable and safe for concurrent use. Applying a delta returns
// a new one that shares every unchanged B-tree node with its base, so a query
// pins a snapshot by keeping a pointer. Callers must not modify what they read.
package snapshot

import (
	"iter"
	"math"
	"slices"
	"unique"

	"github.com/tidwall/btree"

	"github.com/fathom-archive/chunksched/internal/assignment"
	"github.com/fathom-archive/chunksched/internal/settings"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Chunk is one version of a chunk, with the key range [Start, End).
type Chunk struct {
	Version uint64
	Start   int64
	End     int64
	Size    int64
	// The version is visible in snapshots [VisibleFrom, ReplacedAt). ReplacedAt
	// is zero while it is visible.
	VisibleFrom uint64
	ReplacedAt  uint64
	// Replicas are worker IDs, ascending. Each is a worker of the same snapshot.
	Replicas []uint32
	// A handle is half the size of a string, which keeps Chunk in the 80-byte size class.
	dataset unique.Handle[string]
}

// Dataset returns the name of the chunk's dataset.
func (c *Chunk) Dataset() string { return c.dataset.Value() }

// Worker is a worker that can hold replicas.
type Worker struct {
	ID       uint32
	Liveness pb.Liveness
	Name     string
	Address  string
}

// Dataset is a dataset and its chunks in one snapshot.
type Dataset struct {
	Name     string
	KeyField string
	// Replicas is the replica floor.
	Replicas uint32

	handle unique.Handle[string]
	// visible is keyed by Start. Its chunks are disjoint.
	visible chunkTree
	// runs is keyed by Start; see coverage.go.
	runs chunkTree
	// replaced holds the retained versions, ordered by (End, Version).
	replaced    *btree.BTreeG[*Chunk]
	visibleSize int64
}

// ChunkCount returns the number of visible chunks.
func (d *Dataset) ChunkCount() int { return d.visible.length }

// Size returns the bytes of the visible chunks.
func (d *Dataset) Size() int64 { return d.visibleSize }

// Bounds returns the start of the first visible chunk and the end of the last.
// ok is false if the dataset has no visible chunk.
func (d *Dataset) Bounds() (start, end int64, ok bool) {
	_, last := d.visible.findFloor(math.MaxInt64)
	if last == nil {
		return 0, 0, false
	}
	return d.visible.root.keys[0], last.End, true
}

// Snapshot is the routing state after one commit.
type Snapshot struct {
	number uint64
	// Snapshots that differ only in their number share one content.
	*content
}

type content struct {
	// partial is true between the first and the last page of a full snapshot.
	partial bool
	// entrySum is the sum of the hashes of all datasets, workers and chunks.
	entrySum     uint64
	historyStart uint64
	lastVersion  uint64
	lastChange   uint64
	config       *clusterConfig
	datasets     *btree.Map[string, *Dataset]
	workers      *btree.Map[uint32, *Worker]
	versions     chunkTree
	// replicaCounts has the number of chunks that name each worker, if not zero.
	replicaCounts *btree.Map[uint32, int]
}

// clusterConfig holds the values that a delta replaces together.
type clusterConfig struct {
	settings settings.Settings
	// message keeps the keys of a newer release, which count in the checksum.
	message      *pb.Settings
	revokedNodes []string // sorted
	hash         uint64
}

// Empty returns snapshot zero, which has default settings and nothing else.
func Empty() *Snapshot {
	return &Snapshot{content: &content{
		config:        &clusterConfig{settings: settings.Default()},
		datasets:      btree.NewMap[string, *Dataset](0),
		workers:       btree.NewMap[uint32, *Worker](0),
		replicaCounts: btree.NewMap[uint32, int](0),
	}}
}

// Number returns the number of the commit that published the snapshot.
func (s *Snapshot) Number() uint64 { return s.number }

// GetEpoch returns the restore epoch of a commit number.
func GetEpoch(number uint64) uint64 { return number >> assignment.EpochShift }

// IsPartial reports whether further pages of a full snapshot are missing.
func (s *Snapshot) IsPartial() bool { return s.partial }

// Settings returns the cluster settings.
func (s *Snapshot) Settings() settings.Settings { return s.config.settings }

// IsRevoked reports whether the node name is revoked.
func (s *Snapshot) IsRevoked(name string) bool {
	_, found := slices.BinarySearch(s.config.revokedNodes, name)
	return found
}

// HistoryStart returns the lowest number that ChunksAsOf accepts.
func (s *Snapshot) HistoryStart() uint64 { return s.historyStart }

// LastVersion returns the highest version ID issued.
func (s *Snapshot) LastVersion() uint64 { return s.lastVersion }

// LastChange returns the highest VisibleFrom or ReplacedAt that the snapshot has
// held. It increases whenever a change becomes visible.
func (s *Snapshot) LastChange() uint64 { return s.lastChange }

// Dataset returns the named dataset, or nil.
func (s *Snapshot) Dataset(name string) *Dataset {
	dataset, _ := s.datasets.Get(name)
	return dataset
}

// Datasets returns all datasets, by name.
func (s *Snapshot) Datasets() iter.Seq[*Dataset] { return iterateValues(s.datasets) }

// Worker returns the worker with the ID, or nil.
func (s *Snapshot) Worker(id uint32) *Worker {
	worker, _ := s.workers.Get(id)
	return worker
}

// Workers returns all workers, by ID.
func (s *Snapshot) Workers() iter.Seq[*Worker] { return iterateValues(s.workers) }

// WorkerCount returns the number of workers.
func (s *Snapshot) WorkerCount() int { return s.workers.Len() }

// Version returns the visible or retained chunk version with the ID, or nil.
func (s *Snapshot) Version(id uint64) *Chunk { return s.versions.getChunk(int64(id)) }

// Versions returns all visible and retained chunk versions, by ID.
func (s *Snapshot) Versions() iter.Seq[*Chunk] { return s.versions.scanAll }

// VersionCount returns the number of visible and retained chunk versions.
func (s *Snapshot) VersionCount() int { return s.versions.length }

// IsExpired reports whether the version ID was issued and is neither visible
// nor retained. That also holds for the version of a pending change, so the
// answer is final only for a version that was visible at or before this snapshot.
func (s *Snapshot) IsExpired(id uint64) bool {
	return id != 0 && id <= s.lastVersion && s.Version(id) == nil
}

func iterateValues[K string | uint32, V any](tree *btree.Map[K, V]) iter.Seq[V] {
	return func(yield func(V) bool) {
		tree.Scan(func(_ K, value V) bool { return yield(value) })
	}
}
