package e2e

import (
	"encoding/json"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

// importWithoutSchemaHash publishes content as the object "former", with the range 0:100000.
func (c importCluster) importWithoutSchemaHash(content string) {
	record := c.writeManifest("former", 0, 100_000, content)
	delete(record, "schema_hash")
	line, err := json.Marshal(record)
	require.NoError(c.t, err)
	c.writeFile("manifest.jsonl", string(line)+"\n")
	c.runCommand(forcedImport + " --allow-schema-change")
}

func (c importCluster) limitWorkerUploads() {
	c.runCommand("worker set --data-dir %s --upload-limit 2kB/s", c.worker.DataDirectory)
}

func encodePaddedKeys(t *testing.T, rowCount, paddingSize int) string {
	rows := make([]keyRow, rowCount)
	for index := range rows {
		rows[index].Key = int64(index)
	}
	return formattest.EncodeParquet(t, rows, parquet.KeyValueMetadata("padding", strings.Repeat("x", paddingSize)))
}

// overwriteWithFewerRows replaces a published object of 1,000 rows by one of equal size with 10, and writes a manifest of those at another URL.
func overwriteWithFewerRows(t *testing.T, hasStoredHash bool) importCluster {
	const paddingSize = 100_000
	published := encodePaddedKeys(t, 1000, paddingSize)
	truncated := encodePaddedKeys(t, 10, paddingSize+len(published)-len(encodePaddedKeys(t, 10, paddingSize)))
	require.Len(t, truncated, len(published))
	c := startImportCluster(t)
	if hasStoredHash {
		c.writeManifest("former", 0, 100_000, published)
		c.runCommand(forcedImport)
	} else {
		c.importWithoutSchemaHash(published)
	}
	c.writeFile("objects/former", truncated)
	c.writeManifest("second", 0, 100_000, truncated)
	return c
}

func TestOverwrittenObjectOfEqualSizeDoesNotLetACorrectionLoseRows(t *testing.T) {
	t.Parallel()
	for name, hasStoredHash := range map[string]bool{"stored hash": true, "no stored hash": false} {
		t.Run(name, func(t *testing.T) {
			assert.Contains(t, overwriteWithFewerRows(t, hasStoredHash).runFailingCommand(forcedImport), "--allow-shrink")
		})
	}
}

func TestOverwrittenObjectDoesNotLetACorrectionLoseRowsIfItsHoldersAreSlow(t *testing.T) {
	c := overwriteWithFewerRows(t, true)
	c.limitWorkerUploads()
	assert.Contains(t, c.runFailingCommand(forcedImport), "--allow-shrink")
}

func TestOverwrittenObjectDoesNotLetACorrectionLoseRowsWithoutAHolder(t *testing.T) {
	c := overwriteWithFewerRows(t, true)
	c.worker.Stop()
	assert.Contains(t, c.runFailingCommand(forcedImport+" --timeout 30s"), "repair that chunk's object, or set AllowShrink (--allow-shrink)")
	require.NoError(t, c.worker.Start())
	c.runCommand(forcedImport + " --allow-shrink")
}

func TestReplacedRowsAreCountedInAnIntactObjectIfItsHoldersAreSlow(t *testing.T) {
	c := startImportCluster(t)
	c.writeManifest("former", 0, 100_000, encodePaddedKeys(t, 1000, 100_000))
	c.runCommand(forcedImport)
	c.limitWorkerUploads()
	c.writeManifest("fewer", 0, 100_000, encodePaddedKeys(t, 499, 100_000))
	assert.Contains(t, c.runFailingCommand(forcedImport), "only 499 rows would replace all 1000 rows")
	c.writeManifest("second", 0, 100_000, encodePaddedKeys(t, 500, 100_000))
	c.runCommand(forcedImport + " --timeout 30s")
}

func TestDryRunReadsTheReplacedRowsFromTheOrigin(t *testing.T) {
	c := startImportCluster(t)
	c.importWithoutSchemaHash(encodeKeys(t, 0, 100, true, 0))
	c.writeManifest("second", 0, 100_000, encodeKeys(t, 0, 100, true, 1))
	c.requestedBytes.Store(0)
	c.runCommand("chunk import events manifest.jsonl --force --dry-run --allow-schema-change")
	assert.Positive(t, c.requestedBytes.Load(), "the call depends on the worker's limits")
}

func TestCorrectionReadsNoWholeParquetObjectIfItsHoldersAreSlow(t *testing.T) {
	testenv.ExpectFailure(t, "the leader has read the whole object")
	c := startImportCluster(t)
	published := encodeKeys(t, 0, 50_000, true, 0)
	c.importWithoutSchemaHash(published)
	c.limitWorkerUploads()
	c.writeManifest("second", 0, 100_000, encodeKeys(t, 0, 50_000, true, 1))
	c.requestedBytes.Store(0)
	c.runCommand("chunk import events manifest.jsonl --force --dry-run")
	assert.Less(t, c.requestedBytes.Load(), int64(len(published)), "the leader has read the whole object")
}

func TestPausedHolderDelaysTheFailureOfACorrectionByTwoTimeouts(t *testing.T) {
	c := startImportCluster(t)
	published := buildPaddedRows(100, 20e3)
	c.writeManifest("former.jsonl", 0, 100, published)
	c.runCommand(forcedImport)
	c.writeManifest("second.jsonl", 0, 100, buildPaddedRows(90, 20e3))
	require.NoError(t, os.Remove(c.getPath("objects", "former.jsonl")))
	require.NoError(t, syscall.Kill(c.worker.PID(), syscall.SIGSTOP))
	t.Cleanup(func() { assert.NoError(t, syscall.Kill(c.worker.PID(), syscall.SIGCONT)) })
	c.requestedBytes.Store(0)
	assert.Contains(t, c.runFailingCommand(forcedImport), "repair that chunk's object, or set AllowShrink (--allow-shrink)")
	// Each count requests the object once, and then waits for the worker for over 30 cycles.
	assert.LessOrEqual(t, c.requestedBytes.Load()/int64(len(published)), int64(2), "the number of counts")
}
