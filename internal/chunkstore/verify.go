package chunkstore

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/time/rate"
)

// verificationLifetime is how long GetVerifiedPath trusts an unmodified file.
const verificationLifetime = time.Minute

// GetVerifiedPath returns the absolute path of the copy, for a program that reads
// it without the block checksums. It verifies the whole file first, unless it
// did so in the last minute and the file has not been modified or replaced since.
func (p *Pin) GetVerifiedPath(ctx context.Context) (string, error) {
	entry, path := p.entry, p.store.getPath(chunksDirectory, p.entry.Version)
	entry.verifyMutex.Lock()
	defer entry.verifyMutex.Unlock()
	info, err := os.Stat(path)
	if err != nil {
		return "", p.store.recordCorruption(entry, classifyReadError(entry.Version, err))
	}
	if last := entry.verifiedInfo; last != nil && time.Since(entry.verifiedAt) < verificationLifetime &&
		os.SameFile(last, info) && last.Size() == info.Size() && last.ModTime().Equal(info.ModTime()) {
		return path, nil
	}
	if err := p.store.verifyCopy(entry, func([]byte) error { return ctx.Err() }); err != nil {
		return "", err
	}
	entry.verifiedInfo, entry.verifiedAt = info, time.Now()
	return path, nil
}

// verifyCopy reads a whole copy. It opens both files anew, because a cached
// reader would hide damage to the metadata file and the loss of either file.
func (s *Store) verifyCopy(entry *entry, consume func(data []byte) error) error {
	reader, err := s.openReader(entry.Version)
	if err == nil {
		err = reader.readRange(0, reader.Size, consume)
		reader.file.Close()
	}
	return s.recordCorruption(entry, err)
}

// Scrub verifies all copies at bytesPerSecond, with a pause before each pass,
// until ctx ends. It calls onCorrupt for each corrupt copy, and delays no delete.
func (s *Store) Scrub(ctx context.Context, bytesPerSecond float64, pause time.Duration, onCorrupt func(version uint64, err error)) {
	limiter := rate.NewLimiter(rate.Limit(bytesPerSecond), len(readBuffer{}))
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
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
	s.mutex.Lock()
	entry := s.entries[version]
	s.mutex.Unlock()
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
