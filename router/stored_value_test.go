package router

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFailedWriteOfTheClusterIDIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := filepath.Join(t.TempDir(), "missing")
		stored, err := openStoredValue(directory, clusterIDFile)
		require.NoError(t, err)
		go stored.writeValues(t.Context(), slog.New(slog.DiscardHandler))
		stored.setValue("cluster")
		time.Sleep(time.Minute)
		require.NoError(t, os.Mkdir(directory, 0o700))
		for _, value := range []string{"cluster", "another", "short"} {
			stored.setValue(value)
			time.Sleep(time.Minute)
			reopened, err := openStoredValue(directory, clusterIDFile)
			require.NoError(t, err)
			assert.Equal(t, value, reopened.getValue())
		}
	})
}
