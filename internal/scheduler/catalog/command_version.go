package catalog

import pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"

// A command version names the rules by which commands and effects are applied. A released one never changes.
const (
	// BaseCommandVersion is that of v0.4.0, and of a state that records none.
	BaseCommandVersion = 4
	// MaxCommandVersion is the newest that this release applies.
	MaxCommandVersion = 6
)

// CommandVersion returns the committed command version. It never falls.
func (c *Catalog) CommandVersion() uint32 { return c.commandVersion }

// NewRaiseEffect raises the command version to at least version.
func NewRaiseEffect(version uint32) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_RaiseCommandVersion{RaiseCommandVersion: version}}
}

// CheckCommandVersion refuses a version above MaxCommandVersion.
func CheckCommandVersion(version uint32) error {
	if version > MaxCommandVersion {
		return Errorf(Invalid, "command version %d comes from a newer release: upgrade this scheduler", version)
	}
	return nil
}

func (c *Catalog) raiseCommandVersion(version uint32) error {
	if err := CheckCommandVersion(version); err != nil {
		return err
	}
	c.commandVersion = max(c.commandVersion, version)
	// A test's own limits stay.
	if c.commandVersion >= 5 && c.limits == baseLimits {
		c.limits.unchangedChanges, c.limits.deletedRanges = c.limits.endedChanges, 1<<20
	}
	return nil
}
