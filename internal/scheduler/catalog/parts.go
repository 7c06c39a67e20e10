package catalog

import (
	"fmt"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file holds the life of parts. A part is a version with a byte range of its parent's object. It
// is in no index of its dataset, and has its parent's phase until it is discarded or joined.

// NewEnablePartsEffect allows splits, for ever.
func NewEnablePartsEffect() *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_EnableParts{EnableParts: true}}
}

// NewSplitEffect creates the parts of an undecided version.
func NewSplitEffect(versionID uint64) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_SplitVersion{SplitVersion: versionID}}
}

// NewDiscardPartsEffect removes the parts of an undecided version, or their descriptions.
func NewDiscardPartsEffect(versionID uint64) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_DiscardParts{DiscardParts: versionID}}
}

// NewJoinEffect starts the retention of a visible version's parts.
func NewJoinEffect(versionID uint64) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_JoinParts{JoinParts: versionID}}
}

// ArePartsEnabled is false below command version 6, until the switch for parts is committed.
func (c *Catalog) ArePartsEnabled() bool { return c.arePartsEnabled || c.commandVersion >= 6 }

// WasCreatedWithParts is false if an earlier release initialized the cluster.
func (c *Catalog) WasCreatedWithParts() bool { return c.wasCreatedWithParts }

// HasPartSpecs reports whether a pending version has descriptions of parts.
func (c *Catalog) HasPartSpecs() bool { return c.partSpecCount > 0 }

// AllowsParts returns an administrator's choice, or defaultValue.
func (d Dataset) AllowsParts(defaultValue bool) bool {
	if d.allowsParts == nil {
		return defaultValue
	}
	return *d.allowsParts
}

func (v Version) getDetails() *pb.VersionDetails { return v.getRare().details }

func (v Version) setDetails(details *pb.VersionDetails) {
	v.updateRare(func(rare *rareFields) { rare.details = details })
}

// IsPart also holds after the part has expired.
func (v Version) IsPart() bool { return v.ParentID() != 0 }

// ParentID is the version of a part's chunk, or zero.
func (v Version) ParentID() uint64 { return v.getDetails().GetParent() }

// Offset is that of a part in its parent's object.
func (v Version) Offset() int64 { return v.getDetails().GetOffset() }

// HasParts reports whether the version is split and not joined, so that gateways read its parts.
func (v Version) HasParts() bool {
	return v.getDetails().GetPartCount() > 0 && !v.getDetails().GetJoined()
}

// PartSpecs describes the parts that a split of the version would create. The result is never modified.
func (v Version) PartSpecs() []*pb.CatalogVersion { return v.getDetails().GetPartSpecs() }

// PartClaims is what the holders of a pending part confirm, or nil. The result is never modified.
func (v Version) PartClaims() *pb.PartClaims { return v.getDetails().GetPartClaims() }

// OriginChecksum is that of pb.ChunkSpec while the version is pending, or zero.
func (v Version) OriginChecksum() uint64 { return v.getDetails().GetOriginChecksum() }

// listParts returns the unexpired parts of version, also if they are joined.
func (c *Catalog) listParts(version Version) (parts []Version) {
	for index := range uint64(version.getDetails().GetPartCount()) {
		parts = append(parts, c.Version(version.getDetails().GetFirstPart()+index))
	}
	return parts
}

func (c *Catalog) updateDetails(version Version, details *pb.VersionDetails) {
	c.partSpecCount -= len(version.PartSpecs())
	c.updateVersion(version, func() { version.setDetails(details) })
}

// removeDetails expires the parts of version, which is no part itself.
func (c *Catalog) removeDetails(version Version) {
	for _, part := range c.listParts(version) {
		c.expireVersion(part)
	}
	if version.getDetails() != nil {
		c.updateDetails(version, nil)
	}
}

