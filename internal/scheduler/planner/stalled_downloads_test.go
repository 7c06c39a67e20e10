package planner_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// runWithUnreachableObjects completes each download at once, except those of unreachable, which get no byte.
func (h *harness) runWithUnreachableObjects(cycleCount int, unreachable placement.Change) {
	for worker := range h.Workers() {
		h.stalled[worker] = true
	}
	for range cycleCount {
		h.runCycles(1)
		var completions []*pb.Operation
		for version := range h.Versions() {
			for _, worker := range listWorkers(version, placement.Assigned) {
				if version.Change() != unreachable {
					completions = append(completions, h.NewOperation(placement.OpRecordComplete, version, worker))
				}
			}
		}
		if len(completions) > 0 {
			h.RunCycle(completions...)
		}
	}
}

func TestUnreachableObjectsBlockNoCorrection(t *testing.T) {
	for name, test := range map[string]struct {
		originBudget string
		chunkCount   int64
	}{"queue": {"0", 3}, "origin_budget": {"2kB/s", 3}} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.SetSetting("origin_budget", test.originBudget)
			h.addChunks(60, h.AddWorkers(6, 1000*chunkSize))
			unreachable := h.Put(h.newChunks(100, test.chunkCount)...)
			h.runWithUnreachableObjects(25, unreachable)
			correction := h.Put(h.newChunks(0, 1)...)
			h.runWithUnreachableObjects(200, unreachable)
			require.False(t, correction.IsPending())
		})
	}
}

func TestDrainCancelsAStalledUrgentDownload(t *testing.T) {
	h := newHarness(t)
	h.addChunks(60, h.AddWorkers(6, 1000*chunkSize))
	unreachable := h.Put(h.newChunks(100, 8)...)
	h.runWithUnreachableObjects(25, unreachable)
	worker := listWorkers(unreachable.Adds()[0], placement.Assigned)[0]
	h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, worker))
	h.runWithUnreachableObjects(400, unreachable)
	require.Zero(t, worker.VersionCount())
}

// putUnreachableChunks submits chunks of a second origin, whose downloads report errors.
func (h *harness) putUnreachableChunks(firstIndex, count int64) placement.Change {
	chunks := h.newChunks(firstIndex, count)
	for _, chunk := range chunks {
		chunk.Url = strings.Replace(chunk.GetUrl(), "origin.test", "archive.test", 1)
	}
	change := h.Put(chunks...)
	h.retrying = append(h.retrying, change.Adds()...)
	return change
}

func (h *harness) countDownloadingWorkers() (count int) {
	for worker := range h.Workers() {
		if worker.Usage().Bytes[placement.Assigned] > 0 {
			count++
		}
	}
	return count
}

func TestOutageOfOneOriginBlocksNoChangeFromAnother(t *testing.T) {
	for _, testCase := range []struct{ workerCount, appendCount, shareCount int }{
		{6, 1, 1}, {6, 1, 2}, {6, 30, 2}, {6, 30, 0}, {40, 1, 2}, {40, 30, 4},
	} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			h := newHarness(t)
			h.SetSetting("origin_budget", fmt.Sprintf("%dB/s", 100*testCase.shareCount))
			h.addChunks(60, h.AddWorkers(testCase.workerCount, 1000*chunkSize))
			var appends []placement.Change
			for index := range int64(testCase.appendCount) {
				appends = append(appends, h.putUnreachableChunks(100+index, 1))
				h.runCycles(5)
			}
			waitUntilVisible := func(cycleLimit int, changes ...placement.Change) {
				h.runUntil(cycleLimit, func() bool {
					if testCase.shareCount > 0 {
						require.LessOrEqual(t, h.countDownloadingWorkers(), testCase.shareCount)
					}
					return !slices.ContainsFunc(changes, func(change placement.Change) bool { return change.State() != pb.ChangeState_CHANGE_STATE_VISIBLE })
				})
			}
			waitUntilVisible(100, h.Put(h.newChunks(0, 1)...))
			status, err := h.Submit(&pb.ChangeRequest{Add: h.newChunks(500, 10), Priority: pb.ChangePriority_CHANGE_PRIORITY_BULK})
			require.NoError(t, err)
			waitUntilVisible(1000, h.PendingChange(status.GetId()))
			h.retrying = nil
			waitUntilVisible(600, appends...)
		})
	}
}

func TestOriginOutageBlocksNoRepairUnderPreferOrigin(t *testing.T) {
	h := newHarness(t)
	h.SetSetting("origin_budget", "200B/s")
	h.SetSetting("prefer_origin", "true")
	workers := h.addCurrentWorkers(6, "", 1000*chunkSize, 100)
	versions := h.addChunks(20, workers)
	h.retrying = h.Put(h.newChunks(100, 8)...).Adds()
	h.runCycles(25)
	h.SetLiveness(workers[0], placement.Dead)
	h.runUntil(200, func() bool {
		return !slices.ContainsFunc(versions, func(version placement.Version) bool { return version.CountEligible(placement.Listed) < 3 })
	})
}

