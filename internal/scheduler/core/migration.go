package core

import (
	"github.com/fathom-archive/chunksched/internal/scheduler/state"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// describeMigration scans the pending additions, so it is called only during a migration.
func (l *leader) describeMigration() *pb.MigrationStatus {
	status := &pb.MigrationStatus{}
	var lastImported uint64
	for change := range l.state.PendingChanges() {
		if !l.state.IsAdoptionOnly(change) {
			continue
		}
		for _, version := range change.Adds {
			lastImported = version.ID
			countAdoptions(status, version)
		}
	}
	for worker := range l.state.Workers() {
		if !worker.Spec.GetAdopts() || !worker.IsMember() {
			continue
		}
		status.AdoptingWorkers++
		if !worker.IsEligible() || l.workers.byName[worker.Name].offeredBelow <= lastImported {
			status.SearchingWorkers++
		}
	}
	status.AdoptionFinished = status.GetAdoptingWorkers() > 0 && status.GetSearchingWorkers() == 0 && status.GetAdoptingChunks() == 0
	return status
}

func countAdoptions(status *pb.MigrationStatus, version *state.Version) {
	for _, replica := range version.Replicas {
		if replica.State == state.Assigned {
			status.AssignedCopies++
		}
	}
	confirmedCount := version.CountOperators(func(replica *state.Replica) bool {
		return replica.State == state.Confirmed && replica.Worker.IsEligible()
	})
	if confirmedCount >= version.Floor() {
		return
	}
	heldCount := version.CountOperators(func(replica *state.Replica) bool {
		isOffered := (replica.State == state.Retired || replica.State == state.Assigned) && !replica.Worker.Draining
		return (replica.State == state.Confirmed || isOffered) && replica.Worker.IsEligible()
	})
	if heldCount > confirmedCount {
		status.AdoptingChunks++
	}
	if heldCount < version.Floor() {
		status.IncompleteChunks++
	}
}
