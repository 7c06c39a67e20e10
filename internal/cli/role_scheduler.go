package cli

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/internal/base/runtimetuner"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/scheduler"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
)

func newSchedulerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "scheduler --credentials DIR --data-dir DIR --peers NAME=ADDRESS,... --origin URL",
		Short: "Run one of the three schedulers",
		Long: `Run one of the three schedulers. All three need the same archive, and the same origins in the same order.
An s3:// origin takes its credentials from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY,
or else from a web identity or container role, or else from AWS_SHARED_CREDENTIALS_FILE.
All but the first are refreshed without a restart. --s3-instance-role replaces all three.

An upload whose URL would lie inside the FORMER of a moved origin is refused.`,
		Example: `  chunksched scheduler --credentials cluster/scheduler-1 --data-dir /var/lib/chunksched \
    --advertise-address s1.example.org:7400 --origin s3://archive/chunks \
    --peers scheduler-2=s2.example.org:7400,scheduler-3=s3.example.org:7400`,
	}
	var config scheduler.Config
	var assignments []string
	flags := command.Flags()
	flags.StringVar(&config.CredentialsDirectory, "credentials", "", "this scheduler's `DIR` from init")
	flags.StringVar(&config.DataDirectory, "data-dir", "", "`DIR` for the log and the checkpoints")
	addListenFlags(flags, &config.ListenAddress, &config.MetricsAddress, ":7400")
	addProfilingFlag(flags, &config.Profiling)
	flags.StringVar(&config.AdvertiseAddress, "advertise-address", "", "`HOST:PORT` at which the other schedulers reach this one (default: --listen)")
	peers := flags.StringSlice("peers", nil, "the other schedulers, each as `NAME=HOST:PORT`; an entry for this one is ignored")
	flags.StringArrayVar(&config.Origins, "origin", nil, "s3://, https:// or http:// `URL` below which chunks lie, or FORMER=CURRENT for one that moved; repeatable")
	flags.StringVar(&config.Archive, "archive", "", "s3://, file origin or shared file:// `URL` below which the catalog is archived (default: the first writable origin)")
	addS3Flags(flags, &config.S3)
	flags.DurationVar(&config.S3.URLLifetime, "s3-url-lifetime", 0, "`DURATION` for which a presigned download URL is valid (default: 1h)")
	addParsedFlag(flags, &config.S3.PartSize, parsePositiveSize, "s3-part-size", "", "`SIZE` above which an upload is multipart (default: 64MiB)")
	addSettingsFlag(flags, &assignments, "setting `KEY=VALUE` of a new cluster; repeatable")
	flags.BoolVar(&config.ForcesUpgrade, "force-upgrade", false,
		"convert an earlier release's state even if under two thirds of its workers are upgraded")
	markRequired(command, "credentials", "data-dir", "peers", "origin")
	command.AddCommand(newVouchCommand())
	return bindRole(command, func(ctx context.Context, logger *slog.Logger) (err error) {
		if config.Peers, err = parseAssignments(*peers); err != nil {
			return fmt.Errorf("--peers: %w", err)
		}
		if config.InitialSettings, err = parseSettings(assignments); err == nil {
			err = settings.Default().CheckRetention(config.InitialSettings)
		}
		if err != nil {
			return fmt.Errorf("--set: %w", err)
		}
		config.Logger = logger
		go runtimetuner.AdaptHeapGoal(ctx)
		return scheduler.Run(ctx, config)
	})
}

func newVouchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "vouch --data-dir DIR",
		Short: "Let a rebooted scheduler continue while another one is lost",
		Long: `Tell the running scheduler on this machine that its disk has lost nothing, so that it
continues with one other scheduler. This applies to that one process.
Vouching for a copy, or for a disk that was replaced meanwhile, can lose acknowledged changes.`,
		Example: "  chunksched scheduler vouch --data-dir /var/lib/chunksched/scheduler/data",
		Args:    requireArguments(),
	}
	directory := command.Flags().String("data-dir", "", "data `DIR` of the waiting scheduler")
	markRequired(command, "data-dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := consensus.VouchForDisk(command.Context(), *directory); err != nil {
			return err
		}
		command.PrintErrln("The scheduler continues as soon as one other scheduler answers.")
		return nil
	}
	return command
}