func TestFailingObjectsBlockNoCorrectionFromTheSameHost(t *testing.T) {
	for _, originBudget := range []string{"0", "200B/s"} {
		h := newHarness(t)
		h.SetSetting("origin_budget", originBudget)
		h.addChunks(60, h.AddWorkers(6, 1000*chunkSize))
		for index := range int64(30) {
			h.retrying = append(h.retrying, h.Put(h.newChunks(100+index, 1)...).Adds()...)
			h.runCycles(20)
		}
		h.runUntilVisible(300, h.Put(h.newChunks(0, 1)...))
	}
}

func TestCorrectionPrecedesABackfillAfterAnOriginOutage(t *testing.T) {
	h := newHarness(t)
	h.SetSetting("origin_budget", "300B/s")
	h.SetSetting("repair_delay", "10m")
	h.addChunks(60, h.AddWorkers(6, 1000*chunkSize))
	correction := h.Put(h.newChunks(0, 1)...)
	status, err := h.Submit(&pb.ChangeRequest{Add: h.newChunks(500, 100), Priority: pb.ChangePriority_CHANGE_PRIORITY_BULK})
	require.NoError(t, err)
	h.retrying = slices.Concat(correction.Adds(), h.PendingChange(status.GetId()).Adds())
	h.runCycles(60)
	h.retrying = nil
	h.runUntilVisible(30, correction)
}

func TestFailingObjectsBlockNoImportFromTheSameHost(t *testing.T) {
	for _, test := range []struct {
		originBudget                   string
		failingChangeCount, chunkCount int64
		priority                       pb.ChangePriority
		cycleLimit                     int
	}{
		{"0", 1, 30, 0, 600},
		// These exceed maxDownloads on every worker.
		{"0", 1, 300, 0, 2000},
		// The import alone takes 450 cycles.
		{"200B/s", 1, 30, 0, 1500},
		{"200B/s", 30, 1, pb.ChangePriority_CHANGE_PRIORITY_BULK, 1500},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			h := newHarness(t)
			h.SetSetting("origin_budget", test.originBudget)
			h.addChunks(60, h.AddWorkers(6, 1000*chunkSize))
			var failing []placement.Change
			for index := range test.failingChangeCount {
				failing = append(failing, h.Put(h.newChunks(1000+index, test.chunkCount)...))
				h.retrying = append(h.retrying, failing[index].Adds()...)
			}
			h.runCycles(25)
			status, err := h.Submit(&pb.ChangeRequest{Add: h.newChunks(200, 30), Priority: test.priority})
			require.NoError(t, err)
			t.Log(h.runUntilVisible(test.cycleLimit, h.PendingChange(status.GetId())))
			h.retrying = nil
			t.Log(h.runUntil(3000, func() bool { return !slices.ContainsFunc(failing, placement.Change.IsPending) }))
		})
	}
}

func TestStalledHostDelaysNoChangeWhileOriginBudgetIsUnused(t *testing.T) {
	for _, name := range []string{"other object", "recovered object"} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.SetSetting("origin_budget", "1MB/s")
			h.SetSetting("repair_delay", "2m")
			h.addChunks(60, h.AddWorkers(6, 1000*chunkSize))
			_, err := h.Submit(&pb.ChangeRequest{Add: h.newChunks(500, 600), Priority: pb.ChangePriority_CHANGE_PRIORITY_BULK})
			require.NoError(t, err)
			change := h.putUnreachableChunks(100, 1)
			h.runCycles(30)
			if name == "recovered object" {
				h.retrying = nil
			} else {
				chunks := h.newChunks(0, 1)
				chunks[0].Url = strings.Replace(chunks[0].GetUrl(), "origin.test", "archive.test", 1)
				change = h.Put(chunks...)
			}
			h.runUntilVisible(30, change)
		})
	}
}

func TestPeerCopiesDelayNoCorrectionAfterAnOriginOutage(t *testing.T) {
	h := newHarness(t)
	h.SetSetting("origin_budget", "1MB/s")
	h.SetSetting("repair_delay", "2m")
	workers := h.addCurrentWorkers(3, "", 1000*chunkSize, 1000)
	h.addChunks(40, workers)
	h.addCurrentWorkers(1, "", 1000*chunkSize, chunkSize/4)
	h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, workers[0]))
	change := h.Put(h.newChunks(100, 1)...)
	h.retrying = change.Adds()
	h.runCycles(30)
	h.retrying = nil
	h.runUntilVisible(30, change)
}
