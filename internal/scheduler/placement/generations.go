package placement

import (
	"fmt"
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file publishes the generations that the catalog's records have reserved, in order. One that makes no change
// visible is published by the command that reports it as archived, and any other by an OpPublishChange.

// reservedStepCount is what an outage of the archive leaves for the commands that publish the next generation.
const reservedStepCount = 1 << 16

// Reservations returns the generations that are not yet published. The result must not be modified.
func (s *State) Reservations() generation.Queue { return s.reservations }

// ListPublishableChanges returns the changes that one OpPublishChange of the last would make visible in a command with
// archivedSequence, if a change also needs isReady.
func (s *State) ListPublishableChanges(archivedSequence uint64, isReady func(Change) bool) []Change {
	var changes []Change
	for _, id := range s.selectPublication(archivedSequence, generation.MaxGeneration, isReady).ListDecisions() {
		changes = append(changes, s.PendingChange(id))
	}
	return changes
}

// selectPublication includes no decision in force above lastGeneration. isReady may be nil.
func (s *State) selectPublication(archivedSequence, lastGeneration uint64, isReady func(Change) bool) generation.Queue {
	if s.reservations.IsHeadPublished(archivedSequence) {
		return nil
	}
	// A leader reports a sequence as archived only once the committee has it too.
	progress := generation.Progress{Archived: archivedSequence, Witnessed: archivedSequence}
	return s.reservations.SelectPublication(progress, func(id uint64) bool {
		change := s.PendingChange(id)
		return change.Generation() <= lastGeneration && change.DecidedSequence() <= archivedSequence &&
			(isReady == nil || isReady(change)) && s.hasFloors(change)
	})
}

// publishGenerations reports whether it has published any. It publishes none unless it reaches lastGeneration.
func (s *State) publishGenerations(lastGeneration uint64) bool {
	published := s.selectPublication(s.ArchivedSequence(), lastGeneration, nil)
	if len(published) == 0 || published[len(published)-1].Generation < lastGeneration {
		return false
	}
	t := &s.transaction
	t.number, t.numbered = generation.GetFirstNumber(published[len(published)-1].Generation), true
	s.reservations = s.reservations[len(published):]
	// The deletion of a dataset needs the end of its other changes, so the withdrawals come first.
	for _, reservation := range published {
		for _, id := range reservation.Withdrawn {
			s.applyEffect(catalog.NewReopenEffect(id))
		}
	}
	for _, id := range published.ListDecisions() {
		s.applyEffect(catalog.NewPublishEffect(id))
	}
	for _, dataset := range s.catalog.ListDatasetsCreatedAfter(t.base) {
		s.touchDataset(dataset)
	}
	return true
}

// observeReservation takes a new record of the current command, and the changes that its effect has updated.
func (s *State) observeReservation(record *pb.CatalogRecord, updated []Change) {
	if record.GetGeneration() == 0 {
		return
	}
	if t := &s.transaction; t.generation == 0 {
		t.generation = record.GetGeneration()
		s.reservations = append(s.reservations, generation.Reservation{Generation: t.generation})
	}
	last := &s.reservations[len(s.reservations)-1]
	last.Sequence = record.GetSequence()
	for _, change := range updated {
		switch {
		case !change.IsPending() || change.DecidedSequence() != record.GetSequence():
		case change.IsDecisionInForce():
			last.Decided = append(last.Decided, change.ID())
		default:
			last.Withdrawn = append(last.Withdrawn, change.ID())
		}
	}
}

// reserveRollover reserves an empty generation long before the steps of the current one are exhausted.
func (s *State) reserveRollover() {
	t := &s.transaction
	if t.numbered && s.catalog.HasGenerations() && len(s.reservations) == 0 && generation.NeedsRollover(t.number) {
		s.applyEffect(catalog.NewReserveEffect())
	}
}

// checkRemainingSteps keeps a step from reaching the number of a generation that is not published.
func (s *State) checkRemainingSteps(command *pb.Command) error {
	remainingCount := generation.CountRemainingSteps(s.number)
	if remainingCount > reservedStepCount || !s.catalog.HasGenerations() {
		return nil
	}
	archivedSequence := max(s.ArchivedSequence(), command.GetArchivedSequence())
	if remainingCount > 0 && (command.GetBarrier() != nil || !s.reservations.IsHeadPublished(archivedSequence)) {
		return nil
	}
	return catalog.Errorf(catalog.Unavailable, "generation %d has used its steps, and the next one needs the archive",
		generation.GetGeneration(s.number))
}

func (s *State) raiseCommandVersion(version uint32) error {
	hadGenerations := s.catalog.HasGenerations()
	err := s.applyVersionEffect(catalog.NewRaiseEffect(version))
	if !hadGenerations && len(s.reservations) > 0 {
		// The earlier release's decisions share one generation, with their withdrawals.
		for _, change := range s.decidedChanges.Values() {
			first := &s.reservations[0]
			if first.Decided = append(first.Decided, change.ID()); !change.IsDecisionInForce() {
				first.Withdrawn = append(first.Withdrawn, change.ID())
			}
		}
	}
	return err
}

// applyVersionEffect takes an effect that may start the generations. Their first needs no archive, because it has the
// contents of the number before it.
func (s *State) applyVersionEffect(effect *pb.CatalogEffect) error {
	hadGenerations := s.catalog.HasGenerations()
	err := s.applyEffect(effect).Err
	if !hadGenerations && s.catalog.HasGenerations() {
		s.transaction.number = generation.GetFirstNumber(s.catalog.History().Seals[0].Generation)
	}
	return err
}

// checkReservations verifies that each generation of the catalog is published or in the queue.
func (s *State) checkReservations() error {
	highest := s.number
	for _, reservation := range s.reservations {
		if reservation.Generation <= generation.GetGeneration(highest) {
			return fmt.Errorf("the reserved generation %d does not follow number %d", reservation.Generation, highest)
		}
		highest = generation.GetFirstNumber(reservation.Generation)
	}
	if highest < s.catalog.LastNumber() {
		return fmt.Errorf("the number %d is below the catalog's %d", highest, s.catalog.LastNumber())
	}
	for _, id := range s.reservations.ListDecisions() {
		if change := s.PendingChange(id); change.IsZero() || !change.IsDecisionInForce() {
			return fmt.Errorf("a reserved generation has change %d, which is not decided", id)
		}
	}
	return nil
}

func encodeReservations(queue generation.Queue) (encoded []*pb.Reservation) {
	for _, reservation := range queue {
		encoded = append(encoded, &pb.Reservation{
			Generation: reservation.Generation, Sequence: reservation.Sequence,
			Decided: slices.Clip(reservation.Decided), Withdrawn: slices.Clip(reservation.Withdrawn),
		})
	}
	return encoded
}

func decodeReservations(encoded []*pb.Reservation) (queue generation.Queue) {
	for _, reservation := range encoded {
		queue = append(queue, generation.Reservation{
			Generation: reservation.GetGeneration(), Sequence: reservation.GetSequence(),
			Decided: reservation.GetDecided(), Withdrawn: reservation.GetWithdrawn(),
		})
	}
	return queue
}
