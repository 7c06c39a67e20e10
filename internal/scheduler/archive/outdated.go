package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fathom-archive/chunksched/internal/origin"
)

// This file covers the archive that a move leaves without a pointer, because its store did not answer.

func (l *Locator) listOtherCandidates(current *Archive) []*Archive {
	return slices.DeleteFunc(slices.Clone(l.candidates), func(candidate *Archive) bool { return candidate.URL() == current.URL() })
}

// provesAbsence reports whether an error of ReadHead shows that no leader can have used the store.
func provesAbsence(err error) bool {
	return errors.Is(err, ErrNotFound) || errors.Is(err, ErrUnusable) || errors.Is(err, origin.ErrStoreDenied)
}

// provesPresence reports whether an error of ReadHead shows that the store has an archive.
func provesPresence(err error) bool { return errors.Is(err, ErrDamaged) || errors.Is(err, ErrForeign) }

// CheckIsOnlyArchive fails unless each other configured store has no archive, or one that points to found.
// Epochs and sequences do not order two archives, because a recovery may have continued the outdated one.
// A store that does not answer, or points to a lost one, passes if knownURL, the archive of a majority of the disks, is that of found: a move would be on one of them.
func (l *Locator) CheckIsOnlyArchive(ctx context.Context, found *Archive, knownURL string) error {
	const advice = "give each scheduler --archive with the URL that 'chunksched status' showed last"
	for _, candidate := range l.listOtherCandidates(found) {
		if l.isMovedOrigin(found.URL(), candidate) {
			continue
		}
		switch end, err := l.followMoves(ctx, candidate); {
		case provesAbsence(err), err != nil && knownURL == found.URL() && (!provesPresence(err) || MayHaveMovedTo(err, knownURL)):
		case err != nil:
			return fmt.Errorf("the archive may have moved from %s to another origin (%s): repair that origin, or %s", found.URL(), err.Error(), advice)
		case end.URL() != found.URL():
			return fmt.Errorf("there are two archives, %s and %s, and neither points to the other: %s", found.URL(), end.URL(), advice)
		}
	}
	return nil
}

// RedirectOutdated ends each other configured archive that is behind that of current with a pointer to it.
// The move to current must be committed. An archive of other schedulers may be the original of a copy, and is left alone.
func (l *Locator) RedirectOutdated(ctx context.Context, current *Writer) error {
	newest := current.head.Load()
	if newest == nil {
		return current.addURL(errors.New("its head is not yet confirmed"))
	}
	var errs []error
	for _, candidate := range l.listOtherCandidates(current.Archive) {
		head, err := candidate.ReadHead(ctx)
		// A successor that has moved the archive to candidate has at least the sequence of newest.
		if err == nil && head.MovedTo != current.URL() && head.ClusterId == newest.ClusterId && head.Epoch <= newest.Epoch && head.LastSequence < newest.LastSequence &&
			head.namesMostOf(newest.Schedulers) {
			segment := head.newSuccessor()
			segment.MovedTo = current.URL()
			_, err = candidate.appendSegment(ctx, head, segment)
		}
		if !provesAbsence(err) {
			errs = append(errs, err)
		}
	}
	return errors.Join(errs...)
}
