package scan

import (
	"encoding/binary"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	metadata "github.com/parquet-go/parquet-go/format"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
)

func TestPlaceholdersInAPageIndexExcludeNoRow(t *testing.T) {
	logs := buildLogs(500)
	file := encodeLogs(t, logs, parquet.PageBufferSize(1<<10))
	for name, editIndex := range map[string]func(*metadata.ColumnIndex, *metadata.Statistics){
		"beside the column's bounds": func(*metadata.ColumnIndex, *metadata.Statistics) {},
		"without other bounds":       func(_ *metadata.ColumnIndex, statistics *metadata.Statistics) { *statistics = metadata.Statistics{} },
		"in pages of nulls": func(index *metadata.ColumnIndex, _ *metadata.Statistics) {
			for page := range index.NullPages {
				index.NullPages[page] = true
			}
		},
	} {
		edited := formattest.EditFooter(t, file, func(data []byte, footer *metadata.FileMetaData) {
			for number := range footer.RowGroups[0].Columns {
				column := &footer.RowGroups[0].Columns[number]
				stored := data[column.ColumnIndexOffset:][:column.ColumnIndexLength]
				var index metadata.ColumnIndex
				require.NoError(t, thrift.Unmarshal(&thrift.CompactProtocol{}, stored, &index))
				for page := range index.MinValues {
					clear(index.MinValues[page])
					clear(index.MaxValues[page])
				}
				editIndex(&index, &column.MetaData.Statistics)
				encoded, err := thrift.Marshal(&thrift.CompactProtocol{}, &index)
				require.NoError(t, err)
				require.Len(t, encoded, copy(stored, encoded))
			}
		})
		t.Run(name, func(t *testing.T) {
			requireRows(t, edited, "address:"+logs[321].Address, "key", `{"key":321}`)
			request := newRequest(t, nil, []string{"key"}, newChunk(edited))
			request.From, request.To = 400, 401
			actual, err := runRequest(t, request)
			require.NoError(t, err)
			require.Equal(t, "{\"key\":400}\n", actual)
		})
	}
}

func TestWrongNullCountHidesNoRow(t *testing.T) {
	type row struct {
		Key  int64   `parquet:"key"`
		Name *string `parquet:"name"`
	}
	file := formattest.EditFooter(t, formattest.EncodeParquet(t, []row{{1, new("a")}, {2, nil}}), func(_ []byte, footer *metadata.FileMetaData) {
		footer.RowGroups[0].Columns[1].MetaData.Statistics.NullCount = 0
	})
	requireRows(t, file, "name:null", "key", `{"key":2}`)
}

func TestPageWithAWrongChecksumIsRefused(t *testing.T) {
	type row struct {
		Key    int64  `parquet:"key"`
		Plain  string `parquet:"plain,plain"`
		Stored string `parquet:"stored,dict"`
	}
	for _, version := range []int{1, 2} {
		file := formattest.EncodeParquet(t, []row{{1, "first", "second"}}, parquet.DataPageVersion(version), parquet.DataPageStatistics(false))
		for _, value := range []string{"first", "second"} {
			requireRefusal(t, strings.ReplaceAll(file, value, strings.ToUpper(value)), "", "", ErrUnsupported, "checksum")
		}
	}
}

func TestTimesAreExactOrRefused(t *testing.T) {
	type row struct {
		Key    int64            `parquet:"key"`
		Moment int64            `parquet:"moment,timestamp(microsecond)"`
		Day    int32            `parquet:"day,date"`
		Clock  int64            `parquet:"clock,time(microsecond:utc)"`
		Old    deprecated.Int96 `parquet:"old"`
	}
	const lastDay, microsecondsPerDay = 2932896, secondsPerDay * 1_000_000
	file := formattest.EncodeParquet(t, []row{
		{Key: 1, Moment: math.MaxInt64, Day: math.MaxInt32, Clock: microsecondsPerDay / 2},
		{Key: 2, Moment: -math.MaxInt64, Day: -math.MaxInt32, Clock: microsecondsPerDay},
		{Key: 3, Moment: (lastDay+1)*microsecondsPerDay - 1, Day: lastDay},
		{Key: 4, Moment: (lastDay + 1) * microsecondsPerDay, Day: lastDay + 1},
		{Key: 5, Moment: math.MinInt64, Day: -719529},
	})
	requireRows(t, file, "moment:Infinity day:Infinity clock:12:00:00Z", "moment day clock", `{"moment":"Infinity","day":"Infinity","clock":"12:00:00Z"}`)
	requireRows(t, file, "moment:-Infinity day:-Infinity clock:24:00:00Z", "moment day clock", `{"moment":"-Infinity","day":"-Infinity","clock":"24:00:00Z"}`)
	requireRows(t, file, "key:3", "moment day", `{"moment":"9999-12-31T23:59:59.999999Z","day":"9999-12-31"}`)
	for _, where := range []string{"key:4", "key:5"} {
		for _, field := range []string{"moment", "day", "old"} {
			requireRefusal(t, file, where, field, ErrUnsupported, "outside the years 0 to 9999")
		}
	}
	requireRows(t, file, "clock:12:00:00,24:00:00", "key", `{"key":1}`, `{"key":2}`)
	requireRefusal(t, file, "clock:12:00:00+01:00", "key", ErrWrongType, "23:59:59Z")
}

