package catalog

import (
	"cmp"
	"slices"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file creates, updates and deletes datasets.

// deletedDatasetMessage is the error of the changes that a deletion cancels.
const deletedDatasetMessage = "the dataset was deleted"

func validateReplicas(replicas uint32) error {
	if replicas > maxReplicas {
		return Errorf(Invalid, "replicas is %d, expected 1 to %d", replicas, maxReplicas)
	}
	return nil
}

// ResolveCreateDataset validates a definition, and fills in its defaults.
func (c *Catalog) ResolveCreateDataset(request *pb.Dataset) (*pb.CatalogEffect, error) {
	definition := &pb.Dataset{
		Name: request.GetName(), KeyField: cmp.Or(request.GetKeyField(), defaultKeyField), Replicas: cmp.Or(request.GetReplicas(), defaultReplicas), Format: request.GetFormat(),
	}
	if err := nodeprotocol.ValidateDatasetName(definition.GetName()); err != nil {
		return nil, Errorf(Invalid, "%v", err)
	}
	needsTables, err := format.CheckKeyField(definition.GetKeyField())
	if err != nil {
		return nil, Errorf(Invalid, "%v", err)
	}
	maxLength := maxKeyFieldLength
	if needsTables {
		if maxLength, definition.Format = maxKeyFieldsLength, cmp.Or(
			definition.GetFormat(),
			format.Zip,
		); definition.GetFormat() != format.Zip {
			return nil, Errorf(
				Invalid,
				"a key field that names tables needs the format zip, not %s",
				format.GetName(definition.GetFormat()),
			)
		}
	}
	if len(definition.GetKeyField()) > maxLength {
		return nil, Errorf(
			Invalid,
			"the key field has %d bytes, expected at most %d",
			len(definition.GetKeyField()),
			maxLength,
		)
	}
	if definition.Format, err = resolveIndexes(
		nil,
		request.GetIndexes(),
		definition.GetFormat(),
		formatUnknown,
	); err != nil {
		return nil, err
	}
	if err := validateReplicas(definition.GetReplicas()); err != nil {
		return nil, err
	}
	definition.Parts, definition.Indexes = request.Parts, mergeIndexes(nil, request.GetIndexes())
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_CreateDataset{CreateDataset: definition}}, nil
}

// ResolveUpdateDataset validates a new replica floor, format, choice of parts or indexes.
func (c *Catalog) ResolveUpdateDataset(request *pb.Dataset) (*pb.CatalogEffect, error) {
	dataset, err := c.RequireDataset(request.GetName())
	if err != nil {
		return nil, err
	}
	if keyField := request.GetKeyField(); keyField != "" && keyField != dataset.keyField {
		return nil, Errorf(Invalid, "the key field of dataset %q is %q and cannot change: its chunks are sorted by it", dataset.name, dataset.keyField)
	}
	if err := cmp.Or(validateReplicas(request.GetReplicas()), dataset.validateFinalizedKey(request.FinalizedKey)); err != nil {
		return nil, err
	}
	chunkFormat, err := resolveIndexes(dataset.indexes, request.GetIndexes(), request.GetFormat(), dataset.format)
	if err != nil {
		return nil, err
	}
	update := &pb.Dataset{
		Name:         dataset.name,
		Replicas:     request.GetReplicas(),
		Format:       chunkFormat,
		Parts:        request.Parts,
		Indexes:      request.GetIndexes(),
		FinalizedKey: request.FinalizedKey,
	}
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_UpdateDataset{UpdateDataset: update}}, nil
}

// ResolveDeleteDataset checks the base of a deletion. Only a dataset with a predecessor needs one, because the
// request may be a rerun of the predecessor's deletion. number is the current snapshot number.
func (c *Catalog) ResolveDeleteDataset(request *pb.DeleteDatasetRequest, author string, number uint64) (*pb.CatalogEffect, error) {
	dataset, err := c.RequireDatasetRecord(cmp.Or(request.GetConditionalName(), request.GetName()))
	if err != nil {
		return nil, err
	}
	r := &resolver{catalog: c, dataset: dataset, number: number, base: request.GetBasedOn()}
	switch {
	case dataset.deletedBy != 0:
		// A DeleteDataset would remove a successor that is created before its commit.
		return &pb.CatalogEffect{Effect: &pb.CatalogEffect_RecordOutcome{RecordOutcome: &pb.CallOutcome{Change: dataset.deletedBy}}}, nil
	case r.base != 0:
		if err := r.validateBase(); err != nil {
			return nil, err
		}
		if unseen, _ := r.listUnseenStamps(keySet{allKeys}); len(unseen) > 0 {
			conflict, text := r.describeDecision(unseen[0])
			return nil, r.newConflict(conflict, "%s"+noEffectText+"; to delete them, "+readAgainRemedy, text)
		}
		if pending := dataset.findPendingRange(keySet{allKeys}, 0).change; !pending.IsZero() && !request.GetCancelPending() {
			return nil, r.newConflict(&pb.Conflict{Kind: pb.ConflictKind_CONFLICT_KIND_PENDING, Change: pending.id, Author: pending.author},
				"dataset %q has the pending change %d%s"+noEffectText+"; wait for it, or set cancel_pending (--cancel-pending)", dataset.name, pending.id, describeAuthor(pending.author))
		}
	case dataset.previousDeletion != 0:
		return nil, r.newConflict(&pb.Conflict{Kind: pb.ConflictKind_CONFLICT_KIND_INVALID_BASE, Snapshot: dataset.createdAt},
			"dataset %q was created again after change %d deleted it"+noEffectText+"; to delete the new one, "+readAgainRemedy, dataset.name, dataset.previousDeletion)
	}
	deletion := &pb.DeleteDataset{Name: dataset.name, Author: author, PreviousChange: cmp.Or(request.PreviousChange, new(c.lastChange))}
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_DeleteDataset{DeleteDataset: deletion}}, nil
}

