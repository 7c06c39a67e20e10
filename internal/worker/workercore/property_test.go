package workercore

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func getTestSize(version uint64) int64 { return int64(version*version) * 300 }

// TestRandomHistories relies on the harness for the budget, the capacity and the
// deletion rule, and then checks that the worker converges once faults stop.
func TestRandomHistories(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawDuration := func(label string, maximum int) time.Duration {
			return time.Duration(rapid.IntRange(0, maximum).Draw(t, label)) * time.Millisecond
		}
		drawVersion := func() uint64 { return rapid.Uint64Range(1, 10).Draw(t, "version") }
		h := newHarness(t, rapid.Int64Range(30_000, 120_000).Draw(t, "capacity"), 10_000)
		h.roundTrip, h.verifyTime, h.deleteTime = drawDuration("round trip", rapid.SampledFrom([]int{300, 3000}).Draw(t, "max round trip")), drawDuration("verify", 2000), drawDuration("delete", 3000)
		h.linkRate = rapid.SampledFrom([]float64{0, 3000, 15_000}).Draw(t, "link rate")
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		faultPercent := rapid.SampledFrom([]int{0, 10, 50}).Draw(t, "fault percent")
		drawFault := func(faults ...Fault) Fault {
			if random.IntN(100) >= faultPercent {
				return FaultNone
			}
			return faults[random.IntN(len(faults))]
		}
		h.getFetchFault = func(request FetchRequest) Fault {
			if request.Source == sourcePeer {
				return drawFault(FaultTransient, FaultNoPeer, FaultInvalidProof, faultHang)
			}
			return drawFault(FaultTransient, FaultObject, FaultDisk, FaultAccess, faultHang)
		}
		h.getVerifyFault = func(VerifyRequest) Fault { return drawFault(FaultObject, FaultDisk) }
		h.config.HasLocalFile = func(chunk *pb.ChunkSpec) bool { return chunk.Size == getTestSize(3) }
		h.startWorker()

		corruptionCount := 0
		t.Repeat(map[string]func(*rapid.T){
			"assign": func(t *rapid.T) {
				version := drawVersion()
				order := newOrder(version, getTestSize(version), pb.Reason(rapid.Int32Range(1, 8).Draw(t, "reason")))
				order.Published = version%3 != 0
				if version%2 == 0 {
					order.Chunk.Patch = &pb.Patch{BaseSha256: []string{formatHash(version / 2)}, Size: order.Chunk.Size / int64(version)}
				}
				if rapid.Bool().Draw(t, "has source") {
					order.Source = &pb.RoutingWorker{Id: 7}
				}
				if rapid.Bool().Draw(t, "has parts") {
					addParts(order, 3)
				}
				h.assignOrder(version, order)
			},
			"set disk error": func(t *rapid.T) {
				h.core.SetDiskError(rapid.SampledFrom([]string{"", "", "injected fault"}).Draw(t, "disk error"), h.now)
			},
			"set state": func(t *rapid.T) {
				states := []pb.ReplicaState{stateNone, stateCancelling, stateListed, stateRetired, stateDropping}
				version := drawVersion()
				if h.entries[version].GetState() == stateDropping {
					// A worker that missed the next state would rightly act on this order.
					h.connectStream()
				}
				h.setState(version, rapid.SampledFrom(states).Draw(t, "state"))
			},
			"advance time": func(*rapid.T) { h.advanceTime(drawDuration("time", 4000)) },
			"upload":       func(t *rapid.T) { h.uploadBytes(rapid.Int64Range(1, 20_000).Draw(t, "bytes")) },
			"change limits": func(t *rapid.T) {
				// After a closed stream, the worker must have the settings that the harness checks by.
				h.connectStream()
				if factor := rapid.SampledFrom([]float64{0.5, 1, 2}).Draw(t, "factor"); rapid.Bool().Draw(t, "is cycle") {
					h.setCycle(time.Duration(factor * float64(time.Second)))
				} else {
					h.setBudget(factor * 10_000)
				}
			},
			"corrupt copy": func(*rapid.T) {
				if version := drawVersion(); h.files[version] != nil && h.files[version].complete && !h.files[version].deleting {
					corruptionCount++
					h.core.CopyCorrupted(version, h.now)
				}
			},
			"disrupt": func(t *rapid.T) {
				switch rapid.IntRange(0, 4).Draw(t, "kind") {
				case 0:
					h.core.StreamClosed()
				case 1:
					h.startWorker()
				case 2:
					h.core.SetSpec(h.spec, h.now)
				default:
					h.connectStream()
				}
			},
		})

		faultPercent = 0
		h.core.SetDiskError("", h.now)
		h.connectStream()
		h.advanceTime(10 * time.Minute)
		checkConvergence(t, h)
		require.Len(t, slices.DeleteFunc(h.deletes, func(cause DeleteCause) bool { return cause != DeleteCorrupt }), corruptionCount)
	})
}

// checkConvergence compares the last report with a direct comparison of the disk
// and the assignment.
func checkConvergence(t *rapid.T, h *harness) {
	var complete, absent, unknown, failed []uint64
	var usedBytes int64
	for _, version := range slices.Sorted(maps.Keys(h.files)) {
		require.True(t, h.files[version].complete, "version %d is still partial", version)
		require.NotEqual(t, stateDropping, h.entries[version].GetState())
		usedBytes += h.files[version].size
		if h.entries[version] == nil {
			unknown = append(unknown, version)
		}
	}
	for _, version := range slices.Sorted(maps.Keys(h.entries)) {
		switch state, held := h.entries[version].State, h.files[version] != nil; {
		case held && (state == stateAssigned || state == stateCancelling):
			complete = append(complete, version)
		case !held && state == stateAssigned:
			failed = append(failed, version)
		case !held:
			absent = append(absent, version)
		}
	}
	var reportedUnknown, reportedFailed []uint64
	for _, entry := range h.report.Unknown {
		reportedUnknown = append(reportedUnknown, entry.Version)
	}
	for _, entry := range h.report.Failures {
		reportedFailed = append(reportedFailed, entry.Version)
	}
	require.Equal(t, complete, h.report.Complete)
	require.Equal(t, absent, h.report.Absent)
	require.Equal(t, unknown, reportedUnknown)
	require.Equal(t, failed, reportedFailed)
	require.Empty(t, h.report.Progress)
	require.Equal(t, h.number, h.report.Applied)
	require.Equal(t, usedBytes, h.core.GetStatus().UsedBytes)
	require.Equal(t, len(h.entries), h.core.GetStatus().EntryCount)
	require.Zero(t, h.core.budget.downloads.outstanding)
	require.Zero(t, h.core.transientBytes)
	require.Len(t, h.core.contents.keys, len(h.files))
}
