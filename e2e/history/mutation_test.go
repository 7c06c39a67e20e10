//go:build linux

package history

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func buildInterval(second int) interval {
	return interval{time.Duration(second) * time.Second, time.Duration(second)*time.Second + time.Millisecond}
}

// addJob records a put of slot 0 at the given second, at which the snapshot number becomes the same value.
// With state "", it is refused.
func (h *history) addJob(second int, base uint64, state string) *job {
	id := len(h.Jobs) + 1
	j := &job{ID: id, Kind: jobPut, Slots: slotRange{0, 1}, Chunks: []chunk{{Job: id, Slots: slotRange{0, 1}}}, Base: base}
	a := attempt{result: result{interval: buildInterval(second), ExitStatus: exitConflict}, Job: id}
	if state != "" {
		a.ExitStatus, a.ChangeIDs = 0, []uint64{uint64(id)}
		h.FinalChanges = append(h.FinalChanges, changeReport{ID: uint64(id), Author: j.getAuthor(), State: state, Snapshot: uint64(second), AddedCount: 1, ReceivedAt: a.End})
	}
	h.Jobs, h.Attempts = append(h.Jobs, j), append(h.Attempts, a)
	h.Snapshots = append(h.Snapshots, numberReport{buildInterval(second + 1), uint64(second)})
	return j
}

// addRead records an answer with the rows of jobID.
func (h *history) addRead(second int, snapshot uint64, jobID int) *read {
	content := h.Jobs[jobID-1].Chunks[0]
	h.Reads = append(h.Reads, read{
		interval: buildInterval(second), Gateway: "gateway-1", Slots: content.Slots, Snapshot: snapshot, SlotHashes: []string{hashRows(content, content.Slots)},
	})
	return &h.Reads[len(h.Reads)-1]
}

// addHolders records a listing of the first slot.
func (h *history) addHolders(version, snapshot uint64, workers ...string) *heldChunk {
	chunks := []heldChunk{{listedChunk: listedChunk{End: slotKeys, Version: version, SHA256: "hash"}, Replicas: workers}}
	h.HolderListings = append(h.HolderListings, holderListing{"events", snapshot, chunks, time.Duration(snapshot) * time.Second})
	return &chunks[0]
}

// buildValidHistory has an append, a correction, a refusal and a cancellation.
func buildValidHistory() *history {
	h := &history{
		Cancellations:    []cancellation{{result{interval: interval{40100 * time.Millisecond, 40200 * time.Millisecond}}, 4}},
		SettingWrites:    []numberReport{{buildInterval(1), 3000}},
		SettingReads:     []numberReport{{buildInterval(2), 3000}},
		RevocationProbes: []revocationProbe{{result: result{ExitStatus: 1}}},
		DiskScans:        []diskScan{{"worker-1", 0, "first"}, {"worker-1", 1, "second"}},
		IdleDownloads:    []idleDownload{{"worker-1", 1000, 1000}},
		Faults:           []fault{{interval{56 * time.Second, 60 * time.Second}, "three-emptied", roleScheduler}, {buildInterval(70), faultKilled, "worker-1"}},
	}
	h.addHolders(1, 10, "worker-1", "worker-2", "worker-3")
	h.addJob(10, 0, stateVisible)
	h.addRead(11, 10, 1)
	h.addJob(20, 10, stateVisible)
	h.addRead(21, 20, 2)
	h.addJob(30, 10, "")
	h.addJob(40, 20, "cancelled")
	h.addRead(60, 40, 2).Failure = "stale_snapshot"
	h.KeyRangeReads = []keyRangeRead{{Read: h.Reads[0], FromKey: 1, ToKey: 3, Hash: hashBytes(h.Jobs[0].Chunks[0].buildKeyRows(1, 3))}}
	answer := prefixRows(h.Jobs[0].Chunks[0].buildKeyRows(1, 3), "query")
	h.EngineReads = []keyRangeRead{{Read: h.Reads[0], FromKey: 1, ToKey: 3, Hash: hashBytes(answer), ByteCount: len(answer)}}
	h.EngineReads[0].Read.EngineQuery = "query"
	h.InvitedWorkers, h.FinalInvitations = []string{"worker-2.invited"}, []invitationReport{{"worker-2", []string{"worker-2.invited"}}}
	h.SnapshotReads = []snapshotRead{{h.Reads[0], 10, 10 * time.Second}}
	h.FloorScans = []floorScan{{buildInterval(70), 1, floor, 0}}
	h.FeedReads = []feedRead{{10, 20, []listedChunk{{End: slotKeys}}}}
	mirror := h.Jobs[1].Chunks[0].buildKeyRows(1, slotKeys)
	h.FollowedBatches = []followedBatch{{
		keyRangeRead: keyRangeRead{Read: h.Reads[1], FromKey: 1, ToKey: slotKeys, Hash: hashBytes(mirror)}, IsLast: true,
	}}
	h.LastBatches = slices.Clone(h.FollowedBatches)
	h.SpaceScans = []spaceScan{{UsedBytes: 1000, CapacityBytes: 1000}}
	h.Transfers = []transfer{{"worker-1", 0, budgetBytesPerSecond}, {"worker-1", time.Second, budgetBytesPerSecond}, {"worker-1", 4 * time.Second, budgetBytesPerSecond}}
	return h
}

