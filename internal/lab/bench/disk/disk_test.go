package disk_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/bench/disk"
	"github.com/fathom-archive/chunksched/internal/lab/bench/eventlog"
	"github.com/fathom-archive/chunksched/internal/lab/checker"
)

const fillByte = 'a'

func writeFile(t *testing.T, path string, size int) {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(t, os.WriteFile(path, bytes.Repeat([]byte{fillByte}, size), 0o644))
}

func writeCopy(t *testing.T, directory string, version uint64, sha256 string, size int) {
	writeFile(t, directory+"/chunks/"+sha256, size)
	writeFile(t, fmt.Sprintf("%s/metadata/%d.%s", directory, version, sha256), 0)
}

func TestSharedFileCountsOnceAgainstCapacity(t *testing.T) {
	for secondHash, expectedViolationCount := range map[string]int{"first": 0, "second": 1} {
		directory := t.TempDir()
		log, err := eventlog.Open(checker.Header{Cycle: 1, GraceWindow: 1, MaxQueryDuration: 1}, nil)
		require.NoError(t, err)
		log.Record(checker.Event{Worker: &checker.Worker{Name: "w", Capacity: 150}})
		scanner := disk.NewScanner(log, func(string, uint64) {})
		scanner.AddWorker("w", directory, 150)
		writeCopy(t, directory, 1, "first", 100)
		writeCopy(t, directory, 2, secondHash, 100)
		require.NoError(t, scanner.Scan("w"))
		result, err := log.Close()
		require.NoError(t, err)
		assert.EqualValues(t, expectedViolationCount, *result.Violations["P7"], secondHash)
	}
}

func TestScannerTellsDeletionsFromInjectedLosses(t *testing.T) {
	for _, isInjected := range []bool{false, true} {
		directory := filepath.Join(t.TempDir(), "w")
		log, err := eventlog.Open(checker.Header{Cycle: 1, GraceWindow: 1, MaxQueryDuration: 1}, nil)
		require.NoError(t, err)
		log.Record(checker.Event{Worker: &checker.Worker{Name: "w", Capacity: 200}})
		log.Record(checker.Event{Snapshot: &checker.Snapshot{Number: 1, Chunks: []checker.Chunk{{Version: 7, End: 1, Replicas: []string{"w"}, VisibleFrom: 1}}}})
		var downloaded []uint64
		scanner := disk.NewScanner(log, func(_ string, version uint64) { downloaded = append(downloaded, version) })
		scanner.AddWorker("w", directory, 200)

		writeFile(t, directory+"/partial/7", 10)
		oldCopy, err := disk.Copy(directory)
		require.NoError(t, err)
		writeCopy(t, directory, 7, "hash7", 100)
		writeFile(t, directory+"/partial/8", 50)
		require.NoError(t, scanner.Scan("w"))
		assert.Equal(t, []uint64{7}, downloaded)
		assert.True(t, scanner.HasCopy("w", 7))

		restore := func() error { return disk.Replace(directory, oldCopy) }
		if isInjected {
			require.NoError(t, scanner.Inject("w", restore))
		} else {
			require.NoError(t, restore())
			require.NoError(t, scanner.Scan("w"))
		}
		assert.False(t, scanner.HasCopy("w", 7))
		assert.True(t, scanner.IsDownloading("w"))
		result, err := log.Close()
		require.NoError(t, err)
		assert.InDelta(t, 0.75, result.MaxDiskUse, 0)
		assert.Equal(t, isInjected, *result.Violations["P1"] == 0)
	}
}

func TestScannerCountsEachWrittenByteOnce(t *testing.T) {
	directory := t.TempDir()
	var history bytes.Buffer
	log, err := eventlog.Open(checker.Header{Cycle: 1, GraceWindow: 1, MaxQueryDuration: 1}, &history)
	require.NoError(t, err)
	scanner := disk.NewScanner(log, func(string, uint64) {})
	scanner.AddWorker("w", directory, 1000)
	writeFile(t, directory+"/partial/7", 10)
	writeCopy(t, directory, 6, "hash6", 300)
	require.NoError(t, scanner.Scan("w"))
	require.NoError(t, os.Remove(directory+"/partial/7"))
	require.NoError(t, os.Remove(directory+"/chunks/hash6"))
	writeFile(t, directory+"/chunks/hash7", 100)
	require.NoError(t, scanner.Scan("w"))
	writeCopy(t, directory, 7, "hash7", 100)
	require.NoError(t, scanner.Scan("w"))
	_, err = log.Close()
	require.NoError(t, err)
	assert.Regexp(t, `"written":310\b.*\n.*\n.*"written":90,"previous_started":[1-9]`, history.String())
}

func TestFlipByteChangesExactlyOneByte(t *testing.T) {
	directory := t.TempDir()
	writeCopy(t, directory, 7, "hash7", 100)
	require.NoError(t, disk.FlipByte(directory, 7, rand.New(rand.NewPCG(1, 2))))
	content, err := os.ReadFile(directory + "/chunks/hash7")
	require.NoError(t, err)
	assert.ElementsMatch(t, append(bytes.Repeat([]byte{fillByte}, 99), fillByte^0xff), content)
}
