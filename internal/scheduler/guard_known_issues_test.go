package scheduler_test

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// startClusterWithDataset has one worker, and the empty dataset "blocks".
func startClusterWithDataset(t *testing.T) (_ *cluster, leader *member) {
	c := startCluster(t)
	leader, _ = c.findLeader()
	c.createDatasets(leader, "blocks")
	c.startWorker(leader.address, "worker")
	return c, leader
}

// writeChunkObject returns a request that adds contents as the chunk key:key+1 of "blocks".
func (c *cluster) writeChunkObject(key int64, chunkFormat pb.ChunkFormat, contents string) *pb.ChangeRequest {
	request, hash := c.buildChange("blocks", key, 1), fmt.Sprintf("%x", sha256.Sum256([]byte(contents)))
	c.writeObject(hash, contents)
	chunk := request.Add[0]
	chunk.Url, chunk.Size, chunk.Sha256, chunk.Format = c.originURL+"/"+hash, int64(len(contents)), hash, chunkFormat
	return request
}

func TestShrinkGuardCountsTheRowsBetweenTwoSampledRanges(t *testing.T) {
	t.Parallel()
	c, leader := startClusterWithDataset(t)
	longRow, shortRows := fmt.Sprintf(`{"key":1,"value":"%09979d"}`+"\n", 0), strings.Repeat(`{"key":1}`+"\n", 4000)
	publishRows := func(rows string) *pb.Change {
		request := c.writeChunkObject(1, format.JSONLines, rows)
		request.BasedOn = c.readBase(leader)
		return c.waitForEnd(leader, request)
	}
	correction := strings.Repeat(longRow, 800)
	require.Equal(t, pb.ChangeState_CHANGE_STATE_VISIBLE, publishRows(shortRows+correction).State)
	require.Contains(t, publishRows(correction).Error, "only 800 rows would replace all 4800 rows")

	// The first sampled range ends at byte 65,536, and the second starts after byte 126,000.
	require.Equal(t, pb.ChangeState_CHANGE_STATE_VISIBLE, publishRows(strings.Repeat(longRow, 7)+shortRows+strings.Repeat(longRow, 793)).State)
	change := publishRows(strings.Replace(correction, `"0`, `"1`, 1))
	require.NotEqual(t, pb.ChangeState_CHANGE_STATE_VISIBLE, change.State, "a correction with a sixth of the rows is visible")
	require.Contains(t, change.Error, "only 800 rows would replace all 4800 rows")
}

type typedRow[Value any] struct {
	Key   int64 `parquet:"key"`
	Value Value `parquet:"value"`
}

func writeTypedChunk[Value any](c *cluster, key int64, value Value) *pb.ChangeRequest {
	return c.writeChunkObject(key, format.Parquet, formattest.EncodeParquet(c.t, []typedRow[Value]{{key, value}}))
}

func TestDryRunComparesTheFilesInAGapBetweenTwoSchemas(t *testing.T) {
	t.Parallel()
	c, leader := startClusterWithDataset(t)
	last := writeTypedChunk(c, 9, 0.5)
	last.AllowSchemaChange = true
	for _, request := range []*pb.ChangeRequest{writeTypedChunk(c, 0, int64(1)), last} {
		require.Equal(t, pb.ChangeState_CHANGE_STATE_VISIBLE, c.waitForEnd(leader, request).State)
	}
	first, second := writeTypedChunk(c, 4, int64(1)), writeTypedChunk(c, 5, 0.5)
	response, dryRunErr := leader.admin.CheckChunks(t.Context(), &pb.CheckChunksRequest{Dataset: "blocks", Chunks: []*pb.ChunkSpec{first.Add[0], second.Add[0]}})
	require.Empty(t, response.GetUncheckedReason())

	const message = `column "value" has the type DOUBLE, expected INT64`
	require.Equal(t, pb.ChangeState_CHANGE_STATE_VISIBLE, c.waitForEnd(leader, first).State)
	require.Contains(t, c.waitForEnd(leader, second).Error, message)
	require.ErrorContains(t, dryRunErr, message, "the dry run has accepted a file whose submission fails")
}
