package chunkstore

import (
	"context"
)

// Delete durably deletes the complete copy of version, if there is one. It
// refuses new pins at once, and waits for the existing ones. After an error the
// copy stays unreadable, and Delete can be called again. The bytes stay while another copy
// has them. Of an adopted file it deletes only the link.
func (s *Store) Delete(ctx context.Context, version uint64) error {
	entry := s.beginDelete(version)
	if entry == nil {
		return nil
	}
	select {
	case <-entry.unpinned:
	case <-ctx.Done():
		return ctx.Err()
	}
	entry.fileMutex.Lock()
	defer entry.fileMutex.Unlock()
	s.mutex.Lock()
	isCurrent := s.entries[version] == entry
	s.mutex.Unlock()
	if !isCurrent {
		// A concurrent call has finished, and the paths may hold a newer copy.
		return nil
	}
	err := s.removeFiles(entry)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		entry.deleteError = err
		entry.deleteFailureCount++
		return err
	}
	delete(s.entries, version)
	return nil
}

func (s *Store) beginDelete(version uint64) *entry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.entries[version]
	if entry == nil {
		return nil
	}
	if entry.unpinned == nil {
		entry.unpinned = make(chan struct{})
		if entry.pinCount == 0 {
			s.closeReader(entry)
			close(entry.unpinned)
		}
	}
	return entry
}

func (s *Store) removeFiles(entry *entry) error {
	if err := s.removeDurably(entry.metadataPath); err != nil {
		return err
	}
	return s.releaseContent(entry.content)
}
