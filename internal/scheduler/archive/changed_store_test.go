package archive_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
)

// unconditionalStore ignores the condition of a write while isReplacing.
type unconditionalStore struct {
	*memoryStore
	isReplacing bool
}

func (s *unconditionalStore) Create(ctx context.Context, key string, content []byte) error {
	if s.isReplacing {
		delete(s.objects, key)
	}
	return s.memoryStore.Create(ctx, key, content)
}

func TestStoreThatBeginsToIgnoreTheConditionIsRefused(t *testing.T) {
	t.Parallel()
	credentials, records := issueScheduler(t), generateRecords(4)
	_, memory := newMemoryFixture(t, credentials)
	store := &unconditionalStore{memoryStore: memory}
	f := newFixture(t, store, credentials)
	writer := f.writeRecords(records[:2])
	memory.readErrors["probes"] = origin.ErrStoreDenied
	require.True(t, writer.RepeatProbe(t.Context()), "a failed probe proves nothing")
	clear(memory.readErrors)

	store.isReplacing = true
	require.False(t, writer.RepeatProbe(t.Context()))
	assert.ErrorIs(t, writer.ConfirmHead(t.Context(), nil), archive.ErrConflict)
	assert.ErrorContains(t, writer.Append(t.Context(), newState(records, 2)), "If-None-Match")
	assert.Equal(t, records[:2], f.loadRecords())
	store.isReplacing = false
	f.appendRecords(writer, records, 2, 0)
	assert.Equal(t, records, f.loadRecords())
}

// slowLinkStore takes 32 s for each segment, like 8 MiB at the lowest rate that a write accepts. Concurrent reads share that rate.
type slowLinkStore struct {
	*memoryStore
	readCount atomic.Int64
}

func (s *slowLinkStore) Read(ctx context.Context, key string) ([]byte, error) {
	content, err := s.memoryStore.Read(ctx, key)
	if err != nil || !strings.HasPrefix(key, "log/") {
		return content, err
	}
	s.readCount.Add(1)
	defer s.readCount.Add(-1)
	for remaining := 32 * time.Second; remaining > 0 && ctx.Err() == nil; remaining -= time.Second / time.Duration(s.readCount.Load()) {
		time.Sleep(time.Second)
	}
	return content, ctx.Err()
}

func TestArchiveLoadsOverTheSlowestLinkThatWritesIt(t *testing.T) {
	t.Parallel()
	credentials, records := issueScheduler(t), generateRecords(40)
	f, store := newMemoryFixture(t, credentials)
	f.writeRecords(records)
	synctest.Test(t, func(t *testing.T) {
		assert.Equal(t, records, newFixture(t, &slowLinkStore{memoryStore: store}, credentials).loadRecords())
	})
}
