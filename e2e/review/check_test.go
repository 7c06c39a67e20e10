package main

import (
	"maps"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// testRecord holds events by name.
type testRecord map[string]*event

// newValidRecord has version 1 of a chunk in snapshot 5, and version 2 from snapshot 9 on.
func newValidRecord() testRecord {
	r := testRecord{}
	addEvent := func(name string, seconds int, e event) {
		e.At = time.Duration(seconds) * time.Second
		r[name] = &e
	}
	final := &finalEvent{Snapshot: 9}
	for index, version := range []string{"1", "2"} {
		id, snapshot, at := uint64(index+1), uint64(5+4*index), 10*(index+1)
		current := contents{Bounds: []int{keysPerChunk}}.withRevision(0, keysPerChunk, index)
		data := current.generateRows("first", 0, keysPerChunk)
		chunk := listedChunk{End: keysPerChunk, Version: id, SHA256: computeSHA256(data), Replicas: []string{"a", "b", "c"}, ListedIn: snapshot}
		final.Changes = append(final.Changes, changeStatus{ID: id, Snapshot: snapshot, State: "visible"})
		addEvent("change"+version, at, event{Change: &changeEvent{Dataset: "first", ID: id, Snapshot: snapshot, Contents: current}})
		for _, name := range []string{"a", "b", "c", "origin-1"} {
			addEvent("file "+name+version, at, event{File: &fileEvent{name, version, chunk.SHA256}})
			addEvent("removal "+name, 40, event{File: &fileEvent{Node: name, Name: "1"}})
		}
		for kind, body := range map[string][]byte{"rows": current.generateRows("first", 3, 70), "bytes": data[3:70], "chunks": nil} {
			addEvent(kind+version, at+1, event{Read: &readEvent{
				Kind: kind, Gateway: "g", Dataset: "first", StartedAt: time.Duration(at) * time.Second, From: 3, To: 70,
				Status: 200, Snapshot: snapshot, IsProven: true, Size: len(body), SHA256: computeSHA256(body), Chunks: []listedChunk{chunk},
			}})
		}
	}
	addEvent("usage", 1, event{Usage: &usageEvent{Node: "a", DiskBytes: workerCapacity, BudgetBytes: downloadBudget}})
	addEvent("final", 100, event{Final: final})
	return r
}

func (r testRecord) listViolations() []string {
	var events []event
	for _, name := range slices.Sorted(maps.Keys(r)) {
		events = append(events, *r[name])
	}
	nodes := []node{{Name: "a", Operator: "x"}, {Name: "b", Operator: "y"}, {Name: "c", Operator: "z"}, {Name: "d", Operator: "z"}}
	return slices.Sorted(maps.Keys(checkEvents(&plan{Nodes: nodes}, events).violations))
}

var mutations = []struct {
	check  string
	mutate func(r testRecord)
}{
	{"P1 retention", func(r testRecord) { r["removal a"].At = 21 * time.Second }},
	{"P1 P10 read succeeds", func(r testRecord) { r["bytes1"].Read.Status = 410 }},
	{"P1 P10 read succeeds", func(r testRecord) { r["rows1"].Read.Error = "unexpected EOF" }},
	{"P2 monotonic snapshots", func(r testRecord) { r["rows1"].At = 22 * time.Second }},
	{"P2 submission order", func(r testRecord) { r["change1"].Change.Snapshot = 10 }},
	{"P2 exact listing", func(r testRecord) { r["chunks2"].Read.Chunks = nil }},
	{"P2 exact listing", func(r testRecord) { r["chunks2"].Read.Chunks[0].SHA256 = r["file a1"].File.SHA256 }},
	{"P3 floor before visibility", func(r testRecord) { r["file a2"].At = 30 * time.Second }},
	{"P3 floor before visibility", func(r testRecord) { r["file a2"].File.Node = "d" }},
	{"P3 floor before visibility", func(r testRecord) { r["file a1"].File.SHA256 = "other" }},
	{"P4 P8 change survives", func(r testRecord) { r["final"].Final.Changes = r["final"].Final.Changes[:1] }},
	{"P4 P8 change survives", func(r testRecord) { r["final"].Final.Changes[1].Snapshot++ }},
	{"P5 budget", func(r testRecord) { r["usage"].Usage.BudgetBytes *= 2 }},
	{"P5 budget of one cycle", func(r testRecord) { r["usage"].Usage.PeakCycleBytes = int64(1.03 * downloadBudget * cycle.Seconds()) }},
	{"upload limit", func(r testRecord) { r["usage"].Usage.ResponseBytes = 2 * uploadLimit }},
	{"P6 P10 exact answer", func(r testRecord) { r["rows2"].Read.SHA256 = r["rows1"].Read.SHA256 }},
	{"P6 P10 exact answer", func(r testRecord) { r["bytes1"].Read.SHA256 = r["bytes2"].Read.SHA256 }},
	{"P6 P10 exact answer", func(r testRecord) { r["rows2"].Read.To++ }},
	{"P6 no answer across a gap", func(r testRecord) { r["rows2"].Read.To = keysPerChunk + 1 }},
	{"P6 true absence", func(r testRecord) { r["rows2"].Read.Code = "range_gap" }},
	{"P6 true absence", func(r testRecord) { r["rows2"].Read.Code = "unknown_dataset" }},
	{"P7 capacity", func(r testRecord) { r["usage"].Usage.DiskBytes++ }},
	{"P8 applied once", func(r testRecord) { r["final"].Final.Changes = append(r["final"].Final.Changes, changeStatus{ID: 3}) }},
	{"P10 answer is proven", func(r testRecord) { r["rows2"].Read.IsProven = false }},
	{"P11 change ends", func(r testRecord) { r["change2"].At += maxChangeDuration }},
	{"P11 cluster settles", func(r testRecord) { r["final"].Final.PendingChanges = 1 }},
	{"P11 deletion ends", func(r testRecord) { delete(r, "removal a") }},
	{"P11 repair ends", func(r testRecord) { r["removal a"].File.Name = "2" }},
	{"old answer is marked stale", func(r testRecord) { r["rows1"].Read.StartedAt = 21*time.Second + graceWindow }},
	{"origin keeps visible objects", func(r testRecord) { r["removal origin-1"].File.Name = "2" }},
	{"origin keeps visible objects", func(r testRecord) { r["removal origin-1"].At = 21 * time.Second }},
	{"no unexplained failure", func(r testRecord) { r["usage"].Failure = "exit status 2" }},
	{"complete record", func(r testRecord) { delete(r, "final") }},
}

func TestEveryCheckDetectsAMutation(t *testing.T) {
	require.Empty(t, newValidRecord().listViolations())
	isCovered := map[string]bool{}
	for index, mutation := range mutations {
		record := newValidRecord()
		mutation.mutate(record)
		require.Contains(t, record.listViolations(), mutation.check, "mutation %d", index)
		isCovered[mutation.check] = true
	}
	for _, path := range []string{"check.go", "check_reads.go"} {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range regexp.MustCompile(`c\.require\("([^"]+)"`).FindAllSubmatch(source, -1) {
			require.True(t, isCovered[string(match[1])], "the check %q has no mutation", match[1])
		}
	}
}
