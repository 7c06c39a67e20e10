package worker

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCommandsWorkWithoutAUnixSocket(t *testing.T) {
	w := newFixture(t).createWorker("w1")
	obstacle := filepath.Join(w.config.DataDirectory, controlDirectory, socketName)
	require.NoError(t, os.MkdirAll(filepath.Join(obstacle, "obstacle"), 0o700))
	w.startProcess()
	status, err := w.control.SetLeaving(t.Context(), true)
	require.NoError(t, err)
	assert.True(t, status.Leaving)

	address, _, err := readLoopbackAddress(w.config.DataDirectory)
	require.NoError(t, err)
	request, err := http.NewRequest(http.MethodGet, "http://"+address+statusPath, nil)
	require.NoError(t, err)
	code, _ := sendRequest(http.DefaultClient, request)
	assert.Equal(t, http.StatusForbidden, code)

	w.stop()
	_, err = w.control.GetStatus(t.Context(), false)
	require.Error(t, err)
	require.NoError(t, os.RemoveAll(obstacle))
	w.startProcess()
	assert.NoFileExists(t, filepath.Join(w.config.DataDirectory, addressFileName))
}
