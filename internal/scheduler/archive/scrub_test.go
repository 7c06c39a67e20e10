package archive_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
)

func TestWriterFindsEachCorruptedObjectWithBoundedRequests(t *testing.T) {
	f, records := newDirectoryFixture(t), generateRecords(20)
	var requestCount atomic.Int64
	counted := f
	counted.Archive = f.countRequests(&requestCount)
	writer := counted.writeRecords(records)
	findDamage := func() (err error) {
		for range 2 {
			requestCount.Store(0)
			err = errors.Join(err, writer.FindDamage(t.Context()))
			assert.LessOrEqual(t, requestCount.Load(), int64(30), "a slice of 16 objects, its overlap, and the search for the head")
		}
		return err
	}
	keys := f.listKeys("checkpoints", "log")
	for _, key := range keys {
		require.NoError(t, findDamage())
		content, err := f.store.Read(t.Context(), key)
		require.NoError(t, err)
		flipBit := func() { content[len(content)/2] ^= 1; f.replaceObject(key, content) }
		flipBit()
		require.ErrorIs(t, findDamage(), archive.ErrDamaged, key)
		flipBit()
	}
	for _, key := range keys {
		f.replaceObject(key, []byte("other"))
	}
	f.compactLog(writer, records, 0)
	assert.Equal(t, records, f.loadRecords())
}
