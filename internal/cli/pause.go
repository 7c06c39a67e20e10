package cli

import (
	"strconv"
	"strings"

	"github.com/spf13/cobra"
)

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
