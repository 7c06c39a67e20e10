package cli

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/internal/lab/report"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

// scenarioFlags are the flags of the commands that run a scenario.
type scenarioFlags struct {
	command  *cobra.Command
	seed     *uint64
	asJSON   *bool
	htmlPath *string
}

func addScenarioFlags(command *cobra.Command) scenarioFlags {
	return scenarioFlags{
		command:  command,
		seed:     command.Flags().Uint64("seed", 0, "use seed `N` in place of the scenario's"),
		asJSON:   addJSONFlag(command),
		htmlPath: command.Flags().String("html", "", "also write the report, with plots, to `FILE`"),
	}
}

// loadScenario also refuses a missing directory of --html, before a long run.
func (f scenarioFlags) loadScenario(path string) (*scenario.Scenario, error) {
	if _, err := os.Stat(filepath.Dir(*f.htmlPath)); err != nil {
		return nil, fmt.Errorf("--html %s: %w", *f.htmlPath, err)
	}
	spec, err := scenario.Load(path)
	if err == nil && f.command.Flags().Changed("seed") {
		spec.Seed = *f.seed
	}
	return spec, err
}

// writeReport prints the report, and returns an error if it has a violation.
func (f scenarioFlags) writeReport(result *report.Report) error {
	err := writeTextOrJSON(f.command.OutOrStdout(), *f.asJSON, result)
	if *f.htmlPath != "" {
		var page bytes.Buffer
		err = errors.Join(err, result.WriteHTML(&page), os.WriteFile(*f.htmlPath, page.Bytes(), 0o644))
	}
	if count := result.CountViolations(); count > 0 {
		err = errors.Join(err, fmt.Errorf("the run had %d violations of the promises", count))
	}
	return err
}
