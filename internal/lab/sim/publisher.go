package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// repeatOneIn is the share of acknowledged changes that the publisher submits
// again much later, as a rerun job would.
const repeatOneIn = 10

const publisherName = "publisher"

// maxAppendCalls is below a scheduler's limit on the calls of one name.
const maxAppendCalls = 1000

// publisher is the API client. It has one call in flight, beside one for each small append,
// and repeats each call until it is acknowledged.
type publisher struct {
	s      *simulation
	queued []*trackedChange
	// call is the unacknowledged call, or nil.
	call *apiCall
	// appendCallCount counts the other unacknowledged calls.
	appendCallCount int
	lastStagingID   uint64
	partSize        int64
	// isPolling means that a timer will look for submittable changes.
	isPolling bool
	// latestAtomic is the change that a revert_change event reverts.
	latestAtomic *scenario.Change
	// writers is by dataset.
	writers map[string]*headWriter
}

type apiCall struct {
	datasets []scenario.Dataset
	// changes holds those that have no answer yet.
	changes    []*trackedChange
	isFinished bool
	// writer is set if the only change waits in the leader's queue for that writer.
	writer *headWriter
}

// publishEvent submits the changes of an event of the timeline.
func (p *publisher) publishEvent(event scenario.Event) {
	s := p.s
	if event.Action == scenario.RevertChange && p.latestAtomic != nil && !s.checker.isResolved(p.latestAtomic) {
		// Only a visible change can be reverted. The wait counts, and delays no other change.
		s.runAfter(s.settings.Cycle, func() { p.publishEvent(event) })
		return
	}
	changes, err := s.catalog.ApplyEvent(event)
	s.abort(err)
	if len(changes) == 0 {
		return
	}
	if event.Atomic {
		p.latestAtomic = changes[0]
	}
	submittedAt := s.measuredFrom + event.At
	for _, change := range changes {
		s.recorder.SubmitChange(change, submittedAt)
	}
	p.submitChanges(changes, s.newChangeBatch(changes, submittedAt))
}

func (p *publisher) submitChanges(changes []*scenario.Change, batch *changeBatch) {
	for _, change := range changes {
		tracked := p.s.checker.trackChange(change, batch)
		if writer := p.findWriter(change); writer != nil {
			writer.submitChange(tracked)
		} else if len(changes) == 1 && len(change.Remove) == 0 && p.call != nil && p.isInline(tracked) && p.appendCallCount < maxAppendCalls {
			p.appendCallCount++
			p.sendCall(&apiCall{changes: []*trackedChange{tracked}})
		} else {
			p.queued = append(p.queued, tracked)
		}
	}
	p.submitQueued()
}

func (p *publisher) buildRequest(change *trackedChange) *pb.ChangeRequest {
	if change.Reverted != nil {
		return change.BuildRevertRequest(p.s.checker.changesByKey[change.Reverted.IdempotencyKey].id)
	}
	request := change.BuildRequest(describeObject)
	if len(change.Remove) > 0 {
		change.base = cmp.Or(change.base, p.s.checker.newest.Number())
		request.BasedOn = new(change.base)
	}
	if change.writer != nil {
		change.completeRequest(request, change.Action)
	}
	if change.IsEdit() {
		addPatches(change.Change, request)
	}
	p.s.parts.describeChange(change.Change, request, p.partSize)
	for index, spec := range request.Add {
		spec.OriginChecksum = change.Add[index].Content
		if p.s.options.OmitsRoots {
			spec.Root, spec.OriginChecksum = "", 0
		}
	}
	return request
}

// readPartSize follows the initial load, which has no parts.
func (p *publisher) readPartSize() {
	if p.s.scenario.Parts && !p.s.options.OmitsRoots {
		p.partSize = p.s.log.getAPILeader().scheduler.ListDatasets().Datasets[0].Dataset.PartSize
	}
}

// takeSubmittable leaves the changes in the queue that remove a chunk which is not visible yet. A revert also
// follows every earlier change of the reverted chunks, so that the cluster skips the same ones as the scenario.
func (p *publisher) takeSubmittable() (submittable []*trackedChange) {
	awaitsRemoval := map[uint64]bool{}
	isUnresolved := func(chunk scenario.Chunk) bool { return p.s.checker.unresolved[chunk.Object] != nil }
	isHeld := func(chunk scenario.Chunk) bool { return awaitsRemoval[chunk.Object] }
	p.queued = slices.DeleteFunc(p.queued, func(change *trackedChange) bool {
		if slices.ContainsFunc(change.Remove, isUnresolved) || change.Reverted != nil && slices.ContainsFunc(change.Reverted.Add, isHeld) {
			for _, chunk := range change.Remove {
				awaitsRemoval[chunk.Object] = true
			}
			return false
		}
		submittable = append(submittable, change)
		return true
	})
	return submittable
}

// pollPredecessors models the wait for the changes on which the queued ones build.
func (p *publisher) pollPredecessors() {
	const pollsPerCycle = 4
	if p.isPolling || len(p.queued) == 0 {
		return
	}
	p.isPolling = true
	p.s.runAfter(p.s.settings.Cycle/pollsPerCycle, func() {
		p.isPolling = false
		p.submitQueued()
	})
}

func (p *publisher) submitQueued() {
	if p.call != nil || len(p.queued) == 0 {
		return
	}
	changes := p.takeSubmittable()
	if len(changes) == 0 {
		p.pollPredecessors()
		return
	}
	p.startCall(&apiCall{changes: changes})
}

