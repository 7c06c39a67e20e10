package checker

import (
	"fmt"
	"maps"
	"slices"
)

// query is a Query and the time at which it finished.
type query struct {
	Query
	finished Time
}

func (q *query) describe() string {
	return fmt.Sprintf("query of %s [%d, %d) at %s, snapshot %d", q.Dataset, q.From, q.To, q.Gateway, q.Snapshot)
}

// queryLog holds what the gateways served, and the queries that cannot be judged yet.
type queryLog struct {
	gateways               map[string]*gatewayState
	failures, wrongAnswers []query
	unsent, batches        []Event
	warmupEnd              Time
	// A gateway can serve a snapshot before the history shows it, and a version
	// before the publisher has received the acknowledgement.
	awaitingSnapshot []query
	awaitingAck      map[uint64][]query
	awaitingListings []timedListing
}

type timedListing struct {
	*Listing
	finished Time
}

func newQueryLog() queryLog {
	return queryLog{gateways: map[string]*gatewayState{}, awaitingAck: map[uint64][]query{}}
}

func (c *Checker) addAnswers(answers *Answers, now Time) error {
	if len(answers.Values)%AnswerWidth != 0 {
		return fmt.Errorf("answers has %d values: expected a multiple of %d", len(answers.Values), AnswerWidth)
	}
	for values := range slices.Chunk(answers.Values, AnswerWidth) {
		sent := now - Time(values[0])
		c.addQuery(query{Query{
			Served:  Served{Gateway: answers.Gateway, Sent: sent, Snapshot: uint64(values[2])},
			Dataset: answers.Dataset, From: values[3], To: values[3] + values[4], Objects: values[5:],
		}, sent + Time(values[1])})
	}
	return nil
}

func (c *Checker) addQuery(q query) {
	if q.Sent >= c.warmupEnd {
		c.result.Queries.Total++
	}
	if q.Snapshot != 0 {
		c.addServed(q.Served, q.finished)
	}
	switch {
	case q.Mismatch != "":
		c.reportWrongAnswer(ruleWrongBytes, &q, q.Mismatch)
	case q.Error != "":
		c.failures = append(c.failures, q)
	default:
		c.checkAnswer(q)
	}
}

func (c *Checker) reportWrongAnswer(rule Rule, q *query, detail string) {
	c.result.Queries.Wrong++
	c.wrongAnswers = append(c.wrongAnswers, *q)
	c.report(rule, q.finished, "%s: %s", q.describe(), detail)
}

func (c *Checker) checkAnswer(q query) {
	if rule, detail := c.compareAnswer(q); detail != "" {
		c.reportWrongAnswer(rule, &q, detail)
	}
}

// compareAnswer returns no detail if the received objects are the snapshot's chunks of the range, each once
// and in order, or if it has deferred the query. Visible chunks are disjoint, so it suffices
// that the objects are visible and adjacent.
func (c *Checker) compareAnswer(q query) (rule Rule, detail string) {
	if q.Snapshot > c.getNewestNumber() {
		c.awaitingSnapshot = append(c.awaitingSnapshot, q)
		return Rule{}, ""
	}
	next := q.From
	for index, id := range q.Objects {
		object := c.objects[id]
		if object == nil || object.dataset != q.Dataset {
			return ruleWrongVersion, fmt.Sprintf("object %d was not submitted to this dataset", id)
		}
		if object.Start > next || object.End <= next || next >= q.To || (index > 0 && object.Start != next) {
			return ruleIncompleteAnswer, fmt.Sprintf("object %d of [%d, %d) does not continue at key %d", id, object.Start, object.End, next)
		}
		version := c.findExpectedVersion(&q, object)
		if c.objectsByVersion[version] == nil && !c.ended {
			c.awaitingAck[version] = append(c.awaitingAck[version], q)
			return Rule{}, ""
		}
		if !c.hasReceivedRows(version, object, &q) {
			return ruleWrongVersion, fmt.Sprintf("received version %d (object %d), expected version %d", object.version, id, version)
		}
		next = object.End
	}
	if next < q.To && (len(q.Objects) > 0 || !c.mayHaveNoRows(&q)) {
		return ruleIncompleteAnswer, fmt.Sprintf("the answer ends at key %d", next)
	}
	return Rule{}, ""
}

