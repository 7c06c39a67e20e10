package chunkstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/fathom-archive/chunksched/internal/base/fsync"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Adopter turns files of another directory into complete copies, by symbolic
// links. It opens the originals for reading only.
type Adopter struct {
	store *Store
	// filesBySize and listing are constant after NewAdopter.
	filesBySize map[int64][]*foreignFile
	listing     Listing
	// mutex guards the hashes, and lets only one file be read at a time.
	mutex sync.Mutex
	// filesByHash keeps an adoption from visiting every file of the same size.
	filesByHash map[string][]*foreignFile
}

// Listing counts what NewAdopter has found.
type Listing struct {
	ReadableFileCount int
	// UnreadableCount counts files and directories, and FirstError names one of them.
	UnreadableCount int
	FirstError      error
}

type foreignFile struct {
	path string
	// sha256 is empty until the file has been read.
	sha256 string
}

// NewAdopter lists the regular files below directory or linked from it, except those of the store.
// It fails if all of them are unreadable, since the worker would download every one again.
func (s *Store) NewAdopter(directory string) (*Adopter, error) {
	adopter := &Adopter{store: s, filesBySize: map[int64][]*foreignFile{}, filesByHash: map[string][]*foreignFile{}}
	if err := adopter.listFiles(directory); err != nil {
		return nil, fmt.Errorf("list directory to adopt %s: %w", directory, err)
	}
	return adopter, nil
}

func (a *Adopter) listFiles(directory string) error {
	root, err := filepath.Abs(directory)
	if err == nil {
		root, err = filepath.EvalSymlinks(root)
	}
	if err != nil {
		return err
	}
	storeRoot, err := filepath.EvalSymlinks(a.store.directory)
	if err != nil {
		return err
	}
	if isInside(storeRoot, root) {
		return fmt.Errorf("it is inside the data directory %s", a.store.directory)
	}
	err = filepath.WalkDir(root, func(path string, file fs.DirEntry, err error) error {
		// Only root can read lost+found, and it says nothing about the other permissions.
		if path != root && file.IsDir() && (path == storeRoot || file.Name() == "lost+found") {
			return filepath.SkipDir
		}
		if err == nil && file.Type().IsRegular() {
			err = a.addFile(path)
		} else if err == nil && file.Type() == fs.ModeSymlink {
			err = a.addLinkTarget(path, storeRoot)
		}
		if err == nil || path == root {
			return err
		}
		if !errors.Is(err, fs.ErrNotExist) {
			a.listing.UnreadableCount++
			a.listing.FirstError = cmp.Or(a.listing.FirstError, err)
		}
		return nil
	})
	if err == nil && a.listing.ReadableFileCount == 0 && a.listing.UnreadableCount > 0 {
		return fmt.Errorf("user ID %d can read none of its files: %w", os.Geteuid(), a.listing.FirstError)
	}
	return err
}

func isInside(directory, path string) bool {
	relative, err := filepath.Rel(directory, path)
	return err == nil && filepath.IsLocal(relative)
}

// addLinkTarget follows a link to a regular file, such as an adopted copy of a former data directory.
func (a *Adopter) addLinkTarget(link, storeRoot string) error {
	target, err := filepath.EvalSymlinks(link)
	if err != nil || isInside(storeRoot, target) {
		return err
	}
	if info, err := os.Stat(target); err != nil || !info.Mode().IsRegular() {
		return err
	}
	return a.addFile(target)
}

// addFile opens the file, because its mode does not show what ACLs and sandboxes allow.
func (a *Adopter) addFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	a.filesBySize[info.Size()] = append(a.filesBySize[info.Size()], &foreignFile{path: path})
	a.listing.ReadableFileCount++
	return nil
}

// GetListing does not block.
func (a *Adopter) GetListing() Listing { return a.listing }

