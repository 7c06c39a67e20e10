package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file begins an archive, and moves one to another store.

// MoveArchive makes target adopt content. The archive of formerURL, if there is one and it
// answers, can fence state, and afterwards points to target.
func (l *Locator) MoveArchive(ctx context.Context, formerURL string, target *Writer, state State, content CheckpointSource) error {
	former, err := l.openOtherEnd(target.Archive, formerURL)
	if err != nil || former.URL() == target.URL() {
		return target.Adopt(ctx, state, content)
	}
	isMovedOrigin := l.isMovedOrigin(formerURL, target.Archive)
	adoptTarget := func(movedFrom string) error {
		return target.adoptFrom(ctx, movedFrom, state, content, func(head *Head) error {
			if isMovedOrigin {
				return target.checkAdoptable(ctx, head, state)
			}
			return target.checkReplaceable(ctx, head, state, formerURL)
		})
	}
	switch head, err := former.readHead(ctx); {
	case err != nil && !isMovedOrigin:
		// A move is also the remedy for an archive that is lost or damaged.
		return adoptTarget(formerURL)
	case err == nil && !isMovedOrigin && head.Epoch > state.Epoch:
		return former.addURL(checkOwner(head, state))
	case err != nil || !head.namesMostOf(state.Schedulers):
		// A copy of a cluster has other addresses, and must not write to the original's archive.
		return adoptTarget("")
	}
	source := former.NewWriter()
	sourceErr := source.Append(ctx, state)
	if errors.Is(sourceErr, ErrFenced) || errors.Is(sourceErr, ErrDiverged) {
		return sourceErr
	}
	if err := adoptTarget(formerURL); err != nil || sourceErr != nil {
		return err
	}
	// Two URLs can reach one store, which must not point to itself.
	if isSame, err := target.IsSameStore(ctx, former); isSame || err != nil {
		return nil
	}
	if err := source.recordMove(ctx, state, target.URL()); errors.Is(err, ErrFenced) || errors.Is(err, ErrDiverged) || errors.Is(err, ErrConflict) {
		return err
	}
	return nil
}

// IsSameStore reports whether other shows an object that it writes to a. It does not write to other.
func (a *Archive) IsSameStore(ctx context.Context, other *Archive) (bool, error) {
	name := "identity-" + rand.Text()
	if err := a.createObject(ctx, probeDirectory, name, []byte(name)); err != nil && !errors.Is(err, fs.ErrExist) {
		return false, a.addURL(err)
	}
	_, err := other.readObject(ctx, probeDirectory, name)
	_ = a.deleteObject(ctx, probeDirectory, name) // Nothing reads a leftover.
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, other.addURL(err)
}

// IsWrittenBy reports whether this is the store to which the schedulers of state have last appended. An adoption does not count,
// because a copy of the cluster may have been interrupted after it. A store that they have left has a pointer, or lacks archived records.
func (a *Archive) IsWrittenBy(ctx context.Context, state State) bool {
	head, err := a.ReadHead(ctx)
	return err == nil && !head.ReplacesContent && head.MovedTo == "" && head.LastSequence >= state.ArchivedSequence &&
		len(head.Schedulers) > 0 && head.namesMostOf(state.Schedulers)
}

// isMovedOrigin reports whether the configuration relocates formerURL to target.
func (l *Locator) isMovedOrigin(formerURL string, target *Archive) bool {
	relocated, err := l.OpenURL(formerURL)
	return err == nil && relocated.URL() == target.URL()
}

// namesMostOf reports whether the segment has most of these addresses of schedulers, or has none.
func (h *Head) namesMostOf(schedulers map[string]string) bool {
	knownCount := 0
	for name, address := range schedulers {
		if h.Schedulers[name] == address {
			knownCount++
		}
	}
	return 2*knownCount > len(schedulers) || len(h.Schedulers) == 0
}

// Adopt makes content that of an archive that state does not record as its own. The
// store must be empty, or hold an earlier part of state's history or an interrupted adoption.
// content has at least the records of state.
func (w *Writer) Adopt(ctx context.Context, state State, content CheckpointSource) error {
	return w.adoptFrom(ctx, "", state, content, func(head *Head) error { return w.checkAdoptable(ctx, head, state) })
}

func (w *Writer) adoptFrom(ctx context.Context, formerURL string, state State, content CheckpointSource, checkHead func(*Head) error) error {
	head, err := w.inspectHead(ctx, nil, checkHead)
	if errors.Is(err, ErrNotFound) {
		head = &Head{ArchiveSegment: &pb.ArchiveSegment{ClusterId: state.ClusterID}}
	} else if err != nil {
		return w.addURL(err)
	}
	if err := w.Probe(ctx); err != nil {
		return err
	}
	checkpoint, err := w.WriteCheckpoint(ctx, head, content.Sequence(), content.Encode)
	if err != nil {
		return err
	}
	segment := head.newSuccessor()
	segment.Epoch, segment.History, segment.Schedulers = state.Epoch, state.History, state.Schedulers
	if segment.MovedFrom, segment.LastMove = formerURL, nil; formerURL != "" {
		segment.LastMove = &pb.ArchiveMove{FromUrl: formerURL, History: state.History, Sequence: checkpoint.Sequence}
	}
	replaceContent(segment, checkpoint)
	head, err = w.appendSegment(ctx, head, segment)
	if w.isHeadCurrent.Store(err == nil); err == nil {
		w.head.Store(head)
	}
	return w.addURL(err)
}

