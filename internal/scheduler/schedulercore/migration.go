package schedulercore

import (
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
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
		for _, version := range change.Adds() {
			lastImported = version.ID()
			countAdoptions(status, version)
		}
	}
	for worker := range l.state.Workers() {
		if !worker.Spec().GetAdopts() || !worker.IsMember() {
			continue
		}
		status.AdoptingWorkers++
		if !worker.IsEligible() || l.workers.byName[worker.Name()].offeredBelow <= lastImported {
			status.SearchingWorkers++
		}
	}
	status.AdoptionFinished = status.GetAdoptingWorkers() > 0 && status.GetSearchingWorkers() == 0 && status.GetAdoptingChunks() == 0
	return status
}

func countAdoptions(status *pb.MigrationStatus, version placement.Version) {
	for replica := range version.Replicas() {
		if replica.State() == placement.Assigned {
			status.AssignedCopies++
		}
	}
	confirmedCount := version.CountOperators(func(replica placement.Replica) bool {
		return replica.State() == placement.Confirmed && replica.Worker().IsEligible()
	})
	if confirmedCount >= version.Floor() {
		return
	}
	heldCount := version.CountOperators(func(replica placement.Replica) bool {
		isOffered := (replica.State() == placement.Retired || replica.State() == placement.Assigned) && !replica.Worker().IsDraining()
		return (replica.State() == placement.Confirmed || isOffered) && replica.Worker().IsEligible()
	})
	if heldCount > confirmedCount {
		status.AdoptingChunks++
	}
	if heldCount < version.Floor() {
		status.IncompleteChunks++
	}
}
