package gateway_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/index"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const addressQuery = datasetPath + "/rows?table=logs&where=address:a3"

// formatLogs gives each key two rows. It returns those that isSelected accepts.
func formatLogs(start, end int64, isSelected func(address string) bool) string {
	var text strings.Builder
	for number := 2 * start; number < 2*end; number++ {
		if address := fmt.Sprint("a", number%5); isSelected == nil || isSelected(address) {
			fmt.Fprintf(
				&text,
				"{\"key\":%d,\"address\":%q,\"topics\":[\"t%d\"],\"amount\":%d}\n",
				number/2,
				address,
				number%3,
				number,
			)
		}
	}
	return text.String()
}

func formatAddressAnswer(start, end int64) []byte {
	return []byte(formatLogs(start, end, func(address string) bool { return address == "a3" }))
}

// newIndexedCluster has chunks of 10 keys.
func newIndexedCluster(t *testing.T, chunkCount int64) *fakecluster.Cluster {
	cluster := fakecluster.New(t, nil)
	cluster.DeclareIndexes(&pb.TableIndexes{Table: "logs", Fields: []string{"address", "topics[0]"}})
	for start := int64(0); start < 10*chunkCount; start += 10 {
		cluster.PutObject(
			start,
			start+10,
			format.Zip,
			cluster.PackIndexedTables(map[string]string{"logs.jsonl": formatLogs(start, start+10, nil)}),
		)
	}
	return cluster
}

func countRequests(cluster *fakecluster.Cluster) (readCount, scanRequestCount int64) {
	for _, worker := range cluster.Workers {
		readCount, scanRequestCount = readCount+worker.ReadCount.Load(), scanRequestCount+worker.ScanRequestCount.Load()
	}
	return readCount, scanRequestCount
}

func (g *testGateway) explain(target string) (explanation client.Explanation) {
	answer := g.get(target + "&explain=true")
	require.Equal(g.t, http.StatusOK, answer.status, "%s", answer.body)
	require.NoError(g.t, json.Unmarshal(answer.body, &explanation))
	return explanation
}

func TestIndexedFilterTakesOneRequestForManyChunks(t *testing.T) {
	t.Parallel()
	const chunkCount = 200
	cluster := newIndexedCluster(t, chunkCount)
	g := startGateway(t, cluster)
	requireBody(t, g.get(addressQuery+"&from=13&to=19"), http.StatusOK, formatAddressAnswer(13, 19))
	readCount, scanRequestCount := countRequests(cluster)
	assert.Equal(t, []int64{0, 1}, []int64{readCount, scanRequestCount})

	requireBody(t, g.get(addressQuery), http.StatusOK, formatAddressAnswer(0, 10*chunkCount))
	explanation := g.explain(addressQuery)
	assert.Equal(
		t,
		[]int64{4 * chunkCount, chunkCount, 0},
		[]int64{explanation.RowCount, explanation.Index.ChunkCount, explanation.Pages.ChunkCount},
	)
	assert.Less(t, explanation.Index.RequestCount, int64(chunkCount))
	readCount, _ = countRequests(cluster)
	assert.Zero(t, readCount)
}

func TestPagesAreReadWhereNoIndexApplies(t *testing.T) {
	t.Parallel()
	cluster := newIndexedCluster(t, 2)
	cluster.PutTables(20, 30, map[string]string{"logs.jsonl": formatLogs(20, 30, nil)})
	g := startGateway(t, cluster)
	requireBody(t, g.get(addressQuery), http.StatusOK, formatAddressAnswer(0, 30))
	_, scanRequestCount := countRequests(cluster)
	assert.LessOrEqual(t, scanRequestCount, int64(3), "one holder proves that a chunk has no index")
	explanation := g.explain(addressQuery)
	assert.Equal(t, []int64{2, 1}, []int64{explanation.Index.ChunkCount, explanation.Pages.ChunkCount})
	assert.Equal(t, []string{`the chunk has no index of table "logs"`}, explanation.Reasons)
	assert.Positive(t, explanation.Pages.Size)

	for _, where := range []string{"amount:3", "address:a3,null", "topics[1]:t0"} {
		explanation = g.explain(datasetPath + "/rows?table=logs&where=" + where)
		assert.Equal(t, []int64{0, 3}, []int64{explanation.Index.RequestCount, explanation.Pages.ChunkCount}, where)
	}
	assert.Contains(
		t,
		requireProblem(t, g.get(addressQuery+"&where=amount:x"), http.StatusBadRequest, "wrong_type"),
		"chunk [0, 10)",
	)
}

type scanAlteration = func(*pb.ScanRequest, func(*pb.ScanRequest) *pb.ScanAnswer) *pb.ScanAnswer

func alterRows(t *testing.T, edit func([]index.Row) []index.Row) scanAlteration {
	return func(filter *pb.ScanRequest, computeAnswer func(*pb.ScanRequest) *pb.ScanAnswer) *pb.ScanAnswer {
		answer := computeAnswer(filter)
		data, err := zstd.DecodeTo(nil, answer.Rows)
		var rows []index.Row
		for err == nil && len(data) > 0 {
			rows = append(rows, index.Row{})
			rows[len(rows)-1], data, err = index.CutRow(data)
		}
		assert.NoError(t, err)
		for _, row := range edit(rows) {
			data = index.AppendRow(data, row)
		}
		answer.Rows = zstd.EncodeTo(nil, data)
		return answer
	}
}

