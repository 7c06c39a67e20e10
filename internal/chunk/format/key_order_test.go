package format_test

import (
	"encoding/binary"
	"io"
	"strings"
	"testing"

	metadata "github.com/parquet-go/parquet-go/format"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// polars omits the keys with the highest bit from the bounds of such a row group.
func TestKeysWithBothSignBitsAreValidatedByTheirValues(t *testing.T) {
	type unsignedRow struct {
		Key uint32 `parquet:"key"`
	}
	type decimalRow struct {
		Key [9]byte `parquet:"key,decimal(0:20)"`
	}
	one, minusTwo := [9]byte{8: 1}, [9]byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xfe}
	for name, current := range map[string]struct {
		file           string
		bound          []byte
		valid, invalid *pb.KeyRange
	}{
		"unsigned": {formattest.EncodeParquet(t, []unsignedRow{{1}, {1<<31 + 1}}), binary.LittleEndian.AppendUint32(nil, 1), &pb.KeyRange{End: 1<<31 + 2}, &pb.KeyRange{End: 1<<31 + 1}},
		"decimal":  {formattest.EncodeParquet(t, []decimalRow{{minusTwo}, {one}}), one[:], &pb.KeyRange{Start: -2, End: 2}, &pb.KeyRange{Start: -1, End: 2}},
	} {
		file := formattest.EditFooter(t, current.file, func(_ []byte, footer *metadata.FileMetaData) {
			footer.RowGroups[0].Columns[0].MetaData.Statistics = metadata.Statistics{MinValue: current.bound, MaxValue: current.bound}
		})
		validator := format.NewValidator(&pb.ChunkSpec{Start: current.valid.Start, End: current.valid.End, Format: format.Parquet}, "")
		_, err := io.WriteString(validator, file)
		require.NoError(t, err, name)
		_, err = validator.Finish(strings.NewReader(file))
		// Readers of the file's bytes would lose rows.
		require.ErrorContains(t, err, "outside the bounds in its statistics", name)
		_, err = format.ValidateParquet(io.NewSectionReader(strings.NewReader(file), 0, int64(len(file))), &pb.ChunkSpec{Start: current.invalid.Start, End: current.invalid.End}, "")
		require.ErrorContains(t, err, "outside the chunk's range", name)
	}
}

func TestDecimalKeysAroundZeroInAnUnknownEncodingAreValidatedByTheirStatistics(t *testing.T) {
	type row struct {
		Key [9]byte `parquet:"key,decimal(0:20),delta"`
	}
	file := formattest.EditFooter(t, formattest.EncodeParquet(t, []row{{[9]byte{8: 1}}, {[9]byte{8: 2}}}), func(_ []byte, footer *metadata.FileMetaData) {
		require.Contains(t, footer.RowGroups[0].Columns[0].MetaData.Encoding, metadata.DeltaByteArray)
	})
	validator := format.NewValidator(&pb.ChunkSpec{Start: -10, End: 10, Format: format.Parquet}, "")
	_, err := io.WriteString(validator, file)
	require.NoError(t, err)
	_, err = validator.Finish(strings.NewReader(file))
	require.NoError(t, err)
	_, err = format.ValidateParquet(openText(file), &pb.ChunkSpec{Start: -10, End: 2}, "")
	require.ErrorContains(t, err, "outside the chunk's range")
}