// mayHaveNoRows tells whether the range can lie between two rows of one chunk.
func (c *Checker) mayHaveNoRows(q *query) bool {
	chunks := c.findChunks(q.Dataset, q.From, q.To, q.Snapshot)
	if len(chunks) != 1 || q.From <= chunks[0].Start || q.To >= chunks[0].End {
		return false
	}
	object := c.objectsByVersion[chunks[0].Version]
	return object == nil || q.To-q.From <= object.MaxKeyGap
}

// findExpectedVersion returns the version that a query must read for the keys of a
// received object, or zero if there is none.
func (c *Checker) findExpectedVersion(q *query, received *objectState) uint64 {
	if q.Version != 0 {
		return q.Version
	}
	sameStart, _ := getOrCreate(c.datasets, q.Dataset).all.Get(received.Start)
	for _, version := range slices.Backward(sameStart) {
		if version.End == received.End && version.isVisibleIn(q.Snapshot) {
			return version.Version
		}
	}
	return 0
}

// hasReceivedRows tells whether a version equals the received object in the query's range.
func (c *Checker) hasReceivedRows(version uint64, received *objectState, q *query) bool {
	return version != 0 && slices.ContainsFunc(c.listPossibleObjects(version), func(object *objectState) bool {
		return object.hasRowsOf(received, q.From, q.To)
	})
}

func (c *Checker) checkDeferredAnswers() {
	queries, listings := c.awaitingSnapshot, c.awaitingListings
	c.awaitingSnapshot, c.awaitingListings = nil, nil
	for _, q := range queries {
		c.checkAnswer(q)
	}
	for _, listing := range listings {
		c.checkListing(listing)
	}
}

func (c *Checker) checkAnswersOfVersion(version uint64) {
	queries := c.awaitingAck[version]
	delete(c.awaitingAck, version)
	for _, q := range queries {
		c.checkAnswer(q)
	}
}

func (c *Checker) checkRemainingAnswers() {
	for _, version := range slices.Sorted(maps.Keys(c.awaitingAck)) {
		c.checkAnswersOfVersion(version)
	}
	// checkGateways reports their snapshots as unpublished.
	c.result.Queries.Wrong += int64(len(c.awaitingSnapshot))
}

func (c *Checker) addListing(listing *Listing, now Time) {
	c.addServed(listing.Served, now)
	c.checkListing(timedListing{listing, now})
}

// checkListing compares a gateway's view of a snapshot with the schedulers'.
func (c *Checker) checkListing(listing timedListing) {
	number := listing.Snapshot
	if number > c.getNewestNumber() {
		c.awaitingListings = append(c.awaitingListings, listing)
		return
	}
	hasReplicas := c.findPublication(number).number == number
	expected := c.findChunks(listing.Dataset, listing.From, listing.To, number)
	isEqual := slices.EqualFunc(expected, listing.Chunks, func(version *versionState, chunk Chunk) bool {
		// A listing names the holders of all parts.
		var holders []string
		for _, held := range append(version.getPartsIn(number), version) {
			holders = append(holders, held.getReplicasIn(number)...)
		}
		slices.Sort(holders)
		holders = slices.Compact(holders)
		return version.Version == chunk.Version && version.Start == chunk.Start && version.End == chunk.End && version.Size == chunk.Size &&
			(!hasReplicas || slices.Equal(holders, slices.Sorted(slices.Values(chunk.Replicas))))
	})
	if !isEqual {
		c.report(ruleConflictingListing, listing.finished, "%s lists %v for %s [%d, %d), which differs from the published snapshot %d",
			listing.Gateway, listing.Chunks, listing.Dataset, listing.From, listing.To, number)
	}
}
