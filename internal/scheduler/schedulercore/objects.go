package schedulercore

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file schedules the leader's own reads of the origin: for an object that no worker
// may ever read because they patch, link or adopt its version, for one that workers are refused or
// find wrong, for a root that no publisher has supplied, and for object_validation.go. A new leader finds the unchecked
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
	// validated holds the versions that have passed a validation since the last step.
	validated []placement.Version
	// takesNewest selects the end of each queue from which the next check starts.
	takesNewest [checkNothing]bool
	// reviewedAt is the time of the last step.
	reviewedAt time.Duration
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
	passed           validations
	// hadEarlierRelease means that a worker of v0.3.0 has had a replica, even if it is upgraded by now.
	hadEarlierRelease bool
	// report is the last result, until it has taken effect.
	report       *pb.ObjectReport
	lastError    string
	failureCount int
	retryAt      time.Duration
	// The deadlines are when an unbroken series of refusals of either kind becomes final, or zero.
	refusalDeadline, inconclusiveDeadline time.Duration
	// undoHashDeadline is undoHashTimeout after the task's first review.
	undoHashDeadline time.Duration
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
	if l.objects.tasks[version] != nil || version.IsLive() && (version.Object() != catalog.ObjectVerified || version.NeedsRoot() || version.AwaitsSchemaCheck() || mayNeedValidation(version)) {
		l.objects.markDirty(l.objects.getTask(version))
	}
}

// A revert or restore of up to maxHashedUndoBytes waits up to undoHashTimeout for the hashes of its imported objects, which
// may have been overwritten since a former version's check. Wrong rows may be visible meanwhile, so the other hashes follow its publication.
const (
	maxHashedUndoBytes = 1 << 30
	undoHashTimeout    = 5 * time.Second
)

// getUndoHashTimeout returns the rest of undoHashTimeout, or zero if the task has no such hash.
func (l *leader) getUndoHashTimeout(task *objectTask) time.Duration {
	version := task.version
	isSmallUndo := version.Phase() == catalog.Pending && version.HasPublishedBytes() && version.Change().AddedBytes() <= maxHashedUndoBytes
	if !isSmallUndo || version.Object() != catalog.ObjectUnchecked || l.needsPendingContents(task) {
		return 0
	}
	return max(task.undoHashDeadline-l.objects.reviewedAt, 0)
}

// needsObjectHash does not let a former version's check stand for an object that a correction has overwritten.
func (l *leader) needsObjectHash(version placement.Version) bool {
	return l.state.NeedsObjectHash(version) || version.Object() == catalog.ObjectUnchecked && version.ReplacesOtherBytesAtItsURL()
}

func (l *leader) needsPendingContents(task *objectTask) bool {
	version := task.version
	return version.Phase() == catalog.Pending && (!version.HasRoot() || l.needsObjectHash(version) || task.listMissingValidations(l.state)&validationOfSHA256 != 0)
}

// maxShortCountBytes is the largest version whose count of JSON rows does not queue behind the hashes of other changes.
const maxShortCountBytes = 16 << 20

func (l *leader) getNeededCheck(task *objectTask) checkKind {
	version := task.version
	needsRoot := version.NeedsRoot()
	missing := task.listMissingValidations(l.state)
	isLongCount := missing&validationOfFooters != 0 && version.NeedsRowCheck() && version.Format() != format.Parquet && version.Size() > maxShortCountBytes
	readsWholeObject := l.needsPendingContents(task) || missing&validationOfJSONTables != 0 && !hasRowSpans(version) || isLongCount
	switch {
	case readsWholeObject && version.Change().IsBulk():
		return checkBulkContents
	case readsWholeObject:
		return checkPendingContents
	case version.Phase() == catalog.Pending && (missing != 0 || needsRoot || version.AwaitsSchemaCheck() || version.AwaitsObjectCheck() || task.isWidelyRefused()):
		return checkSize
	case version.Phase() == catalog.Visible && (needsRoot || task.isReportedWrong || version.Object() == catalog.ObjectWrong),
		version.Phase() == catalog.Visible && task.isAwaited && version.Object() != catalog.ObjectVerified:
		return checkVisibleContents
	case version.Phase() == catalog.Visible && version.Object() != catalog.ObjectVerified:
		return checkUnsuspectedContents
	}
	return checkNothing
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
				StoredChunk: describeStoredChunk(task.version), DetectsFormat: task.version.NeedsRoot(),
				ReadsContents: task.version.Phase() == catalog.Visible || l.needsPendingContents(task), NeedsSHA256: task.listMissingValidations(l.state)&validationOfSHA256 != 0,
				IsBackground: task.version.Phase() == catalog.Visible,
				NeedsRows:    task.version.NeedsRows(), IsAwaited: task.isAwaited,
				IsPublished: task.version.HasPublishedBytes(), References: l.findReferences(task.version), Siblings: findSiblings(task.version),
				Holders: listRootHolders(task.version),
			}
			// This hash is short, so it has the kind checkSize, and does not queue behind those of other changes.
			if check.HashTimeout = l.getUndoHashTimeout(task); check.HashTimeout > 0 {
				check.ReadsContents = true
			}
			check.Spec.OriginChecksum = l.state.GetComparableChecksum(task.version)
			check.AcceptsOriginSHA256 = check.IsPublished && !check.IsBackground && l.state.CanAttestObject(task.version)
			requirePartHashes(task.version, check.Spec)
			if check.Tables = l.describeTableCheck(task); check.Tables != nil {
				check.Spec.Tables = task.version.Tables()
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
