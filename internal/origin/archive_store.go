package origin

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

// ArchiveDirectory is the path segment that is reserved for archives of the catalog. No
// dataset can have this name, and no chunk's URL may contain it.
const ArchiveDirectory = "_chunksched-archive"

const (
	// MaxArchiveObjectBytes is the size that every store accepts, and every release reads.
	MaxArchiveObjectBytes = 256 << 20
	// maxArchiveReadBytes is higher, because release 0.4.0 could write larger segments.
	maxArchiveReadBytes = 1<<31 - 2
	fileURLPrefix       = "file://"
	// probeDirectory and probeName name the object of ProbeStore, which precedes every archive.
	probeDirectory, probeName = "probes", "conditional-write"
	// The delays between contendedAttemptCount attempts double from firstContendedDelay. Their sum exceeds
	// one second, because Cloudflare R2 admits one write a second to a key.
	contendedAttemptCount = 6
	firstContendedDelay   = 50 * time.Millisecond
)

// ErrUnusableStore means that a store has answered, and cannot hold an archive.
var ErrUnusableStore = errors.New("unusable store")

// ErrStoreDenied means that a store has refused a request. It may nevertheless have an archive.
var ErrStoreDenied = errors.New("the store refuses the request")

// errContended is a status 409 or 429, or S3's SlowDown, which says nothing about the object's existence.
var errContended = errors.New("too many concurrent requests")

// ArchiveStore holds a scheduler's small immutable objects, under keys of the form
// DIRECTORY/NAME. Reads show every completed write. A listing can omit objects.
type ArchiveStore interface {
	// URL is canonical.
	URL() string
	// Create stores an object durably, or returns fs.ErrExist if key exists. After any
	// error the object may exist with this content, or appear later.
	Create(ctx context.Context, key string, content []byte) error
	// Read returns fs.ErrNotExist only if the store itself denies that key exists.
	Read(ctx context.Context, key string) ([]byte, error)
	// List returns the sorted names, above after, of the durable objects in directory.
	List(ctx context.Context, directory, after string) ([]string, error)
	// Delete succeeds if key does not exist.
	Delete(ctx context.Context, key string) error
}

// isArchiveKey reports whether some server could find ArchiveDirectory in key.
func isArchiveKey(key string) bool {
	return slices.ContainsFunc(strings.Split(key, "/"), func(segment string) bool {
		if decoded, err := url.PathUnescape(segment); err == nil {
			segment = decoded
		}
		return hidesSegment(segment, ArchiveDirectory)
	})
}

// OpenArchiveStore returns the store BASE/ArchiveDirectory/name, or baseURL itself if that
// already contains ArchiveDirectory. It follows a moved origin, and contacts no server.
func (s *Set) OpenArchiveStore(baseURL, name string) (ArchiveStore, error) {
	return s.openArchiveStore(baseURL, name, true)
}

// OpenFormerArchiveStore opens a result of ArchiveStore.URL, and does not follow a moved origin.
func (s *Set) OpenFormerArchiveStore(storeURL string) (ArchiveStore, error) {
	return s.openArchiveStore(storeURL, "", false)
}

// IsArchiveStoreMoved reports whether OpenArchiveStore follows a moved origin for these arguments.
func (s *Set) IsArchiveStoreMoved(baseURL, name string) bool {
	current, currentErr := s.openArchiveStore(baseURL, name, true)
	former, formerErr := s.openArchiveStore(baseURL, name, false)
	return currentErr == nil && formerErr == nil && current.URL() != former.URL()
}

func (s *Set) openArchiveStore(baseURL, name string, followsMoves bool) (ArchiveStore, error) {
	storeURL := strings.TrimSuffix(baseURL, "/")
	if !isArchiveKey(storeURL) {
		storeURL += "/" + ArchiveDirectory + "/" + name
	}
	if directory, isFile := strings.CutPrefix(storeURL, fileURLPrefix); isFile {
		if !path.IsAbs(directory) {
			return nil, fmt.Errorf("invalid URL %q: expected an absolute path, as in file:///mnt/shared", redactURL(baseURL))
		}
		return NewDirectoryStore(directory), nil
	}
	prefix, err := parseLocation(storeURL)
	if err == nil {
		err = validateKey(prefix.key)
	}
	if err != nil {
		return nil, fmt.Errorf("invalid URL %q: %w", redactURL(baseURL), err)
	}
	found := s.findLongestPrefix(prefix).backend
	if found == nil || !followsMoves && isMovedBackend(found) {
		if found, err = newBackend(prefix, s.config); err != nil {
			return nil, fmt.Errorf("invalid URL %q: %w", redactURL(baseURL), err)
		}
	}
	return found.openArchiveStore(prefix), nil
}

