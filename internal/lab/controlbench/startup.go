package controlbench

import (
	"context"
	"fmt"
	"time"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	statusPollInterval = 250 * time.Millisecond
	// localPollInterval paces the checks that make no call to a scheduler.
	localPollInterval = 5 * time.Millisecond
)

// phaseStep is a step that measurePhases times.
type phaseStep struct {
	name   string
	action func(context.Context) error
}

func (r *run) measurePhases(ctx context.Context, phases ...phaseStep) error {
	for _, next := range phases {
		if err := r.measurePhase(ctx, next.name, next.action); err != nil {
			return err
		}
	}
	return nil
}

// measureRegistration takes an empty cluster.
func (r *run) measureRegistration(ctx context.Context) error {
	return r.measurePhases(ctx, phaseStep{"start_schedulers", r.waitForSchedulers}, phaseStep{"register_workers", r.startWorkers}, phaseStep{"register_catalog", r.registerCatalog})
}

// measureSteadyState takes an empty cluster, and starts it again with the catalog placed.
func (r *run) measureSteadyState(ctx context.Context) error {
	err := r.measurePhases(ctx, phaseStep{"preload", r.preloadSchedulers}, phaseStep{"load_checkpoint", r.startSchedulers}, phaseStep{"connect_workers", r.startWorkers})
	if err != nil {
		return err
	}
	return r.runUnderChurn(ctx)
}

func (r *run) startSchedulers(ctx context.Context) error {
	for _, scheduler := range r.cluster.ListNodes(localcluster.RoleScheduler) {
		if err := scheduler.Start(); err != nil {
			return err
		}
	}
	return r.waitForSchedulers(ctx)
}

func (r *run) waitForSchedulers(ctx context.Context) error { return r.cluster.WaitUntilReady(ctx) }

// startWorkers starts all workers at once, and returns when the leader can place replicas on each.
func (r *run) startWorkers(ctx context.Context) error {
	if err := r.fleet.startAll(); err != nil {
		return err
	}
	return r.waitForWorkers(ctx, 1)
}

// waitForWorkers returns once as many workers as are live have reported minNumber, and can take replicas.
func (r *run) waitForWorkers(ctx context.Context, minNumber uint64) error {
	const progressInterval = 15 * time.Second
	printedAt := time.Now()
	return r.waitUntil(ctx, 4*statusPollInterval, func() error {
		nodes, err := r.client.ListNodes(ctx)
		if err != nil {
			return err
		}
		connectedCount, expectedCount := 0, int(r.fleet.liveCount.Load())
		for _, member := range nodes.Workers {
			status := member.GetStatus()
			isConnected := status.GetLiveness() == pb.Liveness_LIVENESS_ALIVE && status.GetReconciled() && status.GetReachable()
			if isConnected && !status.GetDraining() && member.GetApplied() >= minNumber {
				connectedCount++
			}
		}
		if connectedCount >= expectedCount {
			return nil
		}
		err = fmt.Errorf("%d of %d workers are connected", connectedCount, expectedCount)
		if time.Since(printedAt) >= progressInterval {
			printedAt = time.Now()
			fmt.Fprintln(r.options.Progress, err)
		}
		return err
	})
}

func (r *run) registerCatalog(ctx context.Context) error {
	for index, dataset := range r.scenario.Datasets {
		if _, err := r.client.CreateDataset(ctx, &pb.Dataset{Name: dataset.Name, Replicas: uint32(dataset.Replicas)}); err != nil {
			return err
		}
		specs := make([]*pb.ChunkSpec, 0, dataset.Chunks)
		for _, chunk := range r.catalog.ListChunks(index) {
			spec := &pb.ChunkSpec{Start: chunk.Start, End: chunk.End, Size: chunk.Size}
			r.describeChunk(chunk, spec)
			specs = append(specs, spec)
		}
		if len(specs) == 0 {
			continue
		}
		if _, err := r.client.Import(ctx, dataset.Name, specs, client.ImportOptions{ChangeOptions: client.ChangeOptions{Priority: pb.ChangePriority_CHANGE_PRIORITY_BULK}}); err != nil {
			return err
		}
	}
	return nil
}
