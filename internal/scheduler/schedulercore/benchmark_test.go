package schedulercore_test

import (
	"bytes"
	"fmt"
	"iter"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// buildPlacedMachine returns a machine in which each chunk is visible on three random workers.
func buildPlacedMachine(b testing.TB, workerCount, chunkCount int) *schedulercore.Machine {
	const floor, batchSize, keysPerChunk = 3, 2000, 1 << 26
	current, random := placement.New(), rand.New(rand.NewPCG(1, 1))
	apply := func(command *pb.Command) *placement.Result {
		result := current.Apply(0, command)
		require.NoError(b, result.Err)
		require.Empty(b, result.Skipped)
		return result
	}
	applyCycle := func(operations []*pb.Operation) {
		apply(&pb.Command{ArchivedSequence: current.Catalog().Sequence(), Command: &pb.Command_Cycle{Cycle: &pb.Cycle{Base: current.Number(), Operations: operations}}})
	}
	apply(&pb.Command{Command: &pb.Command_Initialize{Initialize: &pb.Initialize{ClusterId: "cluster", Settings: settings.Default().ToProto()}}})
	apply(placementtest.NewDatasetCommand(&pb.Dataset{Name: "history", Replicas: floor}))
	var operations []*pb.Operation
	incarnation := current.Number() + 1
	for id := uint32(1); id <= uint32(workerCount); id++ {
		spec := &pb.WorkerSpec{Address: "worker.example.org:7401", Capacity: 1e12, DownloadBudget: 1e7}
		registration := &pb.Registration{Name: fmt.Sprint("worker-", id), Operator: fmt.Sprint("operator-", id), Session: 1, Spec: spec}
		operations = append(operations, &pb.Operation{Kind: placement.OpRegisterWorker, Registration: registration},
			&pb.Operation{Kind: placement.OpRecordProbe, Worker: id, Incarnation: incarnation}, &pb.Operation{Kind: placement.OpReconcileWorker, Worker: id, Incarnation: incarnation})
	}
	applyCycle(operations)
	for first := int64(0); first < int64(chunkCount); first += batchSize {
		request := &pb.ChangeRequest{Dataset: "history"}
		for index := first; index < first+batchSize; index++ {
			hash := fmt.Sprintf("%016x%016x%016x%016x", random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64())
			request.Add = append(request.Add, &pb.ChunkSpec{
				Start: index * keysPerChunk, End: (index + 1) * keysPerChunk, Size: 1e8 + random.Int64N(2e8), Sha256: hash, Root: hash, Format: jsonLines,
				Url: "s3://archive/history/" + hash,
			})
		}
		change := apply(placementtest.NewSubmitCommand(b, current, request)).Effects[0].Change
		operations = []*pb.Operation{{Kind: placement.OpStartChange, Change: change.Id}}
		for index := range floor * batchSize {
			version, worker := change.FirstVersion+uint64(index/floor), uint32(1+index%floor+floor*random.IntN(workerCount/floor))
			operations = append(operations, &pb.Operation{Kind: placement.OpAssign, Version: version, Worker: worker, Reason: pb.Reason_REASON_BULK_CHANGE},
				&pb.Operation{Kind: placement.OpRecordComplete, Version: version, Worker: worker, Incarnation: incarnation, Applied: current.Number() + 1})
		}
		applyCycle(append(operations, &pb.Operation{Kind: placement.OpDecideChange, Change: change.Id}))
		applyCycle([]*pb.Operation{{Kind: placement.OpPublishChange, Change: change.Id}})
	}
	return schedulercore.NewMachine(current)
}

// runWithCPUTime also reports the process's CPU time, which depends little on other load.
func runWithCPUTime(b *testing.B, name string, action func(b *testing.B)) {
	readCPUTime := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		before := readCPUTime()
		for b.Loop() {
			action(b)
		}
		b.ReportMetric((readCPUTime()-before).Seconds()/float64(b.N), "cpu-s/op")
	})
}

