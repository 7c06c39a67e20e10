package objectcore

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file collects what workers report about objects in the origin, which can make a check necessary.

// minRefusedOperators must have been refused by the origin before the leader checks a pending object.
const minRefusedOperators = 2

// ReceiveDownloadFailures checks an object that workers cannot get, which would otherwise
// keep its change pending, or its repair failing without a warning.
func (t *Tracker) ReceiveDownloadFailures(worker placement.Worker, failures []*pb.DownloadFailure) {
	for _, failure := range failures {
		if replica := t.findReplica(
			worker,
			failure.GetVersion(),
		); replica.IsZero() ||
			replica.State() != placement.Assigned {
			continue
		}
		version := t.state.Version(failure.GetVersion()).GetWhole()
		switch {
		case failure.GetKind() == pb.FailureKind_FAILURE_KIND_OBJECT && version.Phase() == catalog.Visible:
			t.recordSuspicion(version)
		case failure.GetKind() == pb.FailureKind_FAILURE_KIND_OBJECT,
			failure.GetKind() == pb.FailureKind_FAILURE_KIND_ACCESS:
			task := t.getTask(version)
			t.addOperator(task, &task.refusedOperators, worker)
			if failure.GetKind() == pb.FailureKind_FAILURE_KIND_OBJECT && version.HasParts() {
				t.addOperator(task, &task.doubtingOperators, worker)
			}
		}
	}
}

// ReceiveSuspectObjects heeds only a worker that is downloading the version, or has just done so.
func (t *Tracker) ReceiveSuspectObjects(worker placement.Worker, versionIDs []uint64) {
	for _, id := range versionIDs {
		replica := t.findReplica(worker, id)
		if !replica.IsZero() &&
			(replica.State() == placement.Assigned || t.state.GetCommitAge(replica.Since()) < t.state.Settings().SilenceTimeout()) {
			t.recordSuspicion(t.state.Version(id).GetWhole())
		}
	}
}

func (t *Tracker) recordSuspicion(version placement.Version) {
	task := t.getTask(version)
	task.isReportedWrong = true
	t.markDirty(task)
}

func (t *Tracker) findReplica(worker placement.Worker, versionID uint64) placement.Replica {
	if version := t.state.Version(versionID); !version.IsZero() {
		return version.FindReplica(worker)
	}
	return placement.Replica{}
}

func (t *Tracker) addOperator(task *objectTask, operators *[]string, worker placement.Worker) {
	if !slices.Contains(*operators, worker.Operator()) {
		*operators = append(*operators, worker.Operator())
		t.markDirty(task)
	}
}

// reliesOnPartClaims is false once several operators have refused a part. A scheduler's read then
// finds the cause, which the planner would only do with several downloads of the whole object.
func (task *objectTask) reliesOnPartClaims() bool {
	return task.version.HasPartClaims() && len(task.doubtingOperators) < minRefusedOperators
}

func (task *objectTask) isWidelyRefused() bool {
	operatorCount := task.version.CountOperators(func(placement.Replica) bool { return true })
	return len(task.refusedOperators) >= min(max(operatorCount, 1), minRefusedOperators) &&
		task.version.CountEligible(placement.Confirmed) == 0
}
