package indexscan

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/chunk/index"
	"github.com/fathom-archive/chunksched/internal/chunk/scan"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

type logRow struct {
	Key     int64  `parquet:"key"`
	Address string `parquet:"address"`
	Data    string `parquet:"data"`
}

// buildLogs gives every second row the address "popular", and four rows each of the others.
func buildLogs(t testing.TB, count int) string {
	rows := make([]logRow, count)
	for number := range rows {
		rows[number] = logRow{int64(number / 10), "popular", fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, number)))}
		if number%2 == 1 {
			rows[number].Address = fmt.Sprint("a", number%(count/4))
		}
	}
	return formattest.EncodeParquet(t, rows, parquet.MaxRowsPerRowGroup(int64(count/3+5)))
}

func newTarget() *pb.ScanTarget {
	return &pb.ScanTarget{From: math.MinInt64, To: math.MaxInt64, MaxSize: 1 << 20}
}

func parseQuery(t testing.TB, where string) *Query {
	return NewQuery(tableName, "key", parseCase(t, where, "").Filter)
}

func TestAnswerHasUnderTenKilobytesBeyondItsRows(t *testing.T) {
	t.Parallel()
	chunk := newChunk(t, buildLogs(t, 100_000), "address", "data")
	for where, rowCount := range map[string]int{"address:a4001": 4, "address:absent": 0} {
		query := parseQuery(t, where)
		answer, err := chunk.answerQuery(t, query, newTarget())
		require.NoError(t, err)
		checked, err := query.CheckAnswer(chunk.root, int64(len(chunk.data)), newTarget(), answer)
		require.NoError(t, err)
		assert.Len(t, checked.Rows, rowCount)
		assert.Less(t, proto.Size(answer)-len(answer.Rows), 10_000)
	}
}

// editRows changes the rows of an answer, and compresses them again.
func editRows(t *testing.T, edit func([]index.Row) []index.Row) func(*pb.ScanAnswer) {
	return func(answer *pb.ScanAnswer) {
		data, err := getDecoder().DecodeAll(answer.Rows, make([]byte, 0, 1<<20))
		require.NoError(t, err)
		var rows []index.Row
		for len(data) > 0 {
			var row index.Row
			row, data, err = index.CutRow(data)
			require.NoError(t, err)
			rows = append(rows, row)
		}
		var encoded []byte
		for _, row := range edit(rows) {
			encoded = index.AppendRow(encoded, row)
		}
		answer.Rows = getEncoder().EncodeAll(encoded, nil)
	}
}

