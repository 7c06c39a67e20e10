package main

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	_ "github.com/fathom-archive/chunksched/internal/cli" // It makes the test cache depend on the nodes' code.
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

func TestExperimentsRunAtASmallSize(t *testing.T) {
	testenv.RequireTunnels(t)
	program, binary := testenv.BuildProgram(t, "internal/lab/testbed"), testenv.BuildProgram(t, "cmd/chunksched")
	runExperiment := func(t *testing.T, arguments string) string {
		t.Parallel()
		directory := t.TempDir()
		command := exec.CommandContext(
			t.Context(),
			program,
			append(strings.Fields(arguments), "--workers=3", "--binary", binary)...)
		command.Env = append(os.Environ(), "TMPDIR="+directory)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		entries, err := os.ReadDir(directory)
		assert.NoError(t, err)
		assert.Empty(t, entries)
		return string(output)
	}
	t.Run("append", func(t *testing.T) {
		match := regexp.MustCompile(`until served: p50 (\S+) (m?s),.*\(2 samples\)`).
			FindStringSubmatch(runExperiment(t, "append --count 2"))
		require.NotNil(t, match)
		median, err := time.ParseDuration(match[1] + match[2])
		require.NoError(t, err)
		assert.Greater(t, median, 270*time.Millisecond, "a commit and a round trip to the holder in Asia")
	})
	t.Run("rewrite", func(t *testing.T) {
		assert.Regexp(
			t,
			`^first: chunk put .*\nrewrite: .*\nedit: .* more until served; phases: .*decided`,
			runExperiment(t, "rewrite --rows 2000"),
		)
	})
	for _, flags := range []string{"--one-site", "--one-site --submit"} {
		t.Run("throughput "+flags, func(t *testing.T) {
			output := runExperiment(t, "throughput --rates 20 --duration 1s --datasets 2 "+flags)
			assert.Regexp(t, `acknowledged: .*\(20 samples\)\n  until served: .*\(10 samples\)`, output)
		})
	}
}
