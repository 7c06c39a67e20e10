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

// This file schedules the leader's own reads of the origin: for an object that no worker
// may ever read because they patch, link or adopt its version, for one that workers are refused or
// find wrong, and for a root that no publisher has supplied. A new leader finds the unchecked
// objects in the state. A check outlives the term that started it, and its result goes to the
// current leader, so that frequent failovers cannot starve a long one.

// checkKind selects the queue of an object check.
type checkKind int

const (
	checkSize checkKind = iota
	checkPendingContents
	checkBulkContents
	checkVisibleContents
	// checkUnsuspectedContents can take days after a migration or an upgrade, so no other check queues behind it.
	checkUnsuspectedContents
	// checkSlowContents has no queue; see DemoteObjectCheck.
	checkSlowContents
	checkNothing
)

// maxRunningChecks limits each kind. A check of the size costs one round trip, and one of
// the contents up to a core. The driver also limits the bandwidth of background checks.
var maxRunningChecks = [checkNothing]int{
	checkSize: 64, checkPendingContents: 8, checkBulkContents: 8, checkVisibleContents: 4, checkUnsuspectedContents: 4, checkSlowContents: 64,
}

// maxRecheckDelays is the longest time between two checks of a visible version's wrong
// object, in multiples of repair_delay.
const maxRecheckDelays = 30

// minRefusalCycles is the time for which the origin must refuse an object at every check,
// before that fails its change.
const minRefusalCycles = 30

// minInconclusiveCycles replaces it if the host has no visible object, which would tell a missing one from an outage.
const minInconclusiveCycles = 1800

// minRefusedOperators must have been refused by the origin before the leader checks a pending object.
const minRefusedOperators = 2

// runningChecks holds the checks that the driver has not answered.
type runningChecks struct {
	byVersion map[uint64]checkKind
	counts    [checkNothing]int
}

type objectTable struct {
	tasks  map[placement.Version]*objectTask
	queues [checkNothing][]*objectTask
	// dirty holds the tasks to review in the next cycle.
	dirty []*objectTask
	// takesNewest selects the end of each queue from which the next check starts.
	takesNewest [checkNothing]bool
}

type objectTask struct {
	version  placement.Version
	isDirty  bool
	isQueued [checkNothing]bool
	// isReportedWrong means that a worker has found a visible version's object missing or
	// wrong, since the last check.
	isReportedWrong bool
	// isAwaited is ObjectCheck.IsAwaited of the next check.
	isAwaited bool
	// refusedOperators have had a worker that the origin refused, since the last successful check.
	refusedOperators []string
	// report is the last result, until it has taken effect.
	report       *pb.ObjectReport
	lastError    string
	failureCount int
	retryAt      time.Duration
	// The deadlines are when an unbroken series of refusals of either kind becomes final, or zero.
	refusalDeadline, inconclusiveDeadline time.Duration
}

func (t *objectTable) getTask(version placement.Version) *objectTask {
	task := t.tasks[version]
	if task == nil {
		task = &objectTask{version: version}
		t.tasks[version] = task
		t.markDirty(task)
	}
	return task
}

func (t *objectTable) markDirty(task *objectTask) {
	if !task.isDirty {
		task.isDirty, t.dirty = true, append(t.dirty, task)
	}
}

// popTask alternates between the ends of a queue, so that a large import neither
// delays a later correction nor starves.
func (t *objectTable) popTask(kind checkKind) (task *objectTask) {
	queue := t.queues[kind]
	if last := len(queue) - 1; t.takesNewest[kind] {
		task, queue[last], t.queues[kind] = queue[last], nil, queue[:last]
	} else {
		task, queue[0], t.queues[kind] = queue[0], nil, queue[1:]
	}
	task.isQueued[kind], t.takesNewest[kind] = false, !t.takesNewest[kind]
	return task
}

// observeObject follows every change of a version.
func (l *leader) observeObject(version placement.Version) {
	if l.objects.tasks[version] != nil || version.IsLive() && (version.Object() != catalog.ObjectVerified || version.NeedsRoot() || version.AwaitsSchemaCheck()) {
		l.objects.markDirty(l.objects.getTask(version))
	}
}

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