func TestEveryWrongAnswerIsRefused(t *testing.T) {
	t.Parallel()
	chunk, query := newChunk(t, buildLogs(t, 4000), "address"), parseQuery(t, "address:a101")
	answerOther := func(where string) *pb.ScanAnswer {
		other, err := chunk.answerQuery(t, parseQuery(t, where), newTarget())
		require.NoError(t, err)
		return other
	}
	replaceBy := func(other *pb.ScanAnswer) func(*pb.ScanAnswer) {
		return func(answer *pb.ScanAnswer) { proto.Reset(answer); proto.Merge(answer, other) }
	}
	for name, current := range map[string]struct {
		edit     func(*pb.ScanAnswer)
		expected error
	}{
		"unchanged":  {editRows(t, slices.Clone), nil},
		"hidden row": {editRows(t, func(rows []index.Row) []index.Row { return rows[1:] }), ErrForged},
		"added row": {editRows(t, func(rows []index.Row) []index.Row {
			return append(rows, index.Row{Key: 399, JSON: []byte("{}")})
		}), ErrForged},
		"altered row": {editRows(t, func(rows []index.Row) []index.Row {
			rows[2].JSON[len(rows[2].JSON)-5] ^= 1
			return rows
		}), ErrForged},
		"altered key": {editRows(t, func(rows []index.Row) []index.Row {
			rows[1].Key++
			return rows
		}), ErrForged},
		"altered ordinal": {editRows(t, func(rows []index.Row) []index.Row {
			rows[1].Ordinal++
			return rows
		}), ErrForged},
		"reordered rows": {editRows(t, func(rows []index.Row) []index.Row {
			slices.Reverse(rows)
			return rows
		}), ErrForged},
		"repeated row": {editRows(t, func(rows []index.Row) []index.Row {
			rows[1] = rows[0]
			return rows
		}), ErrForged},
		"no rows": {func(answer *pb.ScanAnswer) { answer.Rows = nil }, ErrForged},
		"decompression bomb": {func(answer *pb.ScanAnswer) {
			answer.Rows = getEncoder().EncodeAll(make([]byte, 64<<20), nil)
		}, ErrForged},
		"other value's rows": {func(answer *pb.ScanAnswer) {
			answer.Rows = answerOther("address:a103").Rows
		}, ErrForged},
		"altered proof": {func(answer *pb.ScanAnswer) { answer.Ranges[0].Encoding[40] ^= 1 }, ErrForged},
		"moved proof": {func(answer *pb.ScanAnswer) {
			answer.Ranges[0].Start -= 1024
			answer.Ranges[0].End -= 1024
		}, ErrForged},
		"other value":     {replaceBy(answerOther("address:a103")), ErrUnproven},
		"other's absence": {replaceBy(answerOther("address:absent")), ErrUnproven},
		"other's pages":   {replaceBy(answerOther("data:x")), ErrUnproven},
		"claimed absence": {func(answer *pb.ScanAnswer) {
			answer.Lookups[0].Positions[0]++
			answer.Rows, answer.EntriesHash = nil, hashEntries(nil)
		}, ErrUnproven},
		"claimed pages": {func(answer *pb.ScanAnswer) {
			answer.Outcome = pb.ScanOutcome_SCAN_OUTCOME_PAGES
		}, ErrUnproven},
		"no proofs":         {func(answer *pb.ScanAnswer) { answer.Ranges = nil }, ErrUnproven},
		"no lookup":         {func(answer *pb.ScanAnswer) { answer.Lookups = nil }, ErrUnproven},
		"pieces with a gap": {replaceBy(&pb.ScanAnswer{Outcome: pb.ScanOutcome_SCAN_OUTCOME_TOO_LONG, Pieces: []*pb.ScanPiece{{From: 5, Size: 1}}}), ErrUnproven},
	} {
		answer := answerOther("address:a101")
		current.edit(answer)
		checked, err := query.CheckAnswer(chunk.root, int64(len(chunk.data)), newTarget(), answer)
		assert.ErrorIs(t, err, current.expected, name)
		assert.Equal(t, current.expected == nil, len(checked.Rows) > 0, name)
	}
}

func TestWorkerDeclinesAnIndexThatDiffersFromItsRows(t *testing.T) {
	t.Parallel()
	data, err := packTable(t, "{\"key\":1,\"a\":\"x\",\"b\":\"before\"}\n", "a")
	require.NoError(t, err)
	// The directory keeps its CRC-32, so this is also what another decoder would see.
	chunk := storeChunk(bytes.Replace(data, []byte("before"), []byte("after."), 1))
	_, err = chunk.answerQuery(t, parseQuery(t, "a:x"), newTarget())
	assert.ErrorIs(t, err, index.ErrWrongRows)

	request := parseQuery(t, "a:x").ToProto()
	request.EncodingVersion++
	_, err = DecodeQuery(request)
	assert.ErrorIs(t, err, index.ErrUnknownVersion)
}

func TestPiecesThatNoWorkerAnswersAreReadFromPages(t *testing.T) {
	t.Parallel()
	chunks, current := []*storedChunk{
		newChunk(t, buildLogs(t, 20_000), "address"),
	}, parseCase(
		t,
		"address:popular,a77",
		"",
	)
	expected, err := comparePaths(t, current, chunks...)
	require.NoError(t, err)
	require.Greater(t, chunks[0].pieceCount.Load(), int64(5))
	actual, err := runScan(
		t,
		current,
		chunks,
		func(chunk *storedChunk, query *Query, request scan.IndexRequest) (scan.IndexAnswer, error) {
			if request.IsPiece && request.Keys.End%3 != 0 {
				return scan.IndexAnswer{}, scan.ErrNeedsPages
			}
			answer, err := chunk.scanIndex(t, query, request)
			for number := range answer.Pieces {
				answer.Pieces[number].MaxSize = 1000 // A worker can understate it.
			}
			return answer, err
		},
	)
	require.NoError(t, err)
	assert.True(t, expected == actual)
}

