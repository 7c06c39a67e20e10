package archivemodel

import (
	"fmt"
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
)

// This file interns the logs of generationModel, so that a state holds one integer for each.
// It applies each record to the real generation.History and generation.Queue.

type recordKind uint8

const (
	decisionRecord recordKind = iota + 1
	withdrawalRecord
	publicationRecord
	rosterRecord
	// checkpointRecord replaces the earlier segments, which are collected, and keeps only the last hash.
	checkpointRecord
	sealRecord
	lineageRecord
	// confirmationRecord follows the seals of a recovery once that has heard the workers.
	confirmationRecord
)

// changeSet has one bit for each change. That bit is also the change's ID.
type changeSet uint8

type record struct {
	kind    recordKind
	changes changeSet
	roster  workerSet
	// generation is the one that a publication publishes, or the least of a seal.
	generation uint8
	sealID     uint8
	// sharesGeneration means that the record reserves none, and adds to the last.
	sharesGeneration bool
	// seen is the position that a lineage supersedes, or the zero value.
	seen position
}

// logID is an index in logTable.logs. The empty log has zero.
type logID uint16

// position has the log up to a record, and the generation of a snapshot number. The zero value is no position.
type position struct {
	log        logID
	generation uint8
}

// maxGeneration exceeds every generation of a search.
const maxGeneration = 12

// recordLog is immutable.
type recordLog struct {
	// prefixes has the log of each sequence, from zero.
	prefixes []logID
	last     record
	history  generation.History
	queue    generation.Queue
	// contents has the changes of each generation. decided also has those that were withdrawn.
	contents [maxGeneration]changeSet
	decided  changeSet
	// published is the generation of the last publication or seal, whose record has publishedSequence.
	published, publishedSequence uint8
	// previousRoster preceded the record with rosterSequence.
	roster, previousRoster workerSet
	rosterSequence         uint8
}

func (l *recordLog) getSequence() uint8 { return uint8(len(l.prefixes) - 1) }

type logEdge struct {
	parent logID
	record record
}

type logTable struct {
	omission omission
	logs     []*recordLog
	children map[logEdge]logID
}

func newLogTable(omitted omission) *logTable {
	return &logTable{omission: omitted, logs: []*recordLog{{prefixes: []logID{0}}}, children: map[logEdge]logID{}}
}

func (t *logTable) hasPrefix(log, prefix logID) bool {
	prefixes, sequence := t.logs[log].prefixes, int(t.logs[prefix].getSequence())
	return sequence < len(prefixes) && prefixes[sequence] == prefix
}

// findConfirmedPrefix returns the log up to archivedSequence, or else up to the first seal that is unconfirmed by then.
func (t *logTable) findConfirmedPrefix(log logID, archivedSequence uint8) logID {
	prefixes, isConfirmed := t.logs[log].prefixes, true
	confirmed := prefixes[1]
	for _, prefix := range prefixes[2 : max(archivedSequence, 1)+1] {
		kind := t.logs[prefix].last.kind
		isConfirmed = kind == confirmationRecord || isConfirmed && kind != sealRecord && kind != lineageRecord
		if isConfirmed {
			confirmed = prefix
		}
	}
	return confirmed
}

func (t *logTable) decodePosition(stored position) generation.Position {
	history := &t.logs[stored.log].history
	decoded := history.GetPosition(history.Sequence, generation.GetFirstNumber(uint64(stored.generation)))
	if t.omission == omitSealID {
		decoded.SealID = history.Seals[0].ID
	}
	return decoded
}

func (t *logTable) appendRecord(parent logID, added record) logID {
	if id, isKnown := t.children[logEdge{parent, added}]; isKnown {
		return id
	}
	id, next := logID(len(t.logs)), *t.logs[parent]
	next.prefixes, next.last, next.history = append(slices.Clip(next.prefixes), id), added, next.history.Clone()
	switch added.kind {
	case sealRecord, lineageRecord:
		t.applySeal(&next, added)
	case decisionRecord, withdrawalRecord:
		t.appendHash(&next, added)
		next.applyReservation(added)
	default:
		t.appendHash(&next, added)
		next.applyOtherRecord(added)
	}
	t.logs, t.children[logEdge{parent, added}] = append(t.logs, &next), id
	return id
}

func (t *logTable) appendHash(log *recordLog, added record) {
	if t.omission == omitChainHash {
		added = record{}
	}
	log.history.AppendRecord(fmt.Append(nil, added))
}

// applySeal publishes every decision that is not withdrawn.
func (t *logTable) applySeal(log *recordLog, seal record) {
	contents, id := log.contents[log.history.Generation], uint64(seal.sealID)
	switch {
	case seal.kind == lineageRecord && (t.omission != omitLineage || len(log.history.Seals) == 0):
		var seen []generation.Position
		if seal.seen != (position{}) && t.omission != omitSeenLineage {
			seen = append(seen, t.decodePosition(seal.seen))
		}
		log.history.StartLineage(id, uint64(seal.generation), seen)
		log.roster = seal.roster
	default:
		log.history.AppendSeal(id, uint64(seal.generation))
	}
	if t.omission == omitSealID {
		log.history.Seals[len(log.history.Seals)-1].ID = log.history.Seals[0].ID
	}
	log.published, log.publishedSequence, log.queue = uint8(log.history.Generation), log.getSequence(), nil
	log.contents[log.published], log.previousRoster, log.rosterSequence = contents, log.roster, 0
}

func (l *recordLog) applyReservation(added record) {
	contents, reservation := l.contents[l.history.Generation], generation.Reservation{}
	if l.queue = slices.Clone(l.queue); added.sharesGeneration {
		reservation, l.queue = l.queue[len(l.queue)-1], l.queue[:len(l.queue)-1]
	} else {
		reservation.Generation = l.history.ReserveGeneration()
	}
	ids := &reservation.Decided
	if l.decided |= added.changes; added.kind == withdrawalRecord {
		ids = &reservation.Withdrawn
	}
	for id := changeSet(1); id <= added.changes; id <<= 1 {
		if added.changes&id != 0 {
			*ids = append(slices.Clip(*ids), uint64(id))
		}
	}
	reservation.Sequence = l.history.Sequence
	l.queue, l.contents[reservation.Generation] = append(l.queue, reservation), contents^added.changes
}

func (l *recordLog) applyOtherRecord(added record) {
	switch added.kind {
	case publicationRecord:
		l.published, l.publishedSequence = added.generation, l.getSequence()
		l.queue = l.listReservationsAbove(added.generation)
	case rosterRecord:
		l.previousRoster, l.roster, l.rosterSequence = l.roster, added.roster, l.getSequence()
	case checkpointRecord:
		l.history.TrimHashes(1)
	}
}

func (l *recordLog) listReservationsAbove(published uint8) generation.Queue {
	queue := l.queue
	for len(queue) > 0 && queue[0].Generation <= uint64(published) {
		queue = queue[1:]
	}
	return queue
}
