// Package disk observes and alters the data directories of local nodes from
// outside their processes.
package disk

import (
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/lab/bench/eventlog"
	"github.com/fathom-archive/chunksched/internal/lab/checker"
	"github.com/fathom-archive/chunksched/internal/lab/workerfiles"
)

// The directories of a worker that hold chunk bytes.
const (
	completeDirectory = "chunks"
	partialDirectory  = "partial"
)

// Scanner records the chunk files of workers. It is safe for concurrent use.
type Scanner struct {
	log *eventlog.Log
	// onDownloaded reports a complete file that a worker has added.
	onDownloaded func(worker string, version uint64)

	mutex   sync.Mutex
	workers map[string]*directory
}

// directory is the last scan of one worker.
type directory struct {
	worker, path string
	capacity     int64

	mutex sync.Mutex
	// sizes holds the complete files, by version.
	sizes map[uint64]int64
	// fileSizes holds them by name. Versions with the same bytes share a file.
	fileSizes map[string]int64
	// allSizes holds the partial files too, without their holes.
	allSizes map[uint64]int64
	// prefixSizes holds the offset of the first hole of each partial file.
	prefixSizes   map[uint64]int64
	started       checker.Time
	bytes         int64
	isDownloading bool
	// hasUnreferencedFile means that the last scan could not attribute some bytes to a version.
	hasUnreferencedFile bool
}

// NewScanner returns a scanner without workers.
func NewScanner(log *eventlog.Log, onDownloaded func(worker string, version uint64)) *Scanner {
	return &Scanner{log: log, onDownloaded: onDownloaded, workers: map[string]*directory{}}
}

// AddWorker starts observing a data directory.
func (s *Scanner) AddWorker(worker, path string, capacity int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.workers[worker] = &directory{worker: worker, path: path, capacity: capacity}
}

// RemoveWorker scans a worker that has left for the last time.
func (s *Scanner) RemoveWorker(worker string) error {
	err := s.Scan(worker)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.workers, worker)
	return err
}

