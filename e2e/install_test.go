package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

// It tests the last commit, and so finds a file that was never added to Git.
func TestBinaryInstalledFromACloneRunsDemo(t *testing.T) {
	if !testenv.IsEveryTestRequired() {
		t.Skip("it needs git and builds the last commit; set CHUNKSCHED_REQUIRE_PROGRAMS=1")
	}
	repository, err := filepath.Abs("..")
	require.NoError(t, err)
	if _, err := os.Stat(filepath.Join(repository, ".git")); os.IsNotExist(err) {
		t.Skip("this tree has no Git history to clone")
	}
	w := newWorkspace(t)
	output, err := exec.Command("git", "clone", "--quiet", "file://"+repository, w.getPath("clone")).CombinedOutput()
	require.NoError(t, err, "%s", output)
	install := exec.Command("go", "install", "./cmd/chunksched")
	install.Dir, install.Env = w.getPath("clone"), append(os.Environ(), "GOBIN="+w.getPath("bin"))
	output, err = install.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NoError(t, os.RemoveAll(w.getPath("clone")))

	var stderr strings.Builder
	demo := w.newCommand(t.Context(), w.getPath("bin", "chunksched"), "demo")
	demo.Stderr = &stderr
	output, err = demo.Output()
	require.NoError(t, err, "%s%s", output, stderr.String())
	assert.Regexp(t, "(?s)drops its rows.*exactly the rows of its snapshot", stderr.String())
	assert.Contains(t, stderr.String(), "has merged")
	assert.Contains(t, string(output), "were complete and from one snapshot")
}
