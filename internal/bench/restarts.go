package bench

import "context"

func (d *localDeployment) checkRestarts(ctx context.Context) error {
	return d.injector.Load().CheckRestarts(ctx, stallTimeout)
}

// checkRestarts has nothing to check, because the benchmark restarts no node of this cluster.
func (d *externalDeployment) checkRestarts(context.Context) error { return nil }
