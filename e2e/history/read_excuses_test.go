//go:build linux

package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// addFaults records a fault of each of holders during the first read. With isViolated, the last one hits a worker that holds nothing.
func (h *history) addFaults(name string, isViolated bool, holders ...string) {
	for index, worker := range holders {
		if isViolated && index == len(holders)-1 {
			worker = "worker-9"
		}
		h.addFault(name, worker)
	}
}

// failEngineRead aborts the first engine query after byteCount bytes.
func (h *history) failEngineRead(skipsAgreement bool, byteCount int) {
	r := &h.EngineReads[0]
	answer := prefixRows(h.Jobs[0].Chunks[0].buildKeyRows(r.FromKey, r.ToKey), r.Read.EngineQuery)
	r.SkipsAgreement, r.Read.Failure, r.ByteCount, r.Hash = skipsAgreement, "unexpected EOF", byteCount, hashBytes(answer[:byteCount])
}

// splitChunk places the first slot in two parts until snapshot 30, with whole copies at wholeHolders.
func (h *history) splitChunk(wholeHolders ...string) {
	h.HolderListings = nil
	h.addHolders(1, 10, "worker-1", "worker-2", "worker-3", "worker-4").Parts = []listedPart{{[]string{"worker-1", "worker-2"}}, {[]string{"worker-3", "worker-4"}}}
	h.HolderListings = append(h.HolderListings, holderListing{Dataset: "events", Snapshot: 30, At: 30 * time.Second})
	for _, worker := range wholeHolders {
		h.WholeCopies = append(h.WholeCopies, wholeCopy{Worker: worker, SHA256: "hash"})
	}
}

