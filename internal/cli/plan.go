package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/protocol/describe"
	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/forecast"
)

func newPlanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "plan [--add-workers N] [--remove-operator NAME] [--set KEY=VALUE]",
		Short: "Predict bytes to move, time and peak fill after a change to the fleet; changes nothing",
		Long: `Download a copy of the live state, apply the given change to the copy, and run the
planner on it until no more data moves. The cluster is not changed.

The forecast includes the work that the cluster already has. It assumes that workers
download at their full budget, that no worker joins or leaves, that no change is
submitted, and that the workers that are silent or unreachable now are lost.`,
		Example: "  chunksched plan --add-workers 20 --remove-operator alice --set origin_budget=5TB/h",
		Args:    requireArguments(),
	}
	var request forecast.Request
	var assignments []string
	flags := command.Flags()
	flags.IntVar(&request.AddedWorkerCount, "add-workers", 0, "number `N` of empty workers that join")
	addParsedFlag(flags, &request.Capacity, parsePositiveSize, "capacity", "", "`SIZE` of each added worker (default: the fleet's median)")
	addParsedFlag(flags, &request.DownloadBudget, parsePositiveRate, "download-budget", "", "download `RATE` of each added worker (default: the fleet's median)")
	flags.StringVar(&request.Operator, "operator", "", "`NAME` of the added workers' operator (default: each has its own)")
	flags.StringVar(&request.Site, "site", "", "`NAME` of the added workers' site (default: spread like the fleet)")
	flags.StringSliceVar(&request.RemovedOperators, "remove-operator", nil, "drain every worker of operator `NAME`; repeatable")
	flags.BoolVar(&request.IsAbrupt, "abrupt", false, "lose the removed workers at once, instead of draining them")
	addSettingsFlag(flags, &assignments, "cluster setting `KEY=VALUE` to assume; repeatable")
	return bindClientCommand(command, func(call invocation) (err error) {
		if request.IsAbrupt && len(request.RemovedOperators) == 0 {
			return addUsageHint(command, errors.New("--abrupt needs --remove-operator"))
		}
		if request.Settings, err = parseSettings(assignments); err != nil {
			return fmt.Errorf("--set: %w", err)
		}
		result, err := runForecast(call, request)
		if err != nil {
			return err
		}
		return call.print(result, func(output table) { writeForecast(output, request, result) })
	})
}

func runForecast(call invocation, request forecast.Request) (*forecast.Result, error) {
	var encoded bytes.Buffer
	if err := call.client.DownloadCheckpoint(call.Context(), &encoded); err != nil {
		return nil, err
	}
	current, err := checkpoint.Decode(&encoded)
	if err != nil {
		return nil, fmt.Errorf("decode the scheduler's state: %w", err)
	}
	progress := newProgressLine(call.ErrOrStderr())
	defer progress.erase()
	request.OnProgress = func(elapsed time.Duration, movedBytes int64) {
		progress.update("simulated %s, in which %s moved", elapsed.Round(time.Second), units.FormatSize(movedBytes))
	}
	return forecast.Run(call.Context(), current, request)
}

func writeForecast(output table, request forecast.Request, result *forecast.Result) {
	output.addField("snapshot", "%d", result.Snapshot)
	output.addField("workers", "%d added, %d removed", result.AddedWorkers, result.RemovedWorkers)
	moved := []string{units.FormatSize(result.BytesToMove)}
	for _, reason := range slices.Sorted(maps.Keys(result.BytesByReason)) {
		if size := result.BytesByReason[reason]; size > 0 {
			moved = append(moved, reason+" "+units.FormatSize(size))
		}
	}
	output.addField("bytes to move", "%s", strings.Join(moved, "; "))
	output.addField("from the origin", "%s", units.FormatSize(result.OriginBytes))
	output.addField("time", "%s until the last download ends", describe.FormatSeconds(result.Seconds))
	if result.RemovalSeconds != nil {
		output.addField("removal", "%s until the drained workers can be switched off", describe.FormatSeconds(*result.RemovalSeconds))
	} else if result.RemovedWorkers > 0 && !request.IsAbrupt {
		output.addField("removal", "the drain does not finish")
	}
	output.addField("peak fill", "%.1f%% on the fullest worker", 100*result.PeakFill)
	output.addField("final fill", "%.1f%% mean, %.1f%% on the fullest worker", 100*result.FinalMeanFill, 100*result.FinalMaxFill)
	for _, site := range result.Sites {
		output.addField("site", "%s: %s, %.1f%% full, with %.1f%% of the chunks",
			cmp.Or(site.Name, "(none)"), formatCount(site.Workers, "worker"), 100*site.FinalFill, 100*site.ChunkShare)
	}
	if result.FloorsMet {
		output.addField("floors", "met")
	} else {
		output.addField("floors", "NOT met: %s with too few replicas, %d with too few operators", formatCount(result.ChunksBelowFloor, "chunk"), result.ChunksSharingOperator)
	}
	if result.UnavailableChunks > 0 {
		output.addField("warning", "%s unavailable until downloaded from the origin", formatCount(result.UnavailableChunks, "chunk"))
	}
	if result.BlockedChanges > 0 {
		output.addField("warning", "%s would stay pending", formatCount(result.BlockedChanges, "change"))
	}
	if result.DisconnectedWorkers > 0 {
		output.addField("assumed lost", "%s, now silent or unreachable", formatCount(result.DisconnectedWorkers, "worker"))
	}
	if len(result.Paused) > 0 {
		output.addField("assumed paused", "%s", strings.Join(result.Paused, ", "))
	}
}
