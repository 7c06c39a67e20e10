package catalog

import (
	"crypto/sha256"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Version, Change and Dataset are comparable handles, whose zero values name nothing. A handle stays valid
// after its version or change has ended. Other packages use only these accessors, so the rows' layout can change.

// IsZero reports whether the handle names no version.
func (v Version) IsZero() bool { return v.versionRow == nil }

// ID is never reused.
func (v Version) ID() uint64 { return v.id }

// Start is its first key.
func (v Version) Start() int64 { return v.start }

// End is the key after its last.
func (v Version) End() int64 { return v.end }

// Size is that of its object, in bytes.
func (v Version) Size() int64 { return v.size }

// Dataset is zero for a result of NewUnknownVersion.
func (v Version) Dataset() Dataset { return v.dataset }

// Change adds the version. It is zero unless the version is pending.
func (v Version) Change() Change { return v.change }

// Phase is the stage of its life.
func (v Version) Phase() Phase { return v.phase }

// Format is unspecified until it is detected.
func (v Version) Format() pb.ChunkFormat { return pb.ChunkFormat(v.format) }

// Object is what the schedulers know of its object.
func (v Version) Object() pb.ObjectState { return pb.ObjectState(v.object) }

// RootSource is who computed Root.
func (v Version) RootSource() pb.RootSource { return pb.RootSource(v.rootSource) }

// SchemaHash identifies its Parquet schema, or is zero.
func (v Version) SchemaHash() uint64 { return v.getCommon().schemaHash }

// URL names its object in the origin. Each call allocates.
func (v Version) URL() string { return string(v.appendURL(make([]byte, 0, 256))) }

// SHA256 is the hash of its object.
func (v Version) SHA256() [sha256.Size]byte { return v.sha256 }

// Root is that of its Merkle tree, or zero if that is not yet known.
func (v Version) Root() [32]byte { return v.root }

// Patch is nil if the version has none.
func (v Version) Patch() *Patch { return v.getRare().patch }

// VisibleFrom is the first snapshot that shows it, or zero.
func (v Version) VisibleFrom() uint64 { return v.visibleFrom }

// ReplacedAt is the first snapshot that no longer shows it, or zero.
func (v Version) ReplacedAt() uint64 { return v.getRare().replacedAt }

// IsZero reports whether the handle names no change.
func (c Change) IsZero() bool { return c.changeRow == nil }

// ID is never reused.
func (c Change) ID() uint64 { return c.id }

// Dataset is the one that it alters.
func (c Change) Dataset() Dataset { return c.dataset }

// SubmittedAtUnixMilliseconds is for display, and zero if it is unknown.
func (c Change) SubmittedAtUnixMilliseconds() int64 { return c.submittedAt }

// Priority is that of its request.
func (c Change) Priority() pb.ChangePriority { return c.priority }

// State is pending until the change ends, also once it is decided.
func (c Change) State() pb.ChangeState { return c.state }

// HasNewObjects means that no worker can have its additions before it downloads them.
func (c Change) HasNewObjects() bool { return c.newObjects }

// Adds is in key order, and empty once the change has ended. The slice is never modified.
func (c Change) Adds() []Version { return c.adds }

// Removes is like Adds.
func (c Change) Removes() []Version { return c.removes }

// AddedBytes sums the sizes of Adds.
func (c Change) AddedBytes() int64 { return c.addedBytes }

// DecidedSequence is the record of its decision or of the withdrawal of that, or zero.
func (c Change) DecidedSequence() uint64 { return c.decidedSequence }

// IsZero reports whether the handle names no dataset.
func (d Dataset) IsZero() bool { return d.datasetRow == nil }

// ID differs from that of a deleted dataset with the same name.
func (d Dataset) ID() uint64 { return d.id }

// Name is unique among the datasets that are not deleted.
func (d Dataset) Name() string { return d.name }

// KeyField is the field that orders its rows.
func (d Dataset) KeyField() string { return d.keyField }

// Replicas is the replica floor.
func (d Dataset) Replicas() int { return d.replicas }

// VisibleChunks counts its visible versions.
func (d Dataset) VisibleChunks() int64 { return d.visibleChunks }

// VisibleBytes sums their sizes.
func (d Dataset) VisibleBytes() int64 { return d.visibleBytes }

// ChunksWithoutRoot counts the visible versions that have no root.
func (d Dataset) ChunksWithoutRoot() int64 { return d.chunksWithoutRoot }

// Format is that of an addition that names none.
func (d Dataset) Format() pb.ChunkFormat { return d.format }

// CreatedAt is the snapshot of its creation, or zero if that is unknown.
func (d Dataset) CreatedAt() uint64 { return d.createdAt }

// maxFormerKeyFields bounds the result of Dataset.ToRouting.
const maxFormerKeyFields = 64

// ToRouting returns its entry in a routing snapshot.
func (d Dataset) ToRouting() *pb.Dataset {
	entry := d.ToProto()
	entry.CreatedAt = d.createdAt
	for former := d.predecessor; !former.IsZero(); former = former.predecessor {
		if count := len(entry.FormerKeyFields); count == 0 || entry.FormerKeyFields[count-1].Name != former.keyField {
			if count == maxFormerKeyFields {
				break
			}
			entry.FormerKeyFields = append(entry.FormerKeyFields, &pb.FormerKeyField{Name: former.keyField})
		}
		entry.FormerKeyFields[len(entry.FormerKeyFields)-1].Since = former.createdAt
	}
	return entry
}

// CreatedSequence is the record of its creation, or zero if that is unknown.
func (d Dataset) CreatedSequence() uint64 { return d.createdSequence }
