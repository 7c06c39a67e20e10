package indexscan

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
	"github.com/fathom-archive/chunksched/internal/base/tempfile"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/chunk/scan"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const tableName = "logs"

// TestMain makes small answers take the paths of long ones.
func TestMain(m *testing.M) {
	pieceSize = 200 << 10
	m.Run()
}

// storedChunk is a ZIP chunk with one table, as a worker holds it.
type storedChunk struct {
	start, end int64
	data, tree []byte
	root       proof.Root
	cache      *scan.LocalCache
	// rowsCount, pagesCount and pieceCount count the requests of scans by their result.
	rowsCount, pagesCount, pieceCount atomic.Int64
}

func packTable(t testing.TB, content string, fields ...string) ([]byte, error) {
	fileName := tableName + ".jsonl"
	if strings.HasPrefix(content, "PAR1") {
		fileName = tableName + ".parquet"
	}
	file, err := tempfile.Create()
	require.NoError(t, err)
	defer file.Close()
	declarations := []*pb.TableIndexes{{Table: tableName, Fields: fields}}
	if err := PackTables(
		t.Context(),
		file,
		formattest.BuildDirectory(map[string]string{fileName: content}),
		"key",
		declarations,
	); err != nil {
		return nil, err
	}
	return io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
}

func storeChunk(data []byte) *storedChunk {
	var builder proof.Builder
	_, _ = builder.Write(data)
	chunk := &storedChunk{start: math.MinInt64, end: math.MaxInt64, data: data, cache: scan.NewLocalCache(1 << 20)}
	chunk.root, chunk.tree = builder.Finish()
	return chunk
}

func newChunk(t testing.TB, content string, fields ...string) *storedChunk {
	data, err := packTable(t, content, fields...)
	require.NoError(t, err)
	return storeChunk(data)
}

func newResources() scan.Resources {
	return scan.Resources{
		Processors: scan.NewProcessors(4), Budget: new(memorybudget.Budget), MaxCPUTime: time.Hour,
		RequiredScopes:  []memorybudget.Scope{{Description: "required", Limit: 1 << 30}},
		ReadAheadScopes: []memorybudget.Scope{{Description: "read-ahead", Limit: 1 << 28}},
	}
}

func (c *storedChunk) openFile() *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(c.data), 0, int64(len(c.data)))
}

// answerQuery is an honest worker.
func (c *storedChunk) answerQuery(t testing.TB, query *Query, target *pb.ScanTarget) (*pb.ScanAnswer, error) {
	decoded, err := DecodeQuery(query.ToProto())
	if err != nil {
		return nil, err
	}
	resources := newResources()
	defer func() { assert.True(t, resources.Budget.IsEmpty(), "the worker's memory remains reserved") }()
	lookup, err := decoded.LookUp(
		t.Context(),
		resources,
		Copy{File: c.openFile(), Tree: bytes.NewReader(c.tree), Cache: c.cache},
		target,
	)
	if err != nil {
		return nil, err
	}
	answer, err := lookup.Finish(t.Context(), resources)
	assert.LessOrEqual(t, int64(proto.Size(answer)), target.MaxSize)
	return answer, err
}

func (c *storedChunk) scanIndex(t testing.TB, query *Query, request scan.IndexRequest) (scan.IndexAnswer, error) {
	target := &pb.ScanTarget{
		From:    request.Keys.Start,
		To:      request.Keys.End,
		MaxSize: request.MaxSize,
		IsPiece: request.IsPiece,
	}
	answer, err := c.answerQuery(t, query, target)
	if err != nil {
		return scan.IndexAnswer{}, fmt.Errorf("the worker has declined: %s", err.Error())
	}
	checked, err := query.CheckAnswer(c.root, int64(len(c.data)), target, answer)
	switch {
	case errors.Is(err, scan.ErrNeedsPages):
		c.pagesCount.Add(1)
	case request.IsPiece:
		c.pieceCount.Add(1)
	case checked.Plan != nil:
		c.rowsCount.Add(1)
	}
	return checked, err
}

