package catalog

import (
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file resolves the return of a running cluster to one of its backups into ordinary changes.

// Rollback returns each dataset to the chunks that it has in a backup. It requests
// only the keys whose contents differ, so it stamps no others.
type Rollback struct {
	Backup *Catalog
	// Base is the snapshot at which the rollback began.
	Base   uint64
	Author string
	// MissingVersions holds the IDs of the backup's versions that cannot be restored. Their keys stay as they are.
	MissingVersions map[uint64]bool
}

// PublishDecidedChanges completes the catalog of a backup, which no state machine holds.
func (c *Catalog) PublishDecidedChanges() {
	for _, change := range c.pendingChanges.Values() {
		if change.isWithdrawn {
			c.Apply(NewReopenEffect(change.id), Commit{Number: c.lastNumber})
		} else if change.IsDecided() {
			c.Apply(NewPublishEffect(change.id), Commit{Number: c.lastNumber})
		}
	}
}

// ListRollbackDatasets returns the sorted names of the datasets of either catalog.
func (c *Catalog) ListRollbackDatasets(rollback Rollback) []string {
	var names []string
	for _, source := range []*Catalog{c, rollback.Backup} {
		for dataset := range source.Datasets() {
			names = append(names, dataset.name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// ListRestoredVersions returns the visible versions of the backup's dataset whose contents are not visible now.
func (c *Catalog) ListRestoredVersions(rollback Rollback, name string) []Version {
	return listDifferingVersions(rollback.Backup.Dataset(name), c.Dataset(name))
}

// listDifferingVersions returns the visible versions of dataset that have no twin in other. Either may be zero.
func listDifferingVersions(dataset, other Dataset) []Version {
	if dataset.IsZero() {
		return nil
	}
	return slices.DeleteFunc(slices.Collect(dataset.visible.Values()), func(version Version) bool { return !other.IsZero() && !other.findTwin(version).IsZero() })
}

// ResolveRollbackDataset returns the effect that creates the backup's dataset again, or nil if none is needed.
func (c *Catalog) ResolveRollbackDataset(rollback Rollback, name string) (*pb.CatalogEffect, error) {
	former := rollback.Backup.Dataset(name)
	current, found := c.datasetsByName.Get(name)
	switch {
	case former.IsZero():
		return nil, nil
	case found && current.deletedBy != 0:
		if deletion, err := c.GetChange(current.deletedBy); err == nil && (!current.isDeleted || deletion.GetSnapshot() > rollback.Base) {
			return nil, Errorf(Conflict, "change %d has deleted dataset %q since snapshot %d", current.deletedBy, name, rollback.Base)
		}
	case found && current.keyField != former.keyField:
		return nil, Errorf(Conflict, "dataset %q has the key field %q, and had %q in the backup: delete it first", name, current.keyField, former.keyField)
	case found:
		return nil, nil
	}
	definition := former.ToProto()
	if !former.hasExplicitFormat {
		definition.Format = formatUnknown
	}
	return c.ResolveCreateDataset(definition)
}

// ResolveRollback returns the change of one dataset. The resolution is empty if the dataset does not exist or needs none.
func (c *Catalog) ResolveRollback(rollback Rollback, name string, number uint64) (resolution Resolution, err error) {
	dataset := c.Dataset(name)
	if dataset.IsZero() || dataset.deletedBy != 0 {
		return Resolution{}, nil
	}
	request := &pb.ChangeRequest{Dataset: name, AllowEmpty: true, AllowShrink: true, NewObjects: true}
	r := &resolver{catalog: c, dataset: dataset, request: request, number: number}
	if restorable := c.listRestorableContents(rollback, dataset); len(restorable.replace) > 0 {
		if resolution, err = r.resolveEffect(restorable, min(rollback.Base, number), rollback.Author); err != nil {
			return resolution, err
		}
		resolution.EncodeAdditions()
	}
	// A later change that is still pending would survive the rollback, although its keys do not differ yet.
	for pending := range iterateOverlapping(&dataset.pendingRanges, allKeys) {
		if id := pending.change.id; id != resolution.Change.GetId() && rollback.Backup.findPendingChange(id).IsZero() {
			return Resolution{}, r.newPendingConflict(pending)
		}
	}
	return resolution, nil
}

func (c *Catalog) listRestorableContents(rollback Rollback, dataset Dataset) contents {
	whole := contents{adds: c.ListRestoredVersions(rollback, dataset.name)}
	for _, version := range slices.Concat(whole.adds, listDifferingVersions(dataset, rollback.Backup.Dataset(dataset.name))) {
		whole.replace = append(whole.replace, version.getKeys())
	}
	whole.replace = mergeOverlapping(whole.replace)
	var restorable contents
	for group := range whole.iterateGroups {
		if !slices.ContainsFunc(group.adds, func(version Version) bool { return rollback.MissingVersions[version.id] }) {
			restorable.appendGroup(group)
		}
	}
	for index, version := range restorable.adds {
		restorable.adds[index] = version.buildRestoredVersion(dataset)
	}
	return restorable
}
