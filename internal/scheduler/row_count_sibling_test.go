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
	c := newCluster(t, "20s")
	var isFailing atomic.Bool
	c.interceptOrigin = func(writer http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path != "/small" || !isFailing.Load() {
			return false
		}
		writer.WriteHeader(http.StatusInternalServerError)
		return true
	}
	c.startMembers(c.members...)
	m := c.members[0]
	c.createDatasets(m, "blocks")
	c.startWorker(m.address, "worker")
	publishObject := func(name string, start, end int64, rows string) *pb.Change {
		c.writeObject(name, rows)
		chunk := &pb.ChunkSpec{Start: start, End: end, Url: c.originURL + "/" + name, Size: int64(len(rows)), Sha256: fmt.Sprintf("%x", sha256.Sum256([]byte(rows)))}
		request := &pb.ChangeRequest{Dataset: "blocks"}
		request.Add, request.Replace, request.BasedOn = []*pb.ChunkSpec{chunk}, []*pb.KeyRange{{Start: start, End: end}}, c.readBase(m)
		return c.waitForEnd(m, request)
	}
	require.Equal(t, pb.ChangeState_CHANGE_STATE_VISIBLE, publishObject("large", 1, 2, strings.Repeat(`{"key":1}`+"\n", 10)).State)
	require.Equal(t, pb.ChangeState_CHANGE_STATE_VISIBLE, publishObject("small", 2, 3, `{"key":2}`+"\n").State)
	isFailing.Store(true)
	assert.Contains(t, publishObject("merged", 1, 3, fmt.Sprintf(`{"key":1,"value":"%090d"}`, 0)).Error, "only 1 rows would replace")
}
