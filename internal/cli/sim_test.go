package cli

import (
	"encoding/json"
	"io"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/report"
)

const smallScenarioPath = "../../scenarios/small.yaml"

func TestSimWritesJSONAndHTML(t *testing.T) {
	htmlPath := filepath.Join(t.TempDir(), "run.html")
	output, err := executeCommand(t, "sim", smallScenarioPath, "--seed", "0", "--json", "--html", htmlPath)
	require.NoError(t, err)
	var result report.Report
	require.NoError(t, json.Unmarshal([]byte(output), &result))
	assert.Zero(t, result.Seed)
	assert.Positive(t, result.CorrectionSeconds.Count)
	assert.FileExists(t, htmlPath)
}

func TestSimRefusesBadFlagsBeforeItRuns(t *testing.T) {
	_, err := executeCommand(t, "sim", smallScenarioPath, "--planner", "fastest")
	require.ErrorContains(t, err, `unknown planner "fastest"`)
	output, err := executeCommand(t, "sim", smallScenarioPath, "--html", filepath.Join(t.TempDir(), "missing", "run.html"))
	require.ErrorContains(t, err, "--html")
	assert.Empty(t, output)
}

func TestViolationFailsTheCommand(t *testing.T) {
	command := &cobra.Command{}
	command.SetOut(io.Discard)
	err := addScenarioFlags(command).writeReport(&report.Report{Violations: map[string]*int{"P1": new(2)}})
	require.ErrorContains(t, err, "2 violations")
}
