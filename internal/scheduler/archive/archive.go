// Package archive keeps the catalog in an object store, so that it survives the loss of
// every scheduler's disk. Records and checkpoints are opaque to it.
//
//	log/NUMBER                  a signed segment, with the hash of its predecessor
//	checkpoints/NUMBER-ID-PART  a checkpoint, which makes the segments below NUMBER unnecessary
//	heads/NUMBER                shows that the log has reached NUMBER, and so reveals a deleted tail
//	floors/INDEX                a signed segment number, below which a collection may have deleted
//
// Its rules:
//
//  1. No object is replaced, so of two writers of one segment, one fails.
//  2. A write counts only if its predecessor exists afterwards, and neither a floor nor a listing
//     shows a later segment. Otherwise it may have filled a slot that a collection had emptied.
//     The writer's own next segment may overlap that check, and counts only after this one.
//  3. Only a seal changes the epoch. A writer of an earlier epoch can append nothing after it.
//  4. Segments are collected in ascending order, and only below a floor. Seals and the head never
//     are, nor are floors, whose indexes are consecutive. Release 0.4.0 collects without floors.
//  5. An archive exists once its first segment does, which follows its first checkpoint.
//  6. A listing proves that an object exists, and never that it does not.
package archive

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// Any error but these means that the store has not answered, and that a retry may succeed.
var (
	ErrNotFound = errors.New("no archive exists")
	ErrDamaged  = errors.New("the archive is damaged")
	ErrForeign  = errors.New("the archive belongs to another cluster")
	ErrUnusable = origin.ErrUnusableStore
	// ErrConflict means that the head has changed since it was read.
	ErrConflict = errors.New("another scheduler has written to the archive")
	// ErrFenced means that a recovery has sealed the writer's epoch.
	ErrFenced = errors.New("a recovery has sealed the archive")
	// ErrDiverged means that the archive has records that the writer lacks. Either the writer
	// is no longer the leader, or its cluster has lost commits.
	ErrDiverged = errors.New("the archive has records that this scheduler lacks")
)

const (
	logDirectory        = "log"
	checkpointDirectory = "checkpoints"
	headDirectory       = "heads"
	floorDirectory      = "floors"
	probeDirectory      = "probes"
	// numberDigits makes the order of names that of their numbers.
	numberDigits = 20

	// A request may take requestTimeout, and the time for its content at minBytesPerSecond.
	requestTimeout    = 10 * time.Second
	minBytesPerSecond = 256 << 10
	// readTimeout applies to an object of unknown size.
	readTimeout = time.Minute
)

// Archive is the archive in one store. It is safe for concurrent use.
type Archive struct {
	store       origin.ArchiveStore
	credentials *pki.Credentials
	// locator opens the other end of a move. It is nil for a result of New.
	locator *Locator
	// readSemaphore, if not nil, gives each read the whole link.
	readSemaphore chan struct{}
}

// New does not contact store. credentials must be a scheduler's.
func New(store origin.ArchiveStore, credentials *pki.Credentials) *Archive {
	return &Archive{store: store, credentials: credentials}
}

// URL returns the canonical URL of the store.
func (a *Archive) URL() string { return a.store.URL() }

// Probe returns ErrUnusable unless the store refuses a second write of one key.
func (a *Archive) Probe(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*requestTimeout)
	defer cancel()
	return a.addURL(origin.ProbeStore(ctx, a.store))
}

// CheckAccess is Probe for a store that must already have the records up to archivedSequence.
func (a *Archive) CheckAccess(ctx context.Context, archivedSequence uint64) error {
	head, err := a.ReadHead(ctx)
	if err != nil {
		return err
	} else if head.LastSequence < archivedSequence {
		return a.addURL(fmt.Errorf("%w: it ends at sequence %d, and had sequence %d", ErrDamaged, head.LastSequence, archivedSequence))
	}
	return a.Probe(ctx)
}

// addURL is applied once to each error that leaves the package.
func (a *Archive) addURL(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("archive %s: %w", a.URL(), err)
}

func formatNumber(number uint64) string { return fmt.Sprintf("%0*d", numberDigits, number) }

// formatNumberBefore returns the argument of a listing that starts at number.
func formatNumberBefore(number uint64) string {
	if number <= 1 {
		return ""
	}
	return formatNumber(number - 1)
}

// parseNumber returns the number at the start of name, or 0.
func parseNumber(name string) uint64 {
	if len(name) < numberDigits {
		return 0
	}
	number, err := strconv.ParseUint(name[:numberDigits], 10, 64)
	if err != nil {
		return 0
	}
	return number
}

func (a *Archive) createObject(ctx context.Context, directory, name string, content []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout+time.Duration(len(content)/minBytesPerSecond)*time.Second)
	defer cancel()
	return a.store.Create(ctx, directory+"/"+name, content)
}

func (a *Archive) readObject(ctx context.Context, directory, name string) ([]byte, error) {
	if a.readSemaphore != nil {
		a.readSemaphore <- struct{}{}
		defer func() { <-a.readSemaphore }()
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	return a.store.Read(ctx, directory+"/"+name)
}

// readSmallObject reads a floor or a head number.
func (a *Archive) readSmallObject(ctx context.Context, directory string, number uint64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return a.readObject(ctx, directory, formatNumber(number))
}

func (a *Archive) deleteObject(ctx context.Context, directory, name string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return a.store.Delete(ctx, directory+"/"+name)
}

func (a *Archive) listNames(ctx context.Context, directory, after string) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return a.store.List(ctx, directory, after)
}

// listNumbers returns the ascending numbers, from first on, that are names in directory.
func (a *Archive) listNumbers(ctx context.Context, directory string, first uint64) ([]uint64, error) {
	names, err := a.listNames(ctx, directory, formatNumberBefore(first))
	var numbers []uint64
	for _, name := range names {
		if number := parseNumber(name); number > 0 && len(name) == numberDigits {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// getLast returns 0 if numbers is empty.
func getLast(numbers []uint64) uint64 {
	if len(numbers) == 0 {
		return 0
	}
	return numbers[len(numbers)-1]
}
