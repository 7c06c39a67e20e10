package placement

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file applies effects to the catalog, and keeps the placement in step with it.

func (s *State) applyEffect(effect *pb.CatalogEffect) catalog.Outcome {
	t := &s.transaction
	touchedCount := len(t.result.Changes)
	outcome := s.catalog.Apply(effect, catalog.Commit{
		Number: t.number, Generation: t.generation, Elapsed: s.elapsed, UnixMilliseconds: t.unixMilliseconds,
	})
	t.numbered = t.numbered || outcome.TakesNumber
	if outcome.Record != nil {
		s.unarchived, t.result.Records = append(s.unarchived, outcome.Record), append(t.result.Records, outcome.Record)
		s.observeReservation(outcome.Record, t.result.Changes[touchedCount:])
	}
	if outcome.Record != nil && effect.GetUpdateDataset().GetReplicas() != 0 {
		s.indexIrregular(s.Versions())
	}
	added := t.addedVersions
	t.addedVersions = nil
	for _, version := range added {
		s.requireObjectCheck(version)
	}
	return outcome
}

// tryEffect reports whether the effect has changed the catalog.
func (s *State) tryEffect(effect *pb.CatalogEffect) bool {
	outcome := s.applyEffect(effect)
	return outcome.Err == nil && outcome.Record != nil
}

// applyProposedEffect takes an effect of a command, and appends its outcome to the result.
func (s *State) applyProposedEffect(effect *pb.CatalogEffect) {
	var outcome catalog.Outcome
	switch effect.GetEffect().(type) {
	case *pb.CatalogEffect_DecideChange, *pb.CatalogEffect_PublishChange, *pb.CatalogEffect_ExpireVersion,
		*pb.CatalogEffect_WithdrawDecision, *pb.CatalogEffect_ReopenChange, *pb.CatalogEffect_ReserveGeneration,
		*pb.CatalogEffect_EnableParts, *pb.CatalogEffect_SplitVersion, *pb.CatalogEffect_DiscardParts, *pb.CatalogEffect_JoinParts,
		*pb.CatalogEffect_EndRetentionHold, *pb.CatalogEffect_BeginEpoch, *pb.CatalogEffect_EndRecovery, *pb.CatalogEffect_RecordCommitAges:
		outcome.Err = catalog.Errorf(catalog.Invalid, "the effect %T has preconditions on the placement, and cannot be proposed directly", effect.GetEffect())
	case *pb.CatalogEffect_RaiseCommandVersion:
		outcome.Err = catalog.Errorf(catalog.Invalid, "only a command's command_version raises the version, because earlier releases stop at it")
	case *pb.CatalogEffect_RevokeNode:
		outcome = s.applyRevocation(effect)
	case *pb.CatalogEffect_SetDraining:
		outcome = s.applySetDraining(effect)
	case *pb.CatalogEffect_CollectUploads:
		if s.restoring {
			effect = catalog.NewRefusalEffect(effect.GetCall(), catalog.Errorf(catalog.Conflict, "a recovery is in progress, so no object was deleted"))
		}
		outcome = s.applyEffect(effect)
	default:
		outcome = s.applyEffect(effect)
	}
	s.transaction.result.Effects = append(s.transaction.result.Effects, outcome)
}

// catalogObserver implements catalog.Observer.
type catalogObserver struct {
	catalog.NopObserver
	*State
}

func (s catalogObserver) OnVersionAdded(stored catalog.Version) {
	if version := s.addVersion(stored); version.IsPart() {
		s.touchVersion(version)
	} else {
		s.transaction.addedVersions = append(s.transaction.addedVersions, version)
	}
}

func (s catalogObserver) OnVersionUpdating(stored catalog.Version) {
	s.touchVersion(s.Version(stored.ID()))
}

func (s catalogObserver) OnVersionUpdated(stored, previous catalog.Version) {
	version := s.Version(stored.ID())
	if previous.HasOtherRoot(version.RootBytes()) {
		s.transaction.result.FalseRootVersions = append(s.transaction.result.FalseRootVersions, version.ID())
	}
	if version.Root() != previous.Root() || version.Format() != previous.Format() {
		// The routing entry and the download orders describe the version.
		s.transaction.numbered = true
		for replica := range version.Replicas() {
			s.touchEntry(version, replica.Worker())
		}
	}
	s.indexSplitVersion(version)
	if version.Phase() != previous.Phase() {
		s.enterPhase(version, previous.Phase())
	}
}

func (s catalogObserver) OnChangeUpdated(stored catalog.Change) {
	change := s.PendingChange(stored.ID())
	switch {
	case change.IsZero() && !stored.IsPending():
		return
	case change.IsZero():
		change = s.linkChange(stored)
	case stored.IsPending():
		s.indexDecision(change)
	default:
		s.unlinkChange(change)
	}
	s.touchChange(change)
}

func (s catalogObserver) OnDatasetUpdated(dataset catalog.Dataset) { s.touchDataset(dataset) }

func (s catalogObserver) OnFinalizedKeyUpdated(dataset catalog.Dataset) {
	if t := &s.transaction; !slices.Contains(t.finalizedDatasets, dataset) {
		t.numbered, t.finalizedDatasets = true, append(t.finalizedDatasets, dataset)
	}
}

func (s catalogObserver) OnSettingsUpdated() {
	s.updateRoutedSettings()
	s.touchSettings()
}

func (s catalogObserver) OnNodeRevoked(name string) {
	s.forgetSilentGateways(name)
	s.touchSettings()
	if worker := s.workersByName[name]; !worker.IsZero() {
		s.setLiveness(worker, Dead)
	}
}