func TestPagesAreChosenWhereTheyAreCheaper(t *testing.T) {
	t.Parallel()
	rows := make([]logRow, 3000)
	for number := range rows {
		rows[number] = logRow{int64(number), "popular", strings.Repeat("x", 2000)}
	}
	chunk := newChunk(t, formattest.EncodeParquet(t, rows), "address")
	_, err := comparePaths(t, parseCase(t, "address:popular", "key"), chunk)
	require.NoError(t, err)
	assert.Equal(t, []int64{1, 0}, []int64{chunk.pagesCount.Load(), chunk.pieceCount.Load()})
}

func TestRowsAreFoundBehindLargePagesOfAList(t *testing.T) {
	t.Parallel()
	type listRow struct {
		Key    int64    `parquet:"key"`
		Topics []string `parquet:"topics,list"`
	}
	rows := make([]listRow, 20_000)
	for number := range rows {
		rows[number].Key = int64(number / 10)
		for element := range number % 4 {
			rows[number].Topics = append(rows[number].Topics, fmt.Sprintf("%064d", 4*(number%4999)+element))
		}
	}
	for _, version := range []int{1, 2} {
		for _, codec := range []compress.Codec{&parquet.Zstd, &parquet.Snappy, &parquet.Uncompressed} {
			content := formattest.EncodeParquet(t, rows, parquet.DataPageVersion(version), parquet.Compression(codec),
				parquet.PageBufferSize(300<<10), parquet.DefaultEncodingFor(parquet.ByteArray, &parquet.Plain))
			chunk := newChunk(t, content, "topics[1]")
			answer, err := comparePaths(
				t,
				parseCase(t, fmt.Sprintf("topics[1]:%064d,%064d", 4*3+1, 4*4998+1), ""),
				chunk,
			)
			require.NoError(t, err)
			assert.Equal(t, []int64{5, 1}, []int64{int64(strings.Count(answer, "\n")), chunk.rowsCount.Load()})
		}
	}
}

func TestIndexServesAKeyColumnInAnotherCase(t *testing.T) {
	t.Parallel()
	type upperCaseRow struct {
		Key     int64  `parquet:"KEY"`
		Address string `parquet:"address"`
	}
	chunk := newChunk(t, formattest.EncodeParquet(t, []upperCaseRow{{1, "a"}, {2, "b"}}), "address")
	answer, err := comparePaths(t, parseCase(t, "address:b", "KEY"), chunk)
	require.NoError(t, err)
	assert.Equal(t, "{\"KEY\":2}\n", answer)
	assert.EqualValues(t, 1, chunk.rowsCount.Load())
	_, err = comparePaths(t, parseCase(t, "address:b", "key"), chunk)
	assert.ErrorIs(t, err, scan.ErrUnknownField)
}

func TestIndexIsNoTableAndMustBelongToItsBytes(t *testing.T) {
	t.Parallel()
	const row = "{\"key\":1,\"a\":\"x\"}\n"
	validate := func(data []byte) (format.Result, error, error) {
		validator := format.NewValidator(&pb.ChunkSpec{End: 10, Size: int64(len(data)), Format: format.Zip}, "key")
		_, _ = validator.Write(data)
		result, err := validator.Finish(bytes.NewReader(data))
		_, schemaErr := format.ReadSchema(storeChunk(data).openFile(), format.Zip)
		return result, err, schemaErr
	}
	indexed := newChunk(t, row, "a")
	result, err, schemaErr := validate(indexed.data)
	require.NoError(t, cmp.Or(err, schemaErr))
	assert.Equal(t, "logs.jsonl:1:18", format.EncodeTables(result.Tables))
	schema, _ := format.ReadSchema(indexed.openFile(), format.Zip)
	plainSchema, _ := format.ReadSchema(newChunk(t, row).openFile(), format.Zip)
	assert.Equal(t, plainSchema, schema)

	corrected := formattest.ReplaceMember(t, indexed.data, "logs.jsonl", strings.Replace(row, "x", "y", 1))
	_, err, schemaErr = validate(corrected)
	for _, err := range []error{err, schemaErr} {
		assert.ErrorIs(t, err, format.ErrInvalidZip)
		assert.ErrorContains(t, err, `file "logs.index": invalid index: it was built from 18 bytes`)
	}
	answer, err := comparePaths(t, parseCase(t, "a:y", ""), storeChunk(corrected))
	require.NoError(t, err)
	assert.Contains(t, answer, "y")
}

