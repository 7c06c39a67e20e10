package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/internal/base/runtimetuner"
	"github.com/fathom-archive/chunksched/internal/lab/sim"
)

// simProgressInterval is the wall time between the progress lines of a simulation.
const simProgressInterval = 10 * time.Second

// simCollectionInterval is several times the marking of the largest scenario's heap, which slows the simulation.
const simCollectionInterval = time.Minute

func newSimCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sim SCENARIO",
		Short: "Run a scenario in virtual time and check the promises",
		Long: `Runs the real scheduler, worker and gateway logic against a model of disks and
networks. The same seed gives the same report, apart from wall times. The exit
status is not zero if a promise was violated.`,
		Example: "  chunksched sim scenarios/fathom.yaml --seed 2 --html fathom.html",
		Args:    requireArguments("SCENARIO"),
	}
	flags := addScenarioFlags(command)
	plannerName := command.Flags().String("planner", sim.DefaultPlanner, "placement policy: `NAME` is one of "+strings.Join(sim.ListPlanners(), ", "))
	command.RunE = func(command *cobra.Command, arguments []string) error {
		newPlanner, err := sim.FindPlanner(*plannerName)
		if err != nil {
			return err
		}
		spec, err := flags.loadScenario(arguments[0])
		if err != nil {
			return err
		}
		ctx, cancel := context.WithCancel(command.Context())
		defer cancel()
		go runtimetuner.SpaceCollections(ctx, simCollectionInterval)
		printedAt := time.Now()
		result, err := sim.Run(ctx, spec, sim.Options{NewPlanner: newPlanner, Progress: func(elapsed, total time.Duration) {
			if time.Since(printedAt) >= simProgressInterval {
				printedAt = time.Now()
				fmt.Fprintf(command.ErrOrStderr(), "simulated %s of %s\n", elapsed.Round(time.Second), total)
			}
		}})
		if err != nil {
			return err
		}
		return flags.writeReport(result)
	}
	return command
}
