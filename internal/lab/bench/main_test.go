package bench_test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	_ "github.com/fathom-archive/chunksched/internal/cli" // It makes the test cache depend on the nodes' code.
	"github.com/fathom-archive/chunksched/internal/lab/bench"
)

// newOptions builds the real binary. It has no race detector, which twenty
// processes could not afford on two cores.
func newOptions(t *testing.T) bench.Options {
	if testing.Short() {
		t.Skip("it runs a cluster of real processes")
	}
	binary := filepath.Join(t.TempDir(), "chunksched")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-o", binary, "../../../cmd/chunksched").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return bench.Options{Binary: binary, Directory: t.TempDir(), Progress: t.Output(), SharesMachine: true}
}
