package catalog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/base/sortedlist"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Loader builds a catalog from the records of a checkpoint. It discards the oldest history above the limits.
type Loader struct {
	catalog   *Catalog
	hasHeader bool
	// decoders decode pages concurrently, and add their versions in turn. lastPageAdded is closed after the last.
	decoders      errgroup.Group
	lastPageAdded chan struct{}
	// visible is sorted and indexed by Finish.
	visible map[Dataset]*loadedVersions
}

type loadedVersions struct {
	versions   []Version
	isUnsorted bool
}

// NewLoader returns a loader that expects a header.
func NewLoader() *Loader {
	loader := &Loader{catalog: New(), visible: map[Dataset]*loadedVersions{}}
	loader.decoders.SetLimit(runtime.GOMAXPROCS(0))
	return loader
}

// AddRecord may keep references into any record but those of versions.
func (l *Loader) AddRecord(message *pb.CatalogCheckpointRecord) error {
	if l.hasHeader == (message.GetHeader() != nil) {
		return errors.New("the catalog must have exactly one header, as its first record")
	}
	l.hasHeader = true
	if record, isPage := message.GetRecord().(*pb.CatalogCheckpointRecord_VersionPage); isPage {
		l.startPage(slices.Clone(record.VersionPage))
		return nil
	}
	if err := l.decoders.Wait(); err != nil {
		return err
	}
	switch c, record := l.catalog, message.GetRecord(); record := record.(type) {
	case *pb.CatalogCheckpointRecord_Header:
		return c.loadHeader(record.Header)
	case *pb.CatalogCheckpointRecord_CommandVersion:
		return c.raiseCommandVersion(record.CommandVersion)
	case *pb.CatalogCheckpointRecord_Dataset:
		return c.loadDataset(record.Dataset)
	case *pb.CatalogCheckpointRecord_Version:
		return l.loadVersion(record.Version)
	case *pb.CatalogCheckpointRecord_DeletedRange:
		return c.loadDeletedRange(record.DeletedRange)
	case *pb.CatalogCheckpointRecord_PendingChange:
		return c.loadPendingChange(record.PendingChange)
	case *pb.CatalogCheckpointRecord_EndedChange:
		return c.loadEndedChange(record.EndedChange)
	case *pb.CatalogCheckpointRecord_IdempotencyReceipt:
		if id := record.IdempotencyReceipt.GetChange(); c.hasChange(id) {
			c.history.addReceipt(record.IdempotencyReceipt, id, c.limits)
		}
	case *pb.CatalogCheckpointRecord_CallReceipt:
		c.calls.addReceipt(record.CallReceipt.GetCall(), record.CallReceipt.GetOutcome(), c.limits)
	case *pb.CatalogCheckpointRecord_Writer:
		c.setWriter(record.Writer)
	case *pb.CatalogCheckpointRecord_Invitation:
		c.invitations.Set(record.Invitation.GetId(), record.Invitation)
	case *pb.CatalogCheckpointRecord_UsageAccount:
		c.ledger.LoadAccount(record.UsageAccount)
	case *pb.CatalogCheckpointRecord_Upload:
		c.loadUpload(record.Upload)
	case *pb.CatalogCheckpointRecord_CollectedUploads:
		return splitHashes(record.CollectedUploads, func(hash truncatedHash) { c.collectedUploads.addElement(hash, c.limits.collectedUploads) })
	case *pb.CatalogCheckpointRecord_FrozenHashes:
		return splitHashes(record.FrozenHashes, func(hash truncatedHash) { c.frozenHashes = append(c.frozenHashes, hash) })
	default:
		return fmt.Errorf("unknown catalog record type %T", record)
	}
	return nil
}

func (l *Loader) startPage(page []byte) {
	previousAdded, added := l.lastPageAdded, make(chan struct{})
	l.lastPageAdded = added
	l.decoders.Go(func() error {
		defer close(added)
		versions, err := l.catalog.decodeVersionPage(page)
		if previousAdded != nil {
			<-previousAdded
		}
		for _, version := range versions {
			l.addVersion(version)
		}
		return err
	})
}

