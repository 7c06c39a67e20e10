package schedulercore

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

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

// ObjectChecked answers Inspector.CheckObject, and takes ownership of the report.
func (c *Core) ObjectChecked(report *pb.ObjectReport, now time.Duration) {
	c.runningChecks.counts[c.runningChecks.byVersion[report.GetVersion()]]--
	delete(c.runningChecks.byVersion, report.GetVersion())
	report.Error = truncateMessage(report.GetError())
	if l := c.leader; l != nil {
		// Behind a batch's delay, a cycle could start the check again.
		l.receiveObjectReport(report, now)
		return
	}
	c.forwarder.objects = append(c.forwarder.objects, report)
	c.accountReport(proto.Size(report), true, now)
}

func (l *leader) receiveObjectReport(report *pb.ObjectReport, now time.Duration) {
	version := l.state.Version(report.GetVersion())
	if version.IsZero() || !version.IsLive() {
		return
	}
	l.recordCheckPhase(version, now)
	task := l.objects.getTask(version)
	task.report, task.lastError, task.isReportedWrong, task.isAwaited = report, report.GetError(), false, false
	l.objects.markDirty(task)
	hasPassed := task.recordValidations(report)
	if hasPassed {
		l.objects.validated = append(l.objects.validated, version)
	}
	isWrong, isPending := report.GetState() == catalog.ObjectWrong, version.Phase() == catalog.Pending
	if isWrong || report.GetState() == catalog.ObjectUnchecked {
		limit := maxRecheckDelays * l.settings.RepairDelay
		if isPending {
			limit = l.settings.SilenceTimeout()
		}
		task.retryAt = now + computeBackoff(l.settings.Cycle, limit, task.failureCount)
		task.failureCount++
	} else {
		task.refusedOperators = nil
	}
	if isWrong && isPending && !report.GetContentsWrong() {
		task.refusalDeadline = cmp.Or(task.refusalDeadline, now+minRefusalCycles*l.settings.Cycle)
		if now < task.refusalDeadline {
			task.report, task.retryAt = nil, min(task.retryAt, task.refusalDeadline)
			return
		}
	} else {
		task.refusalDeadline = 0
	}
	if !isPending || !report.GetInconclusive() {
		task.inconclusiveDeadline = 0
	} else if task.inconclusiveDeadline = cmp.Or(task.inconclusiveDeadline, now+minInconclusiveCycles*l.settings.Cycle); now >= task.inconclusiveDeadline {
		report.State = catalog.ObjectWrong
	}
	needsNextCheck := hasPassed && task.listMissingValidations(l.state) != 0 && !version.Change().IsBulk()
	if isWrong && isPending || needsNextCheck || l.isAwaitingPublication(version) {
		l.requestCycle(now)
	}
}

// computeBackoff doubles initial failureCount times, up to limit.
func computeBackoff(initial, limit time.Duration, failureCount int) time.Duration {
	if initial > limit>>failureCount {
		return limit
	}
	return initial << failureCount
}

func (l *leader) addObjectOperations(step *planner.Step) {
	t := &l.objects
	dirty := t.dirty
	t.dirty, t.reviewedAt = nil, step.Now
	step.ValidatedVersions, t.validated, step.ExplainMissingValidation = t.validated, nil, l.explainMissingValidation
	for _, task := range dirty {
		task.isDirty, task.undoHashDeadline = false, cmp.Or(task.undoHashDeadline, step.Now+undoHashTimeout)
		if t.tasks[task.version] != task {
			continue
		}
		if task.report != nil && !step.IsFull() && !l.addObjectResult(step, task.version, task.report) {
			task.report = nil
		}
		switch kind := l.getNeededCheck(task); {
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
	l.startObjectChecks()
}

// addObjectResult reports whether the report is still needed, because the step may be fenced.
func (l *leader) addObjectResult(step *planner.Step, version placement.Version, report *pb.ObjectReport) bool {
	result := report.GetState()
	if schema := report.GetAcceptedSchema(); schema != nil && version.CanAcceptSchema(schema) {
		step.Add(&pb.Operation{Kind: placement.OpAcceptSchema, Version: version.ID(), Schema: schema})
		return true
	}
	hasFalseRoot := result == catalog.ObjectVerified && version.HasOtherRoot(report.GetRoot())
	if hasFalseRoot {
		step.Add(&pb.Operation{Kind: placement.OpSetRoot, Version: version.ID(), Root: report.GetRoot(), Format: version.Format()})
	}
	isHashed := result == catalog.ObjectVerified || version.Phase() == catalog.Visible && len(report.GetRoot()) > 0
	needsRoot := version.NeedsRoot() && (isHashed || result == catalog.ObjectPresent && version.HasRoot())
	if needsRoot && !l.addRoot(step, version, report) {
		return true
	}
	switch {
	case !version.IsLive() || result == version.Object() || result == catalog.ObjectUnchecked:
	case result == catalog.ObjectPresent && (!version.AwaitsObjectCheck() || l.needsObjectHash(version)):
		// Another scheduler has already checked the contents, or the size is not enough.
	case result == catalog.ObjectWrong && version.Phase() == catalog.Pending && !version.Change().IsDecided():
		message := fmt.Sprintf("chunk %d:%d: %s", version.Start(), version.End(), report.GetError())
		step.Add(&pb.Operation{Kind: placement.OpFailChange, Change: version.Change().ID(), Message: message})
	default:
		if result == catalog.ObjectPresent && version.Object() == catalog.ObjectUnchecked {
			// The object may have been overwritten since a former version's check. Unlike
			// an unchecked one, an adopted object does not inherit that, and is hashed once it is visible.
			step.Add(&pb.Operation{Kind: placement.OpSetObjectState, Version: version.ID(), ObjectState: catalog.ObjectAdopted})
		}
		step.Add(&pb.Operation{Kind: placement.OpSetObjectState, Version: version.ID(), ObjectState: result})
		return true
	}
	return version.IsLive() && (needsRoot || hasFalseRoot)
}

// addRoot sets the root and the format of version. It returns false if the call has to be repeated in a later cycle.
func (l *leader) addRoot(step *planner.Step, version placement.Version, report *pb.ObjectReport) bool {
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

// explainObject returns why the last check of the version's object failed, or "".
func (l *leader) explainObject(version placement.Version) string {
	task := l.objects.tasks[version]
	if task == nil || task.lastError == "" {
		return ""
	}
	return "a scheduler's check of the origin's object failed: " + task.lastError
}

// explainObjects returns the first such failure among a change's additions, or "".
func (l *leader) explainObjects(change placement.Change) string {
	for _, version := range change.Adds() {
		if reason := l.explainObject(version); reason != "" {
			return reason
		}
	}
	return ""
}

// explainUnreadableObject describes the oldest pending version whose checks fail repeatedly, or returns "".
// An ambiguous refusal fails no change, so an operator has to act on it.
func (l *leader) explainUnreadableObject() string {
	const minFailureCount = 3
	var oldest placement.Version
	for version, task := range l.objects.tasks {
		isFailing := version.Phase() == catalog.Pending && task.lastError != "" && task.failureCount >= minFailureCount
		if isFailing && (oldest.IsZero() || version.ID() < oldest.ID()) && l.getNeededCheck(task) != checkNothing {
			oldest = version
		}
	}
	if oldest.IsZero() {
		return ""
	}
	return fmt.Sprintf("change %d stays pending until its object is readable, or it is cancelled: %s", oldest.Change().ID(), l.objects.tasks[oldest].lastError)
}
