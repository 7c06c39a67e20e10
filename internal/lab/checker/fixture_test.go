package checker

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var testHeader = Header{Cycle: second, GraceWindow: 10 * second, MaxQueryDuration: 20 * second, RepairDelay: second, Floors: map[string]int{"d": 2}}

// testHistory holds named events, which a test changes before it checks them.
type testHistory map[string]*Event

func newObject(id, start int64) Object {
	return Object{ID: id, Start: start, End: start + 10, Size: 100, MaxKeyGap: 2}
}

func newChunk(version uint64, start int64, visibleFrom, replacedAt uint64, replicas ...string) Chunk {
	return Chunk{Version: version, Dataset: "d", Start: start, End: start + 10, Size: 100, Replicas: replicas, VisibleFrom: visibleFrom, ReplacedAt: replacedAt}
}

func newQuery(at Time, snapshot uint64, from, to int64, objects ...int64) *Event {
	served := Served{Gateway: "g", Sent: at - second/10, Snapshot: snapshot}
	return &Event{Time: at, Query: &Query{Served: served, Dataset: "d", From: from, To: to, Objects: objects}}
}

func newScan(at Time, worker string, added, removed []uint64) *Event {
	return &Event{Time: at, Disk: &DiskScan{Worker: worker, Started: at - 1, Added: added, Removed: removed, Bytes: 300}}
}

func newFault(at Time, id int, node, effect string) *Event {
	return &Event{Time: at, Fault: &Fault{ID: id, Node: node, Effect: effect}}
}

// newValidHistory returns a history that meets every rule. Snapshot 1, at 5 s,
// shows the versions 1 and 2 on w1 and w2. Snapshot 2, at 20 s, replaces version
// 1 by version 3. Object 100+n is version n.
func newValidHistory() testHistory {
	return testHistory{
		"w1":        {Worker: &Worker{Name: "w1", Operator: "a", Capacity: 300, DownloadBudget: 100}},
		"w2":        {Worker: &Worker{Name: "w2", Operator: "b", Capacity: 300, DownloadBudget: 100}},
		"submit1":   {Time: 1, Submission: &Submission{Key: "k1", Dataset: "d", Objects: []Object{newObject(101, 0), newObject(102, 10)}}},
		"ack1":      {Time: 2, Ack: &Ack{Key: "k1", Change: 1, FirstVersion: 1}},
		"ack1b":     {Time: 3, Ack: &Ack{Key: "k1", Change: 1, FirstVersion: 1}},
		"origin1":   {Time: 1 * second, Origin: &OriginRequest{Worker: "w1", Object: 101, Bytes: 100}},
		"origin2":   {Time: 2 * second, Origin: &OriginRequest{Worker: "w1", Object: 102, Bytes: 100}},
		"snap1":     {Time: 5 * second, Snapshot: &Snapshot{Number: 1, Full: true, Chunks: []Chunk{newChunk(1, 0, 1, 0, "w1", "w2"), newChunk(2, 10, 1, 0, "w1", "w2")}}},
		"digest1":   {Time: 5*second + 1, Digest: &Digest{Scheduler: "s1", Number: 1, Hash: "x"}},
		"digest2":   {Time: 5*second + 2, Digest: &Digest{Scheduler: "s2", Number: 1, Hash: "x"}},
		"scan1":     newScan(6*second, "w1", []uint64{1, 2}, nil),
		"scan2":     newScan(6*second, "w2", []uint64{1, 2}, nil),
		"query1":    newQuery(7*second, 1, 5, 15, 101, 102),
		"submit2":   {Time: 10 * second, Submission: &Submission{Key: "k2", Dataset: "d", Objects: []Object{newObject(103, 0)}}},
		"ack2":      {Time: 11 * second, Ack: &Ack{Key: "k2", Change: 2, FirstVersion: 3}},
		"snap2":     {Time: 20 * second, Snapshot: &Snapshot{Number: 2, After: 19 * second, Chunks: []Chunk{newChunk(1, 0, 1, 2, "w1", "w2"), newChunk(3, 0, 2, 0, "w1", "w2")}}},
		"scan3":     newScan(21*second, "w1", []uint64{3}, nil),
		"query2":    newQuery(22*second, 2, 5, 15, 103, 102),
		"listing":   {Time: 23 * second, Listing: &Listing{Served{"g", 23 * second, 2, false, true}, "d", 0, 10, []Chunk{newChunk(3, 0, 0, 0, "w2", "w1")}}},
		"answers":   {Time: 25 * second, Answers: &Answers{Gateway: "g", Dataset: "d", Values: []int64{int64(second), 10, 2, 0, 5, 103}}},
		"probe":     {Time: 28 * second, Probe: &Probe{Worker: "w1", Version: 1, Snapshot: 1, Sent: 28 * second, Result: ProbeFound}},
		"deletion":  newScan(50*second, "w1", nil, []uint64{1}),
		"deletion2": newScan(50*second, "w2", []uint64{3}, []uint64{1}),
	}
}

