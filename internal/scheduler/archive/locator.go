package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

const flagAdvice = "give each scheduler --archive URL, with a writable s3:// prefix or a file origin"

// Locator finds a cluster's archive from a scheduler's configuration.
type Locator struct {
	origins     *origin.Set
	credentials *pki.Credentials
	// candidates has the archive of --archive, or else one for each origin.
	candidates []*Archive
	isExplicit bool
	// isRelocated means that the move of an origin applies to --archive.
	isRelocated bool
}

// GetDirectoryName returns the last element of each archive URL of a CA.
func GetDirectoryName(credentials *pki.Credentials) string {
	return fmt.Sprintf("%.8x", credentials.CAFingerprint())
}

// NewLocator validates baseURL, the value of --archive, which may be empty. It contacts no store.
// The CA's fingerprint is part of each path, so that clusters can share a store.
func NewLocator(baseURL string, origins *origin.Set, credentials *pki.Credentials) (*Locator, error) {
	name := GetDirectoryName(credentials)
	stores, isRelocated := origins.ListArchiveStores(name), false
	if baseURL != "" {
		store, err := origins.OpenArchiveStore(baseURL, name)
		if err != nil {
			return nil, fmt.Errorf("--archive: %w", err)
		}
		stores, isRelocated = []origin.ArchiveStore{store}, origins.IsArchiveStoreMoved(baseURL, name)
	}
	locator := &Locator{origins: origins, credentials: credentials, isExplicit: baseURL != "", isRelocated: isRelocated}
	for _, store := range stores {
		locator.candidates = append(locator.candidates, locator.newArchive(store))
	}
	return locator, nil
}

// IsExplicit reports whether --archive names the store.
func (l *Locator) IsExplicit() bool { return l.isExplicit }

// NamesCurrentLocation reports whether --archive names the store itself, and not its location before the move of an origin.
func (l *Locator) NamesCurrentLocation() bool { return l.isExplicit && !l.isRelocated }

// IsMovedMirror reports whether former and its current location are both read-only servers without an archive.
func (l *Locator) IsMovedMirror(ctx context.Context, former *Archive) bool {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	current, err := l.OpenURL(former.URL())
	return err == nil && origin.IsMirrorWithoutArchive(ctx, former.store) && origin.IsMirrorWithoutArchive(ctx, current.store)
}

// OpenURL returns the archive at a result of Archive.URL, or at its new location if its origin has moved.
func (l *Locator) OpenURL(archiveURL string) (*Archive, error) {
	if candidate := l.findCandidate(archiveURL); candidate != nil {
		return candidate, nil
	}
	store, err := l.origins.OpenArchiveStore(archiveURL, "")
	if err != nil {
		return nil, err
	}
	return l.newArchive(store), nil
}

// PingStore makes one small read of the archive of archiveURL. It fails unless the configuration covers that archive.
func (l *Locator) PingStore(ctx context.Context, archiveURL string) error {
	candidate := l.findCandidate(archiveURL)
	if candidate == nil {
		return ErrNotFound
	}
	// No floor has the index 0.
	if _, err := candidate.readSmallObject(ctx, floorDirectory, 0); !errors.Is(err, fs.ErrNotExist) {
		return candidate.addURL(err)
	}
	return nil
}

// openOtherEnd is OpenURL for the other end of a move from or to current. After the move of an
// origin, both URLs lead to current, so the other end is the location from before that move.
func (l *Locator) openOtherEnd(current *Archive, archiveURL string) (*Archive, error) {
	other, err := l.OpenURL(archiveURL)
	if err != nil || other.URL() != current.URL() {
		return other, err
	}
	store, err := l.origins.OpenFormerArchiveStore(archiveURL)
	if err != nil {
		return nil, err
	}
	return l.newArchive(store), nil
}

// IsMovedThrough reports whether former's origin has moved to that of intermediate, which has moved too.
func (l *Locator) IsMovedThrough(former, intermediate *Archive) bool {
	return l.origins.IsMovedThrough(former.URL(), intermediate.URL())
}

// ListFormerLocations returns the archives that the moves of origins relocate to current.
// If isEmpty, current is only the first usable store, so the result covers the other configured ones too.
func (l *Locator) ListFormerLocations(current *Archive, isEmpty bool) (archives []*Archive) {
	destinations := []*Archive{current}
	if isEmpty {
		destinations = append(destinations, l.listOtherCandidates(current)...)
	}
	for _, destination := range destinations {
		for _, store := range l.origins.ListFormerArchiveStores(destination.URL()) {
			archives = append(archives, l.newArchive(store))
		}
	}
	return archives
}

