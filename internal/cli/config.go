package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
)

func newConfigCommand() *cobra.Command {
	return newParentCommand("config", "Read and change the cluster settings", newConfigGetCommand(), newConfigSetCommand())
}

func newConfigGetCommand() *cobra.Command {
	return bindClientCommand(&cobra.Command{
		Use:       "get [KEY]",
		Short:     "Print every setting, or the value of one",
		Example:   "  chunksched config get grace_window",
		Args:      cobra.MaximumNArgs(1),
		ValidArgs: settings.Keys(),
	}, func(call invocation) error {
		values, err := call.client.GetSettings(call.Context())
		if err != nil {
			return err
		}
		if len(call.arguments) == 0 {
			return printSettings(call, values)
		}
		key := normalizeSettingKey(call.arguments[0])
		value, isKnown := values[key]
		if !isKnown {
			return fmt.Errorf("unknown setting %q: expected one of %s", call.arguments[0], strings.Join(slices.Sorted(maps.Keys(values)), ", "))
		}
		return call.print(map[string]string{key: value}, func(output table) { output.addRow(value) })
	})
}

func newConfigSetCommand() *cobra.Command {
	return bindClientCommand(&cobra.Command{
		Use:     "set KEY=VALUE...",
		Short:   "Change settings, all or none",
		Long:    "Change settings, all or none. The keys are:\n  " + strings.Join(settings.Keys(), "\n  "),
		Example: "  chunksched config set repair_delay=5m origin_budget=20TB/h",
		Args:    cobra.MinimumNArgs(1),
	}, func(call invocation) error {
		assignments := call.arguments
		if len(assignments) == 2 && !strings.Contains(assignments[0]+assignments[1], "=") { // KEY VALUE
			assignments = []string{assignments[0] + "=" + assignments[1]}
		}
		changed, err := parseSettings(assignments)
		if err != nil {
			return err
		}
		values, err := call.client.UpdateSettings(call.Context(), changed)
		if err != nil {
			return err
		}
		return printSettings(call, values)
	})
}

func printSettings(call invocation, values map[string]string) error {
	return call.print(values, func(output table) {
		for _, key := range slices.Sorted(maps.Keys(values)) {
			output.addRow(key, values[key])
		}
	})
}
