package objectcore

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file receives the result of an object check, and turns it into operations or into a later check.

// maxRecheckDelays is the longest time between two checks of a visible version's wrong
// object, in multiples of repair_delay.
const maxRecheckDelays = 30

// minRefusalCycles is the time for which the origin must refuse an object at every check,
// before that fails its change.
const minRefusalCycles = 30

// minInconclusiveCycles replaces it if the host has no visible object, which would tell a missing one from an outage.
const minInconclusiveCycles = 1800

// ReceiveReport takes ownership of the report for a live version. It returns whether the next step would start another
// check, or fail a change.
func (t *Tracker) ReceiveReport(
	version placement.Version,
	report *pb.ObjectReport,
	now time.Duration,
) (needsCycle bool) {
	task := t.getTask(version)
	task.report, task.lastError, task.isReportedWrong, task.isAwaited = report, report.GetError(), false, false
	t.markDirty(task)
	hasPassed := task.recordValidations(report)
	if hasPassed {
		t.validated = append(t.validated, version)
	}
	isWrong, isPending := report.GetState() == catalog.ObjectWrong, version.Phase() == catalog.Pending
	if isWrong || report.GetState() == catalog.ObjectUnchecked {
		limit := maxRecheckDelays * t.state.Settings().RepairDelay
		if isPending {
			limit = t.state.Settings().SilenceTimeout()
		}
		task.retryAt = now + timeline.ComputeBackoff(t.state.Settings().Cycle, limit, task.failureCount)
		task.failureCount++
	} else {
		task.refusedOperators = nil
	}
	if isWrong && isPending && !report.GetContentsWrong() {
		task.refusalDeadline = cmp.Or(task.refusalDeadline, now+minRefusalCycles*t.state.Settings().Cycle)
		if now < task.refusalDeadline {
			task.report, task.retryAt = nil, min(task.retryAt, task.refusalDeadline)
			return false
		}
	} else {
		task.refusalDeadline = 0
	}
	if !isPending || !report.GetInconclusive() {
		task.inconclusiveDeadline = 0
	} else if task.inconclusiveDeadline = cmp.Or(task.inconclusiveDeadline, now+minInconclusiveCycles*t.state.Settings().Cycle); now >= task.inconclusiveDeadline {
		report.State = catalog.ObjectWrong
	}
	needsNextCheck := hasPassed && task.listMissingValidations(t.state) != 0 && !version.Change().IsBulk()
	return isWrong && isPending || needsNextCheck
}

// AddOperations adds the results since the last step, and starts the checks that are due.
func (t *Tracker) AddOperations(step *planner.Step) {
	dirty := t.dirty
	t.dirty, t.reviewedAt = nil, step.Now
	t.DescribeValidations(step)
	step.ValidatedVersions, t.validated = t.validated, nil
	for _, task := range dirty {
		task.isDirty, task.undoHashDeadline = false, cmp.Or(task.undoHashDeadline, step.Now+undoHashTimeout)
		if t.tasks[task.version] != task {
			continue
		}
		if task.report != nil && !step.IsFull() && !t.addResult(step, task.version, task.report) {
			task.report = nil
		}
		switch kind := t.getNeededCheck(task); {
		case task.report == nil && kind == checkNothing:
			if task.version.Phase() != catalog.Pending {
				delete(t.tasks, task.version)
			}
		case task.report != nil || step.Now < task.retryAt:
			t.markDirty(task)
		case !task.isQueued[kind]:
			task.isQueued[kind], t.queues[kind] = true, append(t.queues[kind], task)
		}
	}
	t.StartChecks()
	step.PendingReadBytes = t.sumPendingReadBytes()
}

// DescribeValidations is all that a partial step needs of AddOperations.
func (t *Tracker) DescribeValidations(step *planner.Step) {
	step.ExplainMissingValidation = t.explainMissingValidation
}

