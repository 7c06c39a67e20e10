// Command randomfleets simulates random unequal fleets under churn, and prints the
// distribution of each change's time over its lower bound, the worst fleet first.
// A fleet has 5 to 2,000 workers, and is 50 to 88% full.
//
// The bound is the time on idle workers with space, in parts, at distinct operators, plus ten
// one-way latencies. A burst's k-th change to finish has the bound of its k smallest together.
//
//	go run ./internal/lab/sim/randomfleets -output /tmp/fleets
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"text/tabwriter"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/lab/report"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/lab/sim"
)

type options struct {
	firstSeed               uint64
	fleetCount, parallelism int
	planner                 string
	outputDirectory         string
}

type fleetResult struct {
	*fleet
	*report.Report
}

func main() {
	var o options
	flag.Uint64Var(&o.firstSeed, "first-seed", 1, "seed of the first fleet")
	flag.IntVar(&o.fleetCount, "count", 50, "number of fleets")
	flag.IntVar(&o.parallelism, "parallel", runtime.GOMAXPROCS(0), "number of simultaneous simulations")
	flag.StringVar(&o.planner, "planner", sim.DefaultPlanner, "placement policy, as for chunksched sim")
	flag.StringVar(&o.outputDirectory, "output", "", "also write each fleet's scenario file to this `directory`")
	flag.Parse()
	if err := runFleets(context.Background(), o, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "randomfleets:", err)
		os.Exit(1)
	}
}

// runFleets returns an error if a run violates a promise.
func runFleets(ctx context.Context, o options, output io.Writer) error {
	if o.fleetCount < 1 || o.parallelism < 1 {
		return fmt.Errorf("-count %d and -parallel %d must be at least 1", o.fleetCount, o.parallelism)
	}
	newPlanner, err := sim.FindPlanner(o.planner)
	if err != nil {
		return err
	}
	results := make([]fleetResult, o.fleetCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(o.parallelism)
	for index := range results {
		group.Go(func() error {
			drawn := drawFleet(o.firstSeed + uint64(index))
			result, err := simulateFleet(ctx, drawn, newPlanner, o.outputDirectory)
			if err != nil {
				return fmt.Errorf("%s: %w", drawn.getName(), err)
			}
			results[index] = fleetResult{drawn, result}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err := writeResults(output, results); err != nil {
		return err
	}
	for _, result := range results {
		if result.CountViolations() > 0 {
			return fmt.Errorf("%s violated a promise: %s", result.getName(), result.ViolationExamples[0])
		}
	}
	return nil
}

func simulateFleet(ctx context.Context, drawn *fleet, newPlanner sim.PlannerFactory, outputDirectory string) (*report.Report, error) {
	text := []byte(drawn.formatScenario())
	if outputDirectory != "" {
		if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
			return nil, err
		}
		if err := os.WriteFile(filepath.Join(outputDirectory, drawn.getName()+".yaml"), text, 0o644); err != nil {
			return nil, err
		}
	}
	spec, err := scenario.Parse(text)
	if err != nil {
		return nil, err
	}
	return sim.Run(ctx, spec, sim.Options{NewPlanner: newPlanner, Scale: sim.ScaleLarge})
}

func writeResults(output io.Writer, results []fleetResult) error {
	slices.SortStableFunc(results, func(a, b fleetResult) int { return cmp.Compare(b.TimeOverBound.P99, a.TimeOverBound.P99) })
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "seed\tworkers\tfill\tchurn/h\tchanges\tp50\tp99\tmax\tunfinished\tamplification\tfill max/mean\trepair p99\tviolations")
	var ratios []float64
	for _, result := range results {
		ratio := result.TimeOverBound
		fmt.Fprintf(table, "%d\t%d\t%.0f%%\t%.1f%%\t%d\t%.2f\t%.2f\t%.2f\t%d\t%.2f\t%.2f\t%.0f s\t%d\n",
			result.seed, result.workerCount, 100*result.fill, 100*result.hourlyChurn, ratio.Count, ratio.P50, ratio.P99, ratio.Max,
			result.UnfinishedChanges, float64(result.BytesMoved)/float64(result.BytesRequired),
			result.FillMaxOverMean, result.RepairSeconds.P99, result.CountViolations())
		ratios = append(ratios, result.TimeOverBoundSamples...)
	}
	all := report.Summarize(ratios)
	fmt.Fprintf(table, "\ntime over lower bound of all %d finished changes: p50 %.2f, p99 %.2f, p99.9 %.2f, max %.2f\n",
		all.Count, all.P50, all.P99, all.P999, all.Max)
	return table.Flush()
}