// useDirectory calls use with the worker's directory locked, if it is observed.
func (s *Scanner) useDirectory(worker string, use func(*directory) error) error {
	s.mutex.Lock()
	d := s.workers[worker]
	s.mutex.Unlock()
	if d == nil {
		return nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return use(d)
}

func (s *Scanner) useAllDirectories(use func(*directory) error) (err error) {
	s.mutex.Lock()
	workers := slices.Collect(maps.Keys(s.workers))
	s.mutex.Unlock()
	for _, worker := range workers {
		err = errors.Join(err, s.useDirectory(worker, use))
	}
	return err
}

// Run scans every worker once in each interval until ctx ends.
func (s *Scanner) Run(ctx context.Context, interval time.Duration) error {
	for range ctxtime.Tick(ctx, interval) {
		if err := s.useAllDirectories(func(d *directory) error { return s.scanDirectory(d, scanPeriodic) }); err != nil {
			return err
		}
	}
	return nil
}

// Scan records a scan of one worker, even if nothing has changed.
func (s *Scanner) Scan(worker string) error {
	return s.useDirectory(worker, func(d *directory) error { return s.scanDirectory(d, scanRequested) })
}

// Inject runs a fault on the directory of a worker that is down, and attributes
// the resulting difference to that fault.
func (s *Scanner) Inject(worker string, fault func() error) error {
	return s.useDirectory(worker, func(d *directory) error {
		return errors.Join(s.scanDirectory(d, scanRequested), fault(), s.scanDirectory(d, scanInjected))
	})
}

// HasCopy tells whether the last scan found a complete file.
func (s *Scanner) HasCopy(worker string, version uint64) (exists bool) {
	_ = s.useDirectory(worker, func(d *directory) error { _, exists = d.sizes[version]; return nil })
	return exists
}

// ListCopies returns the versions of the complete files in the last scan, in order.
func (s *Scanner) ListCopies(worker string) (versions []uint64) {
	_ = s.useDirectory(worker, func(d *directory) error { versions = slices.Sorted(maps.Keys(d.sizes)); return nil })
	return versions
}

// IsDownloading tells whether the last scan found a partial file.
func (s *Scanner) IsDownloading(worker string) (isDownloading bool) {
	_ = s.useDirectory(worker, func(d *directory) error { isDownloading = d.isDownloading; return nil })
	return isDownloading
}

// SumBytes returns the size of the complete files for which isIncluded holds.
func (s *Scanner) SumBytes(isIncluded func(worker string, version uint64) bool) (total int64) {
	_ = s.useAllDirectories(func(d *directory) error {
		for version, size := range d.sizes {
			if isIncluded(d.worker, version) {
				total += size
			}
		}
		return nil
	})
	return total
}

// SumFreeBytes returns the unused capacity of all workers.
func (s *Scanner) SumFreeBytes() (total int64) {
	_ = s.useAllDirectories(func(d *directory) error { total += d.capacity - d.bytes; return nil })
	return total
}

type scanKind int

const (
	scanPeriodic scanKind = iota
	scanRequested
	scanInjected
)

func (s *Scanner) scanDirectory(d *directory, kind scanKind) error {
	scan := &checker.DiskScan{Worker: d.worker, Started: s.log.Now(), Injected: kind == scanInjected, WrittenByVersion: map[uint64]int64{}}
	previous, previousSizes, wasOverCapacity := d.sizes, d.allSizes, d.bytes > d.capacity
	err := d.readFiles()
	if err == nil && d.bytes > d.capacity {
		// A scan is not atomic: it can count both a deleted file and its successor.
		err = d.readFiles()
	}
	if err != nil {
		return err
	}
	scan.Added, scan.Removed, scan.Bytes = subtractKeys(d.sizes, previous), subtractKeys(previous, d.sizes), d.bytes
	for version, size := range d.allSizes {
		if growth := size - previousSizes[version]; growth > 0 {
			scan.Written += growth
			scan.WrittenByVersion[version] = growth
		}
	}
	scan.PreviousStarted = d.started
	// Otherwise a later scan reports bytes that were written before this one.
	if !d.hasUnreferencedFile {
		d.started = scan.Started
	}
	hasChanged := len(scan.Added)+len(scan.Removed) > 0 || scan.Written > 0 || wasOverCapacity != (d.bytes > d.capacity)
	if kind != scanPeriodic || hasChanged {
		s.log.Record(checker.Event{Disk: scan})
	}
	for _, version := range scan.Added {
		if kind != scanInjected {
			s.onDownloaded(d.worker, version)
		}
	}
	return nil
}

func subtractKeys(all, excluded map[uint64]int64) (versions []uint64) {
	for version := range all {
		if _, isExcluded := excluded[version]; !isExcluded {
			versions = append(versions, version)
		}
	}
	slices.Sort(versions)
	return versions
}

// readFiles reads the directories in the order in which a download passes through them, so
// that one which is completed meanwhile is not missed.
func (d *directory) readFiles() error {
	partials, partialErr := readPartialFiles(filepath.Join(d.path, partialDirectory), d.prefixSizes)
	chunkPaths, metadataErr := workerfiles.ListChunkPaths(d.path)
	fileSizes, chunksErr := readSizes(filepath.Join(d.path, completeDirectory), d.fileSizes)
	if err := errors.Join(partialErr, metadataErr, chunksErr); err != nil {
		return err
	}
	previousSizes, unreferenced := d.allSizes, maps.Clone(fileSizes)
	d.sizes, d.fileSizes, d.bytes, d.isDownloading = map[uint64]int64{}, fileSizes, 0, false
	for version, path := range chunkPaths {
		if size, exists := fileSizes[filepath.Base(path)]; exists {
			d.sizes[version] = size
			delete(unreferenced, filepath.Base(path))
		}
	}
	d.allSizes, d.prefixSizes = map[uint64]int64{}, map[uint64]int64{}
	if d.hasUnreferencedFile = len(unreferenced) > 0; d.hasUnreferencedFile {
		// A download's file gets its new name before its metadata does, and is not written again.
		maps.Copy(d.allSizes, previousSizes)
	}
	for version, partial := range partials {
		if _, isComplete := d.sizes[version]; !isComplete {
			d.allSizes[version], d.prefixSizes[version] = partial.writtenBytes, partial.prefixSize
			d.bytes, d.isDownloading = d.bytes+partial.size, true
		}
	}
	maps.Copy(d.allSizes, d.sizes)
	for _, size := range fileSizes {
		d.bytes += size
	}
	return nil
}

// readSizes does not stat the files whose size is known.
func readSizes(path string, known map[string]int64) (map[string]int64, error) {
	entries, err := workerfiles.ListEntries(filepath.Split(path))
	if err != nil {
		return nil, err
	}
	sizes := make(map[string]int64, len(entries))
	for _, entry := range entries {
		if size, isKnown := known[entry.Name()]; isKnown {
			sizes[entry.Name()] = size
		} else if info, err := entry.Info(); err == nil {
			sizes[entry.Name()] = info.Size()
		}
	}
	return sizes, nil
}
