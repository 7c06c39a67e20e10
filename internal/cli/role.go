package cli

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// bindRole adds the logging flags to a role's command, and makes it call run.
func bindRole(command *cobra.Command, run func(ctx context.Context, logger *slog.Logger) error) *cobra.Command {
	var level slog.Level
	var logsJSON bool
	addParsedFlag(command.Flags(), &level, parseLogLevel, "log-level", "info", "lowest `LEVEL` to log: debug, info, warn or error")
	addParsedFlag(command.Flags(), &logsJSON, parseLogFormat, "log-format", "text", "`FORMAT` of the log on standard error: text or json")
	command.Args = requireArguments()
	command.RunE = func(command *cobra.Command, _ []string) error {
		options := &slog.HandlerOptions{Level: level}
		output := &logWriter{output: command.ErrOrStderr(), reportLoss: func(recordCount int) {
			slog.Warn("standard error was blocked, so log records were dropped", "record_count", recordCount)
		}}
		defer output.flushQueue()
		var handler slog.Handler = slog.NewTextHandler(output, options)
		if logsJSON {
			handler = slog.NewJSONHandler(output, options)
		}
		slog.SetDefault(slog.New(handler))
		ctx := command.Context()
		logStop := sync.OnceFunc(func() { slog.Info("stopping", "cause", context.Cause(ctx)) })
		defer context.AfterFunc(ctx, logStop)()
		err := run(ctx, slog.Default())
		if ctx.Err() != nil {
			logStop() // A fast shutdown can precede the goroutine of AfterFunc.
		}
		return err
	}
	return command
}

func parseLogLevel(text string) (level slog.Level, err error) {
	if level.UnmarshalText([]byte(text)) != nil {
		return 0, errors.New("expected debug, info, warn or error")
	}
	return level, nil
}

func parseLogFormat(text string) (isJSON bool, err error) {
	text = strings.ToLower(text)
	if text != "json" && text != "text" {
		return false, errors.New("expected text or json")
	}
	return text == "json", nil
}

func addListenFlags(flags *pflag.FlagSet, listen, metricsListen *string, defaultAddress string) {
	flags.StringVar(listen, "listen", defaultAddress, "`HOST:PORT` to listen on")
	flags.StringVar(metricsListen, "metrics-listen", "", "`HOST:PORT` for /healthz, /readyz and /metrics, over plain HTTP (default: none)")
}

func addProfilingFlag(flags *pflag.FlagSet, profiling *bool) {
	flags.BoolVar(profiling, "profiling", false, "add /debug/pprof/, which is unauthenticated, to --metrics-listen")
}

func addJoinFlags(flags *pflag.FlagSet, token *string, schedulers *[]string) {
	flags.StringVar(token, "join", "", "join `TOKEN`; needed until the data directory has credentials. CHUNKSCHED_JOIN hides it from ps")
	allowEmptyValue(flags, "join") // A node that needs the token refuses to start without it.
	flags.StringSliceVar(schedulers, "schedulers", nil, "scheduler addresses `A,B,C`, instead of the token's; proxies among them are never bypassed")
}
