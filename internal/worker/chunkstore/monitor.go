package chunkstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/fsync"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
)

// This file judges the disk by one rule (journal/disk-monitor.md). It has failed while a
// file operation hangs, or while a probe that uses every kind of operation fails. Any other
// error only starts a probe.

const (
	monitorInterval = time.Second
	// hangTimeout is far above the flush of maxUnflushedBytes on a busy hard disk. It depends
	// on the hardware, so it does not derive from the cluster's settings.
	hangTimeout       = 10 * time.Second
	generationCount   = uint32(hangTimeout/monitorInterval) + 1
	idleProbeInterval = time.Minute
	// maxDeleteFailures is the number of failed deletes of one copy that fails the probe.
	maxDeleteFailures = 3
	probeName         = "probe"
)

// operationTracker finds a hung operation at the cost of two atomic additions for each.
// Operations count under the generation in which they began. Generations last one
// monitorInterval and share a ring of counts, so the next one's count is that of the oldest.
type operationTracker struct {
	generation atomic.Uint32
	counts     [generationCount]atomic.Int32
	// hasFailed is set by a failed operation, and cleared at the start of a probe.
	hasFailed atomic.Bool
}

// advanceGeneration reports false if an operation has run for hangTimeout.
func (t *operationTracker) advanceGeneration() bool {
	next := (t.generation.Load() + 1) % generationCount
	if t.counts[next].Load() > 0 {
		return false
	}
	t.generation.Store(next)
	return true
}

// TrackOperation runs operation, a few file operations of bounded size in the store's
// directory, so that MonitorDisk sees it hang or fail.
func (s *Store) TrackOperation(operation func() error) error {
	count := &s.operations.counts[s.operations.generation.Load()]
	count.Add(1)
	err := operation()
	count.Add(-1)
	if err != nil {
		s.operations.hasFailed.Store(true)
	}
	return err
}

// MonitorDisk calls report with the disk's persistent error, or nil, about once a second
// until ctx ends. A full disk is no such error, because its copies are still served.
func (s *Store) MonitorDisk(ctx context.Context, report func(err error)) {
	ticker := time.NewTicker(monitorInterval)
	defer ticker.Stop()
	var probeError error
	// probeResult is nil unless a probe runs.
	var probeResult chan error
	// Ticks measure a hang, so that a paused process does not blame its disk.
	var isHung bool
	probeAt := time.Now().Add(idleProbeInterval/2 + rand.N(idleProbeInterval/2))
	for {
		select {
		case <-ctx.Done():
			waitForProbe(probeResult)
			return
		case probeError = <-probeResult:
			probeResult, probeAt = nil, time.Now().Add(idleProbeInterval)
		case now := <-ticker.C:
			isHung = !s.operations.advanceGeneration()
			needsProbe := probeError != nil || s.operations.hasFailed.Load() || now.After(probeAt)
			if needsProbe && probeResult == nil {
				probeResult = s.startProbe()
			}
		}
		s.hasDiskFailed.Store(isHung || probeError != nil)
		if isHung {
			report(fmt.Errorf("%s for %s in %s", nodeprotocol.DiskHangPrefix, hangTimeout, s.directory))
		} else {
			report(probeError)
		}
	}
}

// waitForProbe keeps a probe from writing into the directory after its lock is released, unless the disk hangs.
func waitForProbe(result chan error) {
	if result == nil {
		return
	}
	select {
	case <-result:
	case <-time.After(hangTimeout):
	}
}

func (s *Store) startProbe() chan error {
	s.operations.hasFailed.Store(false)
	result := make(chan error, 1)
	go func() {
		err := s.TrackOperation(s.probeDirectories)
		if err == nil || IsNoSpace(err) {
			err = s.findDeleteError()
		}
		result <- err
	}()
	return result
}

// probeDirectories writes a file, moves it through every directory, reads it and deletes it.
func (s *Store) probeDirectories() error {
	path := filepath.Join(s.directory, probeName)
	if err := cmp.Or(writeSynced(path, []byte(probeName)), s.createTreesDirectory()); err != nil {
		return err
	}
	for _, name := range subdirectories {
		next := filepath.Join(s.directory, name, probeName)
		if err := os.Rename(path, next); err != nil {
			return err
		}
		path = next
	}
	_, err := os.ReadFile(path)
	return errors.Join(err, os.Remove(path), fsync.SyncPath(filepath.Dir(path)))
}

func (s *Store) findDeleteError() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var oldest *entry
	for _, entry := range s.entries {
		if entry.deleteFailureCount >= maxDeleteFailures && (oldest == nil || entry.Version < oldest.Version) {
			oldest = entry
		}
	}
	if oldest == nil {
		return nil
	}
	return oldest.deleteError
}
