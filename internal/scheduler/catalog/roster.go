package catalog

import (
	"maps"
	"slices"
	"strings"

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
	c.roster = &pb.Roster{
		Names: slices.Compact(names), PreviousNames: c.roster.GetNames(), Sequence: c.sequence + 1, Contacts: c.mergeContacts(effect),
		ExtendedLeaseNames: c.roster.GetExtendedLeaseNames(),
	}
}

// NewExtendedLeaseNamesEffect needs command version 5.
func NewExtendedLeaseNamesEffect(names []string) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_SetExtendedLeaseNames{SetExtendedLeaseNames: &pb.NameList{Names: names}}}
}

func (c *Catalog) setExtendedLeaseNames(names []string) {
	c.roster = &pb.Roster{
		Names: c.roster.GetNames(), PreviousNames: c.roster.GetPreviousNames(), Sequence: c.roster.GetSequence(), Contacts: c.roster.GetContacts(),
		ExtendedLeaseNames: names,
	}
}

func (c *Catalog) mergeContacts(effect *pb.UpdateRoster) []*pb.WorkerContact {
	byName := map[string]*pb.WorkerContact{}
	for _, contact := range slices.Concat(c.roster.GetContacts(), effect.GetChangedContacts()) {
		byName[contact.GetName()] = contact
	}
	for _, name := range effect.GetRemovedContacts() {
		delete(byName, name)
	}
	return slices.SortedFunc(maps.Values(byName), func(a, b *pb.WorkerContact) int { return strings.Compare(a.GetName(), b.GetName()) })
}

// FindContact returns the roster's contact of the named worker, or nil.
func (c *Catalog) FindContact(name string) *pb.WorkerContact {
	contacts := c.roster.GetContacts()
	index, found := slices.BinarySearchFunc(contacts, name, func(contact *pb.WorkerContact, name string) int { return strings.Compare(contact.GetName(), name) })
	if !found {
		return nil
	}
	return contacts[index]
}
