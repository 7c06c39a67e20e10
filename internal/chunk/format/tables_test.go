package format_test

import (
	"archive/zip"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func openText(text string) *io.SectionReader {
	return io.NewSectionReader(strings.NewReader(text), 0, int64(len(text)))
}

func packTables(t *testing.T, files map[string]string) string {
	var archive strings.Builder
	require.NoError(t, format.PackTables(&archive, formattest.BuildDirectory(files)))
	return archive.String()
}

func validateArchive(archive string, declared pb.ChunkFormat) (format.Result, error) {
	validator := format.NewValidator(&pb.ChunkSpec{End: 10, Size: int64(len(archive)), Format: declared}, "")
	if _, err := io.WriteString(validator, archive); err != nil {
		return format.Result{}, err
	}
	return validator.Finish(strings.NewReader(archive))
}

func buildForeignArchive(t *testing.T, method uint16, names ...string) string {
	var file strings.Builder
	archive := zip.NewWriter(&file)
	for _, name := range names {
		member, err := archive.CreateHeader(&zip.FileHeader{Name: name, Method: method})
		require.NoError(t, err)
		_, err = io.WriteString(member, `{"key":1}`)
		require.NoError(t, err)
	}
	require.NoError(t, archive.Close())
	return file.String()
}

func TestPackedBytesDependOnlyOnTheTables(t *testing.T) {
	const rows = "{\"key\":1}\n"
	clean := packTables(t, map[string]string{"a.jsonl": rows, "a-b.jsonl": ""})
	assert.Equal(t, clean, packTables(t, map[string]string{
		"a.NDJSON.gz": formattest.CompressGzip(t, rows), "a-b.jsonl": "", ".DS_Store": "x", "_SUCCESS": "",
	}))
	// A rerun of a job is recognized by these bytes, so they must not change between releases.
	assert.Equal(t, "143611dc6b11d5937242c0e2c4e25762cd4abb663485a7277ec83207aaec2778", fmt.Sprintf("%x", sha256.Sum256([]byte(clean))))
}

func TestPackRefusesWhatIsNoTable(t *testing.T) {
	for expected, files := range map[string]map[string]string{
		`file "notes.txt" is no table`: {"a.jsonl": "", "notes.txt": ""},
		`file "a b.jsonl" is no table`: {"a b.jsonl": ""},
		`table "a" has several files`:  {"a.jsonl": "", "a.parquet": ""},
		`"logs" is not a regular file`: {"logs/0.parquet": ""},
		"the directory has no table":   {".hidden": ""},
	} {
		assert.ErrorContains(t, format.PackTables(io.Discard, formattest.BuildDirectory(files)), expected)
	}
}

func TestEachTableIsValidated(t *testing.T) {
	valid := formattest.BuildParquet(t, 0, 10)
	archive := packTables(t, map[string]string{"blocks.parquet": valid, "logs.jsonl": ""})
	result, err := validateArchive(archive, format.Unspecified)
	require.NoError(t, err)
	assert.Equal(t, format.Result{Format: format.Zip, Tables: result.Tables}, result)
	assert.Equal(t, "blocks.parquet:10 logs.jsonl:0:0", format.EncodeTables(result.Tables))
	tables, err := format.ListTables(openText(archive))
	require.NoError(t, err)
	require.Len(t, tables, 2)
	assert.Equal(t, valid, archive[tables[0].Offset:][:tables[0].Size])

	result, err = validateArchive(packTables(t, map[string]string{"logs.jsonl": "\n"}), format.Zip)
	require.NoError(t, err)
	assert.True(t, result.IsEmpty)

	for expected, invalid := range map[string]string{
		"logs.jsonl: line 2: key 1 follows key 2": packTables(t, map[string]string{"blocks.parquet": valid, "logs.jsonl": "{\"key\":2}\n{\"key\":1}"}),
		"logs.parquet: invalid Parquet file":      packTables(t, map[string]string{"blocks.parquet": valid, "logs.parquet": formattest.BuildParquet(t, 5, 11)}),
		"not a valid zip file":                    archive[:len(archive)-30],
		"compressed or encrypted":                 buildForeignArchive(t, zip.Deflate, "a.jsonl"),
		"is no table":                             buildForeignArchive(t, zip.Store, "../a.jsonl"),
		"several files":                           buildForeignArchive(t, zip.Store, "a.jsonl", "a.jsonl"),
		"it has no table":                         buildForeignArchive(t, zip.Store),
		"its directory exceeds":                   buildForeignArchive(t, zip.Store, strings.Fields(strings.Repeat("a.jsonl ", 10000))...),
	} {
		_, err := validateArchive(invalid, format.Zip)
		assert.ErrorContains(t, err, expected)
		assert.True(t, format.IsInvalid(err), expected)
	}
}

func TestAnotherZipFileIsOpaqueUnlessDeclared(t *testing.T) {
	archive := buildForeignArchive(t, zip.Store, "a.jsonl")
	for declared, expected := range map[pb.ChunkFormat]pb.ChunkFormat{format.Unspecified: format.Opaque, format.Zip: format.Zip} {
		result, err := validateArchive(archive, declared)
		require.NoError(t, err)
		assert.Equal(t, expected, result.Format)
	}
}

type brokenSource struct{}

func (brokenSource) ReadAt([]byte, int64) (int, error) { return 0, io.ErrUnexpectedEOF }

func TestAFailedReadIsNoDefectOfTheArchive(t *testing.T) {
	_, err := format.ListTables(io.NewSectionReader(brokenSource{}, 0, 1000))
	assert.True(t, errors.Is(err, io.ErrUnexpectedEOF) && !format.IsInvalid(err), err)
}

func TestSchemasAreComparedForEachTable(t *testing.T) {
	type floatRow struct {
		Key float64 `parquet:"key"`
	}
	readSchema := func(files map[string]string) format.Schema {
		schema, err := format.ReadSchema(openText(packTables(t, files)), format.Zip)
		require.NoError(t, err)
		return schema
	}
	integers := formattest.BuildParquet(t, 0, 1)
	reference := readSchema(map[string]string{"a.parquet": integers, "b.jsonl": ""})
	for expected, files := range map[string]map[string]string{
		"":                     {"a.parquet": formattest.BuildParquet(t, 5, 9), "b.jsonl": `{"key":1}`},
		`table "b" is missing`: {"a.parquet": integers},
		`table "c" is new`:     {"a.parquet": integers, "b.jsonl": "", "c.jsonl": ""},
		`table "b" has the type parquet, expected jsonl`:                {"a.parquet": integers, "b.parquet": integers},
		`column "key" of table "a" has the type DOUBLE, expected INT64`: {"a.parquet": formattest.EncodeParquet(t, []floatRow{{1}}), "b.jsonl": ""},
	} {
		assert.Equal(t, expected, readSchema(files).DescribeDifference(reference))
	}
}
