package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestParquetWithUnderHalfTheBytesIsVisibleOnlyAfterItsRowsHavePassed(t *testing.T) {
	c := startImportCluster(t)
	c.writeManifest("former", 0, 5000, encodeKeys(t, 0, 5000, true, 0))
	c.runCommand(forcedImport)
	c.writeManifest("truncated", 0, 5000, encodeKeys(t, 0, 10, true, 0))
	assert.Contains(t, c.runFailingCommand(forcedImport), "only 10 rows")
	c.failsFormerObjects.Store(true)
	assert.Contains(t, c.runFailingCommand(forcedImport), "only 10 rows", "the worker's copy has the footer")
	c.hideFormerChunks(func() { assert.Contains(t, c.runFailingCommand(forcedImport), "repair that chunk's object") })
	c.runCommand(forcedImport + " --allow-shrink")
}

func TestParquetCorrectionAtTheSameURLKeepsItsGuards(t *testing.T) {
	c := startImportCluster(t)
	c.writeManifest("object", 0, 5000, encodeKeys(t, 0, 5000, true, 0))
	c.runCommand(forcedImport)
	c.writeManifest("object", 0, 5000, encodeKeys(t, 0, 4000, true, 1))
	c.runCommand(forcedImport)
	c.writeManifest("object", 0, 5000, encodeKeys(t, 0, 10, true, 1))
	c.requireRefusal("would replace all")
	c.writeManifest("object", 0, 5000, encodeKeys(t, 0, 5000, false, 1))
	assert.Contains(t, c.runFailingCommand(forcedImport+" --allow-shrink"), "--allow-schema-change")
}
