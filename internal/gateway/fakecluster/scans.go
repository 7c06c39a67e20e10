package fakecluster

import (
	"bytes"
	"io"
	"math"
	"net/http"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
	"github.com/fathom-archive/chunksched/internal/base/tempfile"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/chunk/indexscan"
	"github.com/fathom-archive/chunksched/internal/chunk/scan"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// DeclareIndexes publishes the indexes of the dataset.
func (c *Cluster) DeclareIndexes(indexes ...*pb.TableIndexes) {
	dataset := &pb.Dataset{Name: Dataset, Replicas: 3, KeyField: "key", Indexes: indexes}
	c.Publish(&pb.SnapshotDelta{LastVersion: c.Snapshot().LastVersion(), Datasets: []*pb.Dataset{dataset}})
}

// PackIndexedTables returns a chunk for PutObject, with the declared indexes.
func (c *Cluster) PackIndexedTables(files map[string]string) []byte {
	file, err := tempfile.Create()
	require.NoError(c.t, err)
	defer file.Close()
	require.NoError(
		c.t,
		indexscan.PackTables(
			c.t.Context(),
			file,
			formattest.BuildDirectory(files),
			"key",
			c.Snapshot().Dataset(Dataset).Indexes,
		),
	)
	data, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	require.NoError(c.t, err)
	return data
}

// serveScans applies Fault.Delay, Status, BreakAfter, Stall and AlterScan of each target.
func (w *Worker) serveScans(writer http.ResponseWriter, request *http.Request) {
	w.ScanRequestCount.Add(1)
	decoded, err := workerapi.DecodeRequest(request.Method, request.URL)
	body, _ := io.ReadAll(request.Body)
	filter := &pb.ScanRequest{}
	if err != nil || proto.Unmarshal(body, filter) != nil {
		http.Error(writer, "invalid scan", http.StatusBadRequest)
		return
	}
	for position, target := range decoded.Targets {
		var fault Fault
		if choose := w.chooseFault.Load(); choose != nil {
			fault = (*choose)(target.Version)
		}
		if !ctxtime.Sleep(request.Context(), fault.Delay) {
			return
		}
		if fault.Status != 0 {
			http.Error(writer, "injected fault", fault.Status)
			return
		}
		computeAnswer := func(filter *pb.ScanRequest) *pb.ScanAnswer {
			answer, err := w.computeScanAnswer(request, filter, target)
			if err != nil {
				return &pb.ScanAnswer{Outcome: pb.ScanOutcome_SCAN_OUTCOME_DECLINED, Message: err.Error()}
			}
			return answer
		}
		var answer *pb.ScanAnswer
		if fault.AlterScan != nil {
			answer = fault.AlterScan(proto.CloneOf(filter), computeAnswer)
		} else {
			answer = computeAnswer(filter)
		}
		encoded, _ := workerapi.EncodeScanAnswer(position, answer)
		_, _ = (&faultyWriter{writer, request, fault}).Write(encoded)
		_ = http.NewResponseController(writer).Flush() // The gateway reports the failure.
	}
}

func (w *Worker) computeScanAnswer(
	request *http.Request,
	filter *pb.ScanRequest,
	target *pb.ScanTarget,
) (*pb.ScanAnswer, error) {
	query, err := indexscan.DecodeQuery(filter)
	if err != nil {
		return nil, err
	}
	stored := w.cluster.getContent(target.Version, 0, 0)
	held := indexscan.Copy{
		File: io.NewSectionReader(bytes.NewReader(stored.data), 0, int64(len(stored.data))),
		Tree: bytes.NewReader(stored.tree),
	}
	resources := scan.Resources{
		Processors: scan.NewProcessors(2), Budget: new(memorybudget.Budget), MaxCPUTime: time.Hour,
		RequiredScopes: []memorybudget.Scope{{Limit: 1 << 30}},
	}
	lookup, err := query.LookUp(request.Context(), resources, held, target)
	if err != nil {
		return nil, err
	}
	return lookup.Finish(request.Context(), resources)
}
