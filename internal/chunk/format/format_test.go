package format

import (
	"encoding/binary"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// validateText uses the range 1000:2000.
func validateText(text string, declared pb.ChunkFormat) (Result, error) {
	validator := NewValidator(&pb.ChunkSpec{Start: 1000, End: 2000, Size: int64(len(text)), Format: declared}, "")
	_, _ = validator.Write([]byte(text)) // Finish repeats the error.
	return validator.Finish(strings.NewReader(text))
}

type keyRow[Key any] struct {
	Key Key `parquet:"key"`
}

func encodeKey[Key any](t *testing.T, key Key, options ...parquet.WriterOption) string {
	return formattest.EncodeParquet(t, []keyRow[Key]{{key}}, options...)
}

// encodeDecimal stores hundredths/100 as a DECIMAL(20,2).
func encodeDecimal(t *testing.T, hundredths int64) string {
	type decimalRow struct {
		Key [9]byte `parquet:"key,decimal(2:20)"`
	}
	signExtension := byte(hundredths >> 63)
	return formattest.EncodeParquet(t, []decimalRow{{[9]byte(binary.BigEndian.AppendUint64([]byte{signExtension}, uint64(hundredths)))}})
}

func wrapFooter(footer string) string {
	return "PAR1" + footer + string(binary.LittleEndian.AppendUint32(nil, uint32(len(footer)))) + "PAR1"
}

func TestValidatorDetectsTheFormatOfValidObjects(t *testing.T) {
	type nestedRow struct{ Inner keyRow[int64] }
	for name, test := range map[string]struct {
		text    string
		format  pb.ChunkFormat
		isEmpty bool
	}{
		"rows":          {`{"key":1000}`, JSONLines, false},
		"blank lines":   {"\n \r\n", JSONLines, true},
		"HTML":          {"<html>", Opaque, false},
		"whole range":   {formattest.BuildParquet(t, 1000, 2000), Parquet, false},
		"no rows":       {formattest.BuildParquet(t, 0, 0), Parquet, true},
		"32-bit key":    {encodeKey[int32](t, 1999), Parquet, false},
		"decimal key":   {encodeDecimal(t, 199_999), Parquet, false},
		"double key":    {encodeKey(t, 1000.0), Parquet, false},
		"text key":      {encodeKey(t, "abcdefgh"), Parquet, false},
		"no statistics": {encodeKey[int64](t, 5, parquet.SkipPageBounds("key")), Parquet, false},
		"nested column": {formattest.EncodeParquet(t, []nestedRow{{}}), Parquet, false},
	} {
		result, err := validateText(test.text, Unspecified)
		require.NoError(t, err, name)
		assert.Equal(t, test.format, result.Format, name)
		assert.Equal(t, test.isEmpty, result.IsEmpty, name)
		assert.Equal(t, test.format == JSONLines, result.Index != nil, name)
	}
}

func TestValidatorNamesTheDefectOfAParquetFile(t *testing.T) {
	type upperCaseRow struct{ KEY int64 }
	valid := formattest.BuildParquet(t, 1000, 2000)
	for expected, text := range map[string]string{
		"it has only 0 bytes":       "",
		`it starts with "<htm"`:     "<html>404 Not Found</html>",
		"it is truncated":           valid[:len(valid)/2],
		"another file starts at":    formattest.BuildParquet(t, 1000, 1500) + formattest.BuildParquet(t, 1500, 2000),
		"not by concatenation":      valid + encodeKey[int64](t, 1000, parquet.BloomFilters(parquet.SplitBlockFilter(10, "key"))),
		"exceed the data":           valid[:100] + valid[5000:],
		"its footer has":            "PAR1" + valid[len(valid)-20:],
		"key 7000 is outside":       formattest.BuildParquet(t, 7000, 8000),
		"key 2000 is outside":       encodeDecimal(t, 200_000),
		"key -1500.01 is outside":   encodeDecimal(t, -150_001),
		"key 999.5 is outside":      encodeKey(t, 999.5),
		"key 7001 is outside":       encodeKey[float32](t, 7001),
		"NaN or infinite":           encodeKey(t, math.Inf(1)),
		"row group 10, column":      formattest.BuildParquet(t, 1000, 2001),
		"key 999 is outside":        formattest.EncodeParquet(t, []upperCaseRow{{999}}),
		"key -1 is outside":         encodeKey[int32](t, -1),
		"key 4294967295 is outside": encodeKey[uint32](t, math.MaxUint32),
		"exceeds the signed":        encodeKey[uint64](t, math.MaxUint64),
		"1 keys are null":           encodeKey[*int64](t, nil),
		"nesting exceeds the limit": wrapFooter(strings.Repeat("\xfc", 16<<20)),
		"lists exceed the limit":    wrapFooter("\x29\xfc\xff\xff\xff\x7f"),
	} {
		_, err := validateText(text, Parquet)
		assert.ErrorContains(t, err, expected)
		assert.True(t, IsInvalid(err), expected)
	}
}

func TestValidatorReportsParquetKeysThatItCannotCheck(t *testing.T) {
	type heightRow struct{ Height int64 }
	for text, expected := range map[string]bool{
		formattest.BuildParquet(t, 1000, 2000):                   false,
		formattest.EncodeParquet(t, []heightRow{{7000}}):         true,
		encodeKey(t, "7000"):                                     true,
		encodeKey[int64](t, 7000, parquet.SkipPageBounds("key")): true,
	} {
		result, err := validateText(text, Parquet)
		require.NoError(t, err)
		assert.Equal(t, expected, result.HasUncheckedKeys)
	}
}

func TestValidatorNamesTheEncodingOfRowsThatAreNotUTF8(t *testing.T) {
	for expected, text := range map[string]string{
		"the file is UTF-16": "\xff\xfe{\x00}\x00\n\x00",
		"the file is gzip":   formattest.CompressGzip(t, `{"key":1000}`),
		"the file is zstd":   formattest.CompressZstd(`{"key":1000}`),
	} {
		_, err := validateText(text, JSONLines)
		assert.ErrorContains(t, err, expected)
		assert.True(t, IsInvalid(err), expected)
	}
}

func FuzzParquetErrorsAreClassified(f *testing.F) {
	f.Add(formattest.BuildParquet(f, 1000, 1002))
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := validateText(text, Parquet); err != nil {
			require.ErrorIs(t, err, ErrInvalidParquet)
		}
	})
}

func FuzzParallelValidationEqualsSequential(f *testing.F) {
	for position := range 7 {
		for _, defect := range []string{"\n\n\n", "\ufeff", "{\"key\":0}\n", "x\n"} {
			text := strings.Repeat("{\"key\":1}\n", position) + defect + strings.Repeat("{\"key\":2}\n", 6-position)
			f.Add(text)
			f.Add(strings.TrimSpace(text))
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		chunk := &pb.ChunkSpec{End: 10, Size: int64(len(text)), Format: JSONLines}
		index, err := rows.Validate(strings.NewReader(text), chunk, "")
		for partCount := int64(2); partCount <= maxPartCount; partCount++ {
			require.Equal(t, err == nil && index.RowCount > 0, hasValidRows(strings.NewReader(text), chunk, "", partCount), fmt.Sprint(partCount, " parts"))
		}
	})
}
