package rows_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	jsonLines = pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES
	opaque    = pb.ChunkFormat_CHUNK_FORMAT_OPAQUE
)

func TestDetectFormat(t *testing.T) {
	for prefix, expected := range map[string]pb.ChunkFormat{
		`{"key":1}`:              jsonLines,
		"\ufeff\r\n {\"key\":1}": jsonLines,
		"\n":                     jsonLines,
		"PAR1":                   opaque,
		"{\x00\x01":              opaque,
		"[1]":                    opaque,
	} {
		assert.Equal(t, expected, rows.DetectFormat([]byte(prefix)), "%q", prefix)
	}
}

func TestValidateNamesLineAndValue(t *testing.T) {
	for line, expected := range map[string]string{
		`{"key":4}`:                   "key 4 follows key 5",
		`{"key":10}`:                  "key 10 is outside the chunk's range [0, 10)",
		`{"key":-1}`:                  "key -1 is outside",
		`{"key":"6"}`:                 `"6"`,
		`{"key":6.0}`:                 "6.0",
		`{"key":6e0}`:                 "6e0",
		`{"key":9223372036854775808}`: "9223372036854775808",
		`{"id":6,"nested":{"key":6}}`: `no key field "key"`,
		`{"key":6,"k\u0065y":7}`:      "occurs 2 times",
		`{"key":6}{"key":7}`:          "invalid JSON",
		`{"key":6`:                    "invalid JSON",
		`[6]`:                         "expected a JSON object",
		"{\"key\":6,\"a\":\"\xe9\"}":  "UTF-8",
		strings.Repeat("[", 1<<20):    "exceeded max depth",
		strings.Repeat(" ", 16<<20):   "limit of 16 MiB",
	} {
		_, err := rows.Validate(strings.NewReader("{\"key\":5}\n\n"+line+"\n"), &pb.ChunkSpec{End: 10}, "")
		var lineError *rows.LineError
		require.ErrorAs(t, err, &lineError, expected)
		assert.EqualValues(t, 3, lineError.Line)
		assert.ErrorContains(t, err, expected)
	}
}

func TestValidateFormats(t *testing.T) {
	index, err := rows.Validate(strings.NewReader("{not rows"), &pb.ChunkSpec{Format: opaque}, "")
	require.NoError(t, err)
	assert.Nil(t, index)

	_, err = rows.Validate(strings.NewReader("key,value\n"), &pb.ChunkSpec{Format: jsonLines}, "")
	assert.ErrorContains(t, err, "line 1: invalid JSON `key,value`")

	index, err = rows.Validate(strings.NewReader(`{"a":{"b":1},"a.b":9007199254740993}`), &pb.ChunkSpec{End: math.MaxInt64}, "a.b")
	require.NoError(t, err)
	assert.EqualValues(t, 9007199254740993, index.LastKey)
}

func TestLongestLineIsReadable(t *testing.T) {
	row := `{"key":1,"a":"` + strings.Repeat("x", rows.MaxLineSize-16) + `"}`
	require.Len(t, row, rows.MaxLineSize)
	index, err := rows.Validate(strings.NewReader(row), &pb.ChunkSpec{End: 2}, "")
	require.NoError(t, err)
	assert.Len(t, readRows(t, index, []byte(row), 0, 2), rows.MaxLineSize+1)
}

func readRows(t require.TestingT, index *rows.Index, data []byte, from, to int64) string {
	var builder proof.Builder
	_, _ = builder.Write(data)
	root, tree := builder.Finish()
	file := provenFile{data, tree, root, index}
	answer, err := io.ReadAll(file.newVerifier(file.encodeAnswer(t, from, to, 0), from, to, 0))
	require.NoError(t, err)
	return string(answer)
}