// addFault records a fault during the first read.
func (h *history) addFault(name, target string) {
	h.Faults = append(h.Faults, fault{interval{5 * time.Second, 15 * time.Second}, name, target})
}

func TestEachCheckCanFail(t *testing.T) {
	require.Empty(t, checkHistory(buildValidHistory()).violations)
	for _, mutation := range []struct {
		name, rule string
		apply      func(*history)
	}{
		{"correction with an old base", ruleLostUpdate, func(h *history) { h.Jobs[1].Base = 9 }},
		{"append after a deletion", ruleLostUpdate, func(h *history) {
			h.addJob(50, 40, stateVisible).Chunks = nil
			h.addJob(55, 0, stateVisible)
		}},
		{"expected version permits deleted keys", ruleLostUpdate, func(h *history) {
			h.addJob(50, 40, stateVisible).Chunks = nil
			h.addJob(55, 50, stateVisible).Arguments = " --expect 1"
		}},
		{"delayed forced request", ruleLostUpdate, func(h *history) {
			h.Jobs[1].IsForced, h.Attempts[1].interval = true, buildInterval(5)
			h.Snapshots = append(h.Snapshots, numberReport{buildInterval(6), 5})
		}},
		{"rerun after a cancellation", ruleLostDecision, func(h *history) { h.addJob(50, 20, stateVisible) }},
		{"correction after an unchanged put", ruleLostDecision, func(h *history) {
			h.addJob(50, 40, stateVisible).Chunks = h.Jobs[1].Chunks
			h.FinalChanges[3].AddedCount = 0
			h.addJob(55, 40, stateVisible)
		}},
		{"refusal with a current base", ruleFalseConflict, func(h *history) { h.Jobs[2].Base = 20 }},
		{"conflict without its exit status", ruleFalseConflict, func(h *history) { h.Attempts[2].ExitStatus = 1 }},
		{"refusal of visible content", ruleFalseConflict, func(h *history) { h.Jobs[2].Chunks = h.Jobs[1].Chunks }},
		{"success instead of a refusal", ruleFalseSuccess, func(h *history) { h.Attempts[2].ExitStatus = 0 }},
		{"refused change is visible", ruleRefusedChange, func(h *history) { h.Attempts[1].ExitStatus = exitConflict }},
		{"change disappears", ruleLostChange, func(h *history) { h.FinalChanges = h.FinalChanges[1:] }},
		{"valid change fails", ruleLostChange, func(h *history) { h.addJob(50, 40, stateFailed) }},
		{"cancelled change is published", ruleLostCancellation, func(h *history) { h.FinalChanges[2].State = stateVisible }},
		{"change gets another snapshot", ruleRenumberedChange, func(h *history) {
			h.ChangeReports = append(h.ChangeReports, h.FinalChanges[1])
			h.ChangeReports[len(h.ChangeReports)-1].Snapshot--
		}},
		{"former setting returns", ruleLostSetting, func(h *history) { h.SettingReads[0].Value-- }},
		{"revoked name is admitted", ruleLostRevocation, func(h *history) { h.RevocationProbes[0].ExitStatus = 0 }},
		{"change ID of two jobs", ruleRepeatedID, func(h *history) { h.ChangeReports = []changeReport{{ID: 1, Author: "job-3"}} }},
		{"version ID of two files", ruleRepeatedID, func(h *history) {
			h.Reads[0].Chunks, h.Reads[1].Chunks = []listedChunk{{Version: 1, SHA256: "a"}}, []listedChunk{{Version: 1, SHA256: "b"}}
		}},
		{"snapshot number with two contents", ruleWrongAnswer, func(h *history) { h.addRead(22, 20, 1) }},
		{"served version goes back", ruleWrongAnswer, func(h *history) { h.addRead(50, 1<<40, 1) }},
		{"pending version is served", ruleWrongAnswer, func(h *history) { h.addRead(20, 19, 2) }},
		{"last row is missing", ruleWrongAnswer, func(h *history) {
			rows := h.Jobs[0].Chunks[0].buildRows(slotRange{0, 1})
			h.Reads[0].SlotHashes = hashSlots(rows[:bytes.LastIndexByte(rows, '{')], slotRange{0, 1})
		}},
		{"listing omits a chunk", ruleWrongAnswer, func(h *history) { h.Reads[0].IsListing = true }},
		{"gateway returns to an old snapshot", ruleRegression, func(h *history) { h.addRead(22, 10, 1) }},
		{"query fails with one worker", ruleFailedQuery, func(h *history) { h.addRead(70, 40, 2).Failure = "chunk_unavailable" }},
		{"allow_stale is ignored", ruleFailedQuery, func(h *history) { h.Reads[2].AllowStale = true }},
		{"lease ends without a fault", ruleFailedQuery, func(h *history) { h.Faults = nil }},
		{"replaced version is dropped early", ruleLostVersion, func(h *history) {
			h.VersionReads = []versionRead{{Read: read{interval: buildInterval(25), Failure: "version_expired"}, Replicas: []string{"worker-1"}}}
		}},
		{"URL has other bytes", ruleLostVersion, func(h *history) { h.VersionReads = []versionRead{{}} }},
		{"answer after the lease", ruleStaleAnswer, func(h *history) { h.addRead(36, 20, 2) }},
		{"marked answer without allow_stale", ruleStaleAnswer, func(h *history) { h.Reads[0].IsStale = true }},
		{"file is written again", ruleRepeatedDownload, func(h *history) { h.DiskScans[1].Generation = 0 }},
		{"download adds no file", ruleRepeatedDownload, func(h *history) { h.IdleDownloads[0].NewContentBytes = 0 }},
		{"key range lacks its last key", ruleWrongRange, func(h *history) { h.KeyRangeReads[0].ToKey++ }},
		{"key range is from another version", ruleWrongRange, func(h *history) { h.KeyRangeReads[0].Read.Snapshot = 20 }},
		{"byte range has other bytes", ruleWrongRange, func(h *history) { h.ByteRangeReads = []byteRangeRead{{}} }},
		{"byte range fails with one worker", ruleWrongRange, func(h *history) {
			h.ByteRangeReads = []byteRangeRead{{Read: read{interval: buildInterval(70), Failure: "chunk_unavailable"}, ListedAt: time.Minute}}
		}},
		{"Parquet file has other rows", ruleWrongParquet, func(h *history) { h.ParquetReads = []byteRangeRead{{}} }},
		{"snapshot=N shows a later one", ruleWrongSnapshot, func(h *history) { h.SnapshotReads[0].Read.SlotHashes = h.Reads[1].SlotHashes }},
		{"snapshot=N is ignored", ruleWrongSnapshot, func(h *history) { h.SnapshotReads[0].Read.Snapshot++ }},
		{"snapshot expires early", ruleLostSnapshot, func(h *history) { h.SnapshotReads[0].Read.Failure = "snapshot_expired" }},
		{"table has another revision", ruleMixedTables, func(h *history) { h.RevisionReads = []revisionRead{{}} }},
		{"forged bytes are served", ruleForgedAnswer, func(h *history) {
			h.Faults[1].Name, h.ByteRangeReads = faultForging, []byteRangeRead{{Read: read{interval: buildInterval(70)}}}
		}},
		{"aborted answer is no prefix", ruleWrongRange, func(h *history) {
			h.addFault(faultKilled, "gateway-1")
			h.KeyRangeReads[0].Read.Failure, h.KeyRangeReads[0].ByteCount = "unexpected EOF", 10
		}},
		{"gateway takes no detour", ruleFailedQuery, func(h *history) {
			h.addFault(faultWithoutWorkers, "gateway-1")
			h.Reads[0].Failure = "chunk_unavailable"
		}},
		{"drains lose a version", ruleWrongRange, func(h *history) {
			for _, worker := range []string{"worker-1", "worker-2", "worker-3"} {
				h.addFault(faultDrained, worker)
			}
			h.ByteRangeReads = []byteRangeRead{{Read: read{interval: buildInterval(11), Failure: "chunk_unavailable"}, Version: 1}}
		}},
		{"engine gets another query's body", ruleWrongEngineAnswer, func(h *history) { h.EngineReads[0].Read.EngineQuery = "other" }},
		{"lying engine is believed", ruleWrongEngineAnswer, func(h *history) {
			h.addFault(faultBrokenEngine, "worker-1")
			h.EngineReads[0].ToKey++
		}},
		{"honest engine reads another version", ruleWrongEngineAnswer, func(h *history) {
			h.EngineReads[0].SkipsAgreement, h.EngineReads[0].Read.Snapshot = true, 20
		}},
		{"one engine fails an agreement", ruleFailedEngineQuery, func(h *history) {
			h.addFault(faultBrokenEngine, "worker-1")
			h.EngineReads[0].Read.Failure = "no_agreement"
		}},
		{"engine query does not fail over", ruleFailedEngineQuery, func(h *history) {
			h.addFault(faultDead, "worker-1")
			h.EngineReads[0].SkipsAgreement, h.EngineReads[0].Read.Failure = true, "chunk_unavailable"
		}},
		{"engine answer after the lease", ruleStaleAnswer, func(h *history) { h.EngineReads[0].Read.interval = buildInterval(36) }},
		{"invitation's use is forgotten", ruleLostInvitation, func(h *history) { h.FinalInvitations[0].Workers = nil }},
		{"one part has two copies", ruleFloor, func(h *history) { h.FloorScans[0].MinHolderCount-- }},
		{"budget is exceeded by a quarter", ruleBudget, func(h *history) { h.Transfers[1].ByteCount += budgetBytesPerSecond / 2 }},
		{"capacity is exceeded", ruleCapacity, func(h *history) { h.SpaceScans[0].UsedBytes++ }},
		{"feed omits a correction", ruleWrongFeed, func(h *history) { h.FeedReads[0].Ranges = nil }},
		{"feed lists a join", ruleWrongFeed, func(h *history) { h.FeedReads[0].Since = 20 }},
		{"follower misses a correction", ruleWrongMirror, func(h *history) {
			h.FollowedBatches[0].Hash = hashBytes(h.Jobs[0].Chunks[0].buildKeyRows(1, slotKeys))
		}},
		{"follower has a row twice", ruleWrongMirror, func(h *history) {
			content := h.Jobs[1].Chunks[0]
			h.FollowedBatches[0].Hash = hashBytes(append(content.buildKeyRows(1, 3), content.buildKeyRows(2, slotKeys)...))
		}},
		{"follower has a row above next_key", ruleWrongMirror, func(h *history) { h.FollowedBatches[0].ToKey-- }},
		{"follower keeps deleted rows", ruleWrongMirror, func(h *history) {
			h.addJob(50, 40, stateVisible).Chunks = nil
			h.FollowedBatches[0].Read.Snapshot = 50
		}},
		{"follower stops below the head", ruleStuckFollower, func(h *history) { h.LastBatches[0].ToKey-- }},
		{"follower cannot resume", ruleStuckFollower, func(h *history) { h.LastBatches[0].IsLast = false }},
		{"cursor is refused", ruleRefusedCursor, func(h *history) { h.RefusedCursors = []string{"history_expired"} }},
		{"change stalls", ruleStalledChange, func(h *history) { h.StalledChanges = []string{"queued"} }},
		{"part is never deleted", rulePermanentPart, func(h *history) { h.RemainingParts = []string{"part"} }},
	} {
		h := buildValidHistory()
		mutation.apply(h)
		assert.Contains(t, checkHistory(h).violations, mutation.rule, mutation.name)
	}
}
