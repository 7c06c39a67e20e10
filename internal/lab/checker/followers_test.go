package checker

// addFollower adds a follower that reads snapshot 1, and then the correction of snapshot 2, which it returns.
func (h testHistory) addFollower() *Batch {
	h["batch1"] = &Event{Time: 7 * second, Batch: &Batch{
		Dataset: "d", From: 5, NextKey: 20, Snapshot: 1, Reads: []BatchRead{{5, 20, []int64{101, 102}}},
	}}
	h["batch2"] = &Event{Time: 22 * second, Batch: &Batch{
		Dataset: "d", From: 5, NextKey: 20, Snapshot: 2, Voided: [][2]int64{{5, 10}},
		Reads: []BatchRead{{5, 10, []int64{103}}},
	}}
	return h["batch2"].Batch
}

var wrongMirrors = []historyCase{
	{"follower misses a correction", ruleWrongMirror, func(h testHistory) {
		batch := h.addFollower()
		batch.Voided, batch.Reads = nil, nil
	}},
	{"follower has rows twice", ruleWrongMirror, func(h testHistory) { h.addFollower().Voided = nil }},
	{"follower loses rows", ruleWrongMirror, func(h testHistory) { h.addFollower().Voided[0][1] = 15 }},
	{"follower gets no rows", ruleWrongMirror, func(h testHistory) { h.addFollower().Reads[0].Objects = nil }},
	{"follower gets replaced rows", ruleWrongMirror, func(h testHistory) { h.addFollower().Reads[0].Objects[0] = 101 }},
	{"follower has rows above next_key", ruleWrongMirror, func(h testHistory) { h.addFollower().NextKey = 10 }},
	{"marker names an earlier snapshot", ruleWrongMirror, func(h testHistory) { h.addFollower().Snapshot = 1 }},
	{"marker names no snapshot", ruleWrongMirror, func(h testHistory) { h.addFollower().Snapshot = 3 }},
	{"follower gets wrong bytes", ruleWrongMirror, func(h testHistory) { h.addFollower().Mismatch = "row 7 differs" }},
}
