package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestChangeOfFormatKeepsTheGuardsOfTablesAndRows(t *testing.T) {
	w := newWorkspace(t)
	w.startWithRows(1, 1, "cycle=100ms")
	w.runCommand("dataset create chain --replicas 1")
	putInput := func(arguments string) string { return "chunk put chain " + arguments + " --range 0:100 --force" }
	requireRefusal := func(arguments, message string) {
		for _, flag := range []string{"--dry-run", "--wait"} {
			assert.Contains(t, w.runFailingCommand("%s %s", putInput(arguments), flag), message, arguments)
		}
	}
	w.writeFile("whole.jsonl", buildPaddedRows(100, 20e3))
	w.writeFile("few.jsonl", buildPaddedRows(10, 20e3))
	w.writeFile("few/logs.jsonl", buildPaddedRows(10, 20e3))
	w.writeFile("renamed/events.jsonl", buildPaddedRows(10, 20e3))
	w.writeFile("split/logs.jsonl", buildPaddedRows(40, 10e3))
	w.writeFile("split/blocks.jsonl", buildPaddedRows(40, 10e3))

	w.runCommand("%s --wait", putInput("whole.jsonl"))
	requireRefusal("few --format zip", "only 10 rows would replace all 100 rows")
	toTables := runJSONCommand[struct{ ID uint64 }](w, "%s --wait", putInput("split --format zip"))
	for _, name := range []string{"jsonl", "opaque"} {
		requireRefusal("whole.jsonl --format "+name, "--allow-schema-change")
	}
	requireRefusal("few.jsonl --format jsonl --allow-schema-change", "only 10 rows would replace all 80 rows")
	requireRefusal("renamed --format zip --allow-schema-change", "only 10 rows would replace all 80 rows")

	// Neither a revert nor a restore needs a flag.
	w.runCommand("change revert %d --wait", toTables.ID)
	w.runCommand("backup rows.backup")
	w.runCommand("%s --wait", putInput("split --format zip"))
	w.runCommand("restore rows.backup")
	assert.Equal(t, buildPaddedRows(100, 20e3), w.runCommand("query chain"))
	w.runCommand("%s --wait", putInput("split --format zip"))
	w.runCommand("%s --wait", putInput("whole.jsonl --format jsonl --allow-schema-change"))
}

func TestAllowEmptyDoesNotWaiveTheRowsOfALargeCorrection(t *testing.T) {
	c := startImportCluster(t)
	c.writeManifest("whole.jsonl", 0, 10_000, buildPaddedRows(10_000, 12e6))
	c.runCommand(forcedImport)
	c.writeManifest("few.jsonl", 0, 10_000, buildPaddedRows(20, 12e6))
	assert.Contains(t, c.runFailingCommand("%s --allow-empty", forcedImport), "only 20 rows would replace all 10000 rows")
}
