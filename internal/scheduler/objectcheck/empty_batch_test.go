package objectcheck

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestOnlyABatchWithoutRowsAndTypesIsIgnoredAsAReference(t *testing.T) {
	empty, oneRow := &pb.ChunkSpec{Tables: []*pb.TableSummary{{}}}, &pb.ChunkSpec{Tables: []*pb.TableSummary{{RowCount: 1}}}
	assert.True(t, isUntypedEmptyBatch(empty, format.Schema{}))
	assert.True(t, isUntypedEmptyBatch(empty, format.Schema{"key": "NULL"}))
	assert.False(t, isUntypedEmptyBatch(empty, format.Schema{"key": "INT64", "memo": "NULL"}))
	assert.False(t, isUntypedEmptyBatch(oneRow, format.Schema{"memo": "NULL"}))
	assert.False(t, isUntypedEmptyBatch(&pb.ChunkSpec{}, format.Schema{}), "the row count is unknown")
}
