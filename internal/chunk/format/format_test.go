package format

import (
	"encoding/binary"
	"fmt"
	"math"
	"runtime"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	parquetformat "github.com/parquet-go/parquet-go/format"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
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

// editFooter also inserts padding before the footer.
func editFooter(t *testing.T, file, padding string, edit func(*parquetformat.FileMetaData)) string {
	footerEnd := len(file) - parquetTrailerSize
	dataEnd := footerEnd - int(binary.LittleEndian.Uint32([]byte(file[footerEnd:])))
	var metadata parquetformat.FileMetaData
	require.NoError(t, thrift.Unmarshal(&thrift.CompactProtocol{}, []byte(file[dataEnd:footerEnd]), &metadata))
	edit(&metadata)
	footer, err := thrift.Marshal(&thrift.CompactProtocol{}, &metadata)
	require.NoError(t, err)
	return file[:dataEnd] + padding + wrapFooter(string(footer))[len(parquetMagic):]
}

func removeStatistics(t *testing.T, file string) string {
	return editFooter(t, file, "", func(metadata *parquetformat.FileMetaData) {
		for _, group := range metadata.RowGroups {
			for index := range group.Columns {
				group.Columns[index].MetaData.Statistics = parquetformat.Statistics{}
			}
		}
	})
}

func encodeKeysWithoutStatistics[Key any](t *testing.T, keys ...Key) string {
	var rows []keyRow[Key]
	for _, key := range keys {
		rows = append(rows, keyRow[Key]{key})
	}
	return removeStatistics(t, formattest.EncodeParquet(t, rows))
}

func TestValidatorDetectsTheFormatOfValidObjects(t *testing.T) {
	for name, test := range map[string]struct {
		text    string
		format  pb.ChunkFormat
		isEmpty bool
	}{
		"rows":                         {`{"key":1000}`, JSONLines, false},
		"blank lines":                  {"\n \r\n", JSONLines, true},
		"HTML":                         {"<html>", Opaque, false},
		"whole range":                  {formattest.BuildParquet(t, 1000, 2000), Parquet, false},
		"no rows":                      {formattest.BuildParquet(t, 0, 0), Parquet, true},
		"32-bit key":                   {encodeKey[int32](t, 1999), Parquet, false},
		"decimal key":                  {encodeDecimal(t, 199_999), Parquet, false},
		"double key":                   {encodeKey(t, 1000.0), Parquet, false},
		"no rows or key":               {formattest.EncodeParquet(t, []struct{ Height int64 }{}), Parquet, true},
		"zero row count in the footer": {editFooter(t, formattest.BuildParquet(t, 1000, 1010), "", func(metadata *parquetformat.FileMetaData) { metadata.NumRows = 0 }), Parquet, false},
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
	padded := editFooter(t, valid, "undescribed bytes", func(*parquetformat.FileMetaData) {})
	for expected, text := range map[string]string{
		fmt.Sprint("starts at offset ", len(padded)): padded + padded,
		"starts at offset 778":                       valid[:778] + padded,
		"starts at offset 5:":                        valid[:5] + padded,
		"starts at offset 777":                       valid[:777] + valid,
		`no numeric column "key"`:                    encodeKey(t, "1000"),
		`no numeric column`:                          formattest.EncodeParquet(t, []struct{ Inner keyRow[int64] }{{}}),
		"--key-field":                                formattest.EncodeParquet(t, []struct{ Height int64 }{{1000}}),
		"is NaN":                                     formattest.EncodeParquet(t, []keyRow[float64]{{1000}, {math.NaN()}, {1001}}),
		"key 5 is outside":                           encodeKeysWithoutStatistics[int64](t, 1000, 5, 1001),
		"key 2001 is outside":                        encodeKeysWithoutStatistics[int32](t, 1000, 2001, 1001),
		"key 2147483648 is outside":                  encodeKeysWithoutStatistics[uint32](t, 1000, 1<<31, 1001),
		"key 2000.5 is outside":                      removeStatistics(t, encodeDecimal(t, 200_050)),
		"2 keys are null":                            encodeKeysWithoutStatistics(t, new(int64(1000)), nil, nil),
		"it has only 0 bytes":                        "",
		`it starts with "<htm"`:                      "<html>404 Not Found</html>",
		"it is truncated":                            valid[:len(valid)/2],
		"another file starts at":                     formattest.BuildParquet(t, 1000, 1500) + formattest.BuildParquet(t, 1500, 2000),
		"not by concatenation":                       valid + encodeKey[int64](t, 1000, parquet.BloomFilters(parquet.SplitBlockFilter(10, "key"))),
		"exceed the data":                            valid[:100] + valid[5000:],
		"its footer has":                             "PAR1" + valid[len(valid)-20:],
		"key 7000 is outside":                        formattest.BuildParquet(t, 7000, 8000),
		"key 2000 is outside":                        encodeDecimal(t, 200_000),
		"key -1500.01 is outside":                    encodeDecimal(t, -150_001),
		"key 999.5 is outside":                       encodeKey(t, 999.5),
		"key 7001 is outside":                        encodeKey[float32](t, 7001),
		"NaN or infinite":                            encodeKey(t, math.Inf(1)),
		"row group 10, column":                       formattest.BuildParquet(t, 1000, 2001),
		"key 999 is outside":                         formattest.EncodeParquet(t, []upperCaseRow{{999}}),
		"key -1 is outside":                          encodeKey[int32](t, -1),
		"key 4294967295 is outside":                  encodeKey[uint32](t, math.MaxUint32),
		"exceeds the signed":                         encodeKey[uint64](t, math.MaxUint64),
		"1 keys are null":                            encodeKey[*int64](t, nil),
		"nesting exceeds the limit":                  wrapFooter(strings.Repeat("\xfc", 16<<20)),
		"lists exceed the limit":                     wrapFooter("\x29\xfc\xff\xff\xff\x7f"),
	} {
		_, err := validateText(text, Parquet)
		assert.ErrorContains(t, err, expected)
		assert.True(t, IsInvalid(err), expected)
	}
}

func TestValidatorRefusesAnAmbiguousKeyColumn(t *testing.T) {
	file := formattest.EncodeParquet(t, []struct{ First, Second int64 }{{5, 1000}})
	for names, isAmbiguous := range map[[2]string]bool{{"key", "key"}: true, {"Key", "KEY"}: true, {"Key", "key"}: false} {
		_, err := validateText(editFooter(t, file, "", func(metadata *parquetformat.FileMetaData) {
			metadata.Schema[1].Name, metadata.Schema[2].Name = names[0], names[1]
		}), Parquet)
		if isAmbiguous {
			assert.ErrorContains(t, err, `2 columns match the key field "key"`, names)
		} else {
			assert.NoError(t, err, names)
		}
	}
}

func TestValidatorReadsKeysWithoutStatistics(t *testing.T) {
	type row struct {
		Other struct{ First, Second int64 }
		Key   *int64 `parquet:"key"`
	}
	for _, encoding := range []parquetformat.Encoding{parquetformat.Plain, parquetformat.RLEDictionary, parquetformat.DeltaBinaryPacked, parquetformat.ByteStreamSplit} {
		for _, codec := range []parquetformat.CompressionCodec{parquetformat.Uncompressed, parquetformat.Snappy, parquetformat.Gzip, parquetformat.Zstd, parquetformat.Brotli, parquetformat.Lz4Raw} {
			for _, pageVersion := range []int{1, 2} {
				validateKeys := func(end int64) error {
					var rows []row
					for key := int64(1800); key < end; key++ {
						rows = append(rows, row{Key: &key})
					}
					_, err := validateText(removeStatistics(t, formattest.EncodeParquet(t, rows, parquet.DataPageVersion(pageVersion), parquet.PageBufferSize(256),
						parquet.DefaultEncodingFor(parquet.Int64, parquet.LookupEncoding(encoding)), parquet.Compression(parquet.LookupCompressionCodec(codec)))), Parquet)
					return err
				}
				name := fmt.Sprintln(encoding, codec, pageVersion)
				assert.NoError(t, validateKeys(2000), name)
				assert.ErrorContains(t, validateKeys(2001), "key 2000 is outside", name)
			}
		}
	}
}

func TestParquetValidationAllocatesLittleMemory(t *testing.T) {
	const elementCount = 1_048_000
	listSize := string(binary.AppendUvarint(nil, elementCount))
	wrapColumns := func(columns string) string {
		return wrapFooter("\x15\x02\x19\x1c\x48\x01r\x00\x16\x02\x19\x1c\x19" + columns + "\x16\x00\x16\x02\x00\x00")
	}
	// The page's own header counts 100 values, and its data 40 blocks of 65,536 equal ones.
	var keys []keyRow[int64]
	for index := range int64(100) {
		keys = append(keys, keyRow[int64]{1000 + index%2*999})
	}
	delta := []byte(removeStatistics(t, formattest.EncodeParquet(t, keys, parquet.DefaultEncodingFor(parquet.Int64, &parquet.DeltaBinaryPacked))))
	deltaHeader := binary.AppendUvarint([]byte("\x80\x80\x04\x01"), 40<<16)
	copy(delta[strings.Index(string(delta), "\x80\x01\x04\x64"):], append(binary.AppendVarint(deltaHeader, 1000), make([]byte, 80)...))
	for name, test := range map[string]struct {
		text     string
		maxBytes uint64
	}{
		"column chunks":               {wrapColumns("\xfc" + listSize + strings.Repeat("\x26\x00\x00", elementCount)), 100 << 20},
		"column chunks with metadata": {wrapColumns("\xfc" + listSize + strings.Repeat("\x3c\x45\x00\x36\x00\x26\x00\x00\x00", elementCount)), 250 << 20},
		"delta values":                {string(delta), 10 << 20},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := validateText(test.text, Parquet)
		runtime.ReadMemStats(&after)
		assert.ErrorIs(t, err, ErrInvalidParquet, name)
		assert.Less(t, after.TotalAlloc-before.TotalAlloc, test.maxBytes, name)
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
	f.Add(formattest.EncodeParquet(f, []keyRow[*float64]{{new(1000.0)}}, parquet.DefaultEncodingFor(parquet.Double, &parquet.RLEDictionary)))
	f.Add(formattest.EncodeParquet(f, []keyRow[int64]{{1000}, {1500}}, parquet.DefaultEncodingFor(parquet.Int64, &parquet.DeltaBinaryPacked), parquet.SkipPageBounds("key")))
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := validateText(text, Parquet); err != nil {
			require.ErrorIs(t, err, ErrInvalidParquet)
		}
	})
}

func TestValidatorAcceptsAParquetFileInsideAValue(t *testing.T) {
	type row struct {
		Attachment []byte `parquet:"attachment,plain"`
		Key        int64  `parquet:"key"`
	}
	outer := formattest.EncodeParquet(t, []row{{[]byte(encodeKey[int64](t, 1)), 1000}})
	_, err := validateText(editFooter(t, outer, strings.Repeat("x", len(outer)), func(*parquetformat.FileMetaData) {}), Parquet)
	assert.NoError(t, err)
}