// Finish returns the catalog, if it is consistent. The loader must not be used again.
func (l *Loader) Finish() (*Catalog, error) {
	if !l.hasHeader {
		return nil, errors.New("the catalog has no header")
	}
	if err := l.decoders.Wait(); err != nil {
		return nil, err
	}
	c := l.catalog
	slices.SortFunc(c.frozenHashes, compareHashes)
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(c.countUploadReferences)
	for dataset, loaded := range l.visible {
		l.decoders.Go(func() error {
			if loaded.isUnsorted {
				sortByStart(loaded.versions)
			}
			dataset.visible = sortedlist.NewFromSorted(loaded.versions)
			return nil
		})
	}
	_ = l.decoders.Wait() // None fails.
	if err := c.CheckInvariants(); err != nil {
		return nil, fmt.Errorf("the catalog is inconsistent: %w", err)
	}
	return c, nil
}

// sortByStart sorts copies of the keys, because each comparison of two rows would cost cache misses.
func sortByStart(versions []Version) {
	type keyedVersion struct {
		start   int64
		version Version
	}
	keyed := make([]keyedVersion, len(versions))
	for index, version := range versions {
		keyed[index] = keyedVersion{version.start, version}
	}
	slices.SortFunc(keyed, func(a, b keyedVersion) int { return cmp.Compare(a.start, b.start) })
	for index := range keyed {
		versions[index] = keyed[index].version
	}
}

func (c *Catalog) loadHeader(header *pb.CatalogHeader) (err error) {
	c.clusterID, c.sequence, c.lastNumber, c.epochStart = header.GetClusterId(), header.GetSequence(), header.GetLastNumber(), header.GetEpochStart()
	c.lastVersion, c.lastChange, c.lastDataset = header.GetLastVersion(), header.GetLastChange(), header.GetLastDataset()
	c.heldRetention, c.heldSince = time.Duration(header.GetHeldRetentionNanoseconds()), header.GetHeldSince()
	c.revoked, c.archive, c.lostHistories = slices.Sorted(slices.Values(header.GetRevokedNodes())), header.GetArchive(), header.GetLostHistories()
	c.epochEnds, c.rolledBackNumber = header.GetEpochEnds(), header.GetRolledBackNumber()
	c.recovery = header.GetRecovery()
	c.roster, c.recoveredSequence = header.GetRoster(), header.GetRecoveredSequence()
	c.commitAges, c.servedBatches = header.GetCommitAges(), header.GetServedBatches()
	c.arePartsEnabled, c.wasCreatedWithParts = header.GetPartsEnabled(), header.GetCreatedWithParts()
	c.hasNodeReported = header.GetNodeHasReported()
	c.loadLineage(header.GetHistory())
	for _, name := range header.GetDrainedWorkers() {
		c.drained.addElement(name, c.limits.drainedNames)
	}
	c.settings, err = settings.FromProto(header.GetSettings())
	return err
}

func (c *Catalog) loadDataset(record *pb.CatalogDataset) error {
	lastID, _, _ := c.datasets.Max()
	definition := record.GetDefinition()
	if record.GetId() <= lastID || !c.Dataset(definition.GetName()).IsZero() || definition.GetDeleted() && record.GetDeletedBy() == 0 {
		return fmt.Errorf("dataset %d (%q) is out of order, repeats a name, or lacks deleted_by", record.GetId(), definition.GetName())
	}
	c.addDataset(record)
	return nil
}

func (c *Catalog) requireDatasetID(id uint64) (Dataset, error) {
	if dataset := c.DatasetByID(id); !dataset.IsZero() {
		return dataset, nil
	}
	return Dataset{}, fmt.Errorf("a record names the unknown dataset %d", id)
}

func (l *Loader) loadVersion(record *pb.CatalogVersion) error {
	dataset, err := l.catalog.requireDatasetID(record.GetDataset())
	if err != nil {
		return err
	}
	version, err := DecodeVersion(record, dataset)
	if err == nil {
		l.addVersion(version)
	}
	return err
}

