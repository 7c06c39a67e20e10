package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// importRows stores a revision of 100 rows under name, and returns the ID of its change.
func (c importCluster) importRows(name string, revision int) uint64 {
	c.writeManifest(name, 0, 100, buildRows(0, 100, revision))
	return runJSONCommand[struct{ Changes []struct{ ID uint64 } }](c.workspace, forcedImport).Changes[0].ID
}

func TestCorrectionThatOverwroteItsObjectCannotBeUndone(t *testing.T) {
	c := startImportCluster(t)
	c.importRows("rows", 0)
	c.runCommand("backup cluster.backup")
	correction := c.importRows("rows", 1)
	assert.Contains(t, c.runFailingCommand("change revert %d --wait", correction), "SHA-256")
	assert.Contains(t, c.runFailingCommand("restore cluster.backup"), "SHA-256")
	assert.Equal(t, buildRows(0, 100, 1), c.runCommand("query events"))

	c.writeFile("objects/rows", buildRows(0, 100, 0))
	c.runCommand("change revert %d --wait", correction)
}

func TestUndoPublishesNoObjectThatWasOverwrittenWithTheSameSize(t *testing.T) {
	c := startImportCluster(t)
	c.importRows("first", 0)
	c.runCommand("backup cluster.backup")
	correction := c.importRows("second", 1)
	c.writeFile("objects/first", buildRows(0, 100, 2))
	assert.Contains(t, c.runFailingCommand("change revert %d --wait", correction), "SHA-256")
	assert.Contains(t, c.runFailingCommand("restore cluster.backup"), "SHA-256")
	assert.Equal(t, buildRows(0, 100, 1), c.runCommand("query events"))

	c.writeFile("objects/first", buildRows(0, 100, 0))
	c.runCommand("change revert %d --wait", correction)
	assert.Equal(t, buildRows(0, 100, 0), c.runCommand("query events"))
}
