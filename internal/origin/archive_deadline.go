package origin

import (
	"context"
	"fmt"
	"sync"
	"time"
)

const (
	// maxDirectoryCallCount bounds the threads that one hung directory can block.
	maxDirectoryCallCount = 128
	// abandonDelay lets a healthy directory finish a call whose context has ended.
	abandonDelay = time.Second
)

// directorySemaphores has a chan struct{} for each URL, since a store can be opened many times.
var directorySemaphores sync.Map

// deadlineStore returns when a call's context ends, although a system call can block for ever, as on a hard NFS mount.
type deadlineStore struct {
	ArchiveStore
	semaphore chan struct{}
}

func newDeadlineStore(store ArchiveStore) deadlineStore {
	semaphore, _ := directorySemaphores.LoadOrStore(store.URL(), make(chan struct{}, maxDirectoryCallCount))
	return deadlineStore{store, semaphore.(chan struct{})}
}

func runUntilDeadline[T any](ctx context.Context, store deadlineStore, key string, call func() (T, error)) (value T, err error) {
	type result struct {
		value T
		err   error
	}
	select {
	case store.semaphore <- struct{}{}:
		results := make(chan result, 1)
		go func() {
			defer func() { <-store.semaphore }()
			value, err := call()
			results <- result{value, err}
		}()
		select {
		case finished := <-results:
			return finished.value, finished.err
		case <-ctx.Done():
		}
		select {
		case finished := <-results:
			return finished.value, finished.err
		case <-time.After(abandonDelay):
		}
	case <-ctx.Done():
	}
	return value, fmt.Errorf("the file system has not answered for %s: %w", key, ctx.Err())
}

func (s deadlineStore) Create(ctx context.Context, key string, content []byte) error {
	_, err := runUntilDeadline(ctx, s, key, func() (any, error) { return nil, s.ArchiveStore.Create(ctx, key, content) })
	return err
}

func (s deadlineStore) Read(ctx context.Context, key string) ([]byte, error) {
	return runUntilDeadline(ctx, s, key, func() ([]byte, error) { return s.ArchiveStore.Read(ctx, key) })
}

func (s deadlineStore) List(ctx context.Context, directory, after string) ([]string, error) {
	return runUntilDeadline(ctx, s, directory, func() ([]string, error) { return s.ArchiveStore.List(ctx, directory, after) })
}

func (s deadlineStore) Delete(ctx context.Context, key string) error {
	_, err := runUntilDeadline(ctx, s, key, func() (any, error) { return nil, s.ArchiveStore.Delete(ctx, key) })
	return err
}
