package catalog

import (
	"cmp"
	"iter"

	"github.com/tidwall/btree"

	"github.com/fathom-archive/chunksched/internal/base/sortedlist"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	defaultReplicas   = 3
	maxReplicas       = 16
	defaultKeyField   = "key"
	maxKeyFieldLength = 128
	// maxKeyFieldsLength replaces it for a key field with exceptions.
	maxKeyFieldsLength = 1024
)

// Dataset is a set of chunks with disjoint key ranges. One that is created again after its deletion is another Dataset.
type Dataset struct{ *datasetRow }

type datasetRow struct {
	id       uint64
	name     string
	keyField string
	// replicas is the replica floor.
	replicas                    int
	visibleChunks, visibleBytes int64
	// chunksWithoutRoot counts the visible versions that an earlier release published without a root.
	chunksWithoutRoot int64
	// format is unspecified until an administrator or a visible chunk sets it.
	format pb.ChunkFormat
	// allowsParts is nil unless an administrator has set it.
	allowsParts *bool
	// indexes is a result of mergeIndexes.
	indexes []*pb.TableIndexes
	// finalizedKey and writerRanges are replaced rather than modified.
	finalizedKey *int64
	writerRanges []writerRange
	// writerQueues has no empty queue.
	writerQueues map[string]*writerQueue
	// createdAt and createdSequence are the snapshot and the record of its creation, or zero if unknown.
	createdAt, createdSequence uint64

	// These are described in pb.CatalogDataset.
	hasExplicitFormat                       bool
	deletedBy, previousDeletion, lastChange uint64
	frozenHashGeneration                    *uint64
	writtenEnd                              int64
	// isDeleted means that the change deletedBy is visible.
	isDeleted bool
	// predecessor is the previous dataset of this name, or zero.
	predecessor  Dataset
	pendingCount int
	// digest is its term of the catalog's. deletedRangeDigest sums those of deletedRanges.
	digest, deletedRangeDigest uint64

	// These are by start key.
	visible       sortedlist.List[Version]
	deletedRanges btree.Map[int64, stampedRange]
	pendingRanges btree.Map[int64, pendingRange]
	// pendingWithSchema holds the pending versions whose schema is accepted, by start key.
	pendingWithSchema btree.Map[int64, Version]
	// While format is unspecified, these hold the pending versions that have bytes, by id.
	pendingWithFormat, pendingWithoutFormat btree.Map[uint64, Version]
}

// pendingRange is one of the requested ranges of a pending change.
type pendingRange struct {
	keyRange
	change Change
}

// ToProto returns the dataset's definition.
func (d Dataset) ToProto() *pb.Dataset {
	return &pb.Dataset{
		Name:         d.name,
		Replicas:     uint32(d.replicas),
		KeyField:     d.keyField,
		Format:       d.format,
		Deleted:      d.isDeleted,
		Parts:        d.allowsParts,
		Indexes:      d.indexes,
		FinalizedKey: d.finalizedKey,
	}
}

// IsDeleted reports whether the dataset's deletion is visible.
func (d Dataset) IsDeleted() bool { return d.isDeleted }

// IterateVisibleVersions yields the visible versions that overlap [start, end), in key order.
func (d Dataset) IterateVisibleVersions(start, end int64) iter.Seq[Version] {
	return d.iterateVisible(keyRange{start, end})
}

// IterateVisibleFrom yields the visible versions that start at or above key, in key order.
func (d Dataset) IterateVisibleFrom(key int64) iter.Seq[Version] { return d.visible.Ascend(key) }

// FindVisible returns the visible version that contains key, or zero.
func (d Dataset) FindVisible(key int64) Version {
	previous, next := d.visible.FindNeighbors(key)
	for _, version := range [...]Version{previous, next} {
		if !version.IsZero() && version.start <= key && key < version.end {
			return version
		}
	}
	return Version{}
}

// FindOuterVersions returns the first and the last visible version, or zero.
func (d Dataset) FindOuterVersions() (first, last Version) {
	_, first = d.visible.FindNeighbors(allKeys.start)
	last, _ = d.visible.FindNeighbors(allKeys.end)
	return first, last
}

func (d Dataset) iterateVisible(keys keyRange) iter.Seq[Version] {
	return func(yield func(Version) bool) {
		if keys.start >= d.writtenEnd {
			return
		}
		first := keys.start
		if previous, _ := d.visible.FindNeighbors(keys.start); !previous.IsZero() && previous.end > keys.start {
			first = previous.start
		}
		d.visible.Ascend(first)(func(version Version) bool { return version.start < keys.end && yield(version) })
	}
}

// IteratePendingChanges yields each pending change that has requested a key in [start, end), once.
func (d Dataset) IteratePendingChanges(start, end int64) iter.Seq[Change] {
	return func(yield func(Change) bool) {
		isYielded := map[Change]bool{}
		for pending := range iterateOverlapping(&d.pendingRanges, keyRange{start, end}) {
			if !isYielded[pending.change] && !yield(pending.change) {
				return
			}
			isYielded[pending.change] = true
		}
	}
}

// findPendingRange returns the first of keys that a pending change has requested, unless that change yields to others
// or ends with ignoredID. Its change is zero if there is none.
func (d Dataset) findPendingRange(keys keySet, ignoredID uint64) pendingRange {
	for _, requested := range keys {
		for pending := range iterateOverlapping(&d.pendingRanges, requested) {
			if !pending.change.endsWith(ignoredID) && !pending.change.yieldsToOthers() {
				return pendingRange{requested.intersectWith(pending.keyRange), pending.change}
			}
		}
	}
	return pendingRange{}
}