func TestIndexOfAnUnusableFieldIsRefused(t *testing.T) {
	t.Parallel()
	for field, message := range map[string]string{"account": `"account" is none of`, "address[0]": "no element of a list", "a[": "brackets"} {
		_, err := packTable(t, buildLogs(t, 40), field)
		assert.ErrorContains(t, err, message)
	}
}

// Published chunks hold these bytes, which cover the JSON of Parquet's types. Other ones need another
// index.EncodingVersion.
func TestRowsAndSectionsAreFrozen(t *testing.T) {
	t.Parallel()
	type inner struct {
		N *int32 `parquet:"n"`
	}
	type typedRow struct {
		Key     int64            `parquet:"key"`
		Text    string           `parquet:"text"`
		Bytes   []byte           `parquet:"bytes"`
		Float   float64          `parquet:"float"`
		Flag    bool             `parquet:"flag"`
		Decimal int64            `parquet:"decimal,decimal(2:10)"`
		Time    time.Time        `parquet:"time,timestamp(microsecond)"`
		Date    int32            `parquet:"date,date"`
		UUID    [16]byte         `parquet:"uuid,uuid"`
		Large   uint64           `parquet:"large"`
		List    []string         `parquet:"list,list"`
		Map     map[string]int32 `parquet:"map"`
		Inner   inner            `parquet:"inner"`
	}
	chunk := newChunk(t, formattest.EncodeParquet(t, []typedRow{
		{
			7,
			"é\"<\n",
			[]byte{1, 0xab},
			1e21,
			true,
			-5,
			time.UnixMicro(1_700_000_000_000_010),
			19000,
			[16]byte{1: 0xff},
			math.MaxUint64,
			[]string{"a", "b"},
			map[string]int32{"k": 1},
			inner{},
		},
	}), "list[1]")
	query := parseQuery(t, "list[1]:b")
	answer, err := chunk.answerQuery(t, query, newTarget())
	require.NoError(t, err)
	checked, err := query.CheckAnswer(chunk.root, int64(len(chunk.data)), newTarget(), answer)
	require.NoError(t, err)
	require.Len(t, checked.Rows, 1)
	assert.Equal(
		t,
		`{"key":7,"text":"é\"\u003c\n","bytes":"0x01ab","float":1e+21,"flag":true,"decimal":-0.05,"time":"2023-11-14T22:13:20.00001Z",`+
			`"date":"2022-01-08","uuid":"00ff0000-0000-0000-0000-000000000000","large":18446744073709551615,"list":["a","b"],`+
			`"map":[{"key":"k","value":1}],"inner":{"n":null}}`,
		string(checked.Rows[0].JSON),
	)

	lines := "{\"key\":1,\"a\":\"x\",\"l\":[1]}\n\n{ \"key\":1, \"a\":2.50,\"o\":{\"n\":true}}\r\n{\"key\":90,\"a\":\"x\"}"
	assert.Equal(
		t,
		"590faf6c297da79bee456e5096c9c68bae35c5c6c40457f0d604c815d6ea26ac",
		fmt.Sprintf("%x", sha256.Sum256(newChunk(t, lines, "a", "l[0]", "o.n").data)),
	)
}

func FuzzCheckAnswer(f *testing.F) {
	chunk, query := newChunk(f, buildLogs(f, 400), "address"), parseQuery(f, "address:a11,a13")
	honest, err := chunk.answerQuery(f, query, newTarget())
	require.NoError(f, err)
	expected, err := query.CheckAnswer(chunk.root, int64(len(chunk.data)), newTarget(), honest)
	require.NoError(f, err)
	seed, err := proto.Marshal(honest)
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		answer := &pb.ScanAnswer{}
		if proto.Unmarshal(encoded, answer) != nil {
			return
		}
		checked, err := query.CheckAnswer(chunk.root, int64(len(chunk.data)), newTarget(), answer)
		require.NotErrorIs(t, err, scan.ErrNeedsPages)
		if err == nil && checked.Plan != nil {
			require.Equal(t, expected.Rows, checked.Rows)
		}
	})
}
