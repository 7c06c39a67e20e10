package consensus

import (
	"sync"

	"github.com/hashicorp/raft"
)

// StorageUsage is the data that a node keeps. The log's file is larger than
// LogBytes: it reuses the pages that a compaction frees, and never shrinks.
type StorageUsage struct {
	LogEntryCount int
	// LogBytes is the size of the entries' commands.
	LogBytes        int64
	CheckpointBytes int64
}

// GetStorageUsage does no I/O.
func (n *Node) GetStorageUsage() StorageUsage {
	_, checkpointBytes := n.store.getCheckpoint()
	sizes := &n.store.entrySizes
	sizes.mutex.Lock()
	defer sizes.mutex.Unlock()
	return StorageUsage{LogEntryCount: len(sizes.byIndex), LogBytes: sizes.totalBytes, CheckpointBytes: checkpointBytes}
}

// entrySizes holds the size of each stored entry. The zero value is empty.
type entrySizes struct {
	mutex      sync.Mutex
	byIndex    map[uint64]int64
	totalBytes int64
}

func (s *entrySizes) addEntries(entries ...*raft.Log) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byIndex == nil {
		s.byIndex = map[uint64]int64{}
	}
	for _, entry := range entries {
		size := int64(len(entry.Data))
		s.totalBytes += size - s.byIndex[entry.Index]
		s.byIndex[entry.Index] = size
	}
}

func (s *entrySizes) hasEntry(index uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, isStored := s.byIndex[index]
	return isStored
}

func (s *entrySizes) deleteRange(first, last uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, size := range s.byIndex {
		if first <= index && index <= last {
			s.totalBytes -= size
			delete(s.byIndex, index)
		}
	}
}
