package router

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
)

func TestFailedWriteOfTheClusterIDIsRepeated(t *testing.T) {
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 10)
	view := gatewaycore.View{Snapshot: cluster.Snapshot(), ClusterID: "cluster"}
	synctest.Test(t, func(t *testing.T) {
		directory := filepath.Join(t.TempDir(), "missing")
		router, err := New(Config{DataDirectory: directory})
		require.NoError(t, err)
		router.runCtx = t.Context()
		router.mutex.Lock()
		(*subscription)(router).storeClusterID(view)
		router.mutex.Unlock()
		time.Sleep(time.Minute)
		require.NoError(t, os.Mkdir(directory, 0o700))
		time.Sleep(time.Minute)
		stored, err := loadClusterID(directory)
		require.NoError(t, err)
		assert.Equal(t, "cluster", stored)
	})
}
