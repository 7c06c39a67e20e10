package catalog

import (
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Roster returns the workers of which a recovery and a former leader each need a majority. It may be nil, and is never modified.
func (c *Catalog) Roster() *pb.Roster { return c.roster }

// NewRosterEffect takes names in any order.
func NewRosterEffect(added, removed []string) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_UpdateRoster{UpdateRoster: &pb.UpdateRoster{Added: added, Removed: removed}}}
}

func (c *Catalog) applyUpdateRoster(effect *pb.UpdateRoster) {
	isRemoved := map[string]bool{}
	for _, name := range effect.GetRemoved() {
		isRemoved[name] = true
	}
	names := slices.DeleteFunc(slices.Concat(c.roster.GetNames(), effect.GetAdded()), func(name string) bool { return isRemoved[name] })
	slices.Sort(names)
	c.roster = &pb.Roster{Names: slices.Compact(names), PreviousNames: c.roster.GetNames(), Sequence: c.sequence + 1}
}
