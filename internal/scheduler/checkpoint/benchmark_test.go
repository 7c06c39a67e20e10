package checkpoint_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// stateSize describes a settled state.
type stateSize struct{ chunkCount, workerCount, floor int }

func (s stateSize) generateCatalog(yield func(*pb.CatalogCheckpointRecord) bool) {
	header := &pb.CatalogHeader{ClusterId: "cluster", LastNumber: 1e6, LastVersion: uint64(s.chunkCount), LastDataset: 1, Settings: settings.Default().ToProto()}
	dataset := &pb.CatalogDataset{Id: 1, Definition: &pb.Dataset{Name: "history", Replicas: uint32(s.floor), Format: pb.ChunkFormat_CHUNK_FORMAT_OPAQUE}}
	isActive := yield(&pb.CatalogCheckpointRecord{Record: &pb.CatalogCheckpointRecord_Header{Header: header}}) &&
		yield(&pb.CatalogCheckpointRecord{Record: &pb.CatalogCheckpointRecord_Dataset{Dataset: dataset}})
	for id := uint64(1); isActive && id <= header.LastVersion; id++ {
		hash := sha256.Sum256(fmt.Append(nil, id))
		root := sha256.Sum256(hash[:])
		isActive = yield(&pb.CatalogCheckpointRecord{Record: &pb.CatalogCheckpointRecord_Version{Version: &pb.CatalogVersion{
			Id: id, Dataset: 1, Start: int64(id) * 1000, End: int64(id+1) * 1000, Size: 4e7 + int64(hash[0])<<16, Url: fmt.Sprintf("s3://archive/chunks/history/%x", hash),
			Sha256: hash[:], Root: root[:], Format: dataset.Definition.Format, Phase: uint32(catalog.Visible), VisibleFrom: 2 + id/256, Stamp: 2 + id/256,
		}}})
	}
}

func (s stateSize) generatePlacement(yield func(*pb.CheckpointRecord) bool) {
	isActive := yield(&pb.CheckpointRecord{Record: &pb.CheckpointRecord_Header{Header: &pb.CheckpointHeader{Number: 1e6, LastWorker: uint32(s.workerCount)}}})
	for id := 1; isActive && id <= s.workerCount; id++ {
		spec := &pb.WorkerSpec{Address: "127.0.0.1:1", Capacity: 1e12, DownloadBudget: 1e8, BlockSize: 4096}
		isActive = yield(&pb.CheckpointRecord{Record: &pb.CheckpointRecord_Worker{Worker: &pb.WorkerRecord{
			Id: uint32(id), Registration: &pb.Registration{Name: fmt.Sprint("worker-", id), Operator: fmt.Sprint("operator-", id), Spec: spec},
			Status: &pb.WorkerStatus{Liveness: placement.Alive, Reconciled: true, Reachable: true},
		}}})
	}
	random := rand.New(rand.NewPCG(1, 2))
	for id := uint64(1); isActive && id <= uint64(s.chunkCount); id++ {
		record := &pb.PlacementRecord{Version: id}
		for index := range s.floor {
			worker := 1 + index + s.floor*random.IntN(s.workerCount/s.floor)
			record.Replicas = append(record.Replicas, &pb.ReplicaRecord{Worker: uint32(worker), State: placement.Listed, Since: 2 + id/256})
		}
		isActive = yield(&pb.CheckpointRecord{Record: &pb.CheckpointRecord_Placement{Placement: record}})
	}
}

func (s stateSize) encodeCheckpoint(t testing.TB) []byte {
	var encoded bytes.Buffer
	require.NoError(t, checkpoint.EncodeRecords(&encoded, s.generateCatalog, s.generatePlacement))
	return encoded.Bytes()
}

func measureHeap() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The first collection keeps the contents of sync.Pools.
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

func TestLargeStateIsCompactAndDecodesToItself(t *testing.T) {
	size := stateSize{chunkCount: 50_000, workerCount: 70, floor: 7}
	encoded := size.encodeCheckpoint(t)
	emptyHeap := measureHeap()
	decoded, err := checkpoint.Decode(bytes.NewReader(encoded))
	require.NoError(t, err)
	assert.Less(t, (measureHeap()-emptyHeap)/float64(size.chunkCount), 400.0)
	require.NoError(t, decoded.CheckInvariants())
	assert.EqualValues(t, size.chunkCount*size.floor, decoded.Totals().Count[placement.Listed])
	assert.True(t, bytes.Equal(encoded, encodeCheckpoint(t, decoded.BeginCheckpoint())))
}

func BenchmarkState(b *testing.B) {
	for name, size := range map[string]stateSize{"fathom": {200_000, 2000, 3}, "tenfold": {5_000_000, 20_000, 3}, "dense": {6_500_000, 3000, 7}} {
		b.Run(name, func(b *testing.B) {
			var state *placement.State
			var machine *schedulercore.Machine
			encoded := size.encodeCheckpoint(b)
			measureStep := func(name string, step func()) {
				previousHeap, startedAt := measureHeap(), b.Elapsed()
				step()
				b.ReportMetric((b.Elapsed() - startedAt).Seconds(), name+"-s")
				if growth := (measureHeap() - previousHeap) / float64(size.chunkCount); growth > 1 {
					b.ReportMetric(growth, name+"-B/chunk")
				}
			}
			for b.Loop() {
				state, machine = nil, nil
				measureStep("decode", func() {
					var err error
					state, err = checkpoint.Decode(bytes.NewReader(encoded))
					require.NoError(b, err)
				})
				measureStep("collect", runtime.GC)
				measureStep("routing", func() { machine = schedulercore.NewMachine(state) })
				measureStep("transfer", func() {
					for page := range machine.NewFullSnapshot().Pages(new(sync.Mutex), true) {
						_, err := proto.Marshal(page)
						require.NoError(b, err)
					}
				})
				measureStep("encode", func() { require.NoError(b, checkpoint.Encode(io.Discard, state.BeginCheckpoint(), &sync.Mutex{})) })
				runtime.KeepAlive(machine)
			}
			b.ReportMetric(float64(len(encoded))/float64(size.chunkCount), "checkpoint-B/chunk")
		})
	}
}
