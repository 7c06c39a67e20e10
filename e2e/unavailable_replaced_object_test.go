package e2e

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShrinkGuardCountsTheRowsOfAnUnavailableReplacedObject(t *testing.T) {
	const refusal = "only 10 rows would replace all 100 rows"
	c, fault := startFaultyImportCluster(t, "/first")
	c.writeManifest("first.jsonl", 0, 100, buildPaddedRows(100, 20e3))
	c.runCommand(forcedImport)
	c.writeManifest("few.jsonl", 0, 100, buildPaddedRows(10, 20e3))
	require.Contains(t, c.runFailingCommand("%s --timeout 40s", forcedImport), refusal)

	// The worker still has the replaced rows.
	fault.Store(new(originFault(func(_ http.Handler, writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusServiceUnavailable)
	})))
	c.writeManifest("other.jsonl", 0, 100, buildPaddedRows(10, 21e3))
	_, stderr, err := c.tryCommand("%s --timeout 40s", forcedImport)
	require.Error(t, err, "a correction with a tenth of the rows is visible")
	require.Contains(t, stderr, refusal)
}