func (c *storedChunk) openTable(context.Context) (scan.Source, error) {
	tables, err := format.ListTables(c.openFile())
	if err != nil {
		return scan.Source{}, err
	}
	return scan.Source{File: tables[0].Open(c.openFile()), IsParquet: tables[0].Format == format.Parquet}, nil
}

// scanCase is a query.
type scanCase struct {
	scan.Filter
	From, To int64
	// isTyped replaces the JSON by a description of the schemas and the typed rows.
	isTyped bool
}

// typedRecorder implements scan.TypedOutput.
type typedRecorder struct {
	*strings.Builder
	schema string
}

func (r *typedRecorder) SetSchema(schema *scan.Type) bool {
	if text := fmt.Sprintln(*schema); text != r.schema {
		r.schema = text
		r.WriteString(text)
	}
	return true
}

func (r *typedRecorder) AppendRow(row []byte) (int, error) { return r.Write(row) }
func (r *typedRecorder) Flush(*int64) error                { return nil }

func parseCase(t testing.TB, where, fields string) scanCase {
	conditions, err := scan.ParseConditions(strings.Fields(where))
	require.NoError(t, err)
	filter := scan.Filter{Conditions: conditions, Fields: strings.Fields(fields)}
	return scanCase{Filter: filter, From: math.MinInt64, To: math.MaxInt64}
}

// runScan reads pages if scanIndex is nil.
func runScan(
	t testing.TB,
	current scanCase,
	chunks []*storedChunk,
	scanIndex func(*storedChunk, *Query, scan.IndexRequest) (scan.IndexAnswer, error),
) (string, error) {
	var output strings.Builder
	request := scan.Request{
		Resources: newResources(),
		Filter:    current.Filter,
		From:      current.From,
		To:        current.To,
		KeyField:  "key",
	}
	request.Write = func(rows []byte, _ bool) error { output.Write(rows); return nil }
	if current.isTyped {
		request.Typed = &typedRecorder{Builder: &output}
	}
	query := NewQuery(tableName, "key", current.Filter)
	var inputs []scan.Chunk
	for _, chunk := range chunks {
		if chunk.end <= current.From || chunk.start >= current.To {
			continue
		}
		input := scan.Chunk{Start: chunk.start, End: chunk.end, Open: chunk.openTable}
		if scanIndex != nil {
			request.IndexedChunkCount++
			if formerCount := chunk.pagesCount.Load(); current.isTyped {
				input.Open = func(ctx context.Context) (scan.Source, error) {
					assert.Greater(t, chunk.pagesCount.Load(), formerCount, "only the types have needed the pages")
					return chunk.openTable(ctx)
				}
			}
			input.ScanIndex = func(_ context.Context, request scan.IndexRequest) (scan.IndexAnswer, error) {
				return scanIndex(chunk, query, request)
			}
		}
		inputs = append(inputs, input)
	}
	request.Chunks = slices.Values(inputs)
	err := scan.Run(t.Context(), request)
	assert.True(t, request.Budget.IsEmpty(), "the gateway's memory remains reserved")
	return output.String(), err
}

// comparePaths requires the same bytes, or the same error, with and without the indexes, and returns those.
func comparePaths(t testing.TB, current scanCase, chunks ...*storedChunk) (string, error) {
	t.Helper()
	expected, expectedErr := runScan(t, current, chunks, nil)
	actual, err := runScan(
		t,
		current,
		chunks,
		func(chunk *storedChunk, query *Query, request scan.IndexRequest) (scan.IndexAnswer, error) {
			return chunk.scanIndex(t, query, request)
		},
	)
	description := fmt.Sprintf(
		"[%d, %d) %v",
		current.From,
		current.To,
		NewQuery(tableName, "key", current.Filter).ToProto(),
	)
	require.Equal(t, fmt.Sprint(expectedErr), fmt.Sprint(err), description)
	if err == nil && actual != expected {
		require.Equal(t, expected, actual, description)
	}
	return actual, err
}
