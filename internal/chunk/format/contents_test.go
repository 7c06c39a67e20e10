package format_test

import (
	"archive/zip"
	"encoding/binary"
	"io"
	"strings"
	"testing"

	metadata "github.com/parquet-go/parquet-go/format"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func validateContents(t *testing.T, chunkFormat pb.ChunkFormat, file string) error {
	validator := format.NewValidator(&pb.ChunkSpec{End: 1000, Size: int64(len(file)), Format: chunkFormat}, "")
	_, err := io.WriteString(validator, file)
	require.NoError(t, err)
	_, err = validator.Finish(strings.NewReader(file))
	return err
}

func storeInZip(t *testing.T, name, content string) string {
	var file strings.Builder
	archive := zip.NewWriter(&file)
	member, err := archive.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Store})
	require.NoError(t, err)
	_, err = io.WriteString(member, content)
	require.NoError(t, err)
	require.NoError(t, archive.Close())
	return file.String()
}

func TestParquetThatContradictsItselfIsInvalid(t *testing.T) {
	type row struct {
		Key  *int64 `parquet:"key"`
		Text string `parquet:"text,plain"`
	}
	var rows []row
	for key := range int64(300) {
		rows = append(rows, row{&key, "text"})
	}
	rows[250].Text = "original"
	file := formattest.EncodeParquet(t, rows)
	require.NoError(t, validateContents(t, format.Parquet, file))
	rows[250].Key = nil
	for message, invalid := range map[string]string{
		"checksum": strings.Replace(file, "\x08\x00\x00\x00original", "\x08\x00\x00\x00modified", 1),
		"1 keys are null": formattest.EditFooter(t, formattest.EncodeParquet(t, rows), func(_ []byte, footer *metadata.FileMetaData) {
			footer.RowGroups[2].Columns[0].MetaData.Statistics.NullCount = 0
		}),
		"key 199 is outside": formattest.EditFooter(t, file, func(_ []byte, footer *metadata.FileMetaData) {
			footer.RowGroups[1].Columns[0].MetaData.Statistics.MaxValue = binary.LittleEndian.AppendUint64(nil, 198)
		}),
	} {
		for chunkFormat, content := range map[pb.ChunkFormat]string{format.Parquet: invalid, format.Zip: storeInZip(t, "logs.parquet", invalid)} {
			err := validateContents(t, chunkFormat, content)
			assert.ErrorContains(t, err, message)
			assert.True(t, format.MayBePublished(err), "a visible version with this defect must remain repairable")
		}
	}
}

func TestDamagedOrConcatenatedZipIsInvalid(t *testing.T) {
	file := storeInZip(t, "logs.jsonl", `{"key":1,"text":"original"}`)
	require.NoError(t, validateContents(t, format.Zip, file))
	for _, current := range [][2]string{
		{strings.Replace(file, "original", "modified", 1), "checksum"},
		{file + file, "concatenation"},
		{"{\"key\":0}\n" + file, "concatenation"},
		{file + file[:len(file)/2], "concatenation"},
	} {
		err := validateContents(t, format.Zip, current[0])
		assert.ErrorIs(t, err, format.ErrInvalidZip)
		assert.ErrorContains(t, err, current[1])
	}
}

func TestLZ4IsReadWithHadoopsFraming(t *testing.T) {
	const frame = "\x00\x00\x00\x03\x00\x00\x00\x04\x30abc"
	page, err := format.DecompressPage(make([]byte, 6), []byte(frame+frame), metadata.Lz4)
	require.NoError(t, err)
	assert.Equal(t, "abcabc", string(page))
}
