package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRowsOfALostOrOverwrittenObjectAreCountedInACopy(t *testing.T) {
	c := startImportCluster(t)
	c.writeManifest("lost.jsonl", 0, 1000, buildPaddedRows(1000, 3e6))
	c.runCommand(forcedImport)
	require.NoError(t, os.Remove(c.getPath("objects", "lost.jsonl")))
	c.writeManifest("few.jsonl", 0, 1000, buildPaddedRows(499, 3e6))
	c.requireRefusal("only 499 rows would replace all 1000 rows")

	c.writeManifest("overwritten.jsonl", 0, 1000, buildPaddedRows(900, 3e6))
	c.runCommand("%s --allow-shrink", forcedImport)
	c.writeManifest("overwritten.jsonl", 0, 1000, buildPaddedRows(449, 3e6))
	c.requireRefusal("only 449 rows would replace all 900 rows")
	c.writeManifest("overwritten.jsonl", 0, 1000, buildPaddedRows(450, 3e6))
	c.runCommand(forcedImport)
}

func TestRowsOfALostObjectAreCountedInItsParts(t *testing.T) {
	c := startSplitCluster(t, "jsonl")
	c.putRevision(0)
	require.NotEmpty(t, c.listParts())
	removedCount := 0
	require.NoError(t, filepath.Walk(c.dev.getNode("origin").DataDirectory, func(path string, info os.FileInfo, err error) error {
		if err != nil || info.Size() != int64(len(c.revisions[0])) {
			return nil //nolint:nilerr // The archive replaces its files meanwhile.
		}
		removedCount++
		return os.Remove(path)
	}))
	require.Equal(t, 1, removedCount)
	c.writeFile("few.jsonl", buildPaddedRows(10, 1e6))
	assert.Contains(t, c.runFailingCommand("chunk put events few.jsonl --range 0:1000 --force --dry-run"), "only 10 rows would replace all 1000 rows")
}

func TestCorrectionNamesItsFlagIfNoNodeHasTheReplacedRows(t *testing.T) {
	c := startImportCluster(t)
	c.writeManifest("former.jsonl", 0, 100, buildPaddedRows(100, 20e3))
	c.runCommand(forcedImport)
	c.writeManifest("few.jsonl", 0, 100, buildPaddedRows(10, 20e3))
	c.hideFormerChunks(func() { c.requireRefusal("repair that chunk's object, or set AllowShrink (--allow-shrink)") })
	c.runCommand("%s --allow-shrink", forcedImport)
}

func TestDryRunWaitsForACountThatOutlastsItsCall(t *testing.T) {
	c, fault := startFaultyImportCluster(t, "/few")
	c.writeManifest("first.jsonl", 0, 100, buildPaddedRows(100, 20e3))
	c.runCommand(forcedImport)
	few := buildPaddedRows(10, 20e3)
	c.writeManifest("few.jsonl", 0, 100, few)
	fault.Store(new(originFault(func(_ http.Handler, writer http.ResponseWriter, request *http.Request) {
		http.ServeContent(tricklingWriter{writer}, request, "", time.Time{}, strings.NewReader(few))
	})))
	assert.Contains(t, c.runFailingCommand("chunk import events manifest.jsonl --force --dry-run"), "only 10 rows would replace all 100 rows")
}

// tricklingWriter sends 1 kB/s.
type tricklingWriter struct{ http.ResponseWriter }

func (w tricklingWriter) Write(data []byte) (total int, _ error) {
	for total < len(data) {
		count, err := w.ResponseWriter.Write(data[total:min(total+100, len(data))])
		if total += count; err != nil {
			return total, err
		}
		_ = http.NewResponseController(w.ResponseWriter).Flush()
		time.Sleep(100 * time.Millisecond)
	}
	return total, nil
}
