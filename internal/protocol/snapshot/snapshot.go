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

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Chunk is one version of a chunk, with the key range [Start, End). A snapshot decodes
// a new one for each call, so compare versions and not pointers.
type Chunk struct {
	Start   int64
	End     int64
	Version uint64
	Size    int64
	// Replicas are worker IDs, ascending. Each is a worker of the same snapshot.
	Replicas []uint32
	// The version is visible in snapshots [VisibleFrom, ReplacedAt). ReplacedAt
	// is zero while it is visible.
	VisibleFrom uint64
	ReplacedAt  uint64
	// rowsChangedAt is that of pb.RoutingChunk.
	rowsChangedAt uint64
	// A handle is half the size of a string.
	dataset unique.Handle[string]
	// inlineReplicas is the array behind Replicas, if they fit.
	inlineReplicas [6]uint32
	// SHA256 is zero in a snapshot from a scheduler of feature level 0.
	SHA256 [digestSize]byte
	// Root is that of the Merkle tree over the chunk's bytes, or zero; see HasRoot.
	Root   [digestSize]byte
	Format pb.ChunkFormat
	// parent and offset are those of pb.RoutingChunk.
	parent uint64
	offset int64
}

const digestSize = 32

// HasRoot reports whether reads of the chunk can be verified.
func (c *Chunk) HasRoot() bool { return c.Root != [digestSize]byte{} }

// HasSHA256 reports whether SHA256 is known.
func (c *Chunk) HasSHA256() bool { return c.SHA256 != [digestSize]byte{} }

// Dataset returns the name of the chunk's dataset.
func (c *Chunk) Dataset() string { return c.dataset.Value() }

// Worker is a worker that can hold replicas.
type Worker struct {
	ID       uint32
	Liveness pb.Liveness
	Name     string
	Address  string
	Operator string
	// Site is empty for a worker without a label.
	Site string
	// Quarantined means that the worker's copies do not count toward floors.
	Quarantined bool
	// FeatureLevel is the worker's own claim; see nodeprotocol.FeatureLevel.
	FeatureLevel uint32
	relays       relaySet
}

func newWorker(message *pb.RoutingWorker) *Worker {
	return &Worker{
		ID: message.GetId(), Name: message.GetName(), Address: message.GetAddress(), Liveness: message.GetLiveness(),
		Operator: message.GetOperator(), Site: message.GetSite(), Quarantined: message.GetQuarantined(), FeatureLevel: message.GetFeatureLevel(),
		relays: newRelaySet(message.GetRelays()),
	}
}

func (w *Worker) toProto() *pb.RoutingWorker {
	return &pb.RoutingWorker{
		Id: w.ID, Name: w.Name, Address: w.Address, Liveness: w.Liveness,
		Operator: w.Operator, Site: w.Site, Quarantined: w.Quarantined, FeatureLevel: w.FeatureLevel, Relays: w.ListRelays(),
	}
}

// Dataset is a dataset and its chunks in one snapshot.
type Dataset struct {
	Name     string
	KeyField string
	// Replicas is the replica floor.
	Replicas uint32
	Format   pb.ChunkFormat
	// Deleted means that the dataset remains only for its retained versions.
	Deleted bool
	// CreatedAt is the snapshot of its creation, or zero if unknown. The versions of earlier
	// snapshots belong to a deleted dataset of the same name, which may have had another KeyField.
	CreatedAt uint64
	// Indexes are those that publishers are asked to build. They must not be modified.
	Indexes []*pb.TableIndexes
	// FinalizedKey is the first key that is not final, or nil. It must not be modified.
	FinalizedKey *int64

	formerKeyFields []*pb.FormerKeyField
	handle          unique.Handle[string]
	nameHash        uint64
	// index is the position in content.datasetNames.
	index int64
	// blocks holds the visible chunks, and is keyed by the Start of each block's first.
	blocks     tree[chunkBlock]
	chunkCount int
	// runs maps the start of each run to its end; see coverage.go.
	runs tree[int64]
	// replaced holds the retained versions, ordered by (End, Version).
	replaced    *btree.BTreeG[*Chunk]
	visibleSize int64
	// These find the changes since a snapshot without a scan; see changed_ranges.go.
	blockStamps      *btree.BTreeG[blockStamp]
	replacedByNumber *btree.BTreeG[*Chunk]
	fingerprint      uint64
}

// FindKeyField returns the key field that the dataset of this name had in the snapshot number, if that is known.
func (d *Dataset) FindKeyField(number uint64) (name string, isKnown bool) {
	if number >= d.CreatedAt {
		return d.KeyField, true
	}
	for _, former := range d.formerKeyFields {
		if number >= former.GetSince() {
			return former.GetName(), true
		}
	}
	return d.KeyField, false
}

