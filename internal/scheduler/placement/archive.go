package placement

import (
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file keeps the catalog's records until the archive has them.

// ArchivedSequence is the last record that a committed command has reported as archived.
func (s *State) ArchivedSequence() uint64 { return s.catalog.Sequence() - uint64(len(s.unarchived)) }

// UnarchivedRecords returns the records after ArchivedSequence. The slice and its elements are never modified.
func (s *State) UnarchivedRecords() []*pb.CatalogRecord { return slices.Clip(s.unarchived) }

// HasUnroutedRecords reports whether a command with archivedSequence would change the snapshot by itself.
func (s *State) HasUnroutedRecords(archivedSequence uint64) bool {
	return s.releasesSettings(archivedSequence) || len(s.selectPublication(archivedSequence, 0, nil)) > 0
}

func (s *State) listRecordsUpTo(sequence uint64) []*pb.CatalogRecord {
	archived := s.ArchivedSequence()
	return s.unarchived[:min(max(sequence, archived), s.catalog.Sequence())-archived]
}

func (s *State) raiseArchivedSequence(sequence uint64) {
	if s.releasesSettings(sequence) {
		s.routedSettings = s.Settings()
		s.touchSettings()
	}
	archived := s.listRecordsUpTo(sequence)
	if s.unarchived = s.unarchived[len(archived):]; len(s.unarchived) == 0 {
		s.unarchived = nil // The array still refers to the archived records.
	}
	// These are the records of an earlier release, which have no generation.
	for _, record := range archived {
		if id := record.GetEffect().GetWithdrawDecision(); id != 0 && !s.catalog.HasGenerations() {
			s.reopenChange(id, record.GetSequence())
		}
		if definition := record.GetEffect().GetCreateDataset(); definition != nil && record.GetGeneration() == 0 {
			if dataset := s.catalog.RoutedDataset(definition.GetName(), s.ArchivedSequence(), s.number); !dataset.IsZero() && dataset.CreatedSequence() == record.GetSequence() {
				s.touchDataset(dataset)
			}
		}
	}
}

// updateRoutedSettings keeps a higher grace window or query duration from the gateways until it is
// archived. A recovery would otherwise end a retention that their queries still rely on.
func (s *State) updateRoutedSettings() {
	const heartbeatsPerGraceWindow = 3
	routed := s.Settings()
	if s.number > 0 {
		routed.GraceWindow = min(routed.GraceWindow, s.routedSettings.GraceWindow)
		routed.MaxQueryDuration = min(routed.MaxQueryDuration, s.routedSettings.MaxQueryDuration)
		routed.HeartbeatInterval = min(routed.HeartbeatInterval, routed.GraceWindow/heartbeatsPerGraceWindow)
	}
	s.routedSettings = routed
}

// releasesSettings reports whether gateways lack a setting, and every update of the settings is up to archivedSequence.
func (s *State) releasesSettings(archivedSequence uint64) bool {
	isUpdate := func(record *pb.CatalogRecord) bool { return record.GetEffect().GetUpdateSettings() != nil }
	return s.routedSettings != s.Settings() && !slices.ContainsFunc(s.unarchived[len(s.listRecordsUpTo(archivedSequence)):], isUpdate)
}
