package cli

import (
	"bytes"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// executeCommand runs a command line in this process, and returns its standard output.
func executeCommand(t *testing.T, arguments ...string) (string, error) {
	var output bytes.Buffer
	root := newRootCommand()
	root.SetOut(&output)
	root.SetArgs(arguments)
	err := root.ExecuteContext(t.Context())
	return output.String(), err
}

// isolateEnvironment hides the user's dev clusters and configuration from a test.
func isolateEnvironment(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CACHE_HOME", "")
	t.Setenv("CHUNKSCHED_CONFIG", "")
}

func listCommands(command *cobra.Command) []*cobra.Command {
	commands := []*cobra.Command{command}
	for _, child := range command.Commands() {
		commands = append(commands, listCommands(child)...)
	}
	return commands
}

func TestEveryCommandHasAnExampleThatParses(t *testing.T) {
	for _, command := range listCommands(newRootCommand()) {
		assert.NotEmpty(t, command.Short, command.CommandPath())
		assert.Contains(t, command.Example, command.CommandPath())
		for line := range strings.Lines(strings.ReplaceAll(command.Example, "\\\n", "")) {
			if index := strings.IndexAny(line, "&|>#"); index >= 0 {
				line = line[:index]
			}
			words := strings.Fields(line)
			if len(words) == 0 || words[0] != "chunksched" {
				continue
			}
			target, arguments, err := newRootCommand().Find(words[1:])
			require.NoError(t, err, line)
			require.NoError(t, target.ParseFlags(arguments), line)
			assert.NoError(t, target.ValidateArgs(target.Flags().Args()), line)
			assert.NoError(t, target.ValidateRequiredFlags(), line)
		}
	}
}

func TestUsageErrorsNameTheValue(t *testing.T) {
	isolateEnvironment(t)
	for line, expected := range map[string]string{
		"chunk":                                       "missing subcommand",
		"chunk pot":                                   `"pot"`,
		"chunk put blocks":                            "missing argument FILE",
		"chunk put blocks file":                       `"range" not set`,
		"chunk put blocks file --range 9:3":           `invalid range "9:3"`,
		"chunk put blocks file --range 1-3":           `invalid range "1-3"`,
		"chunk import blocks file --priority high":    `"high"`,
		"chunk delete blocks --range 0:1 --range 2:3": "only one range",
		"chunk delete blocks --range 0:1 --expect=":   "--expect is empty",
		"change revert 1 --idempotency-key=":          "--idempotency-key is empty",
		"status --config=":                            "--config is empty",
		"status extra":                                `unexpected argument "extra"`,
		"status":                                      "pass --config FILE",
		"status --config missing.yaml":                "missing.yaml: no such file",
		"query blocks --from 5 --to 5":                "--from 5 must be below --to 5",
		"query blocks --from 0x1 --to 5":              `invalid key "0x1"`,
		"query blocks --from 1 --to 5 --gateway a:1":  `invalid gateway "a:1"`,
		"dev --dir unused --capacity lots":            `invalid size "lots"`,
		"dev --dir unused --download-budget 5MB":      `invalid rate "5MB"`,
		"dev --dir unused --set cycel=1s":             `unknown setting "cycel"`,
		"dev --dir unused --set cycle":                `invalid assignment "cycle"`,
		"init --dir unused --schedulers a:1,b:1":      "expected exactly 3",
		"token create --role scheduler":               `invalid role "scheduler"`,
		"token create --role publisher":               "has 0 datasets",
	} {
		_, err := executeCommand(t, strings.Fields(line)...)
		assert.ErrorContains(t, err, expected, line)
	}
	assert.NoDirExists(t, "unused")
}

func TestOnlyOneRunningDevClusterIsTheDefault(t *testing.T) {
	isolateEnvironment(t)
	unregisterFirst, err := registerDevCluster("first.yaml")
	require.NoError(t, err)
	unregisterSecond, err := registerDevCluster("second.yaml")
	require.NoError(t, err)
	defer unregisterSecond()
	_, err = findDevCluster()
	assert.ErrorContains(t, err, "2 dev clusters are running")

	unregisterFirst()
	path, err := findDevCluster()
	require.NoError(t, err)
	assert.Equal(t, "second.yaml", path)
}
