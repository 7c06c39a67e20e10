package e2e

import (
	"encoding/json"
	"strings"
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

// overwriteWithFewerRows replaces a published object of 1,000 rows by one of equal size with 10, and writes a manifest of those at another URL.
func overwriteWithFewerRows(t *testing.T, hasStoredHash bool) importCluster {
	encodePadded := func(rowCount, paddingSize int) string {
		rows := make([]keyRow, rowCount)
		for index := range rows {
			rows[index].Key = int64(index)
		}
		return formattest.EncodeParquet(t, rows, parquet.KeyValueMetadata("padding", strings.Repeat("x", paddingSize)))
	}
	const paddingSize = 100_000
	published := encodePadded(1000, paddingSize)
	truncated := encodePadded(10, paddingSize+len(published)-len(encodePadded(10, paddingSize)))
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
	testenv.ExpectFailure(t, "the import is visible")
	c := overwriteWithFewerRows(t, true)
	c.limitWorkerUploads()
	assert.Contains(t, c.runFailingCommand(forcedImport), "--allow-shrink")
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
