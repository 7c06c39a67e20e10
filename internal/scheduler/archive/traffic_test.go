package archive_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
)

func TestLargeCheckpointIsRewrittenOnlyAfterHalfItsSizeInLog(t *testing.T) {
	t.Parallel()
	const checkpointBytes, minSegmentBytes = 8 << 20, 4 << 10
	f, records := newDirectoryFixture(t), generateRecords(1100)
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
	require.Equal(t, checkpointBytes/2/minSegmentBytes, count-1, "a new leader continues the count")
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