// GetKeyField returns the key field of a chunk of s, which may belong to a deleted dataset of the same name.
func (s *Snapshot) GetKeyField(chunk *Chunk) string {
	lastVisibleIn := uint64(math.MaxUint64)
	if chunk.ReplacedAt != 0 {
		lastVisibleIn = chunk.ReplacedAt - 1
	}
	name, _ := s.Dataset(chunk.Dataset()).FindKeyField(lastVisibleIn)
	return name
}

// ChunkCount returns the number of visible chunks.
func (d *Dataset) ChunkCount() int { return d.chunkCount }

// Size returns the bytes of the visible chunks.
func (d *Dataset) Size() int64 { return d.visibleSize }

// Bounds returns the start of the first visible chunk and the end of the last.
// ok is false if the dataset has no visible chunk.
func (d *Dataset) Bounds() (start, end int64, ok bool) {
	start, _ = d.runs.findFloor(math.MinInt64)
	if _, lastEnd := d.runs.findFloor(math.MaxInt64); lastEnd != nil {
		return start, *lastEnd, true
	}
	return 0, 0, false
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
	// entrySum is the sum of the hashes of all datasets and workers.
	entrySum       checksums
	totals         ChunkTotals
	proofsRequired bool
	historyStart   uint64
	// skippedNumbers is that of pb.SnapshotDelta.
	skippedNumbers []*pb.NumberRange
	lastVersion    uint64
	config         *clusterConfig
	datasets       *btree.Map[string, *Dataset]
	workers        tree[*Worker]
	datasetNames   []string
	versions       tree[indexBlock]
	// replicaCounts has the number of chunks that name each worker, if not zero.
	replicaCounts tree[int]
	// parts is keyed by the part's ID, and partLists by that of its version.
	parts     tree[*Chunk]
	partLists tree[[]uint64]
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
		config:   &clusterConfig{settings: settings.Default()},
		datasets: btree.NewMap[string, *Dataset](0),
	}}
}

// Number returns the number of the commit that published the snapshot.
func (s *Snapshot) Number() uint64 { return s.number }

// IsPartial reports whether further pages of a full snapshot are missing. Until the
// last page, its chunks cannot be found by version.
func (s *Snapshot) IsPartial() bool { return s.partial }

// Settings returns the cluster settings.
func (s *Snapshot) Settings() settings.Settings { return s.config.settings }

// RevokedNodes returns the revoked names, sorted.
func (s *Snapshot) RevokedNodes() []string { return s.config.revokedNodes }

// IsRevoked reports whether the node name is revoked.
func (s *Snapshot) IsRevoked(name string) bool {
	_, found := slices.BinarySearch(s.config.revokedNodes, name)
	return found
}

// AreProofsRequired reports whether every worker must prove its reads of a chunk
// that has a root, whatever its feature level.
func (s *Snapshot) AreProofsRequired() bool { return s.proofsRequired }

// HistoryStart returns the lowest number that ChunksAsOf accepts.
func (s *Snapshot) HistoryStart() uint64 { return s.historyStart }

// LastVersion returns the highest version ID issued.
func (s *Snapshot) LastVersion() uint64 { return s.lastVersion }

// LastChange returns the highest VisibleFrom or ReplacedAt that the snapshot has
// held. It increases whenever a change becomes visible.
func (s *Snapshot) LastChange() uint64 { return s.totals.lastChange }

// Dataset returns the named dataset, or nil.
func (s *Snapshot) Dataset(name string) *Dataset {
	dataset, _ := s.datasets.Get(name)
	return dataset
}

// HasDatasets counts deleted datasets too.
func (s *Snapshot) HasDatasets() bool { return s.datasets.Len() > 0 }

// Datasets returns all datasets, by name.
func (s *Snapshot) Datasets() iter.Seq[*Dataset] {
	return func(yield func(*Dataset) bool) {
		s.datasets.Scan(func(_ string, dataset *Dataset) bool { return yield(dataset) })
	}
}

// Worker returns the worker with the ID, or nil.
func (s *Snapshot) Worker(id uint32) *Worker {
	worker, _ := s.workers.getValue(int64(id))
	return worker
}

// Workers returns all workers, by ID.
func (s *Snapshot) Workers() iter.Seq[*Worker] {
	return func(yield func(*Worker) bool) {
		s.workers.scanAll(func(_ int64, worker *Worker) bool { return yield(worker) })
	}
}
