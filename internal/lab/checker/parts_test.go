package checker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

func newPart(index int64, replacedAt uint64, replicas ...string) Chunk {
	return Chunk{
		Version: 4 + uint64(index), Parent: 3, Offset: 50 * index, Size: 50, Dataset: "d", Start: 5 * index, End: 5*index + 5,
		Replicas: replicas, VisibleFrom: 2, ReplacedAt: replacedAt,
	}
}

// newSplitHistory serves version 3 from part 4 on p1 and p2, and part 5 on p2 and p3. Snapshot 3, at 35 s, lists its whole copies.
func newSplitHistory() testHistory {
	h := newValidHistory()
	h["snap2"].Snapshot.Chunks = []Chunk{newPart(1, 0, "p2", "p3"), newPart(0, 0, "p1", "p2"), newChunk(1, 0, 1, 2, "w1", "w2"), newChunk(3, 0, 2, 0)}
	h["listing"].Listing.Chunks[0].Replicas = []string{"p1", "p2", "p3"}
	h["join"] = &Event{Time: 35 * second, Snapshot: &Snapshot{Number: 3, After: 34 * second, Chunks: []Chunk{newChunk(3, 0, 2, 0, "w1", "w2"), newPart(0, 3), newPart(1, 3)}}}
	for name, versions := range map[string][]uint64{"p1": {4}, "p2": {4, 5}, "p3": {5}} {
		h[name] = &Event{Worker: &Worker{Name: name, Operator: name, Capacity: 300, DownloadBudget: 100}}
		h["scan "+name], h["deletion "+name] = newScan(21*second, name, versions, nil), newScan(70*second, name, nil, versions)
	}
	return h
}

func (h testHistory) addFailureWithoutFirstPart(from, to int64) {
	query := h.addFailure().Query
	query.From, query.To = from, to
	h["f1"], h["f2"] = newFault(23*second, 1, "p1", EffectDown), newFault(23*second, 2, "p2", EffectDown)
}

var splitHistories = []historyCase{
	{"valid", Rule{}, func(testHistory) {}},
	{"failure of a part without a holder", Rule{}, func(h testHistory) { h.addFailureWithoutFirstPart(4, 8) }},
	{"failure of another part", ruleAvoidableFailure, func(h testHistory) { h.addFailureWithoutFirstPart(5, 8) }},
	{"failure by a forger", ruleFailureByForger, func(h testHistory) {
		h.addFailure().Query.From = 5
		h["f1"] = newFault(23*second, 1, "p3", EffectForgery)
	}},
	{"too few operators", ruleVisibleBelowFloor, func(h testHistory) { h["p3"].Worker.Operator = "p2" }},
	{"last part missing", ruleMissingPart, func(h testHistory) { h["snap2"].Snapshot.Chunks = h["snap2"].Snapshot.Chunks[1:] }},
	{"overlapping parts", ruleMissingPart, func(h testHistory) { h["snap2"].Snapshot.Chunks[0].Offset = 49 }},
	{"one part retired", ruleMissingPart, func(h testHistory) { h["join"].Snapshot.Chunks = h["join"].Snapshot.Chunks[2:] }},
	{"visible before the file", ruleVisibleWithoutFile, func(h testHistory) { h["scan p3"].Disk.Added = nil }},
	{"joined below the floor", ruleVisibleBelowFloor, func(h testHistory) { h["join"].Snapshot.Chunks[0].Replicas = []string{"w1"} }},
	{"joined before the file", ruleListedWithoutFile, func(h testHistory) { h["deletion2"].Disk.Added = nil }},
	{"deleted at the join", ruleDeletedInGraceWindow, func(h testHistory) { h["deletion p1"] = newScan(36*second, "p1", nil, []uint64{4}) }},
	{"never deleted", ruleStalledDeletion, func(h testHistory) { delete(h, "deletion p1") }},
	{"never joined", ruleStalledJoin, func(h testHistory) { h.addIdleWorkers(); delete(h, "join") }},
	{"over capacity", ruleCapacity, func(h testHistory) { h["scan p2"].Disk.Bytes = 301 }},
	{"written beyond the budget", ruleBudgetOnDisk, func(h testHistory) {
		scan := h["scan p2"].Disk
		h["p2"].Worker.DownloadBudget = 99
		scan.Written, scan.WrittenByVersion, scan.PreviousStarted = 100, map[uint64]int64{4: 50, 5: 50}, scan.Started-second/2
	}},
}

func TestRulesApplyToEachPart(t *testing.T) {
	for _, test := range splitHistories {
		t.Run(test.name, func(t *testing.T) {
			h := newSplitHistory()
			test.mutate(h)
			examples := h.check(t).Examples
			if test.expected == (Rule{}) {
				assert.Empty(t, examples)
			} else {
				assert.True(t, slices.ContainsFunc(examples, func(example Example) bool { return example.Rule == test.expected }), "%v", examples)
			}
		})
	}
}
