package origin

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/fathom-archive/chunksched/internal/base/directio"
	"github.com/fathom-archive/chunksched/internal/base/pipeline"
)

// Subdirectories of a file origin's data directory. Objects are stored as plain
// files, so the layout has no format of its own.
const (
	objectsDirectory = "objects"
	uploadsDirectory = "uploads"
)

// uploadFilePrefix distinguishes unfinished uploads from files that others have put into uploadsDirectory.
const uploadFilePrefix = "chunksched-upload-"

var (
	errInvalidUpload = errors.New("invalid upload")
	errConflict      = errors.New("another file has this path")
)

// objectStore holds the files of a file origin. os.Root keeps every path,
// including the target of a symbolic link, inside its directory.
type objectStore struct {
	data, objects *os.Root
	// unsyncedKeys holds the keys whose directory entry may not be durable. They are hidden,
	// because a publisher does not upload an object that it finds.
	unsyncedKeys sync.Map
	// recentUploads is by key; see findUploadDigest.
	recentUploads *lru.Cache[string, fs.FileInfo]
	// syncDirectory is replaced by tests.
	syncDirectory func(root *os.Root, name string) error
}

func openObjectStore(directory string) (*objectStore, error) {
	data, err := os.OpenRoot(directory)
	if err != nil {
		return nil, err
	}
	err = errors.Join(data.MkdirAll(uploadsDirectory, 0o700), removeUnfinishedUploads(data),
		data.MkdirAll(objectsDirectory, 0o755), syncDatasetDirectories(data), syncDirectory(data, "."))
	store := &objectStore{data: data, syncDirectory: syncDirectory}
	if err == nil {
		store.recentUploads, err = lru.New[string, fs.FileInfo](maxRecentUploads)
	}
	if err == nil {
		store.objects, err = data.OpenRoot(objectsDirectory)
	}
	if err != nil {
		data.Close()
		return nil, err
	}
	return store, nil
}

func removeUnfinishedUploads(data *os.Root) error {
	paths, err := fs.Glob(data.FS(), uploadsDirectory+"/"+uploadFilePrefix+"*")
	for _, path := range paths {
		err = errors.Join(err, data.Remove(path))
	}
	return err
}

// syncDatasetDirectories completes each put whose process ended between its link and its fsync.
func syncDatasetDirectories(data *os.Root) error {
	entries, err := fs.ReadDir(data.FS(), objectsDirectory)
	if err != nil {
		return err
	}
	paths := []string{objectsDirectory}
	for _, entry := range entries {
		if entry.IsDir() {
			paths = append(paths, filepath.Join(objectsDirectory, entry.Name()))
		}
	}
	for _, path := range paths {
		if err := syncDirectory(data, path); err != nil && !isUnwritable(err) {
			return err
		}
	}
	return nil
}

// isUnwritable reports whether a sync failed on a foreign directory or a read-only file system, to which this process has not written.
func isUnwritable(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL)
}

func (s *objectStore) close() {
	s.objects.Close()
	s.data.Close()
}

// open is openFile for a durable object.
func (s *objectStore) open(key string) (*os.File, error) {
	file, err := s.openFile(key)
	// The key is recorded before its file appears, so it is looked up afterwards.
	if _, isUnsynced := s.unsyncedKeys.Load(key); isUnsynced && err == nil {
		file.Close()
		return nil, fs.ErrNotExist
	}
	return file, err
}

// openFile returns fs.ErrNotExist unless the key names a regular file inside the store.
func (s *objectStore) openFile(key string) (*os.File, error) {
	info, err := s.objects.Stat(key)
	// A path that leaves the root has no Errno. Any other Errno, such as EIO or
	// EMFILE, must not look like a missing object, which would fail a change.
	var errno syscall.Errno
	switch {
	case errors.As(err, &errno) && errno != syscall.ENOTDIR && errno != syscall.ENAMETOOLONG && errno != syscall.ELOOP:
		return nil, err
	case err != nil || !info.Mode().IsRegular():
		return nil, fs.ErrNotExist
	}
	return s.objects.Open(key)
}

// put stores content as key, durably, if it has the SHA-256 digest. It never
// replaces a file.
func (s *objectStore) put(key, digest string, content io.Reader) (created bool, err error) {
	uploadPath := filepath.Join(uploadsDirectory, uploadFilePrefix+rand.Text())
	defer s.data.Remove(uploadPath) //nolint:errcheck // The next start removes it otherwise.
	if err := s.writeUpload(uploadPath, digest, content); err != nil {
		return false, err
	}
	info, err := s.data.Stat(uploadPath)
	if err != nil {
		return false, err
	}
	dataset := filepath.Dir(key)
	if err := s.objects.MkdirAll(dataset, 0o755); err != nil {
		return false, err
	}
	if _, err := s.objects.Lstat(key); err != nil {
		s.unsyncedKeys.Store(key, true)
	}
	// Unlike a rename, a link fails if the target exists.
	err = s.data.Link(uploadPath, filepath.Join(objectsDirectory, key))
	if created = err == nil; errors.Is(err, fs.ErrExist) {
		err = s.verifyExisting(key, digest)
	}
	if err != nil {
		return false, err
	}
	// An existing file is synced too: its own upload may not have reached this point.
	if err := errors.Join(s.syncDirectory(s.objects, dataset), s.syncDirectory(s.objects, ".")); err != nil {
		return false, err
	}
	if created {
		s.recentUploads.Add(key, info)
	}
	s.unsyncedKeys.Delete(key)
	return created, nil
}

// delete removes key durably. It succeeds if there is no such file.
func (s *objectStore) delete(key string) error {
	if err := s.objects.Remove(key); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return s.syncDirectory(s.objects, filepath.Dir(key))
}

func (s *objectStore) writeUpload(path, digest string, content io.Reader) error {
	file, err := s.data.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o444)
	if err != nil {
		return err
	}
	defer file.Close()
	actual, err := copyAndHash(file, content)
	switch {
	case errors.As(err, new(*fs.PathError)):
		return err
	case err != nil:
		return fmt.Errorf("%w: read the body: %w", errInvalidUpload, err)
	case actual != digest:
		return fmt.Errorf("%w: the body has SHA-256 %s, expected %s", errInvalidUpload, actual, digest)
	}
	return file.Sync()
}

// copyAndHash returns the SHA-256 of content. It receives, hashes and writes to the disk at
// the same time, because an upload is on the path of every correction.
func copyAndHash(file *os.File, content io.Reader) (string, error) {
	hash := sha256.New()
	hashBlock := func(block []byte) error {
		_, err := hash.Write(block)
		return err
	}
	var size int64
	writeBlock := func(block []byte) error {
		count, err := directio.WriteAt(file, block, size)
		size += int64(count)
		return err
	}
	_, err := pipeline.Run(context.Background(), content, math.MaxInt64, writeBlock, hashBlock)
	return hex.EncodeToString(hash.Sum(nil)), err
}

func (s *objectStore) verifyExisting(key, digest string) error {
	file, err := s.openFile(key)
	if err != nil {
		return err
	}
	defer file.Close()
	actual, err := computeDigest(file)
	if err == nil && actual != digest {
		return fmt.Errorf("%w: %s has SHA-256 %s; remove it from the origin's disk", errConflict, key, actual)
	}
	return err
}

func computeDigest(content io.Reader) (string, error) {
	hash := sha256.New()
	_, err := io.Copy(hash, content)
	return hex.EncodeToString(hash.Sum(nil)), err
}

func syncDirectory(root *os.Root, name string) error {
	directory, err := root.Open(name)
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}