func benchmarkTransfer(b *testing.B, name string, pages iter.Seq[*pb.SnapshotDelta]) {
	var encoded [][]byte
	runWithCPUTime(b, "encode_"+name, func(b *testing.B) {
		encoded = nil
		byteCount := 0
		for page := range pages {
			data, err := proto.Marshal(page)
			require.NoError(b, err)
			encoded, byteCount = append(encoded, data), byteCount+len(data)
		}
		b.ReportMetric(float64(byteCount)/1e6, "wire-MB")
	})
	runWithCPUTime(b, "receive_"+name, func(b *testing.B) {
		built := snapshot.Empty()
		for _, data := range encoded {
			page := &pb.SnapshotDelta{}
			require.NoError(b, proto.Unmarshal(data, page))
			var err error
			built, err = built.Apply(page)
			require.NoError(b, err)
		}
	})
}

// BenchmarkTenfold times the work that is proportional to the catalog. It needs 8 GB.
func BenchmarkTenfold(b *testing.B) {
	machine := buildPlacedMachine(b, 20_000, 5_000_000)
	// Churn leaves some workers draining or silent at any time.
	for id := 1; id <= 50; id++ {
		require.NoError(b, machine.Apply(0, placement.NewEffectCommand(catalog.NewDrainEffect(fmt.Sprint("worker-", id), true))).Err)
	}
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.Logf("live heap: %d MB", memory.HeapAlloc/1e6)
	core := schedulercore.New(schedulercore.Config{Session: 1}, machine, &harness{}, 0)
	runWithCPUTime(b, "become_leader", func(*testing.B) { core.BecomeLeader(1, 0) })
	benchmarkTransfer(b, "columns", machine.NewFullSnapshot().Pages(new(sync.Mutex), true))
	runWithCPUTime(b, "encode_checkpoint", func(b *testing.B) {
		view := machine.State().BeginCheckpoint()
		defer view.Release()
		var output bytes.Buffer
		require.NoError(b, checkpoint.Encode(&output, view, new(sync.Mutex)))
		b.ReportMetric(float64(output.Len())/1e6, "file-MB")
	})
}

// BenchmarkBatchWithSilentWorkers times a batch without reports while a third of 20,000 workers are silent.
func BenchmarkBatchWithSilentWorkers(b *testing.B) {
	const workerCount, schedulerCount = 20_000, 3
	for name, isSilent := range map[string]func(workerID uint32) bool{
		"none":           func(uint32) bool { return false },
		"overdue":        func(workerID uint32) bool { return workerID <= workerCount/3 },
		"lost_scheduler": func(workerID uint32) bool { return workerID%schedulerCount == 0 },
	} {
		b.Run(name, func(b *testing.B) {
			machine := buildPlacedMachine(b, workerCount, 0)
			core := schedulercore.New(schedulercore.Config{}, machine, &harness{}, 0)
			core.BecomeLeader(1, 0)
			workers := slices.Collect(machine.State().Workers())
			rand.New(rand.NewPCG(1, 1)).Shuffle(len(workers), func(i, j int) { workers[i], workers[j] = workers[j], workers[i] })
			const silentFrom, measuredAt = 20 * time.Second, 23 * time.Second
			for now := time.Second; now <= measuredAt; now += time.Second {
				reports := map[uint64][]*pb.WorkerReport{}
				for _, worker := range workers {
					if session := uint64(1 + worker.ID()%schedulerCount); now < silentFrom || !isSilent(worker.ID()) {
						reports[session] = append(reports[session], &pb.WorkerReport{Name: worker.Name(), Session: worker.Session(), Sequence: uint64(now)})
					}
				}
				for session := range reports {
					core.ReceiveBatch(&pb.ReportBatch{Id: &pb.BatchID{Session: session}, Workers: reports[session]}, now)
				}
			}
			batch := &pb.ReportBatch{Id: &pb.BatchID{Session: schedulerCount}}
			b.ReportAllocs()
			for b.Loop() {
				core.ReceiveBatch(batch, measuredAt)
			}
		})
	}
}
