package bench

import (
	_ "embed"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

//go:embed demo.yaml
var demoScenario []byte

// LoadDemo returns the built-in scenario of the demo command.
func LoadDemo() (*scenario.Scenario, error) { return scenario.Parse(demoScenario) }