// recordMove ends the log with a segment that sends a recovery to targetURL.
func (w *Writer) recordMove(ctx context.Context, state State, targetURL string) error {
	head, err := w.inspectHead(ctx, nil, func(head *Head) error { return w.reconcileHead(ctx, head, state) })
	if err == nil && head.MovedTo != targetURL {
		segment := head.newSuccessor()
		segment.MovedTo = targetURL
		_, err = w.appendSegment(ctx, head, segment)
	}
	w.isHeadCurrent.Store(false)
	return w.addURL(err)
}

// pointerError means that the pointers of an archive lead to a store that has none, or does not answer.
type pointerError struct {
	error
	// visitedURLs includes that store.
	visitedURLs []string
}

func (e *pointerError) Unwrap() error { return e.error }

// MayHaveMovedTo reports whether err is that of a pointer to a lost store, from which the archive may have moved on to archiveURL.
func MayHaveMovedTo(err error, archiveURL string) bool {
	failure, isPointerError := errors.AsType[*pointerError](err)
	return isPointerError && archiveURL != "" && !slices.Contains(failure.visitedURLs, archiveURL)
}

// followMoves returns first together with ErrNotFound if first does not exist.
func (l *Locator) followMoves(ctx context.Context, first *Archive) (*Archive, error) {
	var visitedURLs []string
	for current := first; ; {
		head, err := current.ReadHead(ctx)
		switch {
		case errors.Is(err, ErrNotFound) && len(visitedURLs) > 0, slices.Contains(visitedURLs, current.URL()):
			err = current.addURL(fmt.Errorf("%w: %q continues at this URL, which does not have its end", ErrDamaged, visitedURLs))
			return nil, &pointerError{err, append(visitedURLs, current.URL())}
		case errors.Is(err, ErrUnusable) && len(visitedURLs) > 0:
			// The cause is not wrapped, because the pointer proves that an archive exists.
			return nil, &pointerError{fmt.Errorf("%q continues at another URL: %s", visitedURLs, err.Error()), append(visitedURLs, current.URL())}
		case err != nil && len(visitedURLs) > 0 && !provesPresence(err):
			return nil, &pointerError{err, append(visitedURLs, current.URL())}
		case err == nil && head.MovedFrom != "":
			return l.selectNewerEnd(ctx, current, head)
		case err != nil || head.MovedTo == "":
			return current, err
		}
		visitedURLs = append(visitedURLs, current.URL())
		if current, err = l.openOtherEnd(current, head.MovedTo); err != nil {
			return nil, err
		}
	}
}

// selectNewerEnd returns the source of an uncommitted move if a leader has continued there, and otherwise target.
func (l *Locator) selectNewerEnd(ctx context.Context, target *Archive, adoption *Head) (*Archive, error) {
	source, head, err := l.readOtherEnd(ctx, target, adoption.MovedFrom)
	switch {
	case err != nil:
		return nil, err
	case head != nil && cmp.Or(cmp.Compare(head.Epoch, adoption.Epoch), cmp.Compare(head.LastSequence, adoption.LastSequence)) > 0:
		return l.followMoves(ctx, source)
	}
	return target, nil
}

// checkMoveTarget refuses a state that lacks records of the archive to which head points. A
// state that has them all may continue here, because its move was never committed.
func (a *Archive) checkMoveTarget(ctx context.Context, head *Head, state State) error {
	if head.MovedTo == "" {
		return nil
	}
	if a.locator == nil {
		return fmt.Errorf("it has moved to %s", head.MovedTo)
	}
	target, targetHead, err := a.locator.readOtherEnd(ctx, a, head.MovedTo)
	if targetHead == nil {
		return err
	}
	return target.checkAdoptable(ctx, targetHead, state)
}

// readOtherEnd returns neither a head nor an error for an archive from which nothing can be recovered.
func (l *Locator) readOtherEnd(ctx context.Context, current *Archive, archiveURL string) (*Archive, *Head, error) {
	other, err := l.openOtherEnd(current, archiveURL)
	var head *Head
	if err == nil {
		head, err = other.ReadHead(ctx)
	}
	if err == nil || errors.Is(err, ErrNotFound) || errors.Is(err, ErrDamaged) || errors.Is(err, ErrForeign) {
		return other, head, nil
	}
	// The cause is not wrapped, because its kind does not apply to the caller's archive.
	return nil, nil, fmt.Errorf("read the other end of an interrupted move: %s", err.Error())
}

// checkReplaceable is checkAdoptable for the target of a move from formerURL. The target may be
// abandoned, or belong to the original of a copy, so it never proves that state has lost commits.
func (a *Archive) checkReplaceable(ctx context.Context, head *Head, state State, formerURL string) error {
	const advice = "choose another --archive, or delete this one if it is abandoned"
	switch err := a.checkAdoptable(ctx, head, state); {
	case errors.Is(err, ErrFenced), errors.Is(err, ErrDiverged):
		return fmt.Errorf("it has another history than %s (%s): %s; if these schedulers are outdated, empty their data directories", formerURL, err.Error(), advice)
	case err == nil && head.MovedTo != formerURL && !head.namesMostOf(state.Schedulers):
		return fmt.Errorf("it belongs to the schedulers %v, and these are %v: %s", head.Schedulers, state.Schedulers, advice)
	default:
		return err
	}
}

// checkAdoptable refuses an archive that has anything that state lacks.
func (a *Archive) checkAdoptable(ctx context.Context, head *Head, state State) error {
	if head.LastSequence <= state.ArchivedSequence {
		return checkOwner(head, state)
	}
	// A copy from before a recovery can have records that state has not confirmed yet.
	beforeRecovery := state
	beforeRecovery.Epoch = head.Epoch
	if head.Epoch < state.Epoch && a.reconcileHead(ctx, head, beforeRecovery) == nil {
		return nil
	}
	return a.reconcileHead(ctx, head, state)
}