func (l *Locator) newArchive(store origin.ArchiveStore) *Archive {
	return &Archive{store: store, credentials: l.credentials, locator: l}
}

func (l *Locator) findCandidate(archiveURL string) *Archive {
	for _, candidate := range l.candidates {
		if candidate.URL() == archiveURL {
			return candidate
		}
	}
	return nil
}

// Find returns the archive from which to recover, which need not exist. It follows each move.
// The configured archive precedes that of recordedURL, which may be empty: a disk can be older
// than a move that left no pointer.
func (l *Locator) Find(ctx context.Context, recordedURL string) (*Archive, error) {
	found, err := l.SelectTarget(ctx, recordedURL)
	if err == nil {
		found, err = l.followMoves(ctx, found)
	}
	if recordedURL != "" && (errors.Is(err, ErrNotFound) || errors.Is(err, ErrUnusable) || MayHaveMovedTo(err, recordedURL)) {
		if found, err = l.OpenURL(recordedURL); err == nil {
			found, err = l.followMoves(ctx, found)
		}
	}
	if errors.Is(err, ErrNotFound) {
		return found, nil
	}
	return found, err
}

// FindConfigured is Find among the configured archives. An origin that does not answer does not hide that of knownURL, which may be empty.
func (l *Locator) FindConfigured(ctx context.Context, knownURL string) (*Archive, error) {
	found, err := l.findConfigured(ctx, knownURL)
	if err == nil {
		found, err = l.followMoves(ctx, found)
	}
	if errors.Is(err, ErrNotFound) {
		return found, nil
	}
	return found, err
}

// SelectTarget returns the archive to which a leader writes. That is the one of recordedURL only while
// the configuration covers it, because schedulers with empty disks have nothing else to find it by.
func (l *Locator) SelectTarget(ctx context.Context, recordedURL string) (*Archive, error) {
	if candidate := l.findCandidate(recordedURL); candidate != nil {
		return candidate, nil
	}
	return l.findConfigured(ctx, "")
}

// CheckStore returns an error that names --archive, unless the configured store is usable.
func (l *Locator) CheckStore(ctx context.Context) error {
	found, err := l.findConfigured(ctx, "")
	if err != nil {
		return err
	}
	if err := found.Probe(ctx); err != nil {
		return fmt.Errorf("%w: %s", err, flagAdvice)
	}
	return nil
}

// CheckStoreIsEmpty fails if the configured store has an archive. A state that predates the
// archive cannot tell whether that one continues it or was abandoned.
func (l *Locator) CheckStoreIsEmpty(ctx context.Context) error {
	found, err := l.findConfigured(ctx, "")
	if err != nil {
		return err
	}
	if _, err = found.ReadHead(ctx); errors.Is(err, ErrNotFound) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%w: %s", err, flagAdvice)
	}
	return found.addURL(errors.New("it exists, although these data directories have never had an archive: if it is from an abandoned upgrade, delete it or " +
		"choose another --archive; if the directories are outdated, empty them"))
}

// findConfigured returns the first candidate that has an archive, or else the first usable one.
// A candidate that does not answer, or denies a read, may have the archive, so it prevents the second choice.
func (l *Locator) findConfigured(ctx context.Context, knownURL string) (*Archive, error) {
	var emptyCandidates []*Archive
	var refusals []string
	var failure, deniedRead error
	recordError := func(err error) {
		if errors.Is(err, ErrUnusable) {
			refusals = append(refusals, err.Error())
		} else if failure == nil {
			failure = err
		}
	}
	for _, candidate := range l.candidates {
		switch _, err := candidate.ReadHead(ctx); {
		case err == nil && (failure == nil || candidate.URL() == knownURL && !provesPresence(failure)):
			return candidate, nil
		case errors.Is(err, ErrNotFound):
			emptyCandidates = append(emptyCandidates, candidate)
		case errors.Is(err, origin.ErrStoreDenied):
			deniedRead = err
		default:
			recordError(err)
		}
	}
	for _, candidate := range emptyCandidates {
		if failure != nil || deniedRead != nil {
			break
		}
		err := candidate.Probe(ctx)
		if err == nil {
			return candidate, nil
		}
		recordError(err)
	}
	if failure != nil {
		return nil, fmt.Errorf("%w (--archive selects the store)", failure)
	}
	if deniedRead != nil {
		return nil, fmt.Errorf("%s: permit s3:ListBucket and s3:GetObject, or %s", deniedRead.Error(), flagAdvice)
	}
	return nil, fmt.Errorf("%w for the archive of the catalog: %s (%s)", ErrUnusable, flagAdvice, strings.Join(refusals, "; "))
}