// applyCreateDataset accepts the repetition of an identical definition, so that a retry and a rerun succeed.
func (c *Catalog) applyCreateDataset(definition *pb.Dataset, call *pb.Call) error {
	record := &pb.CatalogDataset{Definition: definition, ExplicitFormat: definition.GetFormat() != formatUnknown}
	if existing, found := c.datasetsByName.Get(definition.GetName()); found {
		switch {
		case existing.deletedBy == 0:
			defer c.updateDatasetDigest(existing)
			return existing.repeatDefinition(definition)
		case !existing.isDeleted:
			return Errorf(Unavailable, "the deletion of dataset %q by change %d is not yet visible", existing.name, existing.deletedBy)
		case call != nil && len(call.GetReceiptKey()) == 0:
			// It could be a late attempt of the call that created the deleted dataset.
			return Errorf(Invalid, "creating the deleted dataset %q again needs a call_id: set callId to a unique value, or upgrade the client", existing.name)
		}
		record.PreviousDeletion = existing.deletedBy
	}
	c.lastDataset++
	record.Id, record.CreatedAt, record.CreatedSequence = c.lastDataset, c.takeStampNumber(), c.sequence+1
	c.reportDataset(c.addDataset(record))
	return nil
}

func (d Dataset) repeatDefinition(definition *pb.Dataset) error {
	if d.replicas != int(definition.GetReplicas()) || d.keyField != definition.GetKeyField() {
		return Errorf(AlreadyExists, "dataset %q already exists, with %d replicas and key field %q", d.name, d.replicas, d.keyField)
	}
	if definition.Parts != nil && (d.allowsParts == nil || *d.allowsParts != definition.GetParts()) {
		return Errorf(AlreadyExists, "dataset %q already exists, and does not have parts=%t: use `dataset set --parts`", d.name, definition.GetParts())
	}
	if !areIndexesEqual(mergeIndexes(d.indexes, definition.GetIndexes()), d.indexes) {
		return Errorf(
			AlreadyExists,
			"dataset %q already exists, and has other indexes: use `dataset set --index`",
			d.name,
		)
	}
	if chunkFormat := definition.GetFormat(); chunkFormat != formatUnknown {
		if chunkFormat != d.format {
			return Errorf(AlreadyExists, "dataset %q already exists, and does not have the format %s: use `dataset set --format`", d.name, format.GetName(chunkFormat))
		}
		d.hasExplicitFormat = true
	}
	return nil
}

func (c *Catalog) applyUpdateDataset(update *pb.Dataset) error {
	dataset, err := c.RequireDataset(update.GetName())
	if err != nil {
		return err
	}
	dataset.hasExplicitFormat = dataset.hasExplicitFormat || update.GetFormat() != formatUnknown
	c.setDatasetFormat(dataset, update.GetFormat())
	dataset.allowsParts = cmp.Or(update.Parts, dataset.allowsParts)
	c.updateDatasetDigest(dataset)
	if indexes := mergeIndexes(dataset.indexes, update.GetIndexes()); !areIndexesEqual(indexes, dataset.indexes) {
		dataset.indexes = indexes
		c.reportDataset(dataset)
	}
	if update.FinalizedKey != nil {
		c.setFinalizedKey(dataset, update.GetFinalizedKey())
	}
	if replicas := int(update.GetReplicas()); replicas != 0 && replicas != dataset.replicas {
		dataset.replicas = replicas
		c.reportDataset(dataset)
	}
	return nil
}

// applyDeleteDataset removes the chunks by a change that is decided at once, so that queries in
// progress keep their retention. A repetition returns the same change.
func (c *Catalog) applyDeleteDataset(effect *pb.DeleteDataset) error {
	dataset, err := c.RequireDatasetRecord(effect.GetName())
	switch {
	case err != nil:
		return err
	case dataset.deletedBy != 0:
		return c.answerWithChange(dataset.deletedBy)
	case effect.PreviousChange != nil && dataset.lastChange > effect.GetPreviousChange():
		return Errorf(AlreadyExists, "a change of dataset %q has followed previous_change: %s", dataset.name, nodeprotocol.CallOrderRemedy)
	}
	for _, pending := range slices.Collect(dataset.IteratePendingChanges(allKeys.start, allKeys.end)) {
		if pending.IsPending() && !pending.IsDecided() {
			c.cancelChange(pending, &pb.Change{Error: deletedDatasetMessage, CancelledBy: effect.GetAuthor()})
		}
	}
	c.lastChange++
	dataset.deletedBy = c.lastChange
	change := newChange(&pb.CatalogChange{
		Id: c.lastChange, Author: effect.GetAuthor(), SubmittedAtUnixMilliseconds: c.commit.UnixMilliseconds, DecidedSequence: c.sequence + 1,
		Generation: c.reserveGeneration(),
	}, dataset)
	c.linkChange(change)
	for _, writer := range c.listStoredWriters(dataset.name) {
		c.interruptWriter(writer, change, nil)
	}
	c.observer.OnChangeUpdated(change)
	return c.answerWithChange(change.id)
}
