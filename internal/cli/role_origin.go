package cli

import (
	"context"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/internal/origin"
)

func newOriginCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "origin --join TOKEN --data-dir DIR",
		Short:   "Run a file origin, for a cluster without S3",
		Long:    "Run a file origin, for a cluster without S3. It accepts uploads, and serves every file below DIR/objects at its relative path.",
		Example: `  chunksched origin --join "$TOKEN" --data-dir /srv/chunksched`,
	}
	var config origin.Config
	flags := command.Flags()
	flags.StringVar(&config.DataDirectory, "data-dir", "", "`DIR` for objects and credentials")
	addJoinFlags(flags, &config.JoinToken, &config.Schedulers)
	addListenFlags(flags, &config.ListenAddress, &config.MetricsAddress, ":7402")
	addProfilingFlag(flags, &config.Profiling)
	flags.BoolVar(&config.PlainHTTP, "plain-http", false, "serve without TLS or joining, so that anyone who reaches the port can read, add and delete objects")
	markRequired(command, "data-dir")
	command.AddCommand(newOriginGCCommand())
	return bindRole(command, func(ctx context.Context, logger *slog.Logger) error {
		config.Logger = logger
		return origin.Run(ctx, config)
	})
}
