package e2e

import (
	"bytes"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
)

func TestLargeDamagedTableOfTheReleaseIsRefused(t *testing.T) {
	w := newWorkspace(t)
	release := w.withRelease("14252be6")
	dev := release.startDev("--workers", "1", "--gateways", "1")
	var file bytes.Buffer
	rows := strings.Repeat(`{"key":0,"amount":100}`+"\n", 100_000)
	require.NoError(t, format.PackTables(&file, formattest.BuildDirectory(map[string]string{"logs.jsonl": rows, "traces.jsonl": rows})))
	w.writeFile("damaged.zip", strings.Replace(file.String(), ":100}", ":900}", 1))
	release.runCommand("dataset create events --replicas 1")
	release.runCommand("chunk put events damaged.zip --range 0:1 --wait")
	require.Contains(t, release.runCommand("query events --table logs"), ":900}")

	dev.stop(t, syscall.SIGTERM)
	w.startDev()
	assert.True(t, rows == w.runCommand("query events --table traces"), "the valid table differs")
	assert.Contains(t, w.runFailingCommand("query events --table logs"), `file "logs.jsonl" differs from its checksum`)
}
