package migrate

import (
	"cmp"
	"math"
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen"
	"github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file converts the catalog's header, its datasets and its versions.

type datasetRecord struct {
	*pb.CatalogDataset
	// lastVersion is the highest ID that one of its versions can have.
	lastVersion uint64
}

// addCatalogHeader also adds the datasets.
func (c *converter) addCatalogHeader() {
	datasets := c.convertDatasets()
	header := &pb.CatalogHeader{
		// The conversion counts as the first record.
		Sequence:  1,
		ClusterId: c.header.GetClusterId(), LastNumber: c.number, LastVersion: c.header.GetLastVersion(), LastChange: c.pending.lastChange,
		LastDataset: uint64(len(datasets)), Settings: &pb.Settings{Values: c.header.GetSettings().GetValues()},
		HeldRetentionNanoseconds: c.header.GetHeldRetentionNanoseconds(), HeldSince: c.header.GetHeldSince(),
		RevokedNodes: c.header.GetRevokedNodes(), DrainedWorkers: slices.Clone(c.header.GetDrainedWorkers()), LostHistories: listLostHistories(c.header),
	}
	for _, worker := range c.workers {
		if status := worker.GetStatus(); status.GetDraining() && !status.GetDrainIsVoluntary() {
			header.DrainedWorkers = append(header.DrainedWorkers, worker.GetRegistration().GetName())
		}
	}
	if frozen.GetEpoch(c.number) > 0 {
		// v0.3.0 counts the retention of the history before a restore from this number.
		header.EpochStart = c.header.GetHistoryStart()
	}
	c.addCatalogRecord(&pb.CatalogCheckpointRecord{Record: &pb.CatalogCheckpointRecord_Header{Header: header}})
	for _, dataset := range datasets {
		c.addCatalogRecord(&pb.CatalogCheckpointRecord{Record: &pb.CatalogCheckpointRecord_Dataset{Dataset: dataset}})
	}
}

func listLostHistories(header *frozenpb.CheckpointHeader) (histories []*pb.LostHistory) {
	oldestNumber := header.GetNumber()
	if gaps := header.GetEpochChanges(); len(gaps) > 0 {
		oldestNumber = gaps[0].GetPreviousNumber()
	}
	// A restore of v0.1.0 or v0.2.0 did not record the number of its backup, so every earlier number counts as lost.
	if epoch := frozen.GetEpoch(oldestNumber); epoch > 0 {
		histories = append(histories, &pb.LostHistory{NextNumber: epoch << nodeprotocol.EpochShift})
	}
	for _, gap := range header.GetEpochChanges() {
		histories = append(histories, &pb.LostHistory{LastKnownNumber: gap.GetPreviousNumber(), NextNumber: gap.GetFirstNumber()})
	}
	return histories
}

// convertDatasets returns them in ID order. The frozen state has one record for all datasets of a name.
func (c *converter) convertDatasets() (datasets []*pb.CatalogDataset) {
	c.datasets = map[string][]datasetRecord{}
	addDataset := func(dataset *pb.CatalogDataset, lastVersion uint64) {
		datasets = append(datasets, dataset)
		dataset.Id = uint64(len(datasets))
		name := dataset.GetDefinition().GetName()
		c.datasets[name] = append(c.datasets[name], datasetRecord{dataset, lastVersion})
	}
	for index, definition := range c.header.GetDatasets() {
		deletion := c.header.GetDatasetDeletions()[index]
		for _, former := range c.header.GetFormerKeyFields() {
			if former.GetDataset() == definition.GetName() {
				deleted := &pb.Dataset{Name: definition.GetName(), Replicas: definition.GetReplicas(), KeyField: former.GetKeyField(), Deleted: true}
				addDataset(&pb.CatalogDataset{Definition: deleted, DeletedBy: deletion}, former.GetLastVersion())
			}
		}
		dataset := &pb.CatalogDataset{
			Definition: copyMessage(c, definition, &pb.Dataset{}), ExplicitFormat: c.header.GetDatasetExplicitFormats()[index],
			FrozenHashGeneration: new(c.header.GetDatasetKeyGenerations()[index]),
		}
		if definition.GetDeleted() {
			dataset.DeletedBy = deletion
		} else if deletion != 0 {
			// Its creation followed the deletion, by an unknown interval.
			dataset.PreviousDeletion, dataset.CreatedAt = deletion, c.history.outcomes[deletion].GetSnapshot()
		}
		addDataset(dataset, math.MaxUint64)
	}
	raiseLastChange := func(name string, id uint64) {
		c.getCurrentDataset(name).LastChange = max(c.getCurrentDataset(name).LastChange, id)
	}
	for id, outcome := range c.history.outcomes {
		raiseLastChange(outcome.GetDataset(), id)
	}
	for _, change := range c.pending.records {
		raiseLastChange(change.GetDataset(), change.GetId())
	}
	return datasets
}

// getCurrentDataset takes a name that the frozen state has resolved.
func (c *converter) getCurrentDataset(name string) *pb.CatalogDataset {
	return c.datasets[name][len(c.datasets[name])-1].CatalogDataset
}

func (c *converter) isExpired(version *frozenpb.VersionRecord) bool {
	return frozen.Phase(version.GetPhase()) == frozen.Expired || c.pending.isWithdrawn[version.GetId()]
}

func (c *converter) addVersions() {
	for version := range c.iterateVersions {
		if keys := c.pending.versionKeys[version.GetId()]; keys != nil {
			keys.Start, keys.End = version.GetStart(), version.GetEnd()
		}
		if !c.isExpired(version) {
			c.addCatalogRecord(&pb.CatalogCheckpointRecord{Record: &pb.CatalogCheckpointRecord_Version{Version: c.convertVersion(version)}})
		}
	}
}

// convertVersion leaves the source of the root unspecified. Command version 3 has scheduled
// a check of each root that came from votes, in the object state.
func (c *converter) convertVersion(stored *frozenpb.VersionRecord) *pb.CatalogVersion {
	version := &pb.CatalogVersion{
		Id: stored.GetId(), Start: stored.GetStart(), End: stored.GetEnd(), Size: stored.GetSize(), Url: stored.GetUrl(),
		Sha256: stored.GetSha256(), Root: stored.GetRoot(), Format: pb.ChunkFormat(cmp.Or(stored.GetResolvedFormat(), stored.GetFormat())),
		ObjectState: pb.ObjectState(stored.GetObjectState()), Phase: stored.GetPhase(), VisibleFrom: stored.GetVisibleFrom(), ReplacedAt: stored.GetReplacedAt(),
	}
	for _, dataset := range slices.Backward(c.datasets[stored.GetDataset()]) {
		if stored.GetId() <= dataset.lastVersion {
			version.Dataset = dataset.GetId()
		}
	}
	if stored.GetPatch() != nil {
		version.Patch = copyMessage(c, stored.GetPatch(), &pb.Patch{})
	}
	if stored.GetObjectState() == frozen.ObjectUnvalidated {
		// The leader validates the format of each object whose root it computes.
		version.ObjectState, version.Root = catalog.ObjectUnchecked, nil
	}
	switch {
	case c.isExpired(stored):
		version.Phase = uint32(catalog.Expired)
	case frozen.Phase(stored.GetPhase()) == frozen.Replaced && c.hasUnknownKeyField(stored):
		// A repair would otherwise validate its rows by another dataset's key field.
		version.Format = pb.ChunkFormat_CHUNK_FORMAT_OPAQUE
	case frozen.Phase(stored.GetPhase()) == frozen.Visible:
		version.Stamp = stored.GetVisibleFrom()
		if len(version.Root) == 0 && version.ObjectState == catalog.ObjectVerified {
			version.ObjectState = catalog.ObjectPresent
		}
	}
	return version
}

// hasUnknownKeyField reports whether the dataset of a replaced version was deleted below command
// version 3, which recorded no former key field, and has been created again.
func (c *converter) hasUnknownKeyField(version *frozenpb.VersionRecord) bool {
	dataset := c.getCurrentDataset(version.GetDataset())
	deletion := dataset.GetFrozenHashGeneration()
	return deletion != dataset.GetDeletedBy() && version.GetReplacedAt() <= c.history.outcomes[deletion].GetSnapshot()
}