// Adopt makes a file with the size and hash of the order the complete copy of
// version, and reports whether it found one. An invalid format gives ErrInvalidObject.
func (a *Adopter) Adopt(ctx context.Context, version uint64, order *pb.DownloadOrder) (bool, error) {
	chunk := order.Chunk
	if len(a.filesBySize[chunk.GetSize()]) == 0 {
		return false, nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for file := range a.listCandidates(chunk) {
		digest := newDigest(order)
		original, err := a.store.openDigested(ctx, file.path, digest)
		if err != nil && ctx.Err() != nil {
			return false, ctx.Err()
		}
		if err != nil {
			continue
		}
		a.setHash(file, digest.getSHA256())
		metadata, tree, err := digest.finish(version, original)
		original.Close()
		if !strings.EqualFold(file.sha256, chunk.GetSha256()) {
			continue
		}
		if err == nil {
			err = a.store.DeletePartial(version)
		}
		if err == nil {
			err = a.store.publishLink(metadata, tree, file.path)
		}
		if errors.Is(err, errNoSymbolicLinks) {
			err = a.store.copyFile(version, order, file.path)
		}
		return err == nil, err
	}
	return false, nil
}

// HasFileOfSize reports whether Adopt has any file to try. It does not block.
func (a *Adopter) HasFileOfSize(size int64) bool { return len(a.filesBySize[size]) > 0 }

// HashFiles calls found with the SHA-256 of each readable file, until ctx ends.
// It lets Adopt run between two files.
func (a *Adopter) HashFiles(ctx context.Context, found func(sha256 string)) {
	for size, files := range a.filesBySize {
		for _, file := range files {
			if hash := a.hashFile(ctx, file, size); hash != "" {
				found(hash)
			}
			if ctx.Err() != nil {
				return
			}
		}
	}
}

func (a *Adopter) hashFile(ctx context.Context, file *foreignFile, size int64) string {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if file.sha256 == "" {
		digest := newDigest(&pb.DownloadOrder{Chunk: &pb.ChunkSpec{Size: size, Format: pb.ChunkFormat_CHUNK_FORMAT_OPAQUE}})
		original, err := a.store.openDigested(ctx, file.path, digest)
		if err == nil {
			original.Close()
			a.setHash(file, digest.getSHA256())
		}
	}
	return file.sha256
}

func (a *Adopter) setHash(file *foreignFile, hash string) {
	if file.sha256 != hash {
		file.sha256, a.filesByHash[hash] = hash, append(a.filesByHash[hash], file)
	}
}

// listCandidates yields the files that have had the hash of chunk, and then the
// unread files of its size, those with a likely name first.
func (a *Adopter) listCandidates(chunk *pb.ChunkSpec) iter.Seq[*foreignFile] {
	hash := strings.ToLower(chunk.GetSha256())
	return func(yield func(*foreignFile) bool) {
		for _, file := range a.filesByHash[hash] {
			if !yield(file) {
				return
			}
		}
		var likely, others []*foreignFile
		for _, file := range a.filesBySize[chunk.GetSize()] {
			if file.sha256 != "" {
				continue
			}
			if name := filepath.Base(file.path); name == path.Base(chunk.GetUrl()) || strings.Contains(name, hash) {
				likely = append(likely, file)
			} else {
				others = append(others, file)
			}
		}
		slices.Values(append(likely, others...))(yield)
	}
}

// openDigested passes a file through digest, and returns it open.
func (s *Store) openDigested(ctx context.Context, path string, digest *digest) (*trackedFile, error) {
	file, err := s.openFile(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	size, err := file.getSize()
	if err == nil && size != digest.order.Chunk.Size {
		err = fmt.Errorf("%s has %d bytes, expected %d", path, size, digest.order.Chunk.Size)
	}
	if err == nil {
		err = digest.consumeFile(ctx, file, size)
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

var errNoSymbolicLinks = errors.New("the file system has no symbolic links")

// copyFile stores and verifies the file at path like a download.
func (s *Store) copyFile(version uint64, order *pb.DownloadOrder, path string) error {
	original, err := os.Open(path)
	if err != nil {
		return err
	}
	defer original.Close()
	partial, err := s.OpenDownload(version, order)
	if err != nil {
		return err
	}
	if _, err := io.Copy(io.NewOffsetWriter(partial, 0), original); err != nil {
		return errors.Join(err, partial.Discard())
	}
	return partial.Commit()
}

// publishLink makes a symbolic link to target the chunk of a complete copy.
func (s *Store) publishLink(metadata *metadata, tree []byte, target string) error {
	// The name of a partial file would let a later download write to target.
	path := s.getPath(partialDirectory, metadata.Version) + ".link" + temporarySuffix
	removeLink := func() error { return s.TrackOperation(func() error { return removeIfExists(path) }) }
	err := errors.Join(removeLink(), classifyError(s.TrackOperation(func() error { return os.Symlink(target, path) })))
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EPERM) {
		return errNoSymbolicLinks
	}
	if err == nil {
		err = s.publishCopy(metadata, tree, path, func() error { return syncOriginal(target) })
	}
	if err != nil {
		return errors.Join(err, removeLink())
	}
	return nil
}

// syncOriginal flushes a file that may have been copied into place moments ago.
// A read-only file system has nothing to flush, and may refuse the call.
func syncOriginal(path string) error {
	err := errors.Join(fsync.SyncPath(path), fsync.SyncPath(filepath.Dir(path)))
	if errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL) {
		return nil
	}
	return err
}
