package controlbench

import (
	"context"
	"fmt"
	"time"

	"github.com/fathom-archive/chunksched/client"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// The initial placement would take hours at a real budget and cycle, so it has these.
const (
	placementBudget = 1e12
	placementCycle  = 20 * time.Millisecond
)

const (
	statusPollInterval = 250 * time.Millisecond
	// localPollInterval paces the checks that make no call to a scheduler.
	localPollInterval = 5 * time.Millisecond
)

// loadCluster ends with every chunk visible, and the scenario's settings and budgets in force.
func (r *run) loadCluster(ctx context.Context) error {
	for _, phase := range []struct {
		name   string
		action func(context.Context) error
	}{
		{"start_schedulers", func(ctx context.Context) error { return r.cluster.WaitUntilReady(ctx) }},
		{"start_workers", func(ctx context.Context) error { return r.startWorkers(ctx, placementBudget) }},
		{"register_catalog", r.registerCatalog},
		{"place_catalog", r.placeCatalog},
		{"restart_workers", func(ctx context.Context) error { return r.startWorkers(ctx, 0) }},
		{"change_settings", func(ctx context.Context) error { return r.setCycle(ctx, r.scenario.Settings.Cycle) }},
	} {
		if err := r.measurePhase(ctx, phase.name, phase.action); err != nil {
			return err
		}
	}
	return nil
}

// startWorkers returns once the leader has reached and reconciled each new session.
func (r *run) startWorkers(ctx context.Context, minBudget float64) error {
	if err := r.fleet.startAll(minBudget); err != nil {
		return err
	}
	budgets := map[string]float64{}
	for _, member := range r.fleet.Workers {
		budgets[member.Name] = max(minBudget, member.Class.DownloadBudget)
	}
	return r.waitUntil(ctx, 4*statusPollInterval, func() error {
		nodes, err := r.client.ListNodes(ctx)
		if err != nil {
			return err
		}
		connectedCount := 0
		for _, member := range nodes.Workers {
			status := member.GetStatus()
			if status.GetLiveness() == pb.Liveness_LIVENESS_ALIVE && status.GetReconciled() && status.GetReachable() &&
				member.GetSpec().GetDownloadBudget() == budgets[member.Name] {
				connectedCount++
			}
		}
		if connectedCount < len(budgets) {
			return fmt.Errorf("%d of %d workers are connected", connectedCount, len(budgets))
		}
		return nil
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

func (r *run) placeCatalog(ctx context.Context) error {
	if err := r.setCycle(ctx, min(placementCycle, r.scenario.Settings.Cycle)); err != nil {
		return err
	}
	const progressInterval = 15 * time.Second
	printedAt := time.Now()
	return r.waitUntil(ctx, statusPollInterval, func() error {
		status, err := r.client.GetStatus(ctx)
		if err != nil || status.VisibleChunks == int64(r.report.Chunks) {
			return err
		}
		err = fmt.Errorf("%d of %d chunks are visible", status.VisibleChunks, r.report.Chunks)
		if time.Since(printedAt) >= progressInterval {
			printedAt = time.Now()
			fmt.Fprintln(r.options.Progress, err)
		}
		return err
	})
}

func (r *run) setCycle(ctx context.Context, cycle time.Duration) error {
	_, err := r.client.UpdateSettings(ctx, map[string]string{"cycle": cycle.String()})
	return err
}
