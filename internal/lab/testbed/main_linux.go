// Command testbed times changes on real processes at three sites, 90, 180 and 220 ms apart, on one Linux
// machine. An S3 mock at the first site is the origin and the archive. docs/bench.md has examples.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/internal/lab/sitenetwork"
)

func main() {
	root := &cobra.Command{Use: "testbed", SilenceUsage: true}
	root.AddCommand(newAppendCommand(), newRewriteCommand(), newThroughputCommand(), newFollowersCommand(), newHeadCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

// bindExperiment makes command run experiment on a new test bed. defaults has those of the common flags.
func bindExperiment(
	command *cobra.Command,
	defaults options,
	experiment func(context.Context, *testbed) error,
) *cobra.Command {
	flags, o := command.Flags(), defaults
	flags.StringVar(&o.binary, "binary", "chunksched", "the `PROGRAM` of the nodes and of chunk put")
	flags.IntVar(&o.workerCount, "workers", o.workerCount, "the `COUNT` of workers")
	flags.StringToStringVar(&o.settings, "set", o.settings, "the cluster's settings, as `KEY=VALUE,...`")
	flags.StringVar(&o.checksums, "origin-checksums", "crc", "what a multipart upload attests: crc, sha256 or none")
	flags.StringVar(
		&o.leader,
		"leader",
		"scheduler-1",
		"transfer the leadership to `NAME`; empty leaves the choice to the cluster",
	)
	flags.StringVar(&o.electedLeader, "elect", "",
		"in place of --leader, pause schedulers until `NAME` wins an election, and start 60 s later")
	flags.BoolVar(&o.hasOneSite, "one-site", false, "put every host at the first site")
	flags.StringVar(&o.logDirectory, "logs", "", "write the nodes' logs to `DIR`")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := sitenetwork.Isolate(command.Context()); err != nil {
			return err
		}
		return runExperiment(command.Context(), o, experiment)
	}
	return command
}