func (l *Loader) addVersion(version Version) {
	l.catalog.addVersion(version)
	if dataset := version.dataset; version.phase == Visible && !version.IsPart() {
		loaded := l.visible[dataset]
		if loaded == nil {
			loaded = &loadedVersions{}
			l.visible[dataset] = loaded
		} else if loaded.versions[len(loaded.versions)-1].start > version.start {
			loaded.isUnsorted = true
		}
		loaded.versions = append(loaded.versions, version)
		dataset.accountVisible(version, +1)
	}
}

// countUploadReferences modifies only the uploads. It allocates no URL for most versions.
func (c *Catalog) countUploadReferences() {
	if c.uploads.Len() == 0 {
		return
	}
	entries, indexes := c.uploads.Values(), make(map[string]int, c.uploads.Len())
	for name := range c.uploads.Scan {
		indexes[name] = len(indexes)
	}
	countReference := func(objectURL []byte) {
		name := objectURL[bytes.LastIndexByte(objectURL, '/')+1:]
		if bytes.IndexByte(name, '%') >= 0 {
			name = []byte(GetObjectName(string(name)))
		}
		if index, found := indexes[string(name)]; found {
			entries[index].referenceCount++
		}
	}
	var buffer []byte
	for version := range c.Versions() {
		buffer = version.appendURL(buffer[:0])
		if countReference(buffer); version.Patch() != nil {
			countReference([]byte(version.Patch().URL))
		}
	}
	for _, entry := range entries {
		c.setUpload(entry)
	}
}

func (c *Catalog) loadDeletedRange(record *pb.DeletedRange) error {
	dataset, err := c.requireDatasetID(record.GetDataset())
	if err != nil {
		return err
	}
	deleted := stampedRange{keyRange{record.GetStart(), record.GetEnd()}, stamp{record.GetStamp(), record.GetStampChange()}}
	if _, isRepeated := dataset.deletedRanges.Get(deleted.start); isRepeated {
		return fmt.Errorf("two deleted ranges of dataset %q start at %d", dataset.name, deleted.start)
	}
	dataset.setDeletedRange(deleted)
	c.updateDatasetDigest(dataset)
	return nil
}

func (c *Catalog) loadPendingChange(record *pb.CatalogChange) error {
	dataset, err := c.requireDatasetID(record.GetDataset())
	if err != nil {
		return err
	}
	change := newChange(record, dataset)
	if change.adds, err = c.findVersions(record.GetAdds(), dataset, Pending); err != nil {
		return err
	}
	if change.removes, err = c.findVersions(record.GetRemoves(), dataset, Visible); err != nil {
		return err
	}
	if other := dataset.findPendingRange(change.requestedKeys, 0); !other.change.IsZero() {
		return fmt.Errorf("the pending changes %d and %d share the keys %s", other.change.id, change.id, other.keyRange)
	}
	c.linkChange(change)
	return nil
}

func (c *Catalog) hasChange(id uint64) bool {
	_, hasEnded := c.history.positions.Get(id)
	return hasEnded || !c.findPendingChange(id).IsZero()
}

func (c *Catalog) loadEndedChange(encoded []byte) error {
	ended := &pb.EndedChange{}
	if err := proto.Unmarshal(encoded, ended); err != nil {
		return err
	}
	if id := ended.GetStatus().GetId(); id == 0 || c.hasChange(id) {
		return fmt.Errorf("an ended change has the missing or repeated ID %d", id)
	}
	c.history.addEntry(ended.GetStatus(), ended.GetContents(), ended.GetStampedKeys(), ended.GetIsAppend(), c.limits)
	return nil
}

func (c *Catalog) loadUpload(record *pb.CatalogUpload) {
	c.setUpload(upload{
		url: record.GetUrl(), size: record.GetSize(), usedAt: time.Duration(record.GetUsedAtNanoseconds()),
		awaitsSubmission: record.GetAwaitsSubmission(), isCollected: record.GetCollected(), isInherited: record.GetInherited(),
	})
}

func splitHashes(encoded []byte, addHash func(truncatedHash)) error {
	const hashBytes = len(truncatedHash{})
	if len(encoded)%hashBytes != 0 {
		return fmt.Errorf("a list of hashes has %d bytes, expected a multiple of %d", len(encoded), hashBytes)
	}
	for hash := range slices.Chunk(encoded, hashBytes) {
		addHash(truncatedHash(hash))
	}
	return nil
}
