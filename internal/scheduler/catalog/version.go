package catalog

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Phase is the stage of a version's life. The values are stored.
type Phase uint8

const (
	// Pending versions belong to a change that is not yet visible.
	Pending Phase = iota
	// Visible versions are routed to by key.
	Visible
	// Replaced versions stay readable by ID until their retention ends.
	Replaced
	// Expired versions have a record only while some worker has a copy. They
	// include versions that were never visible.
	Expired
)

func (p Phase) String() string {
	return [...]string{"pending", "visible", "replaced", "expired"}[p]
}

// Short names of the object states; see pb.ObjectState.
const (
	ObjectVerified  = pb.ObjectState_OBJECT_STATE_UNSPECIFIED
	ObjectUnchecked = pb.ObjectState_OBJECT_STATE_UNCHECKED
	ObjectPresent   = pb.ObjectState_OBJECT_STATE_PRESENT
	ObjectWrong     = pb.ObjectState_OBJECT_STATE_WRONG
	ObjectAdopted   = pb.ObjectState_OBJECT_STATE_ADOPTED
)

const (
	// MaxChunkSize is the limit of an object, in bytes.
	MaxChunkSize = 1 << 40
	maxURLLength = 2048
)

// Version is one immutable chunk version.
type Version struct {
	ID         uint64
	Start, End int64
	Size       int64
	// Dataset is nil for a copy of a version that the catalog no longer has.
	Dataset *Dataset
	// Change adds this version. It is nil unless the version is pending.
	Change     *Change
	Phase      Phase
	Format     pb.ChunkFormat
	Object     pb.ObjectState
	RootSource pb.RootSource
	// needsSchemaCheck and SchemaHash are described in pb.CatalogVersion.
	needsSchemaCheck bool
	SchemaHash       uint64
	URL              string
	SHA256           [sha256.Size]byte
	// Root is that of the Merkle tree, or zero if it is not yet known.
	Root [32]byte
	// Patch is nil if the version has none.
	Patch *Patch
	// The version is visible in snapshots [VisibleFrom, ReplacedAt).
	VisibleFrom, ReplacedAt uint64

	stamp stamp
}

// Patch is the decoded pb.Patch. It is never modified.
type Patch struct {
	Bases [][sha256.Size]byte
	URL   string
	Size  int64
}

// IsLive reports whether the version is or may become visible.
func (v *Version) IsLive() bool { return v.Phase <= Visible }

// Floor is the replica floor of a live version.
func (v *Version) Floor() int { return v.Dataset.Replicas }

// GetKeyField returns the key field that the version was submitted with.
func (v *Version) GetKeyField() string { return v.Dataset.KeyField }

// HasRoot reports whether reads of the version can be verified.
func (v *Version) HasRoot() bool { return v.Root != [len(v.Root)]byte{} }

// HasOtherRoot reports whether both the version's root and root are known, and differ.
func (v *Version) HasOtherRoot(root []byte) bool {
	return v.HasRoot() && len(root) == len(v.Root) && [len(v.Root)]byte(root) != [len(v.Root)]byte{} && !slices.Equal(root, v.Root[:])
}

// NeedsRoot reports whether the version awaits a pb.SetRoot, for its root or its format.
func (v *Version) NeedsRoot() bool {
	return v.Phase != Expired && (!v.HasRoot() || v.Format == formatUnknown)
}

// AwaitsObjectCheck reports whether the version cannot become visible before a scheduler's check.
func (v *Version) AwaitsObjectCheck() bool { return awaitsCheck(v.Object) }

func awaitsCheck(state pb.ObjectState) bool {
	return state != ObjectVerified && state != ObjectPresent && state != ObjectWrong
}

// NeedsRows reports whether the version's change must fail if it has bytes but no row.
func (v *Version) NeedsRows() bool { return v.Phase == Pending && v.Change.needsRows }

// HasPublishedBytes reports whether the version is no longer pending, or restores a chunk that was visible.
func (v *Version) HasPublishedBytes() bool { return v.Phase != Pending || v.Change.reverts != 0 }

func (v *Version) isUndecided() bool { return v.Phase == Pending && !v.Change.IsDecided() }

func (v *Version) getKeys() keyRange { return keyRange{v.Start, v.End} }

func compareStarts(a, b *Version) int { return cmp.Compare(a.Start, b.Start) }

func listIDs(versions []*Version) []uint64 {
	ids := make([]uint64, len(versions))
	for index, version := range versions {
		ids[index] = version.ID
	}
	return ids
}

// ToSpec describes the version's object and range.
func (v *Version) ToSpec() *pb.ChunkSpec {
	spec := &pb.ChunkSpec{
		Start: v.Start, End: v.End, Url: v.URL, Size: v.Size, Sha256: hex.EncodeToString(v.SHA256[:]), Format: v.Format, Patch: v.Patch.ToProto(),
	}
	if v.HasRoot() {
		spec.Root = hex.EncodeToString(v.Root[:])
	}
	return spec
}

// ToProto returns nil for a nil patch.
func (p *Patch) ToProto() *pb.Patch {
	if p == nil {
		return nil
	}
	message := &pb.Patch{Url: p.URL, Size: p.Size}
	for _, base := range p.Bases {
		message.BaseSha256 = append(message.BaseSha256, hex.EncodeToString(base[:]))
	}
	return message
}

// EncodeVersion returns a record that shares no memory with version.
func EncodeVersion(version *Version) *pb.CatalogVersion {
	record := &pb.CatalogVersion{}
	version.fillRecord(record)
	record.Sha256, record.Root = slices.Clone(record.GetSha256()), slices.Clone(record.GetRoot())
	return record
}

