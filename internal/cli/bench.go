package cli

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"os"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/lab/bench"
)

const (
	// compressedSuffix marks a history file in gzip format.
	compressedSuffix = ".gz"
	// benchGCPercent makes collections rare, because each one adds to the measured latency.
	benchGCPercent = 400
)

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench SCENARIO",
		Short: "Run a scenario on real processes and check the promises",
		Long: `Starts a local cluster, loads generated data, and then sends the scenario's
queries, changes and faults while it verifies every answer. It removes the
cluster afterwards, except that SIGKILL leaves the directory chunksched-bench-*.
The exit status is not zero after a violated promise, a wrong answer or an unsent query.

With --origin-listen it uses the running cluster of --config instead, and injects
no faults. That cluster's origin must be the one that bench serves. --config must be
an administrator's and list the gateways. Each --observer-token needs an unused
name; three of them follow and compare all schedulers.

A line of --faults names a node or a gateway's URL, an effect (down, degraded, forgery,
disk_loss or clock_step), and Unix seconds, of which "to" is optional:

  {"node": "worker-7", "effect": "down", "from": 1799326800.5, "to": 1799326830}`,
		Example: `  chunksched bench scenarios/small.yaml --json
  chunksched bench scenarios/chaos.yaml --seed 3 --history chaos.jsonl.gz --logs chaos-logs`,
		Args: requireArguments("SCENARIO"),
	}
	var options bench.Options
	scenarioFlags, flags := addScenarioFlags(command), command.Flags()
	historyPath := flags.String("history", "", "write the history, for check, to `FILE`; a name that ends in .gz is compressed")
	flags.StringVar(&options.Directory, "temp-dir", "", "keep the nodes' data below `DIR` during the run (default: the system's temporary directory)")
	flags.StringVar(&options.LogDirectory, "logs", "", "copy the nodes' logs to `DIR` at the end")
	breakdownPath := flags.String("breakdown", "", "write the figures by site and by kind of change, and the steps of each change, to `FILE` as JSON")
	flags.BoolVar(&options.UsesPutCommand, "chunk-put", false, "publish each edit of one chunk by running chunk put --base on files")
	loadExternal := addExternalFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		spec, err := scenarioFlags.loadScenario(arguments[0])
		if err != nil {
			return err
		}
		if options.External, err = loadExternal(); err != nil {
			return err
		}
		closeHistory := func() error { return nil }
		if *historyPath != "" {
			if options.History, closeHistory, err = createHistoryFile(*historyPath); err != nil {
				return err
			}
		}
		debug.SetGCPercent(benchGCPercent)
		options.Progress, options.BreaksDown = command.ErrOrStderr(), *breakdownPath != ""
		result, err := bench.Run(command.Context(), spec, options)
		if err = errors.Join(err, closeHistory()); err != nil {
			return err
		}
		return errors.Join(scenarioFlags.writeReport(result.Report), result.Verdict.Queries.CheckSent(),
			writeBreakdown(*breakdownPath, result))
	}
	return command
}

func writeBreakdown(path string, result *bench.Result) error {
	if path == "" {
		return nil
	}
	text, err := json.MarshalIndent(result.Breakdown, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}

// addExternalFlags returns a function that gives nil unless the flags select a running cluster.
func addExternalFlags(command *cobra.Command) func() (*bench.External, error) {
	var external bench.External
	flags := command.Flags()
	configPath := flags.String(configFlag, "", "running cluster: the administrator's client `FILE`, with gateway URLs")
	flags.StringVar(&external.OriginListen, "origin-listen", "", "running cluster: serve the generated data on `HOST:PORT`")
	flags.StringVar(&external.OriginURL, "origin-url", "",
		"running cluster: its origin's `URL`: s3://objects if --origin-listen is its S3 endpoint (default: plain HTTP)")
	flags.StringArrayVar(&external.ObserverTokens, "observer-token", nil, "running cluster: a join `TOKEN` of the gateway role; repeatable")
	flags.StringArrayVar(&external.SchedulerMetricsURLs, "scheduler-metrics", nil, "running cluster: a scheduler's metrics `URL`, for the cycle time; repeatable")
	flags.StringArrayVar(&external.GatewaySites, "gateway-site", nil, "running cluster: the `SITE` of each gateway of --config, in order; repeatable")
	flags.StringVar(&external.FaultsPath, "faults", "", "running cluster: JSON Lines `FILE` of the faults that others inject, read at the end")
	return func() (_ *bench.External, err error) {
		// The variable is there for the client commands, and must not direct load at their cluster.
		hasConfig := *configPath != "" && *configPath != os.Getenv(variablePrefix+"CONFIG")
		hasOthers := external.OriginURL+external.FaultsPath != "" || len(external.ObserverTokens)+len(external.SchedulerMetricsURLs)+len(external.GatewaySites) > 0
		switch {
		case external.OriginListen == "" && !hasConfig && !hasOthers:
			return nil, nil
		case external.OriginListen == "" || *configPath == "":
			return nil, errors.New("a running cluster needs both --config and --origin-listen")
		}
		external.ClientConfigPath = *configPath
		external.Client, err = client.LoadConfig(*configPath)
		return &external, err
	}
}

func createHistoryFile(path string) (_ io.Writer, closeFile func() error, _ error) {
	file, err := os.Create(path)
	if err != nil || !strings.HasSuffix(path, compressedSuffix) {
		return file, file.Close, err
	}
	compressor, err := gzip.NewWriterLevel(file, gzip.BestSpeed)
	return compressor, func() error { return errors.Join(compressor.Close(), file.Close()) }, err
}
