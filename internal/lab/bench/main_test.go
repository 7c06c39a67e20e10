package bench_test

import (
	"testing"

	_ "github.com/fathom-archive/chunksched/internal/cli" // It makes the test cache depend on the nodes' code.
	"github.com/fathom-archive/chunksched/internal/lab/bench"
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

// newOptions builds the real binary. It has no race detector, which twenty
// processes could not afford on two cores.
func newOptions(t *testing.T) bench.Options {
	if testing.Short() {
		t.Skip("it runs a cluster of real processes")
	}
	binary := testenv.BuildProgram(t, "cmd/chunksched")
	return bench.Options{Binary: binary, Directory: t.TempDir(), Progress: t.Output(), SharesMachine: true}
}
