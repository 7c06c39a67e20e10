package objectcheck

import (
	"io"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

type readerAtFunc func(buffer []byte, offset int64) (int, error)

func (f readerAtFunc) ReadAt(buffer []byte, offset int64) (int, error) { return f(buffer, offset) }

// encodeFloatKeys returns row groups of 20 keys, whose statistics never suffice.
func encodeFloatKeys(t *testing.T, groupCount int) string {
	type row struct {
		Key float64 `parquet:"key"`
	}
	rows := make([]row, 20*groupCount)
	for index := range rows {
		rows[index].Key = float64(index)
	}
	return formattest.EncodeParquet(t, rows, parquet.MaxRowsPerRowGroup(20))
}

func validateFile(source io.ReaderAt, size int, end int64) error {
	_, err := format.ValidateParquet(io.NewSectionReader(source, 0, int64(size)), &pb.ChunkSpec{End: end}, "")
	return err
}

func TestKeysOfSmallRowGroupsShareRequests(t *testing.T) {
	content, requestCount := encodeFloatKeys(t, 1000), 0
	source := readerAtFunc(func(buffer []byte, offset int64) (int, error) {
		requestCount++
		return strings.NewReader(content).ReadAt(buffer, offset)
	})
	require.NoError(t, validateFile(newRangeCache(source, int64(len(content))), len(content), 20000))
	assert.Less(t, requestCount, 20)
	assert.ErrorContains(t, validateFile(newRangeCache(source, int64(len(content))), len(content), 19999), "key 19999 is outside")
}

func TestReadOfAKeyColumnBlocksNoOtherValidation(t *testing.T) {
	content, other := encodeFloatKeys(t, 2), encodeFloatKeys(t, 1)
	source := readerAtFunc(func(buffer []byte, offset int64) (int, error) {
		// This deadlocks if the caller holds the mutex of the key columns.
		require.NoError(t, validateFile(strings.NewReader(other), len(other), 20))
		return strings.NewReader(content).ReadAt(buffer, offset)
	})
	require.NoError(t, validateFile(source, len(content), 40))
}
