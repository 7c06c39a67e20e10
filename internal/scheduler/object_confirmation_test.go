package scheduler_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestSchedulersShareTheHashOfALargeObject(t *testing.T) {
	t.Parallel()
	c, content := newCluster(t, "20s"), make([]byte, 17<<20+5)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	var rangeCount, wholeCount atomic.Int32
	c.interceptOrigin = func(_ http.ResponseWriter, request *http.Request) bool {
		switch {
		case strings.Contains(request.UserAgent(), "worker"):
		case request.Header.Get("Range") == fmt.Sprint("bytes=0-", len(content)-1):
			wholeCount.Add(1)
		case rangeCount.Add(1) == 1:
			// One scheduler's range stalls, so another must repeat it.
			<-request.Context().Done()
		}
		return false
	}
	c.startMembers(c.members...)
	m := c.members[0]
	c.createDatasets(m, "blocks")
	c.startWorker(m.address, "worker")
	digest, root := sha256.Sum256(content), blake3.Sum256(content)
	publishContent := func(key int64) *pb.Change {
		request := addPatch(c.buildChange("blocks", key, 1))
		chunk := request.Add[0]
		chunk.Size, chunk.Sha256, chunk.Root, chunk.Format = int64(len(content)), fmt.Sprintf("%x", digest), fmt.Sprintf("%x", root), pb.ChunkFormat_CHUNK_FORMAT_OPAQUE
		c.writeObject(fmt.Sprint(key), string(content))
		return c.waitForEnd(m, request)
	}
	change := publishContent(1)
	require.Equal(t, pb.ChangeState_CHANGE_STATE_VISIBLE, change.State, change)
	assert.Zero(t, wholeCount.Load())

	content[9<<20]++
	assert.Contains(t, publishContent(2).Error, "SHA-256")
}
