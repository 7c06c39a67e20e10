package archive_test

import (
	"context"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
)

func TestLargeCheckpointIsRewrittenOnlyAfterHalfItsSizeInLog(t *testing.T) {
	t.Parallel()
	const checkpointBytes, minSegmentBytes = 8 << 20, 3 << 10
	f, records := newDirectoryFixture(t), generateRecords(1400)
	records[0] = strings.Repeat("x", checkpointBytes+1)
	writer := f.writeRecords(records[:1])
	count := 1
	for ; !writer.IsCheckpointDue(); count++ {
		require.NoError(t, writer.Append(t.Context(), newState(records[:count+1], count)))
		if count == 500 {
			writer = f.NewWriter()
			require.NoError(t, writer.Append(t.Context(), newState(records[:count+1], count+1)))
		}
	}
	require.Equal(t, checkpointBytes/2/minSegmentBytes+1, count-1, "a new leader continues the count")
	require.True(t, len(f.loadRecords()) == count)

	require.NoError(t, writer.AddCheckpoint(t.Context(), func() archive.CheckpointSource { return listSource(records[:count]) }))
	require.NoError(t, writer.Append(t.Context(), newState(records[:count], count)))
	require.False(t, writer.IsCheckpointDue())
	require.NoError(t, writer.Collect(t.Context(), uint64(count)))
	require.Greater(t, len(f.listKeys("log")), 1, "one call deletes a bounded number of segments")
	require.True(t, len(f.loadRecords()) == count)
	require.NoError(t, writer.Collect(t.Context(), uint64(count)))
	require.Len(t, f.listKeys("log"), 1)
}

// countingStore sums the written bytes by directory. It keeps only the last segments, so that listings stay short.
type countingStore struct {
	*memoryStore
	byteCounts map[string]int
	segments   []string
}

func (s *countingStore) Create(ctx context.Context, key string, content []byte) error {
	if s.byteCounts[path.Dir(key)] += len(content); path.Dir(key) == "log" {
		if s.segments = append(s.segments, key); len(s.segments) > 4 {
			_ = s.Delete(ctx, s.segments[len(s.segments)-5]) // It cannot fail.
		}
	}
	return s.memoryStore.Create(ctx, key, content)
}

// BenchmarkArchiveTraffic writes one checkpoint of 5 million chunks, and the log until the next is due. The sizes
// are those of `testbed throughput` at 100 appends a second, with 20 segments a second.
func BenchmarkArchiveTraffic(b *testing.B) {
	const checkpointBytes, bytesPerAppend, appendsPerSegment = 197e6, 520, 5
	credentials := pkitest.New(b).Issue(pki.RoleScheduler, "s1")
	for b.Loop() {
		store := &countingStore{memoryStore: &memoryStore{objects: map[string][]byte{}}, byteCounts: map[string]int{}}
		writer, first := archive.New(store, credentials).NewWriter(), recordList{strings.Repeat("x", checkpointBytes)}
		require.NoError(b, writer.Adopt(b.Context(), newState(first, 0), listSource(first)))
		state := newState(recordList{strings.Repeat("x", bytesPerAppend*appendsPerSegment)}, 0)
		for state.ArchivedSequence = 1; !writer.IsCheckpointDue(); state.ArchivedSequence++ {
			require.NoError(b, writer.Append(b.Context(), state))
		}
		writtenBytes := float64(store.byteCounts["log"] + store.byteCounts["checkpoints"])
		b.ReportMetric(writtenBytes/float64(store.byteCounts["log"]), "written/log")
		b.ReportMetric(writtenBytes/float64(len(store.segments)*bytesPerAppend*appendsPerSegment), "written/records")
		b.ReportMetric(float64(len(store.segments)), "segments")
	}
}
