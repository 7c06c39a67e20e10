// Command distributedload queries a running cluster from several hosts, because one
// `chunksched bench` cannot send and verify the load of a large fleet. That bench loads
// the scenario and publishes its changes. docs/bench.md has the procedure.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/lab/bench"
	"github.com/fathom-archive/chunksched/internal/lab/bench/loadreport"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

// gcPercent makes collections rare, because each one adds to the measured latency.
const gcPercent = 400

func main() {
	debug.SetGCPercent(gcPercent)
	root := &cobra.Command{Use: "distributedload", SilenceUsage: true}
	root.AddCommand(newSendCommand(), newMergeCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func newSendCommand() *cobra.Command {
	command := &cobra.Command{Use: "send SCENARIO REPORT", Short: "Send and verify one share of the load, and write its report", Args: cobra.ExactArgs(2)}
	var share bench.Share
	flags := command.Flags()
	configPath := flags.String("config", "", "the administrator's client `FILE`")
	gateways := flags.StringSlice("gateways", nil, "`URL,...` of the gateways that this share queries (default: those of --config)")
	flags.StringVar(&share.ObserverToken, "observer-token", "", "a join `TOKEN` of the gateway role, with another name in each share")
	flags.IntVar(&share.Number, "share", 1, "this share's `NUMBER`, from 1")
	flags.IntVar(&share.Count, "share-count", 1, "the `COUNT` of shares")
	flags.Int64Var(&share.StartUnix, "start", 0, "the start of every share in Unix `SECONDS`, a few seconds ahead")
	flags.IntSliceVar(&share.Rates, "rates", nil, "queries per second of all shares together, one `RATE,...` for each step")
	flags.IntVar(&share.StepSeconds, "step-seconds", 20, "the duration of each step in `SECONDS`")
	for _, name := range []string{"config", "observer-token", "start", "rates"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		spec, err := scenario.Load(arguments[0])
		if err != nil {
			return err
		}
		if share.Client, err = client.LoadConfig(*configPath); err != nil {
			return err
		}
		if len(*gateways) > 0 {
			share.Client.Gateways = *gateways
		}
		file, err := os.Create(arguments[1])
		if err != nil {
			return err
		}
		report, err := bench.RunShare(command.Context(), spec, share)
		if err != nil {
			return errors.Join(err, file.Close())
		}
		return errors.Join(json.NewEncoder(file).Encode(report), file.Close(), report.WriteText(command.OutOrStdout(), false), report.Err())
	}
	return command
}

func newMergeCommand() *cobra.Command {
	command := &cobra.Command{Use: "merge REPORT...", Short: "Print the sum of the reports of all shares", Args: cobra.MinimumNArgs(1)}
	isBySecond := command.Flags().Bool("by-second", false, "print a row for each second instead of each step")
	command.RunE = func(command *cobra.Command, paths []string) error {
		reports := make([]*loadreport.Report, len(paths))
		for index, path := range paths {
			text, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			reports[index] = new(loadreport.Report)
			if err := json.Unmarshal(text, reports[index]); err != nil {
				return fmt.Errorf("report %s: %w", path, err)
			}
		}
		merged, err := loadreport.Merge(reports)
		if err != nil {
			return err
		}
		return errors.Join(merged.WriteText(command.OutOrStdout(), *isBySecond), merged.Err())
	}
	return command
}
