package scheduler_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestUnavailableReplacedObjectDoesNotWaiveTheRowCountOfAnother(t *testing.T) {
	t.Parallel()
	checkMergeBesideFailingObjects(t, 1)
}

func TestUnavailableReplacedObjectsDoNotWaiveTheRowCountOfALaterOne(t *testing.T) {
	t.Parallel()
	checkMergeBesideFailingObjects(t, 16)
}

// checkMergeBesideFailingObjects replaces failingCount chunks whose objects are unavailable, and a healthy one after them, with one long row.
func checkMergeBesideFailingObjects(t *testing.T, failingCount int64) {
	c := newCluster(t, "20s")
	var isFailing atomic.Bool
	c.interceptOrigin = func(writer http.ResponseWriter, request *http.Request) bool {
		if !strings.HasPrefix(request.URL.Path, "/small") || !isFailing.Load() {
			return false
		}
		writer.WriteHeader(http.StatusInternalServerError)
		return true
	}
	c.startMembers(c.members...)
	m := c.members[0]
	c.createDatasets(m, "blocks")
	c.startWorker(m.address, "worker")
	writeChunk := func(name string, start, end int64, rows string) *pb.ChunkSpec {
		c.writeObject(name, rows)
		return &pb.ChunkSpec{Start: start, End: end, Url: c.originURL + "/" + name, Size: int64(len(rows)), Sha256: fmt.Sprintf("%x", sha256.Sum256([]byte(rows)))}
	}
	formatRow := func(key int64) string { return fmt.Sprintf(`{"key":%d}`+"\n", key) }
	var chunks []*pb.ChunkSpec
	for key := range failingCount {
		chunks = append(chunks, writeChunk(fmt.Sprint("small", key), key, key+1, formatRow(key)))
	}
	end := failingCount + 1
	chunks = append(chunks, writeChunk("large", failingCount, end, strings.Repeat(formatRow(failingCount), 10)))
	require.Equal(t, pb.ChangeState_CHANGE_STATE_VISIBLE, c.waitForEnd(m, &pb.ChangeRequest{Dataset: "blocks", Add: chunks}).State)

	isFailing.Store(true)
	merged := writeChunk("merged", 0, end, fmt.Sprintf(`{"key":1,"value":"%0300d"}`, 0))
	request := &pb.ChangeRequest{Dataset: "blocks", Add: []*pb.ChunkSpec{merged}, Replace: []*pb.KeyRange{{End: end}}, BasedOn: c.readBase(m)}
	assert.Contains(t, c.waitForEnd(m, request).Error, "only 1 rows would replace")
}
