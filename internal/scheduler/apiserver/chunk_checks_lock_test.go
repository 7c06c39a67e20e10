package apiserver

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// planChunkChecks is the part of a schema check that holds the driver's mutex.
func TestPlanOfASchemaCheckDoesNotVisitTheColumns(t *testing.T) {
	const columnCount = 100_000
	columns := map[string]string{}
	for index := range columnCount {
		columns[fmt.Sprint(index)] = "INT64"
	}
	request := &pb.CheckChunksRequest{Description: &pb.TableDescription{Columns: columns}, Chunks: []*pb.ChunkSpec{{End: 10, Format: format.Parquet}}}
	dataset := placementtest.New(t, nil).Catalog().Dataset(placementtest.DatasetName)
	require.Less(t, testenv.MeasureAllocation(func() { require.Len(t, planChunkChecks(dataset, request), 1) }), columnCount)
}
