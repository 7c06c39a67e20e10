package sim

import (
	"fmt"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file models client.HeadWriter, and the leader's queue of its calls. The catalog's rules are the real ones.

const (
	writerName = "writer"
	// maxWriterCalls is the window of a client.HeadWriter.
	maxWriterCalls = 512
)

// headWriter publishes the appends and reorganizations of one dataset.
type headWriter struct {
	p       *publisher
	dataset int
	name    string
	// changes is by sequence, from 1. The first sentCount have been sent, the first acknowledgedCount
	// have been acknowledged, and the first resolvedCount are visible or superseded.
	changes                                     []*trackedChange
	sentCount, acknowledgedCount, resolvedCount int

	// waiting holds the calls that have reached leader in term, by sequence.
	leader       *schedulerProcess
	term         uint64
	waiting      map[uint64]writerAttempt
	isCommitting bool
}

type writerAttempt struct {
	call    *apiCall
	request *pb.ChangeRequest
}

// writerCall is the part of a trackedChange that a headWriter sets.
type writerCall struct {
	writer       *headWriter
	sequence     uint64
	finalizedKey int64
}

// startHeadWriters follows the initial load, which is no writer's.
func (p *publisher) startHeadWriters() {
	p.writers = map[string]*headWriter{}
	for index, dataset := range p.s.scenario.Datasets {
		if dataset.Writer == nil {
			continue
		}
		p.writers[dataset.Name] = &headWriter{p: p, dataset: index, name: dataset.Name}
		if dataset.Writer.CompactedSize > 0 {
			startCompactor(p, index)
		}
	}
}

// findWriter returns nil for a correction, which is another publisher's.
func (p *publisher) findWriter(change *scenario.Change) *headWriter {
	if change.Action != scenario.AppendChunks && change.Action != scenario.ReorganizeHead {
		return nil
	}
	return p.writers[change.Dataset]
}

func (w *headWriter) submitChange(change *trackedChange) {
	w.changes = append(w.changes, change)
	// The changes of one event are all applied to the scenario's catalog before the first is submitted.
	finalizedKey := min(w.p.s.catalog.GetFinalizedKey(w.dataset), change.Add[0].Start)
	change.writerCall = writerCall{w, uint64(len(w.changes)), finalizedKey}
	w.sendCalls()
}

func (w *headWriter) sendCalls() {
	for w.acknowledgedCount < w.sentCount && w.changes[w.acknowledgedCount].isAcknowledged {
		w.acknowledgedCount++
	}
	for ; w.sentCount < min(len(w.changes), w.acknowledgedCount+maxWriterCalls); w.sentCount++ {
		w.p.sendCall(&apiCall{changes: []*trackedChange{w.changes[w.sentCount]}, writer: w})
	}
}

func (c writerCall) completeRequest(request *pb.ChangeRequest, action scenario.Action) {
	request.Writer = &pb.WriterCall{
		Name: writerName, Sequence: c.sequence, Reorganize: action == scenario.ReorganizeHead,
	}
	request.IdempotencyKey, request.BasedOn, request.FinalizedKey = "", nil, &c.finalizedKey
}

// enqueueCall runs on the leader, once the call's object is stored.
func (w *headWriter) enqueueCall(leader *schedulerProcess, call *apiCall, request *pb.ChangeRequest) {
	if term := w.p.s.log.term; term != w.term || leader != w.leader {
		w.leader, w.term, w.waiting, w.isCommitting = leader, term, map[uint64]writerAttempt{}, false
	}
	change := call.changes[0]
	if earlier, err := leader.state.Catalog().FindRepetition(request); earlier != nil || err != nil {
		w.answerCall(leader, call, catalog.Outcome{Change: earlier, Err: err})
		return
	}
	w.waiting[change.sequence] = writerAttempt{call, request}
	w.commitBatch()
}

// commitBatch proposes the calls with the next sequences, unless a batch is being committed.
func (w *headWriter) commitBatch() {
	leader, term := w.leader, w.term
	if len(w.waiting) == 0 || leader != w.p.s.log.leader || term != w.p.s.log.term || w.isCommitting {
		return
	}
	current := leader.state.Catalog()
	var changes []*trackedChange
	var requests []*pb.ChangeRequest
	for sequence := current.GetNextSequence(w.name, writerName); w.waiting[sequence].call != nil; sequence++ {
		attempt := w.waiting[sequence]
		_, err := current.ResolveChange(attempt.request, publisherName, leader.state.Number())
		if catalog.IsDeferral(err) {
			break
		}
		changes, requests = append(changes, attempt.call.changes[0]), append(requests, attempt.request)
	}
	if len(changes) == 0 {
		return
	}
	outcomes := map[*trackedChange]catalog.Outcome{}
	w.isCommitting = true
	w.p.proposeEntries(leader, w.p.resolveChanges(leader.state, changes, requests, outcomes), outcomes, func() {
		if term != w.term {
			return
		}
		w.isCommitting = false
		for _, change := range changes {
			if outcome := outcomes[change]; !catalog.HasErrorCode(outcome.Err, catalog.Stale) {
				w.answerCall(leader, w.waiting[change.sequence].call, outcome)
				delete(w.waiting, change.sequence)
			}
		}
	})
}

func (w *headWriter) answerCall(leader *schedulerProcess, call *apiCall, outcome catalog.Outcome) {
	w.p.answerCall(leader, call, func() {
		call.isFinished = true
		w.p.acknowledgeChange(call.changes[0], outcome)
		w.sendCalls()
	})
}

// wakeWriters follows each commit.
func (p *publisher) wakeWriters() {
	for _, dataset := range p.s.scenario.Datasets {
		if w := p.writers[dataset.Name]; w != nil && len(w.waiting) > 0 {
			w.leader.runAfter(0, w.commitBatch)
		}
	}
}

// checkWriterOrder requires that a snapshot which shows a writer's changes has all its earlier ones.
func (c *checker) checkWriterOrder(shown []*trackedChange) {
	for _, change := range shown {
		w := change.writer
		if w == nil {
			continue
		}
		for w.resolvedCount < len(w.changes) && c.isResolved(w.changes[w.resolvedCount].Change) {
			w.resolvedCount++
		}
		if uint64(w.resolvedCount) < change.sequence {
			c.addViolation("P2", "snapshot %d shows sequence %d of dataset %q without sequence %d",
				c.newest.Number(), change.sequence, w.name, w.resolvedCount+1)
		}
	}
}

// findLoss returns an error if the catalog does not have an accepted change. A writer's sequence outlives the history.
func (c *checker) findLoss(change *trackedChange) error {
	current := c.newestState.Catalog()
	if change.writer == nil {
		_, err := current.GetChange(change.id)
		return err
	}
	if next := current.GetNextSequence(change.Dataset, writerName); next <= change.sequence {
		return fmt.Errorf("its sequence is %d, and its writer's next one %d", change.sequence, next)
	}
	return nil
}