// addFailure adds a query of version 2 that fails at 24 s without naming a snapshot.
func (h testHistory) addFailure() *Event {
	h["failure"] = newQuery(24*second, 0, 10, 15)
	h["failure"].Query.Error = "timeout"
	return h["failure"]
}

// addFailedURLRead adds a failed read of version 1, whose retention ends at 50 s.
func (h testHistory) addFailedURLRead(sent Time) {
	h["failure"] = newQuery(51*second, 2, 0, 5)
	query := h["failure"].Query
	query.Sent, query.Version, query.Error = sent, 1, "version_expired"
}

// addWrites adds scans of w1, half a cycle apart, that each find its files grown.
func (h testHistory) addWrites(byteCounts ...int64) {
	for index, byteCount := range byteCounts {
		scan := newScan(30*second+Time(index)*second/2, "w1", nil, nil)
		scan.Disk.Written, scan.Disk.PreviousStarted = byteCount, scan.Time-second/2
		h[fmt.Sprintf("write%d", index)] = scan
	}
}

// deriveCorrection makes version 3 an edit of version 1 or, without keys, a copy of it.
func (h testHistory) deriveCorrection(editedKeys ...int64) {
	object := &h["submit2"].Submission.Objects[0]
	object.Base, object.EditedKeys = 101, editedKeys
}

// addFastBuild makes w1 write version 3 at several times its budget.
func (h testHistory) addFastBuild() {
	h.addWrites(300)
	h["write0"].Disk.WrittenByVersion = map[uint64]int64{3: 300}
}

func (h testHistory) addPatchRequest() {
	h["patch"] = &Event{Time: 12 * second, Origin: &OriginRequest{Worker: "w1", Object: 103, Bytes: 10, Patch: true}}
}

// addUploads makes w2 send one budget to each of two workers, which ask at 12 s.
func (h testHistory) addUploads(arrival Time) {
	for _, receiver := range []string{"w1", "w3"} {
		h["upload to "+receiver] = &Event{Time: arrival, Peer: &PeerTransfer{Worker: receiver, Source: "w2", Version: 2, Requested: 12 * second, Bytes: 100}}
	}
}

// addIdleWorkers adds two empty workers, with which the time limit of P11 is 36 s.
func (h testHistory) addIdleWorkers() {
	for _, name := range []string{"w3", "w4"} {
		h[name] = &Event{Worker: &Worker{Name: name, Operator: name, Capacity: 300, DownloadBudget: 100}}
	}
}

// addPendingChange adds idle workers, and a change that is pending from 55 s until end.
func (h testHistory) addPendingChange(end Time) {
	h.addIdleWorkers()
	h["submit3"] = &Event{Time: 54 * second, Submission: &Submission{Key: "k3", Dataset: "d", Objects: []Object{newObject(104, 20)}}}
	h["ack3"] = &Event{Time: 55 * second, Ack: &Ack{Key: "k3", Change: 3, FirstVersion: 4}}
	h["outcome"] = &Event{Time: end, Outcome: &Outcome{Key: "k3", State: StatePending}}
}

// check passes the history through its file format.
func (h testHistory) check(t *testing.T) *Result {
	var events []Event
	for _, event := range h {
		events = append(events, *event)
	}
	slices.SortFunc(events, func(a, b Event) int { return cmp.Compare(a.Time, b.Time) })
	var file bytes.Buffer
	writer, err := NewWriter(&file, testHeader)
	require.NoError(t, err)
	for _, event := range append(events, Event{Time: 100 * second, End: true}) {
		require.NoError(t, writer.Write(event))
	}
	require.NoError(t, writer.Flush())
	result, err := Check(&file)
	require.NoError(t, err)
	return result
}