func TestLoneSurrogatesDiffer(t *testing.T) {
	values := []string{`"\ud800"`, `"\ud801"`, `"\ufffd"`, `"\udc00\ud800"`, `"\ud800\udc00"`, `"\ud800\n"`, `"\\ud800"`}
	var file string
	for key, value := range values {
		file += fmt.Sprintf(`{"key":%d,"name":%s,"object":{%s:1}}`+"\n", key, value, value)
	}
	for key, value := range values {
		requireRows(t, file, "name:"+value, "key", fmt.Sprintf(`{"key":%d}`, key))
		requireRows(t, file, "object."+value+":1", "key", fmt.Sprintf(`{"key":%d}`, key))
	}
	requireRows(t, file, "name:\U00010000,\ufffd", "key", `{"key":2}`, `{"key":4}`)
	_, err := ParseFields(values[0])
	require.ErrorIs(t, err, ErrSyntax)
}

func TestLongFilterPathIsRefused(t *testing.T) {
	_, err := ParseConditions([]string{strings.Repeat("a.", MaxPathLength) + "a:1"})
	require.ErrorIs(t, err, ErrSyntax)
	row := `{"key":1,"a":` + strings.Repeat(`{"a":`, MaxPathLength-1) + "1" + strings.Repeat("}", MaxPathLength)
	requireRows(t, row, strings.Repeat("a.", MaxPathLength-1)+"a:1", "key", `{"key":1}`)
}

func TestRareLayoutsAreRead(t *testing.T) {
	type row struct {
		Key   int64   `parquet:"key"`
		Name  string  `parquet:"name,dict"`
		Items []int32 `parquet:"items,list"`
	}
	rows := []row{{1, "a", []int32{7, 8}}, {2, "b", nil}}
	expected := []string{`{"key":1,"name":"a","items":[7,8]}`, `{"key":2,"name":"b","items":[]}`}
	file := formattest.EncodeParquet(t, rows)
	t.Run("map without values", func(t *testing.T) {
		requireRows(t, formattest.EditFooter(t, file, func(_ []byte, footer *metadata.FileMetaData) {
			footer.Schema[3] = metadata.SchemaElement{Name: "items", RepetitionType: footer.Schema[3].RepetitionType, NumChildren: thrift.New[int32](1), ConvertedType: thrift.New(deprecated.Map)}
		}), "", "", expected...)
	})
	t.Run("LZ4 without framing", func(t *testing.T) {
		requireRows(t, formattest.EditFooter(t, formattest.EncodeParquet(t, rows, parquet.Compression(&parquet.Lz4Raw)), func(_ []byte, footer *metadata.FileMetaData) {
			for index := range footer.RowGroups[0].Columns {
				footer.RowGroups[0].Columns[index].MetaData.Codec = metadata.Lz4
			}
		}), "", "", expected...)
	})
	t.Run("size without the dictionary's header", func(t *testing.T) {
		requireRows(t, formattest.EditFooter(t, file, func(_ []byte, footer *metadata.FileMetaData) {
			column := &footer.RowGroups[0].Columns[1]
			const dictionarySize = 2 * (lengthPrefixSize + 1)
			column.MetaData.TotalCompressedSize -= column.MetaData.DataPageOffset - column.MetaData.DictionaryPageOffset - dictionarySize
			column.OffsetIndexLength, footer.CreatedBy = 0, "parquet-mr version 1.2.8"
		}), "", "", expected...)
	})
}

// fastparquet writes the first and the last category as the bounds, and states no order.
func TestBoundsWithoutAStatedOrderExcludeNoRow(t *testing.T) {
	type row struct {
		Key    int64 `parquet:"key"`
		Status int64 `parquet:"status"`
	}
	file := formattest.EncodeParquet(t, []row{{0, 200}, {9, 404}, {1, 301}})
	for _, isDeprecated := range []bool{false, true} {
		edited := formattest.EditFooter(t, file, func(_ []byte, footer *metadata.FileMetaData) {
			footer.ColumnOrders = nil
			for index, highest := range []uint64{1, 301} {
				statistics := &footer.RowGroups[0].Columns[index].MetaData.Statistics
				if statistics.MaxValue = binary.LittleEndian.AppendUint64(nil, highest); isDeprecated {
					*statistics = metadata.Statistics{Min: statistics.MinValue, Max: statistics.MaxValue}
				}
			}
		})
		request := newRequest(t, []string{"status:404"}, nil, newChunk(edited))
		request.From = 5
		actual, err := runRequest(t, request)
		require.NoError(t, err)
		require.Equal(t, "{\"key\":9,\"status\":404}\n", actual)
	}
}
