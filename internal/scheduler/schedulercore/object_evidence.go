package schedulercore

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file collects what workers report about objects in the origin, which can make a check necessary.

// minRefusedOperators must have been refused by the origin before the leader checks a pending object.
const minRefusedOperators = 2

// receiveDownloadFailures checks an object that workers cannot get, which would otherwise
// keep its change pending, or its repair failing without a warning.
func (l *leader) receiveDownloadFailures(worker placement.Worker, failures []*pb.DownloadFailure) {
	for _, failure := range failures {
		if l.findDownload(worker, failure.GetVersion()).IsZero() {
			continue
		}
		version := l.state.Version(failure.GetVersion()).GetWhole()
		switch {
		case failure.GetKind() == pb.FailureKind_FAILURE_KIND_OBJECT && version.Phase() == catalog.Visible:
			l.objects.recordSuspicion(version)
		case failure.GetKind() == pb.FailureKind_FAILURE_KIND_OBJECT, failure.GetKind() == pb.FailureKind_FAILURE_KIND_ACCESS:
			l.objects.recordRefusal(version, worker.Operator())
		}
	}
}

// receiveSuspectObjects heeds only a worker that is downloading the version, or has just done so.
func (l *leader) receiveSuspectObjects(worker placement.Worker, versionIDs []uint64) {
	for _, id := range versionIDs {
		replica := l.findReplica(worker, id)
		if !replica.IsZero() && (replica.State() == placement.Assigned || l.state.GetCommitAge(replica.Since()) < l.settings.SilenceTimeout()) {
			l.objects.recordSuspicion(l.state.Version(id).GetWhole())
		}
	}
}

func (t *objectTable) recordSuspicion(version placement.Version) {
	task := t.getTask(version)
	task.isReportedWrong = true
	t.markDirty(task)
}

func (t *objectTable) recordRefusal(version placement.Version, operator string) {
	task := t.getTask(version)
	if !slices.Contains(task.refusedOperators, operator) {
		task.refusedOperators = append(task.refusedOperators, operator)
		t.markDirty(task)
	}
}

func (t *objectTask) isWidelyRefused() bool {
	operatorCount := t.version.CountOperators(func(placement.Replica) bool { return true })
	return len(t.refusedOperators) >= min(max(operatorCount, 1), minRefusedOperators) && t.version.CountEligible(placement.Confirmed) == 0
}
