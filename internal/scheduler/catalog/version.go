package catalog

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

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
type Version struct{ *versionRow }

// Patch is the decoded pb.Patch. It is never modified.
type Patch struct {
	Bases [][sha256.Size]byte
	URL   string
	Size  int64
}

// IsLive reports whether the version is or may become visible.
func (v Version) IsLive() bool { return v.phase <= Visible }

// Floor is the replica floor of a live version.
func (v Version) Floor() int { return v.dataset.replicas }

// GetKeyField returns the key field that the version was submitted with.
func (v Version) GetKeyField() string { return v.dataset.keyField }

// HasRoot reports whether reads of the version can be verified.
func (v Version) HasRoot() bool { return v.root != [len(v.root)]byte{} }

// HasOtherRoot reports whether both the version's root and root are known, and differ.
func (v Version) HasOtherRoot(root []byte) bool {
	return v.HasRoot() && len(root) == len(v.root) && [len(v.root)]byte(root) != [len(v.root)]byte{} && !slices.Equal(root, v.root[:])
}

// NeedsRoot reports whether the version awaits a pb.SetRoot, for its root or its format.
func (v Version) NeedsRoot() bool {
	return v.phase != Expired && (!v.HasRoot() || v.Format() == formatUnknown)
}

// AwaitsObjectCheck reports whether the version cannot become visible before a scheduler's check.
func (v Version) AwaitsObjectCheck() bool { return awaitsCheck(v.Object()) }

func awaitsCheck(state pb.ObjectState) bool {
	return state != ObjectVerified && state != ObjectPresent && state != ObjectWrong
}

// NeedsRows reports whether the version's change must fail if it has bytes but no row.
func (v Version) NeedsRows() bool { return v.phase == Pending && v.change.needsRows }

// HasPublishedBytes reports whether the version is no longer pending, or restores a chunk that was visible.
func (v Version) HasPublishedBytes() bool { return v.phase != Pending || v.change.reverts != 0 }

func (v Version) isUndecided() bool { return v.phase == Pending && !v.change.IsDecided() }

func (v Version) getKeys() keyRange { return keyRange{v.start, v.end} }

func compareStarts(a, b Version) int { return cmp.Compare(a.start, b.start) }

func listIDs(versions []Version) []uint64 {
	ids := make([]uint64, len(versions))
	for index, version := range versions {
		ids[index] = version.id
	}
	return ids
}

