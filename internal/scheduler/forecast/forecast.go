// Package forecast predicts the effect of a change to the fleet or the settings.
// It runs the real planner and state machine, in virtual time, on a copy of the
// state, against workers that download at exactly their budget and never fail.
package forecast

import (
	"context"
	"errors"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
)

// Request describes the hypothetical change. The zero value forecasts the work
// that the cluster already has.
type Request struct {
	AddedWorkerCount int
	// Capacity and DownloadBudget, in bytes per second, describe each added worker.
	// Zero selects the median of the connected workers.
	Capacity       int64
	DownloadBudget float64
	// Operator owns the added workers. Empty gives each its own operator.
	Operator string
	// Site is that of the added workers. Empty spreads them like the connected workers.
	Site string

	// The workers of RemovedOperators are drained or, if IsAbrupt, lost at once.
	RemovedOperators []string
	IsAbrupt         bool

	// Settings are in the syntax of `config set`.
	Settings map[string]string
	// OnProgress, if not nil, is called after each cycle.
	OnProgress func(elapsed time.Duration, movedBytes int64)
}

// Result is a forecast. Its JSON form is the output of `plan --json`.
type Result struct {
	// Snapshot is the number of the state that the forecast starts from.
	Snapshot       uint64 `json:"snapshot"`
	AddedWorkers   int    `json:"added_workers"`
	RemovedWorkers int    `json:"removed_workers"`
	// DisconnectedWorkers are silent or unreachable, and are assumed to be lost.
	DisconnectedWorkers int      `json:"disconnected_workers"`
	Paused              []string `json:"paused"`

	BytesToMove int64 `json:"bytes_to_move"`
	// BytesByReason has a key for each of nodeprotocol.Categories.
	BytesByReason map[string]int64 `json:"bytes_by_reason"`
	// OriginBytes is the part of BytesToMove that the origin sends.
	OriginBytes int64 `json:"origin_bytes"`
	// Seconds is the time until the last download ends.
	Seconds float64 `json:"seconds"`
	// RemovalSeconds is the time until the drained workers hold nothing, which
	// includes the retention. It is nil if none is drained, or if one never empties.
	RemovalSeconds *float64 `json:"removal_seconds"`

	// A fill is used bytes, retired copies included, over capacity. These count
	// the workers that remain. PeakFill is the highest of any of them at any time.
	PeakFill      float64 `json:"peak_fill"`
	FinalMaxFill  float64 `json:"final_max_fill"`
	FinalMeanFill float64 `json:"final_mean_fill"`

	// FloorsMet means that every visible chunk ends with its floor of listed
	// replicas on remaining workers of distinct operators.
	FloorsMet bool `json:"floors_met"`
	// ChunksBelowFloor end with too few replicas on the remaining workers.
	// ChunksSharingOperator end with enough, but on too few operators.
	ChunksBelowFloor      int `json:"chunks_below_floor"`
	ChunksSharingOperator int `json:"chunks_sharing_operator"`
	// UnavailableChunks have no listed replica on a connected worker at the start.
	UnavailableChunks int `json:"unavailable_chunks"`
	// BlockedChanges are still pending at the end.
	BlockedChanges int `json:"blocked_changes"`
	// Sites is empty for a fleet without labels.
	Sites []Site `json:"sites"`
}

// Run returns the forecast. It modifies current, which must be a private copy.
func Run(ctx context.Context, current *placement.State, request Request) (*Result, error) {
	if current.IsRestoring() {
		return nil, errors.New("a restore is in progress, so the replica records are incomplete")
	}
	result := &Result{Snapshot: current.Number(), BytesByReason: map[string]int64{}}
	for _, name := range nodeprotocol.Categories {
		result.BytesByReason[name] = 0
	}
	drained, err := applyRequest(current, request, result)
	if err != nil {
		return nil, err
	}
	for version := range current.Versions() {
		if version.Phase() == catalog.Visible && !version.IsPart() && planner.CountServingReplicas(version) == 0 {
			result.UnavailableChunks++
		}
	}
	simulation, err := newSimulation(current, drained, result)
	if err != nil {
		return nil, err
	}
	if err := simulation.run(ctx, request.OnProgress); err != nil {
		return nil, err
	}
	summarizeFinalState(current, result)
	result.Sites = summarizeSites(current)
	return result, nil
}

func isRemaining(worker placement.Worker) bool { return worker.IsEligible() && !worker.IsDraining() }

func getFill(worker placement.Worker) float64 {
	return float64(worker.GetOccupiedBytes()) / float64(worker.Spec().GetCapacity())
}

func summarizeFinalState(current *placement.State, result *Result) {
	var usedBytes, capacity int64
	for worker := range current.Workers() {
		if isRemaining(worker) {
			usedBytes, capacity = usedBytes+worker.GetOccupiedBytes(), capacity+worker.Spec().GetCapacity()
			result.FinalMaxFill = max(result.FinalMaxFill, getFill(worker))
		}
	}
	result.FinalMeanFill = float64(usedBytes) / float64(max(capacity, 1))

	isCounted := func(replica placement.Replica) bool {
		return replica.State() == placement.Listed && isRemaining(replica.Worker())
	}
	for version := range current.Versions() {
		if version.Phase() != catalog.Visible || version.IsPart() {
			continue
		}
		replicaCount := 0
		for replica := range version.Replicas() {
			if isCounted(replica) {
				replicaCount++
			}
		}
		if replicaCount < version.Floor() {
			result.ChunksBelowFloor++
		} else if version.CountOperators(isCounted) < version.Floor() {
			result.ChunksSharingOperator++
		}
	}
	result.FloorsMet = result.ChunksBelowFloor+result.ChunksSharingOperator == 0
	result.BlockedChanges = current.PendingChangeCount()
}