func (c *Catalog) applySplitVersion(id uint64) error {
	version := c.Version(id)
	if !c.ArePartsEnabled() || version.IsZero() || !version.isUndecided() || len(version.PartSpecs()) == 0 {
		return Errorf(Conflict, "version %d is not an undecided version with descriptions of parts, or parts are not enabled", id)
	}
	var parts []Version
	var offset int64
	for index, spec := range version.PartSpecs() {
		part, err := DecodeVersion(&pb.CatalogVersion{
			Id: c.lastVersion + 1 + uint64(index), Start: spec.GetStart(), End: spec.GetEnd(), Size: spec.GetSize(), Url: version.URL(), Format: spec.GetFormat(),
			Sha256: spec.GetSha256(), Root: spec.GetRoot(), RootSource: pb.RootSource_ROOT_SOURCE_PUBLISHER,
			Details: &pb.VersionDetails{Parent: id, Offset: offset, PartClaims: spec.GetDetails().GetPartClaims()},
		}, version.Dataset())
		if err != nil {
			return err
		}
		parts, offset = append(parts, part), offset+spec.GetSize()
	}
	c.updateDetails(version, &pb.VersionDetails{FirstPart: parts[0].ID(), PartCount: uint32(len(parts)), OriginChecksum: version.OriginChecksum()})
	for _, part := range parts {
		c.lastVersion++
		part.change = version.Change()
		c.addVersion(part)
		c.addUploadReferences(part, +1)
		c.observer.OnVersionAdded(part)
	}
	return nil
}

func (c *Catalog) applyDiscardParts(id uint64) error {
	version := c.Version(id)
	if version.IsZero() || !version.isUndecided() || !version.HasParts() && len(version.PartSpecs()) == 0 {
		return Errorf(Conflict, "version %d is not an undecided version with parts", id)
	}
	checksum := version.OriginChecksum()
	if c.removeDetails(version); checksum != 0 {
		c.updateDetails(version, &pb.VersionDetails{OriginChecksum: checksum})
	}
	return nil
}

// publishParts follows the publication of version.
func (c *Catalog) publishParts(version Version) {
	if !version.HasParts() {
		c.removeDetails(version)
	}
	for _, part := range c.listParts(version) {
		c.updateVersion(part, func() {
			part.phase, part.change, part.visibleFrom = Visible, Change{}, version.VisibleFrom()
			part.setDetails(&pb.VersionDetails{Parent: version.id, Offset: part.Offset()})
		})
	}
}

// replaceParts starts the retention of the parts through which a visible version has been read, if any.
func (c *Catalog) replaceParts(version Version, number uint64) {
	if !version.HasParts() {
		return
	}
	for _, part := range c.listParts(version) {
		c.updateVersion(part, func() { part.markReplaced(number) })
	}
}

func (c *Catalog) applyJoinParts(id uint64) error {
	version := c.Version(id)
	if version.IsZero() || version.Phase() != Visible || !version.HasParts() {
		return Errorf(Conflict, "version %d is not a visible version with parts", id)
	}
	c.replaceParts(version, c.takeNumber())
	c.updateDetails(version, &pb.VersionDetails{FirstPart: version.getDetails().GetFirstPart(), PartCount: version.getDetails().GetPartCount(), Joined: true})
	return nil
}

// checkParts verifies that a part belongs to its parent, and that a parent's parts tile its bytes in the right phase.
func (c *Catalog) checkParts(version Version) error {
	if version.IsPart() {
		if parent := c.Version(version.ParentID()); parent.IsZero() || version.ID()-parent.getDetails().GetFirstPart() >= uint64(parent.getDetails().GetPartCount()) {
			return fmt.Errorf("version %d is no part of its parent %d", version.ID(), version.ParentID())
		}
	}
	expectedPhase, offset := Replaced, int64(0)
	if version.HasParts() {
		expectedPhase = version.Phase()
	}
	parts := c.listParts(version)
	for index, part := range parts {
		if part.IsZero() || part.ParentID() != version.ID() || part.Offset() != offset || part.Phase() != expectedPhase {
			return fmt.Errorf("version %d has no %s part %d at offset %d", version.ID(), expectedPhase, index, offset)
		}
		offset += part.Size()
	}
	if len(parts) > 0 && offset != version.Size() {
		return fmt.Errorf("the parts of version %d have %d bytes, expected %d", version.ID(), offset, version.Size())
	}
	return nil
}
