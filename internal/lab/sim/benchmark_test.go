package sim

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

// BenchmarkScenario is for profiles: -bench Scenario/fathom -benchtime 1x -cpuprofile FILE.
func BenchmarkScenario(b *testing.B) {
	for _, name := range []string{"chaos", "fleet-1000", "fathom", "tenfold", "target"} {
		b.Run(name, func(b *testing.B) {
			spec, err := scenario.Load("../../../scenarios/" + name + ".yaml")
			require.NoError(b, err)
			for b.Loop() {
				result, err := Run(b.Context(), spec, Options{})
				require.NoError(b, err)
				require.NoError(b, result.WriteText(os.Stdout))
			}
		})
	}
}
