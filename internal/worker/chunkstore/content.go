package chunkstore

import (
	"path/filepath"
	"sync"
	"sync/atomic"
)

// content is a file in chunks/ with its tree. All copies with one SHA-256 refer to the same content.
type content struct {
	name string
	// referenceCount is guarded by Store.mutex.
	referenceCount int
	// mutex serializes the creation and the removal of the files.
	mutex sync.Mutex
	// replacementCount increases before and after a damaged file is replaced, so it is odd meanwhile.
	replacementCount atomic.Uint32
}

func (s *Store) getContentPath(subdirectory string, shared *content) string {
	return filepath.Join(s.directory, subdirectory, shared.name)
}

// acquireContent keeps the files with this name from being removed. They need not exist.
func (s *Store) acquireContent(name string) *content {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	shared := s.contents[name]
	if shared == nil {
		shared = &content{name: name}
		s.contents[name] = shared
	}
	shared.referenceCount++
	return shared
}

// releaseContent durably removes the files with their last reference. After an error the reference remains.
func (s *Store) releaseContent(shared *content) error {
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	s.mutex.Lock()
	isLast := shared.referenceCount == 1
	s.mutex.Unlock()
	if isLast {
		if err := s.removeDurably(s.getContentPath(chunksDirectory, shared)); err != nil {
			return err
		}
		if err := s.TrackOperation(func() error { return removeIfExists(s.getContentPath(treesDirectory, shared)) }); err != nil {
			return err
		}
	}
	s.removeReference(shared)
	return nil
}

// removeReference leaves the files to the next Open.
func (s *Store) removeReference(shared *content) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if shared.referenceCount--; shared.referenceCount == 0 {
		delete(s.contents, shared.name)
	}
}