func (p *publisher) acknowledgeChange(change *trackedChange, submission catalog.Outcome) {
	s := p.s
	if submission.Err != nil {
		if change.isAcknowledged {
			s.checker.addViolation("P8", "the repetition of acknowledged change %d was refused: %v", change.id, submission.Err)
		} else {
			s.abort(fmt.Errorf("change %q was refused: %w", change.IdempotencyKey, submission.Err))
		}
		return
	}
	if !change.isAcknowledged && s.random.IntN(repeatOneIn) == 0 {
		s.runAfter(s.drawDuration(s.settings.Retention()), func() {
			p.queued = append(p.queued, change)
			p.submitQueued()
		})
	}
	change.isAcknowledged = true
}

func (p *publisher) createDatasets() {
	p.startCall(&apiCall{datasets: p.s.scenario.Datasets})
}

func (p *publisher) startCall(call *apiCall) {
	p.call = call
	p.sendCall(p.call)
}

func (p *publisher) sendCall(call *apiCall) {
	s := p.s
	if call.isFinished {
		return
	}
	s.runAfter(s.settings.HeartbeatInterval+2*s.getMaxRoundTrip()+4*s.drawJitter()+fsyncTime, func() { p.sendCall(call) })
	leader := s.log.getAPILeader()
	acceptsChanges := leader != nil && leader.state.ClusterID() != "" && !leader.state.IsRestoring()
	if !acceptsChanges || s.areSitesPartitioned(scenario.OriginSite, leader.site) {
		return
	}
	changes, requests := call.changes, make([]*pb.ChangeRequest, len(call.changes))
	var sendTime time.Duration
	for index, change := range changes {
		requests[index] = p.buildRequest(change)
		sendTime = max(sendTime, leader.downlink.reserveMessage(requests[index], 1, s.now))
	}
	var storeTime time.Duration
	for index, change := range changes {
		// A change during an outage of the origin names an object that was uploaded earlier.
		if p.isInline(change) && !change.isAcknowledged && s.now >= s.originDownUntil {
			storeTime = leader.storeInlineObject(requests[index].Add[0])
		}
	}
	leader.runAfter(sendTime+s.drawLatency(scenario.OriginSite, leader.site)+storeTime, func() {
		if leader != s.log.getAPILeader() {
			return
		}
		if call.writer != nil {
			call.writer.enqueueCall(leader, call, requests[0])
			return
		}
		outcomes := map[*trackedChange]catalog.Outcome{}
		entries := p.resolveChanges(leader.state, changes, requests, outcomes)
		if len(call.datasets) > 0 {
			entries = append(entries, &logEntry{command: s.buildDatasetCommand(leader.state)})
		}
		p.proposeEntries(leader, entries, outcomes, func() {
			p.answerCall(leader, call, func() { p.finishCall(call, outcomes) })
		})
	})
}

// answerCall calls finish once the first answer to call has reached the publisher.
func (p *publisher) answerCall(leader *schedulerProcess, call *apiCall, finish func()) {
	leader.answerOnceArchived(func() {
		p.s.runAfter(p.s.drawLatency(leader.site, scenario.OriginSite), func() {
			if !call.isFinished && !leader.hasCrashed {
				finish()
			}
		})
	})
}

// resolveChanges adds to outcomes the answers that need no commit.
func (p *publisher) resolveChanges(
	current *placement.State, changes []*trackedChange, requests []*pb.ChangeRequest, outcomes map[*trackedChange]catalog.Outcome,
) (entries []*logEntry) {
	var effects []*pb.CatalogEffect
	var submitted []*trackedChange
	for index, change := range changes {
		if resolution, err := current.Catalog().ResolveChange(requests[index], publisherName, current.Number()); resolution.Effect == nil {
			outcomes[change] = catalog.Outcome{Change: resolution.Change, Err: err}
		} else {
			effects, submitted = append(effects, resolution.Effect), append(submitted, change)
		}
	}
	p.lastStagingID++
	for _, command := range placement.BuildEffectCommands(effects, p.lastStagingID) {
		count := len(command.GetEffects().GetEffects())
		if command.GetStageEffect().GetLast() {
			count = 1
		}
		entries, submitted = append(entries, &logEntry{command: command, submitted: submitted[:count]}), submitted[count:]
	}
	return entries
}

// proposeEntries calls onCommitted once outcomes has those of every entry.
func (p *publisher) proposeEntries(leader *schedulerProcess, entries []*logEntry, outcomes map[*trackedChange]catalog.Outcome, onCommitted func()) {
	remainingCount := len(entries)
	if remainingCount == 0 {
		onCommitted()
	}
	for _, entry := range entries {
		entry.answer = func(commit *schedulercore.Commit) {
			for index, change := range entry.submitted {
				outcomes[change] = commit.Effects[index]
			}
			if remainingCount--; remainingCount == 0 {
				onCommitted()
			}
		}
		p.s.log.propose(leader, entry)
	}
}

// finishCall submits the changes again whose effects were stale.
func (p *publisher) finishCall(call *apiCall, outcomes map[*trackedChange]catalog.Outcome) {
	var stale []*trackedChange
	for _, change := range call.changes {
		refusal, isRefusal := errors.AsType[*catalog.Error](outcomes[change].Err)
		switch {
		case isRefusal && refusal.Code == catalog.Stale:
			stale = append(stale, change)
		default:
			p.acknowledgeChange(change, outcomes[change])
		}
	}
	call.isFinished, p.queued = true, append(stale, p.queued...)
	if p.call == call {
		p.call = nil
	} else {
		p.appendCallCount--
	}
	p.submitQueued()
}
