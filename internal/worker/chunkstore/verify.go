package chunkstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

// Path returns the absolute path of the copy, for a program that reads it without
// the block checksums. Its output is trustworthy only after a later Verify.
func (p *Pin) Path() string { return p.store.getContentPath(chunksDirectory, p.entry.content) }

// Verify checks the whole file in a pass that starts after the call does, so it
// covers every earlier read of Path. Concurrent calls share a pass.
func (p *Pin) Verify(ctx context.Context) error {
	entry := p.entry
	earlierPassCount := entry.startedPassCount.Load()
	entry.verifyMutex.Lock()
	defer entry.verifyMutex.Unlock()
	if entry.lastSuccessfulPass <= earlierPassCount {
		pass := entry.startedPassCount.Add(1)
		if err := p.store.verifyCopy(entry, func([]byte) error { return ctx.Err() }); err != nil {
			return err
		}
		entry.lastSuccessfulPass = pass
	}
	if entry.content.replacementCount.Load() != p.replacementCount || p.replacementCount%2 == 1 {
		return fmt.Errorf("the file of version %d was damaged, and has been replaced during the read", entry.Version)
	}
	return nil
}

// verifyCopy reads a whole copy. It opens both files anew, because a cached
// reader would hide damage to the metadata file and the loss of either file.
func (s *Store) verifyCopy(entry *entry, consume func(data []byte) error) error {
	reader, err := s.openReader(entry)
	if err == nil {
		err = reader.readRange(0, reader.Size, consume)
		reader.file.Close()
	}
	return s.recordFailure(entry, err)
}

// Scrub verifies all copies at bytesPerSecond, with a pause before each pass,
// until ctx ends. It calls onCorrupt for each corrupt copy, and delays no delete.
func (s *Store) Scrub(ctx context.Context, bytesPerSecond float64, pause time.Duration, onCorrupt func(version uint64, err error)) {
	limiter := rate.NewLimiter(rate.Limit(bytesPerSecond), len(readBuffer{}))
	for ctxtime.Sleep(ctx, pause) {
		// A random order covers every copy even if restarts cut each pass short.
		copies := s.ListCopies()
		for _, index := range rand.Perm(len(copies)) {
			if ctx.Err() != nil {
				return
			}
			if err := s.scrubCopy(ctx, copies[index].Version, limiter); errors.Is(err, ErrCorrupt) {
				onCorrupt(copies[index].Version, err)
			}
		}
	}
}

func (s *Store) scrubCopy(ctx context.Context, version uint64, limiter *rate.Limiter) error {
	entry := s.getEntry(version)
	if entry == nil {
		return nil
	}
	isDeleted := func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return entry.unpinned != nil
	}
	err := s.verifyCopy(entry, func(data []byte) error {
		if isDeleted() {
			return ErrNotHeld
		}
		return limiter.WaitN(ctx, len(data))
	})
	if isDeleted() {
		return nil
	}
	return err
}