func answerForValue(value string) scanAlteration {
	return func(filter *pb.ScanRequest, computeAnswer func(*pb.ScanRequest) *pb.ScanAnswer) *pb.ScanAnswer {
		filter.Conditions[0].Values = [][]byte{[]byte(value)}
		return computeAnswer(filter)
	}
}

func answerWithOutcome(outcome pb.ScanOutcome) scanAlteration {
	return func(*pb.ScanRequest, func(*pb.ScanRequest) *pb.ScanAnswer) *pb.ScanAnswer {
		return &pb.ScanAnswer{Outcome: outcome}
	}
}

func TestQuerySucceedsDespiteAWorkerThatScansWrongly(t *testing.T) {
	t.Parallel()
	for name, current := range map[string]struct {
		fakecluster.Fault
		isAccused bool
	}{
		"hides": {fakecluster.Fault{AlterScan: alterRows(t, func(rows []index.Row) []index.Row {
			return rows[1:]
		})}, true},
		"adds": {fakecluster.Fault{AlterScan: alterRows(t, func(rows []index.Row) []index.Row {
			return append(rows, rows[0])
		})}, true},
		"alters": {fakecluster.Fault{AlterScan: alterRows(t, func(rows []index.Row) []index.Row {
			rows[1].JSON[len(rows[1].JSON)-2] ^= 1
			return rows
		})}, true},
		"reorders": {fakecluster.Fault{AlterScan: alterRows(t, func(rows []index.Row) []index.Row {
			slices.Reverse(rows)
			return rows
		})}, true},
		"repeats": {fakecluster.Fault{AlterScan: alterRows(t, func(rows []index.Row) []index.Row {
			rows[1] = rows[0]
			return rows
		})}, true},
		"claims absence":     {Fault: fakecluster.Fault{AlterScan: answerForValue("absent")}},
		"answers for others": {Fault: fakecluster.Fault{AlterScan: answerForValue("a4")}},
		"claims no index":    {Fault: fakecluster.Fault{AlterScan: answerWithOutcome(pb.ScanOutcome_SCAN_OUTCOME_PAGES)}},
		"declines":           {Fault: fakecluster.Fault{AlterScan: answerWithOutcome(pb.ScanOutcome_SCAN_OUTCOME_DECLINED)}},
		"is overloaded":      {Fault: fakecluster.Fault{AlterScan: answerWithOutcome(pb.ScanOutcome_SCAN_OUTCOME_OVERLOADED)}},
		"lacks the request":  {Fault: fakecluster.Fault{Status: http.StatusBadRequest}},
		"breaks":             {Fault: fakecluster.Fault{BreakAfter: 100}},
		"stalls":             {Fault: fakecluster.Fault{BreakAfter: 100, Stall: true}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const chunkCount = 12
			cluster := newIndexedCluster(t, chunkCount)
			g := startGateway(t, cluster)
			// The first worker that is asked has the fault, so every run meets it.
			var faulty atomic.Pointer[fakecluster.Worker]
			cluster.SetFaults(func(worker *fakecluster.Worker, _ uint64) fakecluster.Fault {
				if faulty.CompareAndSwap(nil, worker); faulty.Load() == worker {
					return current.Fault
				}
				return fakecluster.Fault{}
			})
			requireBody(t, g.get(addressQuery), http.StatusOK, formatAddressAnswer(0, 10*chunkCount))
			assert.Equal(t, current.isAccused, !g.hasMetric("invalid_proofs_total 0"))
			assert.True(t, g.hasMetric(fmt.Sprint("index_scans_total ", chunkCount)))
			readCount, _ := countRequests(cluster)
			assert.Zero(t, readCount)
		})
	}
}

func TestWrongIndexIsIgnoredAndAccusesNoWorker(t *testing.T) {
	t.Parallel()
	cluster := newIndexedCluster(t, 1)
	logs := formatLogs(10, 20, nil)
	data := cluster.PackIndexedTables(map[string]string{"logs.jsonl": logs})
	// This flips a bit of each digest of address, whose five entries of 39 bytes follow the header.
	header := strings.Index(string(data), "CSIX")
	for position := range 5 {
		data[header+12+int(data[header+11])+39*position+20] ^= 1
	}
	cluster.PutObject(10, 20, format.Zip, data)
	g := startGateway(t, cluster)
	requireBody(t, g.get(addressQuery), http.StatusOK, formatAddressAnswer(0, 20))
	assert.True(t, g.hasMetric("ignored_indexes_total 1"))
	assert.True(t, g.hasMetric("invalid_proofs_total 0"))
	assert.True(t, g.hasMetric("ejected_workers 0"))
}

func TestOverloadNeverMovesAScanToPages(t *testing.T) {
	t.Parallel()
	cluster := newIndexedCluster(t, 1)
	g := startGateway(t, cluster)
	cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault {
		return fakecluster.Fault{Status: workerapi.StatusOverloaded}
	})
	requireProblem(t, g.get(addressQuery), http.StatusServiceUnavailable, "workers_overloaded")
	readCount, _ := countRequests(cluster)
	assert.Zero(t, readCount)
}