// fillRecord reads only immutable fields of the dataset, so on a copy of a version it needs no lock.
func (v *Version) fillRecord(record *pb.CatalogVersion) {
	*record = pb.CatalogVersion{
		Id: v.ID, Start: v.Start, End: v.End, Size: v.Size, Url: v.URL, Sha256: v.SHA256[:], Format: v.Format,
		RootSource: v.RootSource, Patch: v.Patch.ToProto(), ObjectState: v.Object, SchemaHash: v.SchemaHash, NeedsSchemaCheck: v.needsSchemaCheck,
		Phase: uint32(v.Phase), VisibleFrom: v.VisibleFrom, ReplacedAt: v.ReplacedAt, Stamp: v.stamp.number, StampChange: v.stamp.change,
	}
	if v.HasRoot() {
		record.Root = v.Root[:]
	}
	if v.Dataset != nil {
		record.Dataset = v.Dataset.ID
	}
}

// DecodeVersion is the inverse of EncodeVersion. dataset may be nil.
func DecodeVersion(record *pb.CatalogVersion, dataset *Dataset) (version *Version, err error) {
	version = &Version{
		ID: record.GetId(), Start: record.GetStart(), End: record.GetEnd(), Size: record.GetSize(), URL: record.GetUrl(), Dataset: dataset,
		Format: record.GetFormat(), RootSource: record.GetRootSource(), Object: record.GetObjectState(), Phase: Phase(record.GetPhase()),
		SchemaHash: record.GetSchemaHash(), needsSchemaCheck: record.GetNeedsSchemaCheck(),
		VisibleFrom: record.GetVisibleFrom(), ReplacedAt: record.GetReplacedAt(), stamp: stamp{record.GetStamp(), record.GetStampChange()},
	}
	digest, root := record.GetSha256(), record.GetRoot()
	if len(digest) != len(version.SHA256) || len(root) != 0 && len(root) != len(version.Root) || record.GetPhase() > uint32(Expired) {
		return nil, Errorf(Invalid, "version %d has a sha256 of %d bytes, a root of %d bytes and phase %d", version.ID, len(digest), len(root), record.GetPhase())
	}
	copy(version.SHA256[:], digest)
	copy(version.Root[:], root)
	version.Patch, err = parsePatch(record.GetPatch())
	return version, err
}

// updateVersion is the only way to modify a version that the catalog holds, apart from its stamp.
func (c *Catalog) updateVersion(version *Version, update func()) {
	c.preserveVersion(version)
	c.observer.OnVersionUpdating(version)
	c.previousVersion = *version
	update()
	c.indexPendingFormat(version)
	version.indexPendingSchema()
	c.observer.OnVersionUpdated(version, &c.previousVersion)
}

func (c *Catalog) expireVersion(version *Version) {
	c.versions.Delete(version.ID)
	c.addUploadReferences(version, -1)
	c.updateVersion(version, func() { version.Phase, version.Change = Expired, nil })
}

func (c *Catalog) applyExpireVersion(id uint64) error {
	version := c.Version(id)
	if version == nil || version.Phase != Replaced {
		return Errorf(Conflict, "version %d is not a replaced version", id)
	}
	c.expireVersion(version)
	return nil
}

func (c *Catalog) applySetRoot(effect *pb.SetRoot) error {
	version, root := c.Version(effect.GetVersion()), effect.GetRoot()
	if version == nil || len(root) != len(version.Root) || cmp.Or(version.Format, effect.GetFormat()) == formatUnknown {
		return Errorf(Conflict, "version %d does not exist, or its root or format is missing", effect.GetVersion())
	}
	expectedFormat := version.Dataset.GetExpectedFormat()
	isMismatch := version.Format == formatUnknown && expectedFormat != formatUnknown && effect.GetFormat() != expectedFormat
	if version.Phase == Visible && !version.HasRoot() {
		version.Dataset.ChunksWithoutRoot--
	}
	c.updateVersion(version, func() {
		// An effect that only sets the format repeats the root, which nobody has then hashed.
		if !slices.Equal(root, version.Root[:]) {
			version.Root, version.RootSource = [len(version.Root)]byte(root), pb.RootSource_ROOT_SOURCE_ORIGIN
		}
		version.Format = cmp.Or(version.Format, effect.GetFormat())
	})
	if version.Phase == Visible && version.Dataset.Format == formatUnknown && version.Format != formatOpaque {
		c.setDatasetFormat(version.Dataset, version.Format)
	}
	if isMismatch && version.isUndecided() {
		return c.applyFailChange(version.Change.ID, version.describeFormatMismatch(expectedFormat))
	}
	return nil
}

func (c *Catalog) applySetObjectState(effect *pb.SetObjectState) error {
	version, state := c.Version(effect.GetVersion()), effect.GetState()
	if version == nil || !version.IsLive() || version.Object == state || awaitsCheck(state) && !version.isUndecided() {
		return Errorf(Conflict, "version %d cannot enter the state %s", effect.GetVersion(), state)
	}
	c.updateVersion(version, func() { version.Object = state })
	if state == ObjectWrong && version.isUndecided() {
		return c.applyFailChange(version.Change.ID,
			fmt.Sprintf("chunk %d:%d: the object %s is missing, or has another size or SHA-256", version.Start, version.End, version.URL))
	}
	return nil
}

// NewUnknownVersion returns an expired version of which only a worker's report is known.
func NewUnknownVersion(id uint64, size int64) *Version {
	return &Version{ID: id, Size: size, Phase: Expired}
}

// SHA256Bytes returns the hash as a slice that must not be modified.
func (v *Version) SHA256Bytes() []byte { return v.SHA256[:] }

// RootBytes returns the root as a slice that must not be modified.
func (v *Version) RootBytes() []byte { return v.Root[:] }
