// Package objectcore decides which objects the schedulers read in the origin, and turns the results into operations. It
// has no I/O or clock.
//
// Holders confirm the hashes and row counts of most changes. A scheduler checks an object that no worker may ever read
// because they patch, link or adopt its version, one that workers are refused or find wrong, one without a root, and
// whatever validation.go lists. A new leader finds the unchecked objects in the state. A check outlives the term that
// started it, and its result goes to the current leader, so that frequent failovers cannot starve a long one.
package objectcore

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Tracker holds one leader's knowledge of the objects that may need a check.
type Tracker struct {
	state *placement.State
	slots *Slots
	// startCheck must lead to exactly one call of Slots.Release.
	startCheck func(Check)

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

// NewTracker must be followed by ObserveVersion for each unsettled version.
func NewTracker(state *placement.State, slots *Slots, startCheck func(Check)) *Tracker {
	return &Tracker{state: state, slots: slots, startCheck: startCheck, tasks: map[placement.Version]*objectTask{}}
}

type objectTask struct {
	version  placement.Version
	isDirty  bool
	isQueued [checkNothing]bool
	// isReportedWrong means that a worker has found a visible version's object missing or
	// wrong, since the last check.
	isReportedWrong bool
	// isAwaited is Check.IsAwaited of the next check.
	isAwaited bool
	// refusedOperators have had a worker that the origin refused, since the last successful check.
	refusedOperators []string
	// doubtingOperators have had a worker that found a part of the pending version missing or wrong.
	doubtingOperators []string
	passed            validations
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

func (t *Tracker) getTask(version placement.Version) *objectTask {
	task := t.tasks[version]
	if task == nil {
		task = &objectTask{version: version}
		t.tasks[version] = task
		t.markDirty(task)
	}
	return task
}

func (t *Tracker) markDirty(task *objectTask) {
	if !task.isDirty {
		task.isDirty, t.dirty = true, append(t.dirty, task)
	}
}

// popTask alternates between the ends of a queue, so that a large import neither
// delays a later correction nor starves.
func (t *Tracker) popTask(kind checkKind) (task *objectTask) {
	queue := t.queues[kind]
	if last := len(queue) - 1; t.takesNewest[kind] {
		task, queue[last], t.queues[kind] = queue[last], nil, queue[:last]
	} else {
		task, queue[0], t.queues[kind] = queue[0], nil, queue[1:]
	}
	task.isQueued[kind], t.takesNewest[kind] = false, !t.takesNewest[kind]
	return task
}

// ObserveVersion follows every change of a version.
func (t *Tracker) ObserveVersion(version placement.Version) {
	if t.tasks[version] != nil ||
		version.IsLive() &&
			(version.Object() != catalog.ObjectVerified || version.NeedsRoot() || version.AwaitsSchemaCheck() || mayNeedValidation(version)) {
		t.markDirty(t.getTask(version))
	}
}

// A revert or restore of up to maxHashedUndoBytes waits up to undoHashTimeout for the hashes of its imported objects,
// which may have been overwritten since a former version's check. Wrong rows may be visible meanwhile, so the other
// hashes follow its publication.
const (
	maxHashedUndoBytes = 1 << 30
	undoHashTimeout    = 5 * time.Second
)

// getUndoHashTimeout returns the rest of undoHashTimeout, or zero if the task has no such hash.
func (t *Tracker) getUndoHashTimeout(task *objectTask) time.Duration {
	version := task.version
	isSmallUndo := version.Phase() == catalog.Pending && version.HasPublishedBytes() &&
		version.Change().AddedBytes() <= maxHashedUndoBytes
	if !isSmallUndo || version.Object() != catalog.ObjectUnchecked || t.needsPendingContents(task) {
		return 0
	}
	return max(task.undoHashDeadline-t.reviewedAt, 0)
}

// needsObjectHash does not let a former version's check stand for an object that a correction has overwritten.
func (t *Tracker) needsObjectHash(version placement.Version) bool {
	return t.state.NeedsObjectHash(version) ||
		version.Object() == catalog.ObjectUnchecked && version.ReplacesOtherBytesAtItsURL()
}

func (t *Tracker) needsPendingContents(task *objectTask) bool {
	version := task.version
	return version.Phase() == catalog.Pending &&
		(!version.HasRoot() || t.needsObjectHash(version) || task.listMissingValidations(t.state)&validationOfSHA256 != 0)
}

func (t *Tracker) getNeededCheck(task *objectTask) checkKind {
	version := task.version
	needsRoot := version.NeedsRoot()
	missing := task.listMissingValidations(t.state)
	isLongCount := missing&validationOfFooters != 0 && version.NeedsRowCheck() && version.Format() != format.Parquet &&
		version.Size() > maxShortReadBytes
	readsWholeObject := t.needsPendingContents(task) || missing&validationOfJSONTables != 0 && !hasRowSpans(version) ||
		isLongCount
	switch {
	case readsWholeObject && version.Change().IsBulk():
		return checkBulkContents
	case readsWholeObject && version.Size() <= maxShortReadBytes:
		return checkShortContents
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

// StartChecks gives the free slots to queued checks.
func (t *Tracker) StartChecks() {
	for kind := range checkNothing {
		for len(t.queues[kind]) > 0 && t.slots.hasRoom(kind) {
			task := t.popTask(kind)
			if t.slots.isRunning(task.version.ID()) || task.isDirty || t.getNeededCheck(task) != kind {
				t.markDirty(task)
				continue
			}
			t.slots.acquire(task.version.ID(), kind, task.version.Size())
			t.startCheck(t.describeCheck(task))
		}
	}
}

func (t *Tracker) describeCheck(task *objectTask) Check {
	version := task.version
	check := Check{
		StoredChunk: DescribeStoredChunk(version), DetectsFormat: version.NeedsRoot(),
		ReadsContents: version.Phase() == catalog.Visible || t.needsPendingContents(task),
		NeedsSHA256:   task.listMissingValidations(t.state)&validationOfSHA256 != 0,
		IsBackground:  version.Phase() == catalog.Visible, IsAwaited: task.isAwaited,
		NeedsRows: version.NeedsRows(), IsPublished: version.HasPublishedBytes(),
		References: t.findReferences(version), Siblings: findSiblings(version), Holders: listRootHolders(version),
	}
	// This hash is short, so it has the kind checkSize, and does not queue behind those of other changes.
	if check.HashTimeout = t.getUndoHashTimeout(task); check.HashTimeout > 0 {
		check.ReadsContents = true
	}
	check.Spec.OriginChecksum = t.state.GetComparableChecksum(version)
	check.AcceptsOriginSHA256 = check.IsPublished && !check.IsBackground && t.state.CanAttestObject(version)
	if !version.HasPublishedBytes() && !task.reliesOnPartClaims() {
		requirePartHashes(version, check.Spec)
	}
	if check.Tables = t.describeTableCheck(task); check.Tables != nil || len(check.Spec.Parts) > 0 {
		check.Spec.Tables = version.Tables()
	}
	return check
}

// PrioritizeCheck moves the check of a visible version ahead of those that no caller awaits.
func (t *Tracker) PrioritizeCheck(version placement.Version) {
	if task := t.getTask(version); !task.isAwaited {
		task.isAwaited = true
		t.markDirty(task)
	}
}

// CountTasks returns the number of objects that may await a check.
func (t *Tracker) CountTasks() int { return len(t.tasks) }

// ListWrongObjects returns the sorted IDs of the visible versions whose object is missing or wrong.
func (t *Tracker) ListWrongObjects() (ids []uint64) {
	for version := range t.tasks {
		if version.Phase() == catalog.Visible && version.Object() == catalog.ObjectWrong {
			ids = append(ids, version.ID())
		}
	}
	slices.Sort(ids)
	return ids
}

// sumPendingReadBytes returns planner.Step.PendingReadBytes.
func (t *Tracker) sumPendingReadBytes() int64 {
	byteCount := t.slots.objectBytes[checkPendingContents]
	for _, task := range t.queues[checkPendingContents] {
		byteCount += task.version.Size()
	}
	return byteCount
}
