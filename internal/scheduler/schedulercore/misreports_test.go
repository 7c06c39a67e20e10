package schedulercore_test

import (
	"encoding/hex"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Worker 0 misreports. The seven others confirm 10 s after an assignment, as their budget allows.
func TestOneMisreportingWorkerCannotPostponeAChangeOrARepair(t *testing.T) {
	digest, ids := strings.Repeat("a", 64), []uint64{1}
	unknown := []*pb.UnknownCopy{{Version: 1, Size: 900, Fingerprint: nodeprotocol.ComputeFingerprint(digest)}}
	for name, forgeReport := range map[string]func(report *pb.WorkerReport, current pb.ReplicaState){
		"withholds its confirmation": func(*pb.WorkerReport, pb.ReplicaState) {},
		"loses each copy after confirming it": func(report *pb.WorkerReport, current pb.ReplicaState) {
			if current == placement.Assigned {
				report.Complete = ids
			} else {
				report.Absent = ids
			}
		},
		"confirms and loses in one report": func(report *pb.WorkerReport, _ pb.ReplicaState) {
			report.Complete, report.Absent, report.Applied = ids, ids, 1<<30
		},
		"offers a copy and never confirms it": func(report *pb.WorkerReport, _ pb.ReplicaState) { report.Unknown, report.Absent = unknown, ids },
		"confirms only after a cancellation": func(report *pb.WorkerReport, current pb.ReplicaState) {
			if current == placement.Cancelling {
				report.Complete = ids
			}
		},
		"fails, and confirms after the cancellation": func(report *pb.WorkerReport, current pb.ReplicaState) {
			report.Failures = []*pb.DownloadFailure{{Version: 1, Kind: pb.FailureKind_FAILURE_KIND_DISK}}
			if current == placement.Cancelling {
				report.Complete = ids
			}
		},
	} {
		for _, budget := range []float64{101, 10_000} {
			t.Run(fmt.Sprint(name, " at a budget of ", budget), func(t *testing.T) {
				h := newHarness(t, 8)
				h.restartWorker(0)
				h.workers[0].findings.Spec = &pb.WorkerSpec{DownloadBudget: budget}
				h.runFor(10 * time.Second)
				chunk := &pb.ChunkSpec{End: 1, Url: "http://origin.test/1", Size: 900, Sha256: digest, Root: hex.EncodeToString(trueRoot), Format: jsonLines}
				h.apply(placementtest.NewDatasetCommand(&pb.Dataset{Name: "events", Replicas: 3}))
				h.submitRequest(&pb.ChangeRequest{Dataset: "events", Add: []*pb.ChunkSpec{chunk}})
				downloadSeconds, second := make([]int, len(h.workers)), 0
				// Once the chunk is visible, a holder crashes. The repair has ended when the floor holds for a minute.
				var crashed placement.Worker
				floorSeconds := 0
				for ; second < 3600 && floorSeconds < 60; second++ {
					for index := 1; index < len(h.workers) && crashed.IsZero() && h.getVersion().Phase() == catalog.Visible; index++ {
						if replica := h.getVersion().FindReplica(h.getRecord(index)); !replica.IsZero() && replica.State() == placement.Listed {
							crashed, h.workers[index].isSilent = replica.Worker(), true
						}
					}
					floorSeconds++
					if crashed.IsZero() || h.getVersion().CountEligible(placement.Listed) < 3 {
						floorSeconds = 0
					}
					for index, worker := range h.workers {
						current := placement.Gone
						if replica := h.getVersion().FindReplica(h.getRecord(index)); !replica.IsZero() {
							current = replica.State()
						}
						worker.findings.Reset()
						downloadSeconds[index]++
						switch {
						case index == 0:
							forgeReport(&worker.findings, current)
						case current == placement.Cancelling:
							worker.findings.Absent = ids
						case current != placement.Assigned:
							downloadSeconds[index] = 0
						case downloadSeconds[index] >= 10:
							worker.findings.Complete = ids
						default:
							worker.findings.Progress = []*pb.DownloadProgress{{Version: 1, Received: int64(95 * downloadSeconds[index])}}
						}
					}
					h.runFor(time.Second)
				}
				t.Logf("%d s", second)
				require.True(t, h.getVersion().Phase() == catalog.Visible, "pending after an hour")
				require.Equal(t, 60, floorSeconds, "below its floor after an hour")
			})
		}
	}
}
