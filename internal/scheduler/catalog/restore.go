package catalog

import (
	"cmp"
	"math"
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file resolves the return of a running cluster to one of its backups into ordinary changes.

// backupChangeID is the change that a rollback counts as a revert of. Its chunks have been visible,
// so every node exempts them from the checks of new chunks. The API does not show it.
const backupChangeID = math.MaxUint64

// Rollback returns each dataset to the chunks that it has in a backup. It requests
// only the keys whose contents differ or whose stamps are lost, so it stamps no others.
type Rollback struct {
	Backup *Catalog
	// Base is the snapshot at which the rollback began.
	Base   uint64
	Author string
	// MissingVersions holds the IDs of the backup's versions that cannot be restored. Their keys stay as they are.
	MissingVersions map[uint64]bool
	// Formats holds, by ID, the detected formats of the backup's versions that have none. A
	// detection after the submission would refuse any other format than the dataset's.
	Formats map[uint64]pb.ChunkFormat
	// SpareBytes holds the space of each operator beside its listed replicas.
	SpareBytes []int64
	// BlockSizes holds, for each element of SpareBytes, the largest block size of that operator's workers. Without it, a copy is charged its size.
	BlockSizes []uint32
}

// PublishDecidedChanges completes the catalog of a backup, which no state machine holds.
func (c *Catalog) PublishDecidedChanges() {
	for _, change := range c.listChangesByDecision() {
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

// ListRestoredVersions returns the visible versions of the backup's dataset whose contents are not visible now,
// or whose URL differs and has a lost stamp.
func (c *Catalog) ListRestoredVersions(rollback Rollback, name string) []Version {
	former, dataset := rollback.Backup.Dataset(name), c.Dataset(name)
	restored := listDifferingVersions(former, dataset)
	if !dataset.IsZero() {
		moved := slices.DeleteFunc(c.listLostStamps(former, dataset).adds, func(version Version) bool { return version == dataset.findTwin(version) })
		restored = append(restored, moved...)
	}
	return restored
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

// ResolveRollback returns the changes of one dataset: none, one, or several steps.
func (c *Catalog) ResolveRollback(rollback Rollback, name string, number uint64) ([]*pb.CatalogEffect, error) {
	dataset := c.Dataset(name)
	if dataset.IsZero() || dataset.deletedBy != 0 {
		return nil, nil
	}
	whole := c.listRestorableContents(rollback, dataset)
	preferred, other := []contents{whole}, whole.divideIntoSteps(rollback.Backup.Dataset(name))
	if len(whole.replace) == 0 || c.needsSteps(rollback, dataset, whole) {
		preferred, other = other, preferred
	}
	effects, err := c.resolveRollbackSteps(rollback, dataset, preferred, number)
	if pending := c.PendingChange(GetConflict(err).GetChange()); !pending.IsZero() && pending.reverts == backupChangeID && len(whole.replace) > 0 {
		// An earlier attempt may have found other spare bytes.
		effects, err = c.resolveRollbackSteps(rollback, dataset, other, number)
	}
	return effects, err
}

func (c *Catalog) resolveRollbackSteps(rollback Rollback, dataset Dataset, steps []contents, number uint64) (effects []*pb.CatalogEffect, err error) {
	r := &resolver{catalog: c, dataset: dataset, request: &pb.ChangeRequest{Dataset: dataset.name, RevertChange: backupChangeID}, number: number}
	isJoined := map[uint64]bool{}
	for _, step := range steps {
		resolution, err := r.resolveEffect(step, min(rollback.Base, number), rollback.Author)
		if err != nil {
			return nil, err
		}
		resolution.EncodeAdditions()
		effects, isJoined[resolution.Change.GetId()] = append(effects, resolution.Effect), true
	}
	// A later change that is still pending would survive the rollback, although its keys do not differ yet.
	for pending := range iterateOverlapping(&dataset.pendingRanges, allKeys) {
		if id := pending.change.id; !isJoined[id] && !pending.change.isCompaction && rollback.Backup.findPendingChange(id).IsZero() {
			return nil, r.newPendingConflict(pending)
		}
	}
	return effects, nil
}

func (c *Catalog) listRestorableContents(rollback Rollback, dataset Dataset) contents {
	whole := contents{adds: listDifferingVersions(rollback.Backup.Dataset(dataset.name), dataset)}
	for _, version := range slices.Concat(whole.adds, listDifferingVersions(dataset, rollback.Backup.Dataset(dataset.name))) {
		whole.replace = append(whole.replace, version.getKeys())
	}
	lost := c.listLostStamps(rollback.Backup.Dataset(dataset.name), dataset)
	whole.adds, whole.replace = append(whole.adds, lost.adds...), mergeOverlapping(append(whole.replace, lost.replace...))
	slices.SortFunc(whole.adds, func(a, b Version) int { return cmp.Compare(a.start, b.start) })
	var restorable contents
	for group := range whole.iterateGroups {
		if !slices.ContainsFunc(group.adds, func(version Version) bool { return rollback.MissingVersions[version.id] }) {
			restorable.appendGroup(group)
		}
	}
	for index, version := range restorable.adds {
		restorable.adds[index] = version.buildRestoredVersion(dataset)
		restorable.adds[index].format = packEnum(cmp.Or(version.Format(), rollback.Formats[version.id]))
	}
	return restorable
}

// listLostStamps returns the keys whose stamp in former is above that in dataset, because the
// dataset was deleted since or the stamp is from a lost history, and the unchanged chunks among them.
func (c *Catalog) listLostStamps(former, dataset Dataset) (lost contents) {
	if former.IsZero() || former.id == dataset.id && len(c.lostHistories)+len(c.epochEnds) == 0 {
		return lost
	}
	isLost := map[uint64]bool{}
	listLostKeys := func(entry stampedRange) keySet {
		number := entry.stamp.number
		if _, found := isLost[number]; !found {
			isLost[number] = former.id != dataset.id || IsNumberLost(c.lostHistories, c.epochEnds, number)
		}
		if !isLost[number] {
			return nil
		}
		var stamped []keyRange
		stamps, _ := dataset.listStampsAbove(keySet{entry.keyRange}, max(number, 1)-1)
		for _, later := range stamps {
			stamped = append(stamped, later.keyRange)
		}
		return keySet{entry.keyRange}.subtractSet(joinRanges(stamped))
	}
	var emptyKeys []keyRange
	for _, entry := range former.deletedRanges.Values() {
		// A merged range can span visible chunks.
		for segment, version := range former.iterateSegments(entry.keyRange) {
			if version.IsZero() {
				emptyKeys = append(emptyKeys, listLostKeys(stampedRange{segment, entry.stamp})...)
			}
		}
	}
	lost.replace = joinRanges(emptyKeys)
	for version := range former.visible.Values() {
		if twin := dataset.findTwin(version); !twin.IsZero() && len(listLostKeys(stampedRange{version.getKeys(), version.stamp})) > 0 {
			// The stamp refuses the rerun of a lost move, so the backup's URL returns with it.
			if twin.URL() == version.URL() {
				version = twin
			}
			lost.adds, lost.replace = append(lost.adds, version), append(lost.replace, version.getKeys())
		}
	}
	return lost
}