// ToSpec describes the version's object and range.
func (v Version) ToSpec() *pb.ChunkSpec {
	spec := &pb.ChunkSpec{
		Start: v.start, End: v.end, Url: v.URL(), Size: v.size, Sha256: hex.EncodeToString(v.sha256[:]), Format: v.Format(), Patch: v.Patch().ToProto(),
	}
	if v.HasRoot() {
		spec.Root = hex.EncodeToString(v.root[:])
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
func EncodeVersion(version Version) *pb.CatalogVersion {
	record := &pb.CatalogVersion{}
	version.fillRecord(record)
	record.Sha256, record.Root = slices.Clone(record.GetSha256()), slices.Clone(record.GetRoot())
	record.Details = cloneDetails(record.GetDetails())
	return record
}

// cloneDetails avoids the reflection of proto.CloneOf for most versions.
func cloneDetails(details *pb.VersionDetails) *pb.VersionDetails {
	if details == nil {
		return nil
	}
	return proto.CloneOf(details)
}

// fillRecord reads only immutable fields of the dataset, so on a copy of a version it needs no lock.
func (v Version) fillRecord(record *pb.CatalogVersion) {
	*record = pb.CatalogVersion{
		Id: v.id, Start: v.start, End: v.end, Size: v.size, Url: v.URL(), Sha256: v.sha256[:], Format: v.Format(),
		RootSource: v.RootSource(), Patch: v.Patch().ToProto(), ObjectState: v.Object(), SchemaHash: v.SchemaHash(), NeedsSchemaCheck: v.needsSchemaCheck,
		Phase: uint32(v.phase), VisibleFrom: v.visibleFrom, ReplacedAt: v.ReplacedAt(), Stamp: v.stamp.number, StampChange: v.stamp.change,
		Details: v.getDetails(), NeedsTableCheck: v.needsTableCheck, Tables: v.Tables(),
		RowsChangedAt: v.getRare().rowsChangedAt,
	}
	if v.HasRoot() {
		record.Root = v.root[:]
	}
	if !v.dataset.IsZero() {
		record.Dataset = v.dataset.id
	}
}

// DecodeVersion is the inverse of EncodeVersion. dataset may be zero.
func DecodeVersion(record *pb.CatalogVersion, dataset Dataset) (version Version, err error) {
	version = Version{&versionRow{
		id: record.GetId(), start: record.GetStart(), end: record.GetEnd(), size: record.GetSize(), dataset: dataset, phase: Phase(record.GetPhase()),
		format: packEnum(record.GetFormat()), rootSource: packEnum(record.GetRootSource()), object: packEnum(record.GetObjectState()),
		needsSchemaCheck: record.GetNeedsSchemaCheck(), needsTableCheck: record.GetNeedsTableCheck(),
		visibleFrom: record.GetVisibleFrom(), stamp: stamp{record.GetStamp(), record.GetStampChange()},
	}}
	digest, root := record.GetSha256(), record.GetRoot()
	if len(digest) != len(version.sha256) || len(root) != 0 && len(root) != len(version.root) || record.GetPhase() > uint32(Expired) {
		return Version{}, Errorf(Invalid, "version %d has a sha256 of %d bytes, a root of %d bytes and phase %d", version.id, len(digest), len(root), record.GetPhase())
	}
	copy(version.sha256[:], digest)
	copy(version.root[:], root)
	version.setURL(record.GetUrl())
	version.setSchemaHash(record.GetSchemaHash())
	version.setTables(record.GetTables())
	patch, err := parsePatch(record.GetPatch())
	version.setRare(rareFields{patch, cloneDetails(record.GetDetails()), record.GetReplacedAt(), record.GetRowsChangedAt()})
	return version, err
}

// updateVersion is the only way to modify a version that the catalog holds, apart from its stamp.
func (c *Catalog) updateVersion(version Version, update func()) {
	c.preserveVersion(version)
	c.observer.OnVersionUpdating(version)
	c.previousVersion = *version.versionRow
	update()
	c.digest += version.computeDigest() - Version{&c.previousVersion}.computeDigest()
	c.indexPendingVersion(version)
	c.observer.OnVersionUpdated(version, Version{&c.previousVersion})
}

func (c *Catalog) indexPendingVersion(version Version) {
	if !version.IsPart() {
		c.indexPendingFormat(version)
		version.indexPendingSchema()
	}
}

func (c *Catalog) expireVersion(version Version) {
	if !version.IsPart() {
		c.removeDetails(version)
	}
	if version.phase == Replaced && c.HasGenerations() {
		c.lastExpiredNumber = max(c.lastExpiredNumber, version.ReplacedAt())
	}
	c.versions.Delete(version.id)
	c.addUploadReferences(version, -1)
	c.updateVersion(version, func() { version.phase, version.change = Expired, Change{} })
}

func (c *Catalog) applyExpireVersion(id uint64) error {
	version := c.Version(id)
	if version.IsZero() || version.phase != Replaced {
		return Errorf(Conflict, "version %d is not a replaced version", id)
	}
	// The parts of a version expire together, and with that version unless they are joined.
	if parent := c.Version(version.ParentID()); !parent.IsZero() && !parent.HasParts() {
		c.removeDetails(parent)
	} else {
		c.expireVersion(cmp.Or(parent, version))
	}
	return nil
}

func (c *Catalog) applySetRoot(effect *pb.SetRoot) error {
	version, root := c.Version(effect.GetVersion()), effect.GetRoot()
	if version.IsZero() || version.IsPart() || len(root) != len(version.root) || cmp.Or(version.Format(), effect.GetFormat()) == formatUnknown {
		return Errorf(Conflict, "version %d does not exist, or its root or format is missing", effect.GetVersion())
	}
	expectedFormat := version.dataset.GetExpectedFormat()
	isMismatch := version.Format() == formatUnknown && expectedFormat != formatUnknown && effect.GetFormat() != expectedFormat
	if version.isUndecided() && version.Format() == formatUnknown && effect.GetFormat() != formatOpaque {
		// The publisher has described its parts without validating that format.
		c.removeDetails(version)
	}
	if version.phase == Visible && !version.HasRoot() {
		version.dataset.chunksWithoutRoot--
	}
	c.updateVersion(version, func() {
		// An effect that only sets the format repeats the root, which nobody has then hashed.
		if !slices.Equal(root, version.root[:]) {
			version.root, version.rootSource = [len(version.root)]byte(root), packEnum(pb.RootSource_ROOT_SOURCE_ORIGIN)
		}
		version.format = packEnum(cmp.Or(version.Format(), effect.GetFormat()))
	})
	if version.phase == Visible && version.dataset.format == formatUnknown && version.Format() != formatOpaque {
		c.setDatasetFormat(version.dataset, version.Format())
	}
	if isMismatch && version.isUndecided() {
		return c.applyFailChange(version.change.id, version.describeFormatMismatch(expectedFormat))
	}
	return nil
}

func (c *Catalog) applySetObjectState(effect *pb.SetObjectState) error {
	version, state := c.Version(effect.GetVersion()), effect.GetState()
	if version.IsZero() || version.IsPart() || !version.IsLive() || version.Object() == state || awaitsCheck(state) && !version.isUndecided() {
		return Errorf(Conflict, "version %d cannot enter the state %s", effect.GetVersion(), state)
	}
	c.updateVersion(version, func() { version.object = packEnum(state) })
	if state == ObjectWrong && version.isUndecided() {
		return c.applyFailChange(version.change.id, version.describeWrongObject())
	}
	return nil
}

func (v Version) describeWrongObject() string {
	return fmt.Sprintf("chunk %d:%d: the object %s is missing, or has another size or SHA-256", v.Start(), v.End(), v.URL())
}

// NewUnknownVersion returns an expired version of which only a worker's report is known.
func NewUnknownVersion(id uint64, size int64) Version {
	return Version{&versionRow{id: id, size: size, phase: Expired}}
}

// SHA256Bytes returns the hash as a slice that must not be modified.
func (v Version) SHA256Bytes() []byte { return v.sha256[:] }

// RootBytes returns the root as a slice that must not be modified.
func (v Version) RootBytes() []byte { return v.root[:] }
