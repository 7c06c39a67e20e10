package cli

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/internal/lab/controlbench"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

const hostWorkersFlag = "host-workers"

func newBenchControlCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench-control SCENARIO",
		Short: "Measure three real schedulers under thousands of emulated nodes",
		Long: `Starts three schedulers, and connects the scenario's workers and gateways to them.
Those speak the real protocol but store no bytes. It times the registration of the
catalog, and starts again from a checkpoint in which the catalog is placed. Then,
under the scenario's churn, corrections and appends, it times gateway starts,
publication, a checkpoint, the loss of the leader and that of all disks. It ignores
the scenario's queries, events and network latency.`,
		Example: `  chunksched bench-control scenarios/fathom.yaml
  chunksched bench-control scenarios/control/soak.yaml --duration 45m --json`,
		Args: requireArguments("SCENARIO"),
	}
	var options controlbench.Options
	asJSON, flags := addJSONFlag(command), command.Flags()
	flags.DurationVar(&options.Duration, "duration", controlbench.DefaultDuration, "`DURATION` of the churn phase")
	flags.DurationVar(&options.PhaseTimeout, "phase-timeout", controlbench.DefaultPhaseTimeout, "fail if a phase takes `DURATION` longer than --duration")
	flags.IntVar(&options.RepeatCount, "repeat", controlbench.DefaultRepeatCount, "measure `N` cold starts, mass restarts and failovers")
	flags.IntSliceVar(&options.AppendRates, "append-rates", nil, "only offer appends, for --duration at each `RATE,...` per second")
	flags.BoolVar(&options.SkipRegistration, "skip-registration", false, "start from the placed catalog at once")
	flags.StringVar(&options.Binary, "binary", "", "run the schedulers and the real gateway from the executable `FILE` (default: this one)")
	flags.StringVar(&options.Directory, "temp-dir", "", "keep the nodes' data below `DIR` during the run (default: the system's temporary directory)")
	isWorkerHost := flags.Bool(hostWorkersFlag, false, "run as a child process; the argument is the CA's directory")
	flags.Lookup(hostWorkersFlag).Hidden = true
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *isWorkerHost {
			return controlbench.RunWorkerHost(command.Context(), arguments[0], command.InOrStdin(), command.OutOrStdout())
		}
		spec, err := scenario.Load(arguments[0])
		if err != nil {
			return err
		}
		executable, err := os.Executable()
		if err != nil {
			return err
		}
		options.HostCommand, options.Progress = []string{executable, command.Name(), "--" + hostWorkersFlag}, command.ErrOrStderr()
		result, err := controlbench.Run(command.Context(), spec, options)
		if result == nil {
			return err
		}
		return errors.Join(err, writeTextOrJSON(command.OutOrStdout(), *asJSON, result))
	}
	return command
}
