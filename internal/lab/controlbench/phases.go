package controlbench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/routing/snapshotfile"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// sampleCount is the length of Report.Series.
const sampleCount = 30

var errPhasesEnded = errors.New("all phases have ended")

// runUnderChurn runs the phases that follow the initial placement.
func (r *run) runUnderChurn(ctx context.Context) (err error) {
	if r.initialSnapshot, err = r.client.GetSnapshot(ctx); err != nil {
		return err
	}
	group, churnCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.runChurn(churnCtx) })
	group.Go(func() error {
		if err := r.runPhases(churnCtx); err != nil {
			return err
		}
		return errPhasesEnded
	})
	if err := group.Wait(); !errors.Is(err, errPhasesEnded) {
		return err
	}
	return r.verifyGateways(ctx)
}

func (r *run) runPhases(ctx context.Context) error {
	if err := r.measureMassStart(ctx, "start_all_gateways"); err != nil {
		return err
	}
	if len(r.options.AppendRates) > 0 {
		return r.measureAppends(ctx)
	}
	measureMassRestart := func(ctx context.Context) error { return r.measureMassStart(ctx, "restart_all_gateways") }
	for _, measure := range []func(context.Context) error{r.measureGatewayStarts, measureMassRestart} {
		for range r.options.RepeatCount {
			if err := measure(ctx); err != nil {
				return err
			}
		}
	}
	if err := r.measurePhase(ctx, "churn", r.sampleLeader); err != nil {
		return err
	}
	// This encodes the state in the same way as a compaction, which a short run may not reach.
	if err := r.measurePhase(ctx, "checkpoint", func(ctx context.Context) error { return r.client.DownloadCheckpoint(ctx, io.Discard) }); err != nil {
		return err
	}
	for index := range r.options.RepeatCount {
		if err := r.measureFailover(ctx, index); err != nil {
			return err
		}
	}
	return r.measureRecovery(ctx)
}

// measureRecovery empties every scheduler's disk.
func (r *run) measureRecovery(ctx context.Context) error {
	schedulers := r.cluster.ListNodes(localcluster.RoleScheduler)
	return r.measureDeletion(ctx, "recovery", r.options.RepeatCount, func() (err error) {
		for _, scheduler := range schedulers {
			scheduler.Kill()
			err = errors.Join(err, os.RemoveAll(scheduler.DataDirectory))
		}
		for _, scheduler := range schedulers {
			err = errors.Join(err, scheduler.Start())
		}
		return err
	})
}

// measureGatewayStarts starts a real gateway process without its stored snapshot, and then with it.
// The first start includes the join.
func (r *run) measureGatewayStarts(ctx context.Context) error {
	getPath := func() string { return filepath.Join(r.realGateway.DataDirectory, snapshotfile.Name) }
	if r.realGateway != nil {
		r.realGateway.Kill()
		if err := os.RemoveAll(getPath()); err != nil {
			return err
		}
	}
	if err := r.measureGatewayStart(ctx, "gateway_cold_start"); err != nil {
		return err
	}
	err := r.waitUntil(ctx, statusPollInterval, func() error {
		if paths, _ := filepath.Glob(getPath() + ".*"); len(paths) > 0 {
			return fmt.Errorf("the gateway is writing %s", paths[0])
		}
		return nil
	})
	if err != nil {
		return err
	}
	r.realGateway.Kill()
	return r.measureGatewayStart(ctx, "gateway_restart")
}

func (r *run) measureGatewayStart(ctx context.Context, name string) error {
	return r.measurePhase(ctx, name, func(ctx context.Context) error {
		if r.realGateway == nil {
			added, err := r.cluster.AddNodes(localcluster.NodeSpec{Role: localcluster.RoleGateway})
			if err != nil {
				return err
			}
			r.realGateway = added[0]
		} else if err := r.realGateway.Start(); err != nil {
			return err
		}
		return r.waitUntil(ctx, 2*localPollInterval, func() error { return r.realGateway.ProbeReadiness(ctx) })
	})
}

func (r *run) measureMassStart(ctx context.Context, name string) error {
	r.gateways.stopAll()
	if err := r.gateways.createGateways(r.cluster.Authority(), r.scenario.Gateways); err != nil {
		return err
	}
	return r.measurePhase(ctx, name, func(ctx context.Context) error {
		r.gateways.startAll()
		return r.waitForGateways(ctx, func(*snapshot.Snapshot) bool { return true })
	})
}

