package scheduler_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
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
	c.startWorker(m.address, "worker")
	// Its object shows that the origin works.
	c.waitForEnd(m, c.writeRowObject(2))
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

func TestObjectThatNoWorkerReadsIsHashedBeforeVisibility(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	m := c.members[0]
	c.createDatasets(m, "blocks")
	c.startWorker(m.address, "worker")
	request := c.writeRowObject(1)
	c.waitForEnd(m, request)
	c.waitForEnd(m, &pb.ChangeRequest{Dataset: "blocks", Replace: []*pb.KeyRange{{Start: 1, End: 2}}, BasedOn: c.readBase(m)})

	// The worker links its retired copy.
	request.Add[0].Url, request.BasedOn = c.originURL+"/copy.jsonl", c.readBase(m)
	request.Add[0].Root = fmt.Sprintf("%x", blake3.Sum256([]byte(buildRow(1))))
	c.writeObject("copy.jsonl", `{"key": 1}`)
	require.Contains(t, c.waitForEnd(m, request).Error, "SHA-256")
	require.Contains(t, c.waitForEnd(m, addPatch(request)).Error, "SHA-256")
	c.writeObject("copy.jsonl", buildRow(1))
	assert.Equal(t, pb.ChangeState_CHANGE_STATE_VISIBLE, c.waitForEnd(m, request).State)
}

func TestRefusalWithoutAReadableObjectFailsNoChange(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "20s")
	var checkCounts [2]atomic.Int32
	c.interceptOrigin = func(writer http.ResponseWriter, request *http.Request) bool {
		index := request.URL.Path[1] - '0'
		if !strings.Contains(request.UserAgent(), "worker") {
			checkCounts[index].Add(1)
		}
		writer.WriteHeader([]int{http.StatusForbidden, http.StatusNotFound}[index])
		return true
	}
	c.startMembers(c.members...)
	m := c.members[0]
	c.createDatasets(m, "blocks")
	c.startWorker(m.address, "worker")
	ids := []uint64{c.submitChange(m, c.writeRowObject(0)).Id, c.submitChange(m, c.writeRowObject(1)).Id}
	// Probes count too. The delays between the checks add up to over 60 cycles.
	c.waitUntil("the scheduler has checked repeatedly", func() bool { return checkCounts[0].Load() >= 10 && checkCounts[1].Load() >= 10 })
	for _, id := range ids {
		response, err := m.admin.GetChange(t.Context(), &pb.GetChangeRequest{Id: id})
		require.NoError(t, err)
		assert.Equal(t, pb.ChangeState_CHANGE_STATE_PENDING, response.Change.State, response.Change.Error)
	}
	status, err := m.admin.GetStatus(t.Context(), &pb.GetStatusRequest{})
	require.NoError(t, err)
	assert.NotEmpty(t, status.OriginProblem)
}

func TestRefusedObjectFailsItsChangeAlthoughTheReplacedOneIsRefusedToo(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	m := c.members[0]
	c.createDatasets(m, "blocks")
	c.startWorker(m.address, "worker")
	c.waitForEnd(m, c.writeRowObject(1))
	request := c.writeRowObject(2)
	c.waitForEnd(m, request)
	request.Add[0].Url, request.Add[0].Sha256 = c.originURL+"/missing", strings.Repeat("a", 64)
	request.BasedOn = c.readBase(m)
	c.forbiddenPaths.Store("/2", true)
	c.forbiddenPaths.Store("/missing", true)
	assert.Contains(t, c.waitForEnd(m, request).Error, "403")
}

func TestTricklingObjectsDoNotBlockOtherChecks(t *testing.T) {
	t.Parallel()
	const tricklingCount, size = 20, 1 << 20
	c := newCluster(t, "20s")
	var startedCount atomic.Int32
	c.interceptOrigin = func(writer http.ResponseWriter, request *http.Request) bool {
		if !strings.HasSuffix(request.URL.Path, ".slow") {
			return false
		}
		startedCount.Add(1)
		for ctxtime.Sleep(request.Context(), 50*time.Millisecond) {
			_, _ = writer.Write([]byte{0})
			_ = http.NewResponseController(writer).Flush()
		}
		return true
	}
	c.startMembers(c.members...)
	m := c.members[0]
	c.createDatasets(m, "blocks")
	for key := range int64(tricklingCount) {
		request := addPatch(c.buildChange("blocks", key, 1))
		request.Add[0].Url, request.Add[0].Size = request.Add[0].Url+".slow", size
		c.submitChange(m, request)
	}
	c.waitUntil("every slow check runs", func() bool { return startedCount.Load() >= tricklingCount })
	request := addPatch(c.writeRowObject(50))
	c.writeObject("50", `{"key": 50}`)
	assert.Contains(t, c.waitForEnd(m, request).Error, "SHA-256")
}

func TestInterruptedObjectCheckResumes(t *testing.T) {
	t.Parallel()
	assertObjectCheckResumes(t, false)
}

func TestStalledObjectCheckResumes(t *testing.T) {
	t.Parallel()
	assertObjectCheckResumes(t, true)
}

func assertObjectCheckResumes(t *testing.T, stalls bool) {
	heartbeatInterval := "20s"
	if stalls {
		// The stall timeout is six intervals.
		heartbeatInterval = "1s"
	}
	c, object := newCluster(t, heartbeatInterval), buildRow(1)
	c.interceptOrigin = func(writer http.ResponseWriter, request *http.Request) bool {
		var first, last int
		if _, err := fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &first, &last); err != nil {
			return false
		}
		// Every response is cut after four bytes.
		writer.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", first, last, len(object)))
		writer.Header().Set("Content-Length", fmt.Sprint(last+1-first))
		writer.WriteHeader(http.StatusPartialContent)
		_, _ = writer.Write([]byte(object[first:min(first+4, last+1)]))
		if stalls && first == 0 && last > 0 {
			_ = http.NewResponseController(writer).Flush()
			<-request.Context().Done()
		}
		return true
	}
	c.startMembers(c.members...)
	m := c.members[0]
	c.createDatasets(m, "blocks")
	c.startWorker(m.address, "worker")
	assert.Equal(t, pb.ChangeState_CHANGE_STATE_VISIBLE, c.waitForEnd(m, addPatch(c.writeRowObject(1))).State)
}

func TestPeerHashesAnObjectThatReachesTheLeaderSlowly(t *testing.T) {
	t.Parallel()
	c, object := newCluster(t, "20s"), buildRow(1)
	var requestCount atomic.Int32
	c.interceptOrigin = func(writer http.ResponseWriter, request *http.Request) bool {
		if requestCount.Add(1) > 1 {
			return false
		}
		// The leader's read outlasts waitForEnd, within its stall timeout.
		writer.Header().Set("Content-Length", fmt.Sprint(len(object)))
		<-request.Context().Done()
		return true
	}
	c.startMembers(c.members...)
	m := c.members[0]
	c.createDatasets(m, "blocks")
	c.startWorker(m.address, "worker")
	assert.Equal(t, pb.ChangeState_CHANGE_STATE_VISIBLE, c.waitForEnd(m, addPatch(c.writeRowObject(1))).State)
}
