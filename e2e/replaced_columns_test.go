package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOverwrittenObjectOfEqualSizeDoesNotLetACorrectionDropAColumn(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"stored hash", "no stored hash", "no stored hash or worker"} {
		t.Run(name, func(t *testing.T) {
			testOverwrittenObjectOfEqualSize(t, name == "stored hash", name != "no stored hash or worker")
		})
	}
}

func testOverwrittenObjectOfEqualSize(t *testing.T, hasStoredHash, hasWorker bool) {
	c := startImportCluster(t)
	published := encodeKeys(t, 0, 100, true, 0)
	renamed := strings.ReplaceAll(published, "value", "price")
	require.NotEqual(t, published, renamed)
	record := c.writeManifest("first", 0, 100, published)
	if !hasStoredHash {
		c.writeFile("manifest.jsonl", fmt.Sprintf(`{"start":0,"end":100,"url":%q,"size":%d,"sha256":%q}`+"\n", record["url"], len(published), record["sha256"]))
	}
	c.runCommand(forcedImport)
	c.writeFile("objects/first", renamed)
	c.writeManifest("second", 0, 100, renamed)
	if !hasWorker {
		c.worker.Stop()
		c.requireRefusal("repair that chunk's object")
		return
	}
	c.requireRefusal(`column "value" is missing`)
	c.writeManifest("third", 0, 100, encodeKeys(t, 0, 100, true, 1))
	c.runCommand(forcedImport)
}

func TestChangeOfFormatDoesNotDropParquetColumns(t *testing.T) {
	w := newWorkspace(t)
	w.startWithRows(1, 1, "cycle=100ms")
	w.runCommand("dataset create amounts --replicas 1")
	w.writeFile("first.parquet", encodeKeys(t, 0, 100, true, 0))
	w.runCommand("chunk put amounts first.parquet --range 0:100 --wait")
	w.writeFile("second", buildPaddedRows(100, 20e3))
	const put = "chunk put amounts second --range 0:100 --force --format"
	for _, name := range []string{"jsonl", "opaque"} {
		for _, flag := range []string{"--dry-run", "--wait"} {
			assert.Contains(t, w.runFailingCommand("%s %s %s", put, name, flag), "--allow-schema-change")
		}
	}
	w.runCommand("%s jsonl --allow-schema-change --wait", put)
}
