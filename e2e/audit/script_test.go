//go:build linux

package audit

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Stubs replace the build and the scenarios, so only the script's verdict is tested.
func TestOpenLoopScriptPassesNoViolatedSpeedRule(t *testing.T) {
	const violation = `case "$*" in *OpenLoop/overload*) echo "speed rule: 1 violations of goodput";; esac`
	for name, test := range map[string]struct {
		scenario       string
		expectedStatus int
	}{
		"no violation":                 {"", 0},
		"violation on saturated cores": {violation, 77},
		"failed scenario":              {violation + "; exit 1", 1},
	} {
		directory := t.TempDir()
		for program, text := range map[string]string{"go": "", "taskset": `echo "--- PASS: TestOpenLoop/stub"; ` + test.scenario} {
			require.NoError(t, os.WriteFile(filepath.Join(directory, program), []byte("#!/bin/sh\n"+text+"\n"), 0o700))
		}
		command := exec.CommandContext(t.Context(), "bash", "../../.ci/open-loop")
		command.Env = append(os.Environ(), "PATH="+directory+":"+os.Getenv("PATH"))
		output, _ := command.CombinedOutput()
		assert.Equal(t, test.expectedStatus, command.ProcessState.ExitCode(), "%s: %s", name, output)
		_, verdict, isInconclusive := strings.Cut(string(output), "\nopen-loop: INCONCLUSIVE")
		if assert.Equal(t, test.expectedStatus == 77, isInconclusive, name) && isInconclusive {
			assert.Regexp(t, "saturated:\n  open-loop: overload .*: 1 violations of goodput\n$", verdict)
		}
	}
}
