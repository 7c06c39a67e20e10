package audit

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// mutations holds, for each rule, an edit of a correct history that breaks it.
var mutations = map[string]func(h *history){
	"P1 files": func(h *history) {
		last := h.Samples[len(h.Samples)-1]
		h.Damaged, h.Scans[last.Chunks[0].Replicas[0]] = nil, []*diskScan{{interval: interval{last.End + 1, last.End + 1}}}
	},
	"P1 refusal":      func(h *history) { failRead(findRead(h, readRows), "stale_snapshot") },
	"P1 availability": func(h *history) { h.Faults, h.Damaged = nil, nil; failRead(findRead(h, readRows), "chunk_unavailable") },
	"P2 listing":      func(h *history) { findRead(h, readListing).Chunks[0].Version++ },
	"P2 monotonic": func(h *history) {
		later := *findRead(h, readRows)
		later.Start, later.Snapshot = later.End+1, later.Snapshot-1
		h.Reads = append(h.Reads, &later)
	},
	"P3 floor":        func(h *history) { h.Damaged, h.Samples[len(h.Samples)-1].Chunks[0].Replicas = nil, nil },
	"P3 files":        func(h *history) { h.Damaged, getLastScan(h).Digests = nil, map[uint64]uint64{1: 1} },
	"P4 catalog":      func(h *history) { h.Samples[len(h.Samples)-1].Chunks = nil },
	"P4 numbers":      func(h *history) { h.Samples[len(h.Samples)-1].Snapshot = 1 },
	"P5 budget":       func(h *history) { getLastScan(h).Complete[0] = 1 << 40 },
	"P6 rows":         func(h *history) { findRead(h, readRows).Length-- },
	"current version": func(h *history) { findRead(h, readBytes).ContentSnapshot = 0 },
	"P6 bytes":        func(h *history) { findRead(h, readBytes).Digest++ },
	"P7 capacity": func(h *history) {
		for _, scan := range h.Scans["worker-1"] {
			scan.Partial[0] = capacityBytes
		}
	},
	"P8 acknowledged": func(h *history) { h.Submissions[0].Final = changeStatus{} },
	"P8 once":         func(h *history) { h.ChangeIDs = append(h.ChangeIDs, 1<<30) },
	"P12 base": func(h *history) {
		for _, s := range h.Submissions {
			s.Base = 0
		}
	},
	"rerun":          func(h *history) { h.Reruns[0].Answer.RemovedCount = 1 },
	"valid change":   func(h *history) { h.Submissions[0].IsRefused = true },
	"framing":        func(h *history) { findRead(h, readRows).FramingError = "unexpected bytes" },
	"min_snapshot":   func(h *history) { findRead(h, readRows).MinSnapshot = 1 << 60 },
	"recovery epoch": func(h *history) { h.RecoveredSnapshots[1] = h.RecoveredSnapshots[0] },
	"P13 lease":      func(h *history) { r := findRead(h, readRows); r.Snapshot, r.IsStale, r.RequiresLease = 1, true, true },
	"stale header":   func(h *history) { r := findRead(h, readRows); r.Snapshot, r.IsStale = 1, false },
	"wait": func(h *history) {
		// The gateway has just reported the snapshot of the last sample, and the next one is said to be served.
		r, last := findRead(h, readRows), h.Samples[len(h.Samples)-1]
		at := last.End + time.Hour
		h.Samples = append(h.Samples, &sample{interval{at, at}, last.Snapshot, last.Chunks, map[string]uint64{r.Gateway: last.Snapshot + 1}})
		h.Submissions[0].Wait, h.Submissions[0].ServedSnapshot, r.Start = interval{at, at}, r.Snapshot+1, at+1
	},
}

func getLastScan(h *history) *diskScan { return h.Scans["worker-1"][len(h.Scans["worker-1"])-1] }

// findRead returns the last complete, fresh, quick and non-empty read of a kind.
func findRead(h *history, kind string) *read {
	for _, r := range slices.Backward(h.Reads) {
		isCurrent := !r.IsAbandoned && !r.IsStale && r.End-r.Start < loweredMaxQuery
		hasAnswer := r.IsComplete && (r.Length > 0 || len(r.Chunks) > 0)
		if r.Kind == kind && isCurrent && hasAnswer {
			return r
		}
	}
	panic("the history has no complete read of kind " + kind)
}

func failRead(r *read, code string) { r.Status, r.Code, r.IsComplete = 503, code, false }

// loadMutations holds the edits for the rules of a run under open-loop load.
var loadMutations = map[string]func(h *history){
	"P6 engine":         func(h *history) { findRead(h, readEngine).Digest++ },
	"Retry-After":       func(h *history) { failRead(findRead(h, readRows), "not_ready") },
	"response":          func(h *history) { findRead(h, readRows).SendCount = 2 },
	"deadline":          func(h *history) { findRead(h, readRows).End += 2 * loadMaxQuery },
	"avoidable failure": func(h *history) { failRead(findRead(h, readRows), "workers_overloaded") },
	"goodput":           func(h *history) { h.Overload = h.Load },
}

// shortenHistory keeps the last complete read of each kind, after the first readCount reads.
// The mutations edit only the end of the history, and a short one is quicker to check.
func shortenHistory(t *testing.T, encoded []byte, readCount int, kinds ...string) *history {
	h := &history{}
	require.NoError(t, json.Unmarshal(encoded, h))
	reads := slices.Clone(h.Reads[:readCount])
	for _, kind := range kinds {
		reads = append(reads, findRead(h, kind))
	}
	h.Reads, h.Samples = reads, slices.Delete(h.Samples, 20, max(20, len(h.Samples)-20))
	scans := h.Scans["worker-1"]
	h.Scans = map[string][]*diskScan{"worker-1": scans[max(0, len(scans)-20):]}
	return h
}

func requireLoadMutationsAreDetected(t *testing.T, encoded []byte) {
	original := shortenHistory(t, encoded, 0, readRows, readEngine)
	original.Faults, original.Overload = nil, interval{}
	requireMutationsAreDetected(t, original, loadMutations, func(h *history) *checker {
		result := checkHistory(h)
		result.checkLoadRules()
		return result
	})
}

// requireMutationsAreDetected shows that the checker can fail.
func requireMutationsAreDetected(t *testing.T, original *history, edits map[string]func(*history), check func(*history) *checker) {
	encoded, err := json.Marshal(original)
	require.NoError(t, err)
	require.Empty(t, check(original).violations)
	for rule, mutate := range edits {
		var mutated history
		require.NoError(t, json.Unmarshal(encoded, &mutated))
		mutate(&mutated)
		assert.Contains(t, check(&mutated).violations, rule)
	}
}
