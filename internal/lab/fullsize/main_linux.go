// Command fullsize runs a scenario on separate hosts, with the default settings of every node. One host plays the
// origin and the publisher, and each gateway's host sends its share of the load. docs/bench.md has the procedure.
package main

import (
	"context"
	"log"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"
)

// gcPercent makes collections rare, because each one adds to the measured latency.
const gcPercent = 400

func main() {
	log.SetFlags(0)
	debug.SetGCPercent(gcPercent)
	var binary, dataDirectory string
	initCommand := &cobra.Command{
		Use:   "init SCENARIO HOSTS KIT_DIR",
		Short: "Write the programs and credentials of a run, to be copied to every host",
		Args:  cobra.ExactArgs(3),
		Long: `HOSTS has lines of ROLE SITE ADDRESS. ROLE is bench (one), scheduler (three), worker, gateway or mirror.
A machine can have several roles. SITE is ignored for a scenario without sites. Mirrors add to the origin's bandwidth.
Use a private network: KIT_DIR holds every key, and the origin and the archive accept uploads from anyone.`,
		RunE: func(_ *cobra.Command, arguments []string) error {
			hosts, err := os.ReadFile(arguments[1])
			if err != nil {
				return err
			}
			return createKit(arguments[2], arguments[0], hosts, binary)
		},
	}
	runCommand := &cobra.Command{
		Use:   "run KIT_DIR ADDRESS RESULT_DIR",
		Short: "Run one host's part, and write its results to RESULT_DIR/ADDRESS",
		Args:  cobra.ExactArgs(3),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runHost(command.Context(), arguments[0], arguments[1], arguments[2], dataDirectory)
		},
	}
	localCommand := &cobra.Command{
		Use:   "local SCENARIO RESULT_DIR",
		Short: "Do all steps on this machine, with a network namespace for each host",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runLocally(command.Context(), arguments[0], arguments[1], binary)
		},
	}
	summarizeCommand := &cobra.Command{
		Use:   "summarize RESULT_DIR [FROM-TO...]",
		Short: "Print the collected results, for periods such as 30s-4m",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return summarizeResults(command.OutOrStdout(), arguments[0], arguments[1:])
		},
	}
	for _, command := range []*cobra.Command{initCommand, localCommand} {
		command.Flags().StringVar(&binary, "binary", "chunksched", "the `PROGRAM` of the nodes")
	}
	runCommand.Flags().StringVar(&dataDirectory, "temp-dir", "", "keep the nodes' data below `DIR` (default: TMPDIR)")
	root := &cobra.Command{Use: "fullsize", SilenceUsage: true}
	root.AddCommand(initCommand, runCommand, localCommand, summarizeCommand)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}