func TestRowsMatchLinearFilter(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys := rapid.SliceOfN(rapid.Int64Range(-20, 20), 0, 200).Draw(t, "keys")
		slices.Sort(keys)
		from, to := rapid.Int64Range(-22, 22).Draw(t, "from"), rapid.Int64Range(-22, 22).Draw(t, "to")
		from, to = min(from, to), max(from, to)
		lineEnds := []string{"\n"}
		var file []byte
		if !rapid.Bool().Draw(t, "isClean") {
			lineEnds = []string{"\n", "\r\n", " \n\n", "\r\n\t\r\n  "}
			file = []byte(rapid.SampledFrom([]string{"", "\ufeff", "\ufeff\n"}).Draw(t, "prefix"))
		}
		var expected, all string
		for number, key := range keys {
			row := fmt.Sprintf(`{"n":%d,"key":%d,"text":%q}`, number, key, strings.Repeat("x", rapid.SampledFrom([]int{0, 90, 900, 1500, 9000}).Draw(t, "size")))
			file = append(file, row+rapid.SampledFrom(lineEnds).Draw(t, "lineEnd")...)
			if all += row + "\n"; key >= from && key < to {
				expected += row + "\n"
			}
		}
		if rapid.Bool().Draw(t, "trimEnd") {
			file = bytes.TrimSpace(file)
		}
		// The declared size selects the index interval.
		size := rapid.SampledFrom([]int64{0, 500e6}).Draw(t, "declaredSize")
		validator := rows.NewValidator(&pb.ChunkSpec{Start: -20, End: 21, Size: size}, "key")
		for part := range slices.Chunk(file, rapid.IntRange(1, 20000).Draw(t, "writeSize")) {
			_, err := validator.Write(part)
			require.NoError(t, err)
		}
		index, err := validator.Finish()
		require.NoError(t, err)
		require.Equal(t, all == string(file), index.Normalized)
		require.Equal(t, expected, readRows(t, index, file, from, to))
	})
}

type failingReader struct {
	data []byte
	err  error
}

func (r failingReader) ReadAt(destination []byte, offset int64) (int, error) {
	return copy(destination, r.data[offset:]), r.err
}

func TestReadErrorYieldsNoPartialRow(t *testing.T) {
	file := []byte("{\"key\":1}\r\n{\"key\":23}\r\n")
	index, err := rows.Validate(bytes.NewReader(file), &pb.ChunkSpec{End: 100}, "")
	require.NoError(t, err)
	for cause, expected := range map[error]error{errors.ErrUnsupported: errors.ErrUnsupported, io.EOF: io.ErrUnexpectedEOF} {
		truncated := failingReader{file[:19], cause}
		_, _, err = index.FindProofSpan(truncated, 2, 100, 0)
		assert.ErrorIs(t, err, expected)
	}
}

// FuzzValidator compares every accepted row with encoding/json.
func FuzzValidator(f *testing.F) {
	f.Add([]byte("\ufeff{\"key\":1}\r\n\n {\"a\":[{\"key\":\"}\\\"\"}],\"k\\u0065y\" : 2 }"), int64(2))
	f.Add([]byte(`{"key":-0,"a":1e5,"b":null}`), int64(0))
	f.Fuzz(func(t *testing.T, file []byte, from int64) {
		index, err := rows.Validate(bytes.NewReader(file), &pb.ChunkSpec{Start: math.MinInt64, End: math.MaxInt64, Format: jsonLines}, "")
		if err != nil {
			require.ErrorAs(t, err, new(*rows.LineError))
			return
		}
		var expected string
		for line := range strings.Lines(strings.TrimPrefix(string(file), "\ufeff")) {
			if line = strings.Trim(line, " \t\r\n"); line == "" {
				continue
			}
			var fields map[string]json.RawMessage
			require.NoError(t, json.Unmarshal([]byte(line), &fields))
			key, err := strconv.ParseInt(string(fields["key"]), 10, 64)
			require.NoError(t, err)
			if key >= from {
				expected += line + "\n"
			}
		}
		require.Equal(t, expected, readRows(t, index, file, from, math.MaxInt64))
	})
}
