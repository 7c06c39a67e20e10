package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestChunkWithoutARootIsReadableAfterAnUpgradeWithoutItsObject(t *testing.T) {
	w := newWorkspace(t)
	release := w.withRelease("b376605")
	dev := release.startDev("--workers", "3", "--gateways", "1")
	release.runCommand("dataset create events")
	release.putRows(1000, 0)
	dev.stop(t, syscall.SIGTERM)
	objects := filepath.Join(dev.listNodes("origin")[0].DataDirectory, "objects", "events")
	require.DirExists(t, objects)
	require.NoError(t, os.RemoveAll(objects))

	w.startDev()
	waitUntil(t, "every read is proven", w.areAllReadsProven)
	assert.Equal(t, buildRows(0, 1000, 0), w.runCommand("query events --from 0 --to 1000"))
}