func (r *run) waitForGateways(ctx context.Context, isExpected func(*snapshot.Snapshot) bool) error {
	return r.waitUntil(ctx, localPollInterval, func() error { return r.gateways.checkAll(isExpected) })
}

func (r *run) sampleLeader(ctx context.Context) error {
	startedAt := time.Now()
	for index := range sampleCount {
		intervalStart := time.Now()
		if err := sleep(ctx, time.Until(startedAt.Add(r.options.Duration*time.Duration(index+1)/sampleCount))); err != nil {
			return err
		}
		if sample, exists := r.monitor.takeSample(); exists {
			sample.intervalStart, sample.intervalEnd = intervalStart, time.Now()
			sample.Seconds, sample.Changes = time.Since(startedAt).Seconds(), r.changeCount.Load()
			sample.GatewayResidentBytes = int64(readProcessStatus(r.realGateway.PID()).VmRSS)
			r.report.Series = append(r.report.Series, sample)
		}
	}
	return nil
}

// measureDeletion calls injectFault, deletes the chunk of the given index, and ends
// when every gateway serves that deletion. A deletion needs a cycle but no download.
func (r *run) measureDeletion(ctx context.Context, name string, chunkIndex int, injectFault func() error) error {
	number, err := r.client.GetSnapshot(ctx)
	if err != nil {
		return err
	}
	dataset := r.scenario.Datasets[0].Name
	keys := &pb.KeyRange{Start: int64(chunkIndex) * scenario.KeysPerChunk, End: int64(chunkIndex+1) * scenario.KeysPerChunk}
	deleted := r.gateways.gateways[0].serving.Load().Lookup(dataset, keys.Start)
	if deleted == nil {
		return fmt.Errorf("dataset %q has no visible chunk at key %d", dataset, keys.Start)
	}
	return r.measurePhase(ctx, name, func(ctx context.Context) error {
		if err := injectFault(); err != nil {
			return err
		}
		if err := r.submitRequest(ctx, &pb.ChangeRequest{Dataset: dataset, Replace: []*pb.KeyRange{keys}}); err != nil {
			return err
		}
		return r.waitForGateways(ctx, func(serving *snapshot.Snapshot) bool {
			current := serving.Lookup(dataset, keys.Start)
			return serving.Number() > number && (current == nil || current.Version != deleted.Version)
		})
	})
}

func (r *run) measureFailover(ctx context.Context, chunkIndex int) error {
	status, err := r.client.GetStatus(ctx)
	if err != nil {
		return err
	}
	leader := r.cluster.GetNode(status.Leader)
	if err := r.measureDeletion(ctx, "failover", chunkIndex, func() error { leader.Kill(); return nil }); err != nil {
		return err
	}
	restartLeader := func(ctx context.Context) error {
		if err := leader.Start(); err != nil {
			return err
		}
		return r.waitUntil(ctx, statusPollInterval, func() error { return leader.ProbeReadiness(ctx) })
	}
	waitForWorkers := func(ctx context.Context) error { return r.waitForWorkers(ctx, status.Snapshot+1) }
	return r.measurePhases(ctx, phaseStep{"reconnect_workers", waitForWorkers}, phaseStep{"restart_scheduler", restartLeader})
}

// verifyGateways checks that no gateway rejected a delta, and that all of them
// reach a snapshot with the leader's number of visible chunks.
func (r *run) verifyGateways(ctx context.Context) error {
	if rejection := r.gateways.rejection.Load(); rejection != nil {
		return fmt.Errorf("a gateway rejected a delta: %w", *rejection)
	}
	ctx, cancel := context.WithTimeout(ctx, r.options.PhaseTimeout)
	defer cancel()
	return r.waitUntil(ctx, statusPollInterval, func() error {
		status, err := r.client.GetStatus(ctx)
		if err != nil {
			return err
		}
		return r.gateways.checkAll(func(serving *snapshot.Snapshot) bool {
			chunkCount := 0
			for dataset := range serving.Datasets() {
				chunkCount += dataset.ChunkCount()
			}
			return int64(chunkCount) == status.VisibleChunks
		})
	})
}