// Each case builds a history with an excused failure, and one with a violation that differs from it in one respect.
func TestExcusesOfFailedReadsHideNoViolation(t *testing.T) {
	holders := []string{"worker-1", "worker-2", "worker-3"}
	failed := read{interval: buildInterval(11), Gateway: "gateway-1", Slots: slotRange{0, 1}, Snapshot: 10, AllowStale: true, Failure: "chunk_unavailable"}
	stale := failed
	stale.IsStale = true
	const listedAt = 10 * time.Second
	for _, excuse := range []struct {
		name, rule string
		apply      func(h *history, isViolated bool)
	}{
		{"stale query", ruleFailedQuery, func(h *history, isViolated bool) {
			h.addFaults(faultPaused, isViolated, holders...)
			h.Reads = append(h.Reads, stale)
		}},
		{"only a stale query", ruleFailedQuery, func(h *history, isViolated bool) {
			h.addFaults(faultPaused, false, holders...)
			h.Reads = append(h.Reads, stale)
			h.Reads[len(h.Reads)-1].IsStale = !isViolated
		}},
		{"holders of the read keys", ruleFailedQuery, func(h *history, isViolated bool) {
			h.addFaults(faultPaused, false, holders...)
			if h.Reads = append(h.Reads, stale); isViolated {
				h.Reads[len(h.Reads)-1].Slots = slotRange{1, 2}
			}
		}},
		{"byte range", ruleWrongRange, func(h *history, isViolated bool) {
			h.addFaults(faultPaused, isViolated, holders...)
			h.ByteRangeReads = []byteRangeRead{{Read: failed, ListedAt: listedAt, Version: 1}}
		}},
		{"holders of the read version", ruleWrongParquet, func(h *history, isViolated bool) {
			h.addFaults(faultPaused, false, holders...)
			h.addHolders(2, 9, "worker-4")
			if h.ParquetReads = []byteRangeRead{{Read: failed, ListedAt: listedAt, Version: 1}}; isViolated {
				h.ParquetReads[0].Version = 2
			}
		}},
		{"one part", ruleWrongRange, func(h *history, isViolated bool) {
			h.splitChunk()
			h.addFaults(faultPaused, isViolated, "worker-1", "worker-3", "worker-4")
			h.ByteRangeReads = []byteRangeRead{{Read: failed, ListedAt: listedAt, Version: 1}}
		}},
		{"listing without a holder", ruleLostVersion, func(h *history, isViolated bool) {
			h.addFaults(faultPaused, false, holders...)
			if h.VersionReads = []versionRead{{Read: failed, ListedAt: listedAt, Replicas: holders}}; isViolated {
				h.VersionReads[0].Replicas = nil
			}
		}},
		{"exact snapshot", ruleLostSnapshot, func(h *history, isViolated bool) {
			h.addFaults(faultPaused, isViolated, holders...)
			h.SnapshotReads[0].Read = failed
		}},
		{"table", ruleMixedTables, func(h *history, isViolated bool) {
			h.addFaults(faultPaused, isViolated, holders...)
			h.HolderListings[0].Dataset = tablesDataset
			h.RevisionReads = []revisionRead{{Read: failed, Dataset: tablesDataset, Requested: 10, ListedAt: listedAt}}
		}},
		{"loss that a listing may not reflect", ruleWrongRange, func(h *history, isViolated bool) {
			h.addFaults(faultPaused, false, holders[:2]...)
			lostAt := map[bool]int{false: 7, true: 5}[isViolated]
			h.Faults = append(h.Faults, fault{buildInterval(lostAt), faultEmptied, holders[2]})
			h.ByteRangeReads = []byteRangeRead{{Read: failed, ListedAt: listedAt, Version: 1}}
		}},
		{"agreement", ruleFailedEngineQuery, func(h *history, isViolated bool) {
			h.addFaults(faultBrokenEngine, isViolated, holders[:2]...)
			h.failEngineRead(false, 0)
		}},
		{"no agreement", ruleFailedEngineQuery, func(h *history, isViolated bool) {
			h.addFaults(faultKilled, isViolated, holders...)
			h.failEngineRead(true, 10)
		}},
		{"one of two whole copies", ruleFailedEngineQuery, func(h *history, isViolated bool) {
			h.splitChunk("worker-5", "worker-6")
			h.addFault(faultKilled, "worker-7")
			h.addFaults(faultKilled, isViolated, "worker-5")
			h.failEngineRead(false, 0)
		}},
		{"no healthy joiner", ruleFailedEngineQuery, func(h *history, isViolated bool) {
			h.splitChunk("worker-5", "worker-6")
			if h.addFault(faultKilled, "worker-5"); !isViolated {
				h.addFault(faultKilled, "worker-7")
			}
			h.failEngineRead(false, 0)
		}},
		{"no healthy joiner without agreement", ruleFailedEngineQuery, func(h *history, isViolated bool) {
			h.splitChunk("worker-5")
			if h.addFaults(faultKilled, false, "worker-5", "worker-6"); !isViolated {
				h.addFault(faultKilled, "worker-7")
			}
			h.failEngineRead(true, 0)
		}},
		{"whole chunk that awaits the repair of a lost copy", ruleFailedEngineQuery, func(h *history, isViolated bool) {
			h.addHolders(1, 10, holders[:2]...)
			h.addFault(faultKilled, holders[0])
			h.Faults = append(h.Faults, fault{buildInterval(2), faultKilled, map[bool]string{false: holders[2], true: "worker-9"}[isViolated]})
			h.failEngineRead(false, 0)
		}},
		{"no spare whole copy", ruleFailedEngineQuery, func(h *history, isViolated bool) {
			if h.splitChunk("worker-5", "worker-6", "worker-7"); !isViolated {
				h.WholeCopies[2].At = time.Minute
			}
			h.addFaults(faultKilled, false, "worker-5", "worker-8")
			h.failEngineRead(false, 0)
		}},
		{"join from a lost part", ruleFailedEngineQuery, func(h *history, isViolated bool) {
			h.splitChunk()
			h.addFault("leader-killed", roleScheduler)
			h.addFaults(faultKilled, isViolated, "worker-1", "worker-2")
			h.failEngineRead(false, 0)
		}},
		{"break after forged bytes", ruleFailedEngineQuery, func(h *history, isViolated bool) {
			h.addFaults(faultForging, isViolated, holders[0])
			h.failEngineRead(true, 10)
		}},
		{"break of a lying engine's tunnel", ruleFailedEngineQuery, func(h *history, isViolated bool) {
			if h.addFault(faultBrokenEngine, holders[0]); !isViolated {
				h.addFault(faultKilled, "gateway-2")
			}
			h.failEngineRead(true, 10)
		}},
		{"break after the last byte", ruleFailedEngineQuery, func(h *history, isViolated bool) {
			h.addFault(faultKilled, holders[0])
			h.failEngineRead(true, h.EngineReads[0].ByteCount-map[bool]int{false: 2, true: 3}[isViolated])
		}},
		{"lease that has had time to end", ruleFailedQuery, func(h *history, isViolated bool) {
			if isViolated {
				h.Faults[0].Start = 59 * time.Second
			}
		}},
		{"lease during a leader transfer", ruleFailedQuery, func(h *history, isViolated bool) {
			if isViolated {
				h.Faults[0].Name = faultTransferredLeader
			}
		}},
		{"lease after the election of a new leader", ruleFailedQuery, func(h *history, isViolated bool) {
			if h.Faults[0].Name = faultKilledLeader; isViolated {
				h.Faults[0].Start = 53 * time.Second
			}
		}},
		{"lease that has had no time to be renewed", ruleFailedQuery, func(h *history, isViolated bool) {
			if h.Faults[0].interval = (interval{50 * time.Second, 57 * time.Second}); isViolated {
				h.Faults[0].End = 55 * time.Second
			}
		}},
	} {
		t.Run(excuse.name, func(t *testing.T) {
			valid, invalid := buildValidHistory(), buildValidHistory()
			excuse.apply(valid, false)
			excuse.apply(invalid, true)
			assert.Empty(t, checkHistory(valid).violations)
			assert.Contains(t, checkHistory(invalid).violations, excuse.rule)
		})
	}
}