// addResult reports whether the report is still needed, because the step may be fenced.
func (t *Tracker) addResult(step *planner.Step, version placement.Version, report *pb.ObjectReport) bool {
	result := report.GetState()
	if schema := report.GetAcceptedSchema(); schema != nil && version.CanAcceptSchema(schema) {
		step.Add(&pb.Operation{Kind: placement.OpAcceptSchema, Version: version.ID(), Schema: schema})
		return true
	}
	hasFalseRoot := result == catalog.ObjectVerified && version.HasOtherRoot(report.GetRoot())
	if hasFalseRoot {
		step.Add(
			&pb.Operation{
				Kind:    placement.OpSetRoot,
				Version: version.ID(),
				Root:    report.GetRoot(),
				Format:  version.Format(),
			},
		)
	}
	isHashed := result == catalog.ObjectVerified || version.Phase() == catalog.Visible && len(report.GetRoot()) > 0
	needsRoot := version.NeedsRoot() && (isHashed || result == catalog.ObjectPresent && version.HasRoot())
	if needsRoot && !t.addRoot(step, version, report) {
		return true
	}
	switch {
	case !version.IsLive() || result == version.Object() || result == catalog.ObjectUnchecked:
	case result == catalog.ObjectPresent && (!version.AwaitsObjectCheck() || t.needsObjectHash(version)):
		// Another scheduler has already checked the contents, or the size is not enough.
	case result == catalog.ObjectWrong && version.Phase() == catalog.Pending && !version.Change().IsDecided():
		message := fmt.Sprintf("chunk %d:%d: %s", version.Start(), version.End(), report.GetError())
		step.Add(&pb.Operation{Kind: placement.OpFailChange, Change: version.Change().ID(), Message: message})
	default:
		if result == catalog.ObjectPresent && version.Object() == catalog.ObjectUnchecked {
			// The object may have been overwritten since a former version's check. Unlike
			// an unchecked one, an adopted object does not inherit that, and is hashed once it is visible.
			step.Add(
				&pb.Operation{
					Kind:        placement.OpSetObjectState,
					Version:     version.ID(),
					ObjectState: catalog.ObjectAdopted,
				},
			)
		}
		step.Add(&pb.Operation{Kind: placement.OpSetObjectState, Version: version.ID(), ObjectState: result})
		return true
	}
	return version.IsLive() && (needsRoot || hasFalseRoot)
}

// addRoot sets the root and the format of version. It returns false if the call has to be repeated in a later cycle.
func (t *Tracker) addRoot(step *planner.Step, version placement.Version, report *pb.ObjectReport) bool {
	if report.GetFormat() == pb.ChunkFormat_CHUNK_FORMAT_OPAQUE && !version.FindUndetectedFirstVersion().IsZero() {
		return false
	}
	root := report.GetRoot()
	if report.GetState() == catalog.ObjectPresent {
		root = slices.Clone(version.RootBytes())
	}
	step.Add(&pb.Operation{Kind: placement.OpSetRoot, Version: version.ID(), Root: root, Format: report.GetFormat()})
	return true
}

// ExplainVersion returns why the last check of the version's object failed, or "".
func (t *Tracker) ExplainVersion(version placement.Version) string {
	task := t.tasks[version]
	if task == nil || task.lastError == "" {
		return ""
	}
	return "a scheduler's check of the origin's object failed: " + task.lastError
}

// ExplainChange returns the first such failure among a change's additions, or "".
func (t *Tracker) ExplainChange(change placement.Change) string {
	for _, version := range change.Adds() {
		if reason := t.ExplainVersion(version); reason != "" {
			return reason
		}
	}
	return ""
}

// ExplainUnreadableObject describes the oldest pending version whose checks fail repeatedly, or returns "".
// An ambiguous refusal fails no change, so an operator has to act on it.
func (t *Tracker) ExplainUnreadableObject() string {
	const minFailureCount = 3
	var oldest placement.Version
	for version, task := range t.tasks {
		isFailing := version.Phase() == catalog.Pending && task.lastError != "" && task.failureCount >= minFailureCount
		if isFailing && (oldest.IsZero() || version.ID() < oldest.ID()) && t.getNeededCheck(task) != checkNothing {
			oldest = version
		}
	}
	if oldest.IsZero() {
		return ""
	}
	return fmt.Sprintf(
		"change %d stays pending until its object is readable, or it is cancelled: %s",
		oldest.Change().ID(),
		t.tasks[oldest].lastError,
	)
}
