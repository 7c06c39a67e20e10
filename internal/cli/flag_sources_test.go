package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// loadDevFlags returns the flags of dev after all sources have been applied.
func loadDevFlags(t *testing.T, fileText string, arguments ...string) (*pflag.FlagSet, error) {
	path := filepath.Join(t.TempDir(), "settings.yaml")
	require.NoError(t, os.WriteFile(path, []byte(fileText), 0o600))
	command, _, err := newRootCommand().Find([]string{"dev"})
	require.NoError(t, err)
	require.NoError(t, command.ParseFlags(append(arguments, "--settings-file", path)))
	return command.Flags(), applyFlagSources(command.Flags())
}

func TestFlagOverridesVariableOverridesFile(t *testing.T) {
	t.Setenv("CHUNKSCHED_WORKERS", "20")
	t.Setenv("CHUNKSCHED_GATEWAYS", "20")
	flags, err := loadDevFlags(t, "\ufeff---\r\nworkers: 30\r\ngateways: 30\r\nDownload_Budget: 3MB/s # slow\r\nset:\r\n  cycle: 1s\r\n", "--workers", "10")
	require.NoError(t, err)
	for name, expected := range map[string]string{"workers": "10", "gateways": "20", "download-budget": "3MB/s", "capacity": "10GB", "set": "[cycle=1s]"} {
		assert.Equal(t, expected, flags.Lookup(name).Value.String(), name)
	}
}

func TestBadSettingsNameTheirSource(t *testing.T) {
	for text, expected := range map[string]string{
		"dir: a\nworkerz: 3":                        `line 2: unknown key "workerz"`,
		"workers: 3\nWorkers: 4":                    `line 2: key "Workers" repeats line 1`,
		"\ncapacity: 1,5GB":                         `line 2: invalid argument "1,5GB"`,
		"workers: [1, 2]":                           "line 1: workers takes a single value",
		"workers:":                                  "line 1: workers has no value",
		"workers=3":                                 "line 1: expected lines of the form key: value",
		"workers: 3\n---\ngateways: 1":              "line 3: expected only one YAML document",
		strings.Repeat("#", maxSettingsFileBytes+1): "larger than the limit",
	} {
		_, err := loadDevFlags(t, text)
		assert.ErrorContains(t, err, expected)
	}
	t.Setenv("CHUNKSCHED_CAPACITY", "lots")
	_, err := loadDevFlags(t, "")
	assert.ErrorContains(t, err, `CHUNKSCHED_CAPACITY: invalid argument "lots"`)
}