func (l *leader) getNeededCheck(task *objectTask) checkKind {
	version := task.version
	needsRoot := version.NeedsRoot()
	needsContents := version.Phase() == catalog.Pending && (!version.HasRoot() || l.state.NeedsObjectHash(version))
	switch {
	case needsContents && version.Change().IsBulk():
		return checkBulkContents
	case needsContents:
		return checkPendingContents
	case version.Phase() == catalog.Pending && (needsRoot || version.AwaitsSchemaCheck() || version.AwaitsObjectCheck() || task.isWidelyRefused()):
		return checkSize
	case version.Phase() == catalog.Visible && (needsRoot || task.isReportedWrong || version.Object() == catalog.ObjectWrong),
		version.Phase() == catalog.Visible && task.isAwaited && version.Object() != catalog.ObjectVerified:
		return checkVisibleContents
	case version.Phase() == catalog.Visible && version.Object() != catalog.ObjectVerified:
		return checkUnsuspectedContents
	}
	return checkNothing
}

func (l *leader) addObjectOperations(step *planner.Step) {
	t := &l.objects
	dirty := t.dirty
	t.dirty = nil
	for _, task := range dirty {
		task.isDirty = false
		kind := l.getNeededCheck(task)
		switch {
		case t.tasks[task.version] != task:
		case task.report != nil && !step.IsFull():
			if !l.addObjectResult(step, task.version, task.report) {
				task.report = nil
			}
			t.markDirty(task)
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
	needsRoot := version.NeedsRoot() && (result == catalog.ObjectVerified || result == catalog.ObjectPresent && version.HasRoot())
	if needsRoot && !l.addRoot(step, version, report) {
		return true
	}
	switch {
	case !version.IsLive() || result == version.Object() || result == catalog.ObjectUnchecked:
	case result == catalog.ObjectPresent && (!version.AwaitsObjectCheck() || l.state.NeedsObjectHash(version)):
		// Another scheduler has already checked the contents, or the size is not enough.
	case result == catalog.ObjectWrong && version.Phase() == catalog.Pending && !version.Change().IsDecided():
		message := fmt.Sprintf("chunk %d:%d: %s", version.Start(), version.End(), report.GetError())
		step.Add(&pb.Operation{Kind: placement.OpFailChange, Change: version.Change().ID(), Message: message})
	default:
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

func (l *leader) startObjectChecks() {
	t, running := &l.objects, &l.core.runningChecks
	for kind := range checkNothing {
		for len(t.queues[kind]) > 0 && running.counts[kind] < maxRunningChecks[kind] {
			task := t.popTask(kind)
			_, isRunning := running.byVersion[task.version.ID()]
			if isRunning || task.isDirty || l.getNeededCheck(task) != kind {
				t.markDirty(task)
				continue
			}
			running.byVersion[task.version.ID()] = kind
			running.counts[kind]++
			check := ObjectCheck{
				StoredChunk: describeStoredChunk(task.version), ReadsContents: kind != checkSize, DetectsFormat: task.version.NeedsRoot(),
				IsBackground: task.version.Phase() == catalog.Visible,
				NeedsRows:    task.version.NeedsRows(), IsAwaited: task.isAwaited,
				IsPublished: task.version.HasPublishedBytes(), References: l.findReferences(task.version), Siblings: findSiblings(task.version),
			}
			check.Spec.OriginChecksum = l.state.GetComparableChecksum(task.version)
			if version := task.version; version.AwaitsColumnCheck() {
				check.ComparesSchema, check.SchemaReferences = true, DescribeVersions(version.Dataset().ListSchemaReferences(version.Start(), version.End()))
			}
			if task.version.AwaitsTableCheck() {
				adds, removes := task.version.ListConnectedVersions()
				check.AddedChunks, check.RemovedChunks = DescribeVersions(adds), DescribeVersions(removes)
			}
			l.core.output.CheckObject(check)
		}
	}
}

// PrioritizeObjectCheck moves the check of a visible version ahead of those that no caller awaits.
func (c *Core) PrioritizeObjectCheck(version placement.Version) {
	if l := c.leader; l != nil {
		if task := l.objects.getTask(version); !task.isAwaited {
			task.isAwaited = true
			l.objects.markDirty(task)
		}
	}
}

// DemoteObjectCheck frees the slot of a running check whose object arrives slowly. If
// too many are slow, it reports false, and the driver must end the check.
func (c *Core) DemoteObjectCheck(version uint64) bool {
	running := &c.runningChecks
	running.counts[running.byVersion[version]]--
	running.counts[checkSlowContents]++
	running.byVersion[version] = checkSlowContents
	return running.counts[checkSlowContents] <= maxRunningChecks[checkSlowContents]
}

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
	task := l.objects.getTask(version)
	task.report, task.lastError, task.isReportedWrong, task.isAwaited = report, report.GetError(), false, false
	l.objects.markDirty(task)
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
	if isWrong && isPending || l.isAwaitingPublication(version) {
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