// ListArchiveStores returns the store ORIGIN/ArchiveDirectory/name of each origin that has not moved, in order.
func (s *Set) ListArchiveStores(name string) []ArchiveStore {
	var stores []ArchiveStore
	for _, origin := range s.origins {
		if prefix := origin.prefix.join(ArchiveDirectory + "/" + name); !isMovedBackend(s.findLongestPrefix(prefix).backend) {
			stores = append(stores, origin.backend.openArchiveStore(prefix))
		}
	}
	return stores
}

// ListFormerArchiveStores returns the stores that the moves of origins relocate to storeURL, a result of ArchiveStore.URL.
func (s *Set) ListFormerArchiveStores(storeURL string) (stores []ArchiveStore) {
	current, err := parseLocation(storeURL)
	if err != nil {
		return nil
	}
	for _, origin := range s.origins {
		if moved, isMoved := origin.backend.(movedBackend); isMoved && moved.current.prefix.contains(current) {
			key := strings.TrimPrefix(strings.TrimPrefix(current.key, moved.current.prefix.key), "/")
			if store, err := s.OpenFormerArchiveStore(moved.former.join(key).String()); err == nil {
				stores = append(stores, store)
			}
		}
	}
	return stores
}

// ErrConditionIgnored is the ErrUnusableStore of a store that accepts a second write of one key.
var ErrConditionIgnored = fmt.Errorf("%w: it ignores %s: *, so a write can replace an object", ErrUnusableStore, conditionHeader)

// ProbeStore returns ErrUnusableStore unless store refuses a second write of one key. Some
// services ignore the condition. The probe leaves one small object.
func ProbeStore(ctx context.Context, store ArchiveStore) error {
	err := probeCondition(ctx, store)
	if errors.Is(err, ErrStoreDenied) {
		return fmt.Errorf("%w: %w", ErrUnusableStore, err)
	}
	return err
}

// IsMirrorWithoutArchive reports whether a server that is no file origin answers for store, and denies that it has an archive's files.
func IsMirrorWithoutArchive(ctx context.Context, store ArchiveStore) bool {
	_, err := store.Read(ctx, probeDirectory+"/"+probeName)
	return errors.Is(err, errNotOnPlainServer)
}

func probeCondition(ctx context.Context, store ArchiveStore) error {
	key, second := probeDirectory+"/"+probeName, []byte(rand.Text())
	if err := store.Create(ctx, key, []byte(rand.Text())); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	secondErr := store.Create(ctx, key, second)
	if secondErr != nil && !errors.Is(secondErr, fs.ErrExist) {
		return secondErr
	}
	stored, err := store.Read(ctx, key)
	if err != nil {
		return err
	}
	if secondErr == nil || bytes.Equal(stored, second) {
		return ErrConditionIgnored
	}
	names, err := store.List(ctx, probeDirectory, "")
	if err == nil && !slices.Contains(names, probeName) {
		return fmt.Errorf("%w: its listing omits an object that exists", ErrUnusableStore)
	}
	return err
}

// retryContended repeats request while it returns errContended.
func retryContended(ctx context.Context, request func() error) error {
	err := request()
	for attempt := 0; attempt < contendedAttemptCount-1 && errors.Is(err, errContended) && ctxtime.Sleep(ctx, firstContendedDelay<<attempt); attempt++ {
		err = request()
	}
	return err
}

func readArchiveObject(body io.Reader, maxBytes int) ([]byte, error) {
	content, err := io.ReadAll(io.LimitReader(body, int64(maxBytes)+1))
	if len(content) > maxBytes {
		return nil, fmt.Errorf("the object exceeds the limit of %d bytes", maxBytes)
	}
	return content, err
}
