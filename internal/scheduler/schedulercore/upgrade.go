package schedulercore

import (
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

const proofsFeatureLevel = 1

// observeQuarantine follows every change of a worker's status.
func (l *leader) observeQuarantine(worker *placement.Worker) {
	if worker.IsQuarantined() {
		l.faults.getRecord(worker)
	}
}

// CheckDatasetDeletion refuses it while a gateway would serve a deleted dataset as an empty one.
func (c *Core) CheckDatasetDeletion() error {
	if c.leader == nil {
		return ErrNotLeader
	}
	for _, tracker := range c.leader.gateways.listProcesses() {
		if tracker.hasReported && tracker.featureLevel < proofsFeatureLevel {
			return newOutdatedGatewayError(tracker.name)
		}
	}
	return nil
}

func newOutdatedGatewayError(name string) error {
	return catalog.Errorf(catalog.Conflict, "gateway %q would serve a deleted dataset as an empty one: upgrade it first", name)
}

// closeOutdatedGateway refuses a gateway that would ignore skipped numbers, or that
// CheckDatasetDeletion did not know. It reports whether it closed the stream.
func (c *Core) closeOutdatedGateway(stream *gatewayStream) bool {
	if stream.featureLevel >= proofsFeatureLevel {
		return false
	}
	for dataset := range c.machine.routing.Datasets() {
		if dataset.Deleted {
			c.closeStream(stream.id, newOutdatedGatewayError(stream.name))
			return true
		}
	}
	return false
}

func countVersionsWithoutRoot(current *placement.State) (count int64) {
	for dataset := range current.Datasets() {
		count += dataset.ChunksWithoutRoot
	}
	return count
}
