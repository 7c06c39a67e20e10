package queryserver_test

import (
	"bytes"
	"context"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/base/tempfile"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/chunk/indexscan"
	"github.com/fathom-archive/chunksched/internal/chunk/scan"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/worker/queryserver"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// packIndexedRows indexes the key.
func packIndexedRows(t *testing.T, seed uint64) string {
	file, err := tempfile.Create()
	require.NoError(t, err)
	defer file.Close()
	directory := formattest.BuildDirectory(map[string]string{"logs.jsonl": formattest.BuildRandomRows(0, 2000, seed)})
	require.NoError(
		t,
		indexscan.PackTables(
			t.Context(),
			file,
			directory,
			"key",
			[]*pb.TableIndexes{{Table: "logs", Fields: []string{"key"}}},
		),
	)
	data, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	require.NoError(t, err)
	return string(data)
}

func newScanFilter() *pb.ScanRequest {
	return indexscan.NewQuery(
		"logs",
		"key",
		scan.Filter{Conditions: []scan.Condition{{Path: []string{"key"}, Values: []string{"1000"}}}},
	).ToProto()
}

// newScanRequest takes a role and a name as caller.
func newScanRequest(
	ctx context.Context,
	caller string,
	filter *pb.ScanRequest,
	maxSize int64,
	versions ...uint64,
) *http.Request {
	var targets []*pb.ScanTarget
	for _, version := range versions {
		targets = append(targets, &pb.ScanTarget{Version: version, To: 2000, MaxSize: maxSize})
	}
	body, _ := proto.Marshal(filter)
	request := httptest.NewRequestWithContext(
		ctx,
		http.MethodPost,
		workerapi.Request{Kind: workerapi.Scan, Targets: targets}.GetPath(),
		bytes.NewReader(body),
	)
	role, name, _ := strings.Cut(caller, " ")
	request.Header = http.Header{"Role": {role}, "Name": {name}}
	return request
}

func getScanCaller(request *http.Request) pki.Identity {
	return pki.Identity{Role: pki.Role(request.Header.Get("Role")), Name: request.Header.Get("Name")}
}

// runScans returns the outcomes by target, or only the status of a refusal.
func (f fixture) runScans(t *testing.T, request *http.Request) (status int, outcomes map[int]pb.ScanOutcome) {
	recorder, outcomes := httptest.NewRecorder(), map[int]pb.ScanOutcome{}
	f.ServeHTTP(recorder, request)
	for recorder.Code == http.StatusOK && recorder.Body.Len() > 0 {
		position, size, err := workerapi.ReadScanAnswerHeader(recorder.Body)
		require.NoError(t, err)
		answer := &pb.ScanAnswer{}
		require.NoError(t, proto.Unmarshal(recorder.Body.Next(int(size)), answer))
		outcomes[position] = answer.Outcome
	}
	return recorder.Code, outcomes
}

func TestEachTargetOfAScanHasItsOwnOutcome(t *testing.T) {
	// Equal objects would share one file.
	intact, damaged := packIndexedRows(t, 1), packIndexedRows(t, 2)
	var corruptVersion atomic.Uint64
	config := queryserver.Config{
		GetCaller: getScanCaller,
		OnCorrupt: func(version uint64, _ error) { corruptVersion.Store(version) },
	}
	f := newFixture(t, config, intact, damaged, "no archive")
	f.damageByte(t, 2, int64(strings.Index(damaged, `{"key":1000,`)))
	status, outcomes := f.runScans(t, newScanRequest(t.Context(), "gateway a", newScanFilter(), 1<<20, 1, 2, 3, 4))
	assert.Equal(t, http.StatusOK, status)
	assert.Equal(t, map[int]pb.ScanOutcome{
		0: pb.ScanOutcome_SCAN_OUTCOME_ROWS,
		1: pb.ScanOutcome_SCAN_OUTCOME_NOT_HELD,
		2: pb.ScanOutcome_SCAN_OUTCOME_PAGES,
		3: pb.ScanOutcome_SCAN_OUTCOME_NOT_HELD,
	}, outcomes)
	assert.EqualValues(t, 2, corruptVersion.Load())
	_, outcomes = f.runScans(t, newScanRequest(t.Context(), "gateway a", newScanFilter(), 100, 1))
	assert.Equal(t, pb.ScanOutcome_SCAN_OUTCOME_TOO_LONG, outcomes[0])

	laterVersion, misnumbered := newScanFilter(), newScanFilter()
	laterVersion.EncodingVersion++
	misnumbered.Conditions[0].Alternative = 1 << 30
	for request, expected := range map[*http.Request]int{
		newScanRequest(t.Context(), "worker a", newScanFilter(), 1<<20, 1):                      http.StatusForbidden,
		newScanRequest(t.Context(), "gateway a", laterVersion, 1<<20, 1):                        http.StatusBadRequest,
		newScanRequest(t.Context(), "gateway a", misnumbered, 1<<20, 1):                         http.StatusBadRequest,
		newScanRequest(t.Context(), "gateway a", newScanFilter(), 1<<20):                        http.StatusBadRequest,
		newScanRequest(t.Context(), "gateway a", newScanFilter(), 1<<20, make([]uint64, 33)...): http.StatusBadRequest,
	} {
		status, _ := f.runScans(t, request)
		assert.Equal(t, expected, status)
	}
}

func TestGatewayThatReadsNoScanLeavesOthersTheirShare(t *testing.T) {
	indexed := packIndexedRows(t, 1)
	for name, maxSize := range map[string]int64{"requests": 64 << 10, "memory": scan.MaxIndexAnswerSize} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, queryserver.Config{GetCaller: getScanCaller}, indexed)
			ctx, cancel := context.WithCancel(t.Context())
			var stalled sync.WaitGroup
			for range 256 {
				writer := &observedWriter{
					httptest.NewRecorder(),
					ctx,
					cancel,
					func(ctx context.Context) { <-ctx.Done() },
				}
				stalled.Go(func() {
					defer func() { _ = recover() }() // That is the abort.
					f.ServeHTTP(writer, newScanRequest(ctx, "gateway greedy", newScanFilter(), maxSize, 1))
				})
				synctest.Wait()
				if f.GetStatistics().Overloads > 0 {
					break
				}
			}
			status, outcomes := f.runScans(
				t,
				newScanRequest(t.Context(), "gateway greedy", newScanFilter(), maxSize, 1),
			)
			assert.True(
				t,
				status == workerapi.StatusOverloaded || outcomes[0] == pb.ScanOutcome_SCAN_OUTCOME_OVERLOADED,
				name,
			)
			_, outcomes = f.runScans(t, newScanRequest(t.Context(), "gateway other", newScanFilter(), maxSize, 1))
			assert.Equal(t, pb.ScanOutcome_SCAN_OUTCOME_ROWS, outcomes[0], name)
			cancel()
			stalled.Wait()
			_, outcomes = f.runScans(t, newScanRequest(t.Context(), "gateway greedy", newScanFilter(), maxSize, 1))
			assert.Equal(t, pb.ScanOutcome_SCAN_OUTCOME_ROWS, outcomes[0], name)
		})
	}
}