func (d Dataset) addVisible(version Version) {
	d.visible.Set(version)
	d.accountVisible(version, +1)
}

func (d Dataset) accountVisible(version Version, sign int64) {
	d.writtenEnd = max(d.writtenEnd, version.end)
	d.visibleChunks += sign
	d.visibleBytes += sign * version.size
	if !version.HasRoot() {
		d.chunksWithoutRoot += sign
	}
}

// Dataset returns the named dataset, or zero if there is none or its deletion is visible.
func (c *Catalog) Dataset(name string) Dataset {
	if dataset, found := c.datasetsByName.Get(name); found && !dataset.isDeleted {
		return dataset
	}
	return Dataset{}
}

// DatasetByID returns zero if the dataset is unknown. It also finds every deleted one.
func (c *Catalog) DatasetByID(id uint64) Dataset {
	dataset, _ := c.datasets.Get(id)
	return dataset
}

// Datasets iterates in name order over those that are not deleted.
func (c *Catalog) Datasets() iter.Seq[Dataset] {
	return func(yield func(Dataset) bool) {
		c.datasetsByName.Scan(func(_ string, dataset Dataset) bool { return dataset.isDeleted || yield(dataset) })
	}
}

// RoutedDataset returns what gateways may know under name, or zero. That can be a deleted dataset, and never
// one whose creation a recovery would undo, or that follows the snapshot number.
func (c *Catalog) RoutedDataset(name string, archivedSequence, number uint64) Dataset {
	dataset, found := c.datasetsByName.Get(name)
	if found && (dataset.createdSequence > archivedSequence || dataset.createdAt > number) {
		return dataset.predecessor
	}
	return dataset
}

// RoutedDatasets iterates in name order over the results of RoutedDataset.
func (c *Catalog) RoutedDatasets(archivedSequence, number uint64) iter.Seq[Dataset] {
	return func(yield func(Dataset) bool) {
		c.datasetsByName.Scan(func(name string, _ Dataset) bool {
			dataset := c.RoutedDataset(name, archivedSequence, number)
			return dataset.IsZero() || yield(dataset)
		})
	}
}

// ListDatasetsCreatedAfter returns those whose creation follows the snapshot number, newest first.
func (c *Catalog) ListDatasetsCreatedAfter(number uint64) (datasets []Dataset) {
	for _, dataset := range c.datasets.Reverse {
		if dataset.createdAt <= number {
			break
		}
		datasets = append(datasets, dataset)
	}
	return datasets
}

// RequireDataset returns a NotFound error unless the named dataset exists and accepts changes.
func (c *Catalog) RequireDataset(name string) (Dataset, error) {
	dataset := c.Dataset(name)
	if dataset.IsZero() || dataset.deletedBy != 0 {
		return Dataset{}, Errorf(NotFound, "dataset %q does not exist", name)
	}
	return dataset, nil
}

// RequireDatasetRecord also finds a deleted dataset.
func (c *Catalog) RequireDatasetRecord(name string) (Dataset, error) {
	if dataset, found := c.datasetsByName.Get(name); found {
		return dataset, nil
	}
	return c.RequireDataset(name)
}

// addDataset takes the datasets of one name in ID order.
func (c *Catalog) addDataset(record *pb.CatalogDataset) Dataset {
	definition := record.GetDefinition()
	dataset := Dataset{&datasetRow{
		id:                   record.GetId(),
		name:                 definition.GetName(),
		keyField:             definition.GetKeyField(),
		replicas:             int(definition.GetReplicas()),
		format:               definition.GetFormat(),
		createdAt:            record.GetCreatedAt(),
		createdSequence:      record.GetCreatedSequence(),
		hasExplicitFormat:    record.GetExplicitFormat(),
		isDeleted:            definition.GetDeleted(),
		deletedBy:            record.GetDeletedBy(),
		previousDeletion:     record.GetPreviousDeletion(),
		lastChange:           record.GetLastChange(),
		allowsParts:          definition.Parts,
		indexes:              definition.GetIndexes(),
		finalizedKey:         definition.FinalizedKey,
		writerRanges:         decodeWriterRanges(record.GetWriterRanges()),
		frozenHashGeneration: record.FrozenHashGeneration,
		writtenEnd:           *cmp.Or(record.WrittenEnd, &allKeys.start),
	}}
	c.datasets.Set(dataset.id, dataset)
	c.updateDatasetDigest(dataset)
	dataset.predecessor, _ = c.datasetsByName.Set(dataset.name, dataset)
	return dataset
}

func (d Dataset) toRecord() *pb.CatalogDataset {
	return &pb.CatalogDataset{
		Id: d.id, Definition: d.ToProto(), ExplicitFormat: d.hasExplicitFormat, CreatedAt: d.createdAt, CreatedSequence: d.createdSequence,
		DeletedBy: d.deletedBy, PreviousDeletion: d.previousDeletion, LastChange: d.lastChange,
		FrozenHashGeneration: d.frozenHashGeneration, WrittenEnd: new(d.writtenEnd),
		WriterRanges: encodeWriterRanges(d.writerRanges),
	}
}

func (c *Catalog) reportDataset(dataset Dataset) {
	c.takeNumber()
	c.observer.OnDatasetUpdated(dataset)
}
