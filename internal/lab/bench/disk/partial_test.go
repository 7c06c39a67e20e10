package disk_test

import (
	"bytes"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/bench/disk"
	"github.com/fathom-archive/chunksched/internal/lab/bench/eventlog"
	"github.com/fathom-archive/chunksched/internal/lab/checker"
)

// The cycle is so long that all scans of a test lie within one.
const testCycle, cycleBudget = 1000 * time.Second, 300_000

type writtenRange struct{ version, start, end int64 }

func writeRanges(t *testing.T, directory string, ranges []writtenRange) {
	require.NoError(t, os.MkdirAll(directory+"/partial", 0o755))
	for _, written := range ranges {
		file, err := os.OpenFile(fmt.Sprintf("%s/partial/%d", directory, written.version), os.O_WRONLY|os.O_CREATE, 0o644)
		require.NoError(t, err)
		_, err = file.WriteAt(bytes.Repeat([]byte{fillByte}, int(written.end-written.start)), written.start)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
}

// checkWrites scans after each step, and returns the violations. The checker does not count the initial ranges.
func checkWrites(t *testing.T, initial []writtenRange, steps ...func(directory string)) []checker.Example {
	directory := t.TempDir()
	log, err := eventlog.Open(checker.Header{Cycle: checker.FromDuration(testCycle), GraceWindow: 1, MaxQueryDuration: 1}, nil)
	require.NoError(t, err)
	log.Record(checker.Event{Worker: &checker.Worker{Name: "w", DownloadBudget: cycleBudget / testCycle.Seconds()}})
	scanner := disk.NewScanner(log, func(string, uint64) {})
	scanner.AddWorker("w", directory, 1<<30)
	require.NoError(t, scanner.Inject("w", func() error { writeRanges(t, directory, initial); return nil }))
	for _, step := range steps {
		step(directory)
		require.NoError(t, scanner.Scan("w"))
	}
	result, err := log.Close()
	require.NoError(t, err)
	return result.Examples
}

func assertExcess(t *testing.T, violations []checker.Example, byteCount int) {
	t.Helper()
	require.Len(t, violations, 1)
	assert.Regexp(t, fmt.Sprintf("^P5 budget_exceeded_on_disk .* grew by %d bytes .* budget of %d ", byteCount, cycleBudget), violations[0].String())
}

func TestBudgetOnDiskCountsExactlyTheWrittenBytes(t *testing.T) {
	write := func(ranges ...writtenRange) func(string) {
		return func(directory string) { writeRanges(t, directory, ranges) }
	}
	// A holder refuses the first ranges of a join, and a part takes their budget. Then the join's last range arrives.
	part, lastRange := writtenRange{2, 0, 94_464}, writtenRange{1, 190_720, 259_328}
	assert.Empty(t, checkWrites(t, nil, write(part, lastRange)), "the hole is no download")
	assertExcess(t, checkWrites(t, nil, write(part, lastRange, writtenRange{1, 0, lastRange.start})), 353_792)

	remainder := cycleBudget - part.end - (lastRange.end - lastRange.start)
	assert.Empty(t, checkWrites(t, nil, write(part, lastRange), write(writtenRange{1, 1, remainder + 1})))
	assertExcess(t, checkWrites(t, nil, write(part, lastRange), write(writtenRange{1, 0, remainder + 1})), cycleBudget+1)

	sparse := []writtenRange{{1, 0, 70_000}, {1, 400_000, 400_001}}
	assertExcess(t, checkWrites(t, sparse, write(writtenRange{1, 70_000, 400_000})), 330_000)
	complete := func(directory string) {
		require.NoError(t, os.Remove(directory+"/partial/1"))
		writeCopy(t, directory, 1, "hash1", 400_001)
	}
	assertExcess(t, checkWrites(t, sparse, complete), 330_000)

	truncate := func(directory string) { require.NoError(t, os.Truncate(directory+"/partial/1", 10)) }
	assertExcess(t, checkWrites(t, sparse, truncate, write(writtenRange{1, 20, 300_021})), cycleBudget+1)

	assertExcess(t, checkWrites(t, nil, write(writtenRange{1, 0, 17 << 20})), 17<<20)
}
