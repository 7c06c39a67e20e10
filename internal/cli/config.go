package cli

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/internal/settings"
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

// pauseSwitches are the settings pause_NAME, with what each of them stops.
var pauseSwitches = []struct{ name, activity string }{
	{"rebalance", "moves that only balance the fleet"},
	{"deletions", "the deletion of retired replicas"},
	{"downloads", "downloads; workers still adopt files that they hold"},
}

func newPauseCommand() *cobra.Command  { return newSwitchCommand("Pause", true) }
func newResumeCommand() *cobra.Command { return newSwitchCommand("Resume", false) }

func newSwitchCommand(verb string, isPaused bool) *cobra.Command {
	name := strings.ToLower(verb)
	var subcommands []*cobra.Command
	for _, pauseSwitch := range pauseSwitches {
		subcommands = append(subcommands, bindClientCommand(&cobra.Command{
			Use:     pauseSwitch.name,
			Short:   verb + " " + pauseSwitch.activity,
			Example: "  chunksched " + name + " " + pauseSwitch.name,
			Args:    requireArguments(),
		}, func(call invocation) error {
			key := "pause_" + pauseSwitch.name
			values, err := call.client.UpdateSettings(call.Context(), map[string]string{key: strconv.FormatBool(isPaused)})
			if err != nil {
				return err
			}
			if !isPaused && values[migratingSetting] == "true" {
				call.PrintErrln("a migration still pauses deletions, rebalancing and the downloads of imports, until `chunksched migration finish`")
			}
			return call.print(map[string]bool{key: isPaused}, func(output table) { output.addLine("%sd %s", name, pauseSwitch.name) })
		}))
	}
	return newParentCommand(name, verb+" rebalancing, deletions or downloads", subcommands...)
}
