package scan

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
)

type typedRow struct {
	Key     int64    `parquet:"Key"`
	Small   int32    `parquet:"small,int(8)"`
	Price   int64    `parquet:"price,decimal(2:18)"`
	Wide    [32]byte `parquet:"wide,decimal(0:76)"`
	Moment  int64    `parquet:"moment,timestamp(millisecond)"`
	Ratio   float32  `parquet:"ratio"`
	Bytes   []byte   `parquet:"bytes"`
	Text    string   `parquet:"text"`
	Numbers []int32  `parquet:"numbers"`
}

func TestParquetValuesHaveExactJSON(t *testing.T) {
	file := formattest.EncodeParquet(t, []typedRow{{Key: math.MinInt64, Small: -128, Price: -5, Wide: [32]byte{1: 1}, Moment: -1, Ratio: 0.1, Bytes: []byte{0xab}, Text: "<\n>", Numbers: []int32{1, 2}}, {Key: 2, Ratio: 3}})
	const wide = "1766847064778384329583297500742918515827483896875618958121606201292619776"
	requireRows(t, file, "price:-0.050 wide:"+wide+" moment:1970-01-01T00:59:59.999+01:00 bytes:0xAB ratio:0.1", "",
		`{"Key":-9223372036854775808,"small":-128,"price":-0.05,"wide":`+wide+`,"moment":"1969-12-31T23:59:59.999Z","ratio":0.1,"bytes":"0xab","text":"\u003c\n\u003e","numbers":[1,2]}`)
	requireRows(t, file, `text:""`, "numbers ratio price", `{"numbers":[],"ratio":3.0,"price":0.00}`)
	for _, where := range []string{
		"small:128", "small:x", "small:1.5", "small:0x1", "Key:9223372036854775808", "price:0.001", "price:1e999", "wide:1e77", "ratio:NaN", "ratio:1e39", "bytes:ab",
		"moment:0", "moment:1970-01-01T00:00:00", "moment:1970-01-01T00:00:00.0001Z", "moment:1970-01-01T00:00:00.0000000001Z", "numbers:1", "text.a:1",
	} {
		requireRefusal(t, file, where, "", ErrWrongType, "field")
	}
	requireRefusal(t, file, "Key:7 other:1", "", ErrUnknownField, `"other" is none of "Key", "small"`)
	requireRefusal(t, file, "Key:7", "key", ErrUnknownField, `"key"`)
}

func TestUnreadableParquetIsRefused(t *testing.T) {
	type floatRow struct {
		Key  float64 `parquet:"key"`
		Text string  `parquet:"text"`
	}
	requireRefusal(t, formattest.EncodeParquet(t, []floatRow{{Key: 1.5}}), "", "", ErrUnsupported, "a key is no 64-bit integer")
	invalidText := formattest.EncodeParquet(t, []floatRow{{Key: 1, Text: "\xff"}})
	requireRefusal(t, invalidText, "", "", ErrUnsupported, "not UTF-8")
	requireRows(t, invalidText, "", "key", `{"key":1.0}`)

	type intervalRow struct {
		Key      int64    `parquet:"key"`
		Interval [12]byte `parquet:"interval,interval"`
	}
	interval := formattest.EncodeParquet(t, []intervalRow{{Key: 1}})
	requireRefusal(t, interval, "", "", ErrUnsupported, `field "interval": the type INTERVAL`)
	requireRows(t, interval, "", "key", `{"key":1}`)
}

type logRow struct {
	Key     int64  `parquet:"key"`
	Address string `parquet:"address,plain"`
	Data    string `parquet:"data,plain"`
}

func buildLogs(count int) (logs []logRow) {
	random := rand.New(rand.NewPCG(1, 2))
	for key := range count {
		logs = append(logs, logRow{int64(key), fmt.Sprintf("%040d", random.Uint64()), fmt.Sprintf("%0200d", key)})
	}
	return logs
}

func encodeLogs(t *testing.T, logs []logRow, options ...parquet.WriterOption) string {
	var file strings.Builder
	require.NoError(t, parquet.Write(&file, logs, options...))
	return file.String()
}

func TestEachKindOfPruningSavesReads(t *testing.T) {
	logs := buildLogs(20000)
	sorted := slices.SortedFunc(slices.Values(logs), func(a, b logRow) int { return strings.Compare(a.Address, b.Address) })
	groups, pages := parquet.MaxRowsPerRowGroup(1000), parquet.PageBufferSize(8<<10)
	expected := logs[12345]
	for name, current := range map[string]struct {
		file, where string
	}{
		"statistics of the key":      {encodeLogs(t, logs, groups), ""},
		"page index of the key":      {encodeLogs(t, logs, pages), ""},
		"statistics of the address":  {encodeLogs(t, sorted, groups, parquet.ColumnIndexSizeLimit(func([]string) int { return 1 })), "address:" + expected.Address},
		"page index of the address":  {encodeLogs(t, sorted, pages, parquet.ColumnIndexSizeLimit(func([]string) int { return 40 })), "address:" + expected.Address},
		"Bloom filter of an address": {encodeLogs(t, logs, groups, parquet.BloomFilters(parquet.SplitBlockFilter(20, "address"))), "address:" + expected.Address},
	} {
		counted := &countingFile{content: current.file}
		request := newRequest(t, strings.Fields(current.where), []string{"data"}, counted.getChunk(0, 20000))
		if current.where == "" {
			request.From, request.To = expected.Key, expected.Key+1
		}
		actual, err := runRequest(t, request)
		require.NoError(t, err, name)
		assert.Equal(t, fmt.Sprintf("{\"data\":%q}\n", expected.Data), actual, name)
		// The column of the addresses has a sixth of the file.
		assert.Less(t, int(counted.byteCount.Load()), len(current.file)/10, name)
	}
}

func TestUnsortedRowGroupsAreMergedStably(t *testing.T) {
	logs := buildLogs(6000)
	for index := range logs {
		logs[index].Key = int64(index*7919%100 + index/3000*99)
	}
	var expected []string
	for _, row := range slices.SortedStableFunc(slices.Values(logs), func(a, b logRow) int { return int(a.Key - b.Key) }) {
		expected = append(expected, fmt.Sprintf(`{"data":%q}`, row.Data))
	}
	requireRows(t, encodeLogs(t, logs, parquet.MaxRowsPerRowGroup(1500)), "", "data", expected...)
}

func TestDamagedParquetFailsWithAnErrorOfTheScan(t *testing.T) {
	t.Parallel()
	rows := []typedRow{{Key: 1, Text: "a", Numbers: []int32{1, 2, 3}}, {Key: 2, Text: "b", Bytes: []byte("bytes")}}
	random := rand.New(rand.NewPCG(1, 2))
	for _, version := range []int{1, 2} {
		file := formattest.EncodeParquet(t, slices.Repeat(rows, 20), parquet.DataPageVersion(version))
		for range 1500 {
			damaged := []byte(file)
			damaged[len("PAR1")+random.IntN(len(damaged)-len("PAR1"))] = byte(random.Uint32())
			if _, err := scanFile(t, string(damaged), "text:a", ""); err != nil {
				isKnown := slices.ContainsFunc([]error{ErrUnsupported, ErrLimit, ErrUnknownField, ErrWrongType}, func(kind error) bool { return errors.Is(err, kind) })
				require.True(t, isKnown, err)
			}
		}
	}
}
