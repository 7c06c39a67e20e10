package checker

import (
	"go/build"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type historyCase struct {
	name     string
	expected Rule
	mutate   func(h testHistory)
}

var violatingHistories = []historyCase{
	{"deleted while listed", ruleDeletedInGraceWindow, func(h testHistory) { h["deletion"].Disk.Removed = []uint64{2} }},
	{"deleted within W", ruleDeletedInGraceWindow, func(h testHistory) { h["deletion"] = newScan(28*second, "w1", nil, []uint64{1}) }},
	{"deleted within the retention", ruleDeletedInRetention, func(h testHistory) { h["deletion"] = newScan(48*second, "w1", nil, []uint64{1}) }},
	{"move listed early", ruleListedWithoutFile, func(h testHistory) {
		h["snap2"].Snapshot.Chunks = append(h["snap2"].Snapshot.Chunks, newChunk(2, 10, 1, 0, "w1", "w2", "w3"))
		h["scan4"] = newScan(21*second, "w3", nil, nil)
	}},
	{"probe missed", ruleProbeMissed, func(h testHistory) { h["probe"].Probe.Result = ProbeMissing }},
	{"old snapshot not marked", ruleStaleNotMarked, func(h testHistory) {
		h["old"] = &Event{Time: 32 * second, Served: &Served{Gateway: "g2", Sent: 31 * second, Snapshot: 1}}
	}},
	{"answer without a lease", ruleExpiredLease, func(h testHistory) {
		h["old"] = &Event{Time: 32 * second, Served: &Served{Gateway: "g2", Sent: 31 * second, Snapshot: 1, Stale: true, IsLeaseRequired: true}}
	}},
	{"two versions", ruleOverlap, func(h testHistory) { h["snap2"].Snapshot.Chunks[0].ReplacedAt = 0 }},
	{"no version", ruleGap, func(h testHistory) { h["snap2"].Snapshot.Chunks = h["snap2"].Snapshot.Chunks[:1] }},
	{"full snapshot omits a chunk", ruleGap, func(h testHistory) { h["snap2"].Snapshot.Full = true }},
	{"gateway goes backward", ruleRegression, func(h testHistory) { h["old"] = newQuery(23*second, 1, 0, 5, 101) }},
	{"too few replicas", ruleVisibleBelowFloor, func(h testHistory) { h["snap2"].Snapshot.Chunks[1].Replicas = []string{"w1"} }},
	{"too few operators", ruleVisibleBelowFloor, func(h testHistory) { h["w2"].Worker.Operator = "a" }},
	{"visible early", ruleVisibleWithoutFile, func(h testHistory) { h["scan3"].Disk.Added = nil }},
	{"half of a change", rulePartlyVisible, func(h testHistory) { h["snap1"].Snapshot.Chunks = h["snap1"].Snapshot.Chunks[:1] }},
	{"schedulers disagree", ruleConflictingSnapshots, func(h testHistory) { h["digest2"].Digest.Hash = "y" }},
	{"visibility rewritten", ruleRewrittenVersion, func(h testHistory) { h["snap2"].Snapshot.Chunks[1].VisibleFrom = 1 }},
	{"gateway lists other replicas", ruleConflictingListing, func(h testHistory) { h["listing"].Listing.Chunks[0].Replicas = []string{"w1"} }},
	{"gateway lists another version", ruleConflictingListing, func(h testHistory) { h["listing"].Listing.Chunks[0].Version = 1 }},
	{"unpublished snapshot", ruleUnpublishedSnapshot, func(h testHistory) { h["new"] = newQuery(60*second, 3, 0, 5, 103) }},
	{"burst", ruleBudget, func(h testHistory) { h["origin2"].Origin.Bytes = 101 }},
	{"burst from peers", ruleBudgetOnDisk, func(h testHistory) { h.addWrites(51, 50) }},
	{"sustained excess from peers", ruleBudgetOnDisk, func(h testHistory) { h.addWrites(80, 80, 80, 80) }},
	{"wrong bytes", ruleWrongBytes, func(h testHistory) { h["query1"].Query.Mismatch = "byte 7 differs" }},
	{"wrong bytes from a worker", ruleWrongBytes, func(h testHistory) { h["probe"].Probe.Result = ProbeWrongBytes }},
	{"last chunk missing", ruleIncompleteAnswer, func(h testHistory) { h["query1"].Query.Objects = []int64{101} }},
	{"first chunk missing", ruleIncompleteAnswer, func(h testHistory) { h["query1"].Query.Objects = []int64{102} }},
	{"chunk twice", ruleIncompleteAnswer, func(h testHistory) { h["query1"].Query.Objects = []int64{101, 101, 102} }},
	{"empty answer", ruleIncompleteAnswer, func(h testHistory) { h["query1"].Query.Objects = nil }},
	{"empty answer within a chunk", ruleIncompleteAnswer, func(h testHistory) { h["empty"] = newQuery(8*second, 1, 1, 4) }},
	{"replaced version", ruleWrongVersion, func(h testHistory) { h["query2"].Query.Objects = []int64{101, 102} }},
	{"pending version", ruleWrongVersion, func(h testHistory) { h["early"] = newQuery(12*second, 1, 0, 5, 103) }},
	{"compact answer", ruleWrongVersion, func(h testHistory) { h["answers"].Answers.Values[5] = 101 }},
	{"URL with other bytes", ruleWrongVersion, func(h testHistory) {
		h["read"] = newQuery(22*second, 2, 0, 5, 103)
		h["read"].Query.Version = 1
	}},
	{"answer before its snapshot is observed", ruleWrongVersion, func(h testHistory) { h["early"] = newQuery(20*second-1, 2, 0, 5, 101) }},
	{"answer before the acknowledgement", ruleWrongVersion, func(h testHistory) {
		h["ack2"].Time = 40 * second
		h["early"] = newQuery(12*second, 1, 0, 5, 103)
	}},
	{"disk over capacity", ruleCapacity, func(h testHistory) { h["scan3"].Disk.Bytes = 301 }},
	{"retry is a new change", ruleAppliedTwice, func(h testHistory) { h["ack1b"].Ack.Change = 7 }},
	{"version of no change", ruleAppliedTwice, func(h testHistory) {
		h["snap3"] = &Event{Time: 60 * second, Snapshot: &Snapshot{Number: 3, Chunks: []Chunk{newChunk(3, 0, 2, 3), newChunk(4, 0, 3, 0, "w1", "w2")}}}
	}},
	{"acknowledged change forgotten", ruleLostChange, func(h testHistory) {
		h["submit3"] = &Event{Time: 60 * second, Submission: &Submission{Key: "k3", Dataset: "d", Objects: []Object{newObject(104, 0)}}}
		h["ack3"] = &Event{Time: 61 * second, Ack: &Ack{Key: "k3", Change: 3, FirstVersion: 4}}
		h["outcome"] = &Event{Time: 62 * second, Outcome: &Outcome{Key: "k3", State: StateUnknown}}
	}},
	{"version issued twice", ruleLostChange, func(h testHistory) { h["ack2"].Ack.FirstVersion = 2 }},
	{"earlier change wins", ruleReorderedChange, func(h testHistory) {
		h["snap1"].Snapshot.Chunks[0].Version, h["snap2"].Snapshot.Chunks[0].Version = 9, 9
	}},
	{"failure without a fault", ruleAvoidableFailure, func(h testHistory) { h.addFailure() }},
	{"failure with one usable copy", ruleAvoidableFailure, func(h testHistory) {
		h.addFailure()
		h["f1"], h["f2"] = newFault(23*second, 1, "w1", EffectDown), newFault(23*second, 2, "w2", EffectDegraded)
	}},
	{"failure after the fault", ruleAvoidableFailure, func(h testHistory) {
		h.addFailure()
		h["f1"], h["f2"] = newFault(22*second, 1, "g", EffectDown), &Event{Time: 23 * second, Fault: &Fault{ID: 1, Ended: true}}
	}},
	{"URL fails at the end of the retention", ruleAvoidableFailure, func(h testHistory) { h.addFailedURLRead(50 * second) }},
	{"edited row of the base", ruleWrongVersion, func(h testHistory) { h.deriveCorrection(2, 5); h["query2"].Query.Objects[0] = 101 }},
	{"edited row too early", ruleWrongVersion, func(h testHistory) { h.deriveCorrection(5); h["query1"].Query.Objects[0] = 103 }},
	{"download from a peer", ruleBudget, func(h testHistory) {
		h["peer"] = &Event{Time: 9 * second, Peer: &PeerTransfer{Worker: "w1", Source: "w2", Requested: 2 * second, Bytes: 1}}
	}},
	{"uploads to peers", ruleBudget, func(h testHistory) { h.addUploads(12*second + second/2) }},
	{"delayed burst of uploads", ruleBudget, func(h testHistory) {
		h.addUploads(14*second + second/2)
		h["upload to w1"].Peer.SentAfter, h["upload to w3"].Peer.SentAfter = 14*second, 14*second
	}},
	{"patch beyond the budget", ruleBudget, func(h testHistory) { h.addPatchRequest(); h["patch"].Origin.Bytes = 101 }},
	{"edit written without its patch", ruleBudgetOnDisk, func(h testHistory) { h.deriveCorrection(5); h.addFastBuild() }},
	{"edit written without its base", ruleBudgetOnDisk, func(h testHistory) {
		h.deriveCorrection(5)
		h.addPatchRequest()
		h.addFastBuild()
		h["scan1"].Disk.Added, h["deletion"].Disk.Removed = []uint64{2}, nil
	}},
	{"forged bytes", ruleForgedAnswer, func(h testHistory) {
		h["f1"], h["query1"].Query.Mismatch = newFault(6*second, 1, "w1", EffectForgery), "byte 7 differs"
	}},
	{"refusal without failover", ruleFailureByForger, func(h testHistory) { h.addFailure(); h["f1"] = newFault(23*second, 1, "w1", EffectForgery) }},
	{"change beside idle workers", ruleStalledChange, func(h testHistory) { h.addPendingChange(92 * second) }},
	{"change with one scheduler down", ruleStalledChange, func(h testHistory) {
		h.addPendingChange(92 * second)
		h["f1"] = newFault(60*second, 1, "s1", EffectDown)
	}},
	{"no repair", ruleStalledRepair, func(h testHistory) { h.addIdleWorkers(); h["f1"] = newFault(63*second, 1, "w1", EffectDown) }},
	{"no drain", ruleStalledDrain, func(h testHistory) { h.addIdleWorkers(); h["f1"] = newFault(63*second, 1, "w1", EffectDrain) }},
	{"no deletion", ruleStalledDeletion, func(h testHistory) { delete(h, "deletion") }},
	{"client queue", ruleUnsentQueries, func(h testHistory) { h["unsent"] = &Event{Time: 9 * second, Unsent: &Unsent{"g", 8 * second, 1}} }},
	{"overload without a limit", ruleAvoidableFailure, func(h testHistory) { h.addFailure().Query.Overloaded = true }},
}

func TestViolatingHistoriesAreReported(t *testing.T) {
	for _, testCase := range slices.Concat(violatingHistories, wrongMirrors) {
		t.Run(testCase.name, func(t *testing.T) {
			history := newValidHistory()
			testCase.mutate(history)
			result := history.check(t)
			var rules []Rule
			for _, example := range result.Examples {
				rules = append(rules, example.Rule)
			}
			require.Contains(t, rules, testCase.expected)
			if promise := testCase.expected.Promise; testCase.expected == ruleUnsentQueries {
				assert.Equal(t, int64(1), result.Queries.Unsent)
			} else if promise == "" {
				assert.Equal(t, int64(1), result.Queries.FailedAvoidable)
			} else {
				assert.ErrorContains(t, result.Err(), promise)
			}
		})
	}
}

func TestEveryRuleHasAViolatingHistory(t *testing.T) {
	tested := map[string]bool{}
	for _, testCase := range slices.Concat(violatingHistories, splitHistories, wrongMirrors) {
		tested[testCase.expected.Name] = true
	}
	delete(tested, "")
	source, err := os.ReadFile("result.go")
	require.NoError(t, err)
	rules := regexp.MustCompile(`Rule\{"P?\d*", "(\w+)"\}`).FindAllSubmatch(source, -1)
	require.Len(t, rules, len(tested))
	for _, rule := range rules {
		assert.True(t, tested[string(rule[1])], "rule %s", rule[1])
	}
}

func TestValidHistoriesAreAccepted(t *testing.T) {
	for name, mutate := range map[string]func(h testHistory){
		"unchanged":                    func(testHistory) {},
		"late acknowledgement":         func(h testHistory) { h["ack2"].Time = 40 * second },
		"lost acknowledgement":         func(h testHistory) { delete(h, "ack2") },
		"range between rows":           func(h testHistory) { h["empty"] = newQuery(8*second, 1, 1, 3) },
		"scan past max_query_duration": func(h testHistory) { h.addFailure().Query.Paced = 20 * second },
		"slow observer":                func(h testHistory) { h["snap2"].Time = 45 * second },
		"probe after W":                func(h testHistory) { h["probe"].Time, h["probe"].Probe.Result = 30*second, ProbeMissing },
		"writes at the budget":         func(h testHistory) { h.addWrites(100, 0, 50, 50, 50) },
		"old disk with more bytes": func(h testHistory) {
			h.addWrites(300)
			h["write0"].Disk.Injected = true
		},
		"URL fails after the retention": func(h testHistory) { h.addFailedURLRead(50*second + 1) },
		"rows that an edit leaves":      func(h testHistory) { h.deriveCorrection(4); h["query2"].Query.Objects[0] = 101 },
		"paced uploads":                 func(h testHistory) { h.addUploads(13 * second) },
		"build from a patch":            func(h testHistory) { h.deriveCorrection(5); h.addPatchRequest(); h.addFastBuild() },
		"local copy":                    func(h testHistory) { h.deriveCorrection(); h.addFastBuild() },
		"probe of a forger": func(h testHistory) {
			h["f1"], h["probe"].Probe.Result = newFault(27*second, 1, "w1", EffectForgery), ProbeWrongBytes
		},
		"failure with only forgers": func(h testHistory) {
			h.addFailure()
			h["f1"], h["f2"] = newFault(23*second, 1, "w1", EffectForgery), newFault(23*second, 2, "w2", EffectForgery)
		},
		"change within its time limit": func(h testHistory) { h.addPendingChange(90 * second) },
		"change without space":         func(h testHistory) { h.addPendingChange(92 * second); h["w4"].Worker.Capacity = 100 },
		"change without an origin": func(h testHistory) {
			h.addPendingChange(92 * second)
			h["f1"] = newFault(60*second, 1, OriginNode, EffectDown)
		},
		"change without a majority": func(h testHistory) {
			h.addPendingChange(92 * second)
			h["f1"], h["f2"] = newFault(60*second, 1, "s1", EffectDown), newFault(60*second, 2, "s2", EffectDown)
		},
		"no repair of a worker in contact": func(h testHistory) {
			h.addIdleWorkers()
			h["f1"] = newFault(63*second, 1, "w1", EffectDown)
			h["f1"].Fault.KeepsContact = true
		},
		"repair within its time limit": func(h testHistory) { h.addIdleWorkers(); h["f1"] = newFault(65*second, 1, "w1", EffectDown) },
		"stale mark": func(h testHistory) {
			h["old"] = &Event{Time: 32 * second, Served: &Served{Gateway: "g2", Sent: 31 * second, Snapshot: 1, Stale: true}}
		},
		"concurrent older answer": func(h testHistory) {
			h["old"] = newQuery(23*second, 1, 0, 5, 101)
			h["old"].Query.Sent = 19 * second
		},
		"emptied disk": func(h testHistory) {
			h["deletion"].Disk.Removed, h["deletion"].Disk.Injected = []uint64{1, 2, 3}, true
		},
		"corrupt copy deleted": func(h testHistory) {
			h["f1"] = &Event{Time: 40 * second, Fault: &Fault{ID: 1, Node: "w1", Effect: EffectCorruption, Version: 2}}
			h["deletion"].Disk.Removed = []uint64{2}
		},
		"failure of a crashed gateway": func(h testHistory) { h.addFailure(); h["f1"] = newFault(24*second-1, 1, "g", EffectDown) },
		"failure with no usable copy": func(h testHistory) {
			h.addFailure()
			h["f1"] = newFault(23*second, 1, "w1", EffectDown)
			h["f2"] = &Event{Time: 23 * second, Fault: &Fault{ID: 2, Node: "w2", Effect: EffectCorruption, Version: 2}}
		},
		"failure past W": func(h testHistory) {
			failure := h.addFailure()
			failure.Time, failure.Query.Served = 32*second, Served{Gateway: "g2", Sent: 31 * second, Snapshot: 1, Stale: true}
		},
		"follower": func(h testHistory) { h.addFollower() },
		"overload": func(h testHistory) {
			h.addFailure().Query.Overloaded = true
			h["w1"].Worker.QueryCapacity, h["w2"].Worker.QueryCapacity = 1, 1
		},
	} {
		t.Run(name, func(t *testing.T) {
			history := newValidHistory()
			mutate(history)
			result := history.check(t)
			assert.Empty(t, result.Examples)
			assert.NoError(t, result.Err())
			assert.Zero(t, result.Queries.Wrong)
			assert.Equal(t, history["failure"] != nil, result.Queries.Failed == 1)
		})
	}
}

func TestWarmupExcludesFailuresButNotWrongAnswers(t *testing.T) {
	history := newValidHistory()
	history.addFailure()
	history["query1"].Query.Objects = nil
	history["warmup"], history["measured"] = &Event{Time: 26 * second, WarmupEnd: true}, newQuery(27*second, 2, 0, 5, 103)
	assert.Equal(t, QueryCounts{Total: 1, Wrong: 1}, history.check(t).Queries)
}

func TestPromisesWithoutObservationsAreNull(t *testing.T) {
	for promise, count := range (testHistory{}).check(t).Violations {
		assert.Nil(t, count, promise)
	}
	history := newValidHistory()
	history.addFollower()
	for promise, count := range history.check(t).Violations {
		assert.Equal(t, promise == "P9" || promise == "P10", count == nil, promise)
	}
}

func TestViolationsAfterDiskLossCountForP9(t *testing.T) {
	history := newValidHistory()
	history["fault"] = newFault(15*second, 1, "s1", EffectDiskLoss)
	history["query1"].Query.Objects, history["query2"].Query.Objects = nil, nil
	result := history.check(t)
	assert.Equal(t, int64(2), *result.Violations["P6"])
	assert.Equal(t, int64(1), *result.Violations["P9"])
}

func TestMalformedHistoriesAreRefused(t *testing.T) {
	const header = `{"chunksched_history":1,"cycle":1,"grace_window":1,"max_query_duration":1}` + "\n"
	for input, expected := range map[string]string{
		"":                                      "empty",
		`{"chunksched_history":5}`:              "line 1: chunksched_history is 5",
		header:                                  "truncated",
		header + `{"t":1,"other":{}}`:           "line 2: the event has no known kind",
		header + `{"ack":{"key":"k"}}`:          `key "k" has no submission`,
		header + `{"answers":{"values":[1,2]}}`: "2 values",
		header + `{"t":`:                        "line 2",
	} {
		_, err := Check(strings.NewReader(input))
		assert.ErrorContains(t, err, expected)
	}
}

func TestCheckerImportsNoCheckedCode(t *testing.T) {
	directory, err := build.ImportDir(".", 0)
	require.NoError(t, err)
	require.NotEmpty(t, directory.Imports)
	for _, path := range directory.Imports {
		assert.NotContains(t, path, "fathom-archive/chunksched", "a bug in an imported package could hide itself")
	}
}

func TestUnsentQueriesAreCountedApartAndFailTheRun(t *testing.T) {
	history := newValidHistory()
	before := history.check(t).Queries
	require.NoError(t, before.CheckSent())
	history["unsent"] = &Event{Time: 9 * second, Unsent: &Unsent{"g", 8 * second, 7}}
	after := history.check(t).Queries
	before.Total, before.Unsent = before.Total+7, 7
	assert.Equal(t, before, after)
	assert.ErrorContains(t, after.CheckSent(), "7 queries were not sent")
}
