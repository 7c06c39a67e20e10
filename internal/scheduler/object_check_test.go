package scheduler_test

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func buildRow(key int64) string { return fmt.Sprintf("{\"key\":%d}\n", key) }

// writeRowObject stores an object of one row, and returns the change that adds it without a root or a format.
func (c *cluster) writeRowObject(key int64) *pb.ChangeRequest {
	object, request := buildRow(key), c.buildChange("blocks", key, 1)
	c.writeObject(fmt.Sprint(key), object)
	request.Add[0].Size, request.Add[0].Sha256 = int64(len(object)), fmt.Sprintf("%x", sha256.Sum256([]byte(object)))
	return request
}

func addPatch(request *pb.ChangeRequest) *pb.ChangeRequest {
	request.Add[0].Patch = &pb.Patch{BaseSha256: []string{strings.Repeat("b", 64)}, Url: request.Add[0].Url + ".patch", Size: 1}
	return request
}

func (c *cluster) waitForEnd(m *member, request *pb.ChangeRequest) *pb.Change {
	response, err := m.admin.GetChange(c.t.Context(), &pb.GetChangeRequest{Id: c.submitChange(m, request).Id, WaitMilliseconds: 60_000})
	require.NoError(c.t, err)
	return response.Change
}

func TestPatchedChangeFailsWithoutItsWholeObject(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	m := c.members[0]
	c.createDatasets(m, "blocks")
	assert.Contains(t, c.waitForEnd(m, addPatch(c.buildChange("blocks", 0, 1))).Error, "404")
	request := addPatch(c.writeRowObject(1))
	c.writeObject("1", "short")
	assert.Regexp(t, "5 bytes.* 10", c.waitForEnd(m, request).Error)
}

func TestSchedulerHashesTheObjectOfASingleHolder(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	m := c.members[0]
	c.createDatasets(m, "blocks")
	c.startWorker(m.address, "worker")
	require.Equal(t, pb.ChangeState_CHANGE_STATE_VISIBLE, c.waitForEnd(m, c.writeRowObject(1)).State)
	response, err := m.admin.ListChunks(t.Context(), &pb.ListChunksRequest{Dataset: "blocks"})
	require.NoError(t, err)
	assert.Equal(t, fmt.Sprintf("%x", blake3.Sum256([]byte(buildRow(1)))), response.Chunks[0].Chunk.Root)
	assert.Equal(t, pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES, response.Chunks[0].Chunk.Format)
}

func TestRefusalFailsAChangeOnlyIfItConcernsTheObject(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	m := c.members[0]
	c.createDatasets(m, "blocks")
	c.startWorker(m.address, "worker")
	c.waitForEnd(m, c.writeRowObject(1))
	c.forbiddenPaths.Store("/1", true)
	c.forbiddenPaths.Store("/2", true)
	id := c.submitChange(m, c.writeRowObject(2)).Id
	getChange := func() *pb.Change {
		response, err := m.admin.GetChange(t.Context(), &pb.GetChangeRequest{Id: id})
		require.NoError(t, err)
		return response.Change
	}
	c.waitUntil("the scheduler is refused too", func() bool { return strings.Contains(getChange().WaitingReason, "a scheduler's check") })
	c.forbiddenPaths.Delete("/1")
	c.waitUntil("the change fails", func() bool { return strings.Contains(getChange().Error, "403") })
}

func TestObjectThatNoWorkerReadsIsHashedInTheBackground(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	m := c.members[0]
	c.createDatasets(m, "blocks")
	c.startWorker(m.address, "worker")
	request := c.writeRowObject(1)
	c.waitForEnd(m, request)
	c.waitForEnd(m, &pb.ChangeRequest{Dataset: "blocks", Replace: []*pb.KeyRange{{Start: 1, End: 2}}})

	// The worker links its retired copy.
	chunk := addPatch(request).Add[0]
	chunk.Url, chunk.Root, request.Force = c.originURL+"/copy.jsonl", fmt.Sprintf("%x", blake3.Sum256([]byte(buildRow(1)))), true
	c.writeObject("copy.jsonl", buildRow(2))
	require.Equal(t, pb.ChangeState_CHANGE_STATE_VISIBLE, c.waitForEnd(m, request).State)
	countWrongObjects := func() int {
		status, err := m.admin.GetStatus(t.Context(), &pb.GetStatusRequest{})
		require.NoError(t, err)
		return len(status.WrongObjects)
	}
	c.waitUntil("the object is reported", func() bool { return countWrongObjects() == 1 })
	c.writeObject("copy.jsonl", buildRow(1))
	c.waitUntil("the report ends", func() bool { return countWrongObjects() == 0 })
}
