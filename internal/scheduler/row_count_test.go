package scheduler_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestPeerCountsRowsThatReachTheLeaderSlowly(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "20s")
	var delaysNextRead atomic.Bool
	c.interceptOrigin = func(_ http.ResponseWriter, request *http.Request) bool {
		// Only the count reads more than one byte of the replaced object.
		if request.URL.Path != "/1" || request.Header.Get("Range") == "bytes=0-0" || !delaysNextRead.Swap(false) {
			return false
		}
		// The leader's read outlasts waitForEnd, within its stall timeout.
		<-request.Context().Done()
		return true
	}
	c.startMembers(c.members...)
	m := c.members[0]
	c.createDatasets(m, "blocks")
	c.startWorker(m.address, "worker")
	request := c.writeRowObject(1)
	require.Equal(t, pb.ChangeState_CHANGE_STATE_VISIBLE, c.waitForEnd(m, request).State)

	const corrected = `{"key": 1}`
	c.writeObject("corrected", corrected)
	request.Add[0].Url, request.Add[0].Sha256, request.BasedOn = c.originURL+"/corrected", fmt.Sprintf("%x", sha256.Sum256([]byte(corrected))), c.readBase(m)
	delaysNextRead.Store(true)
	assert.Equal(t, pb.ChangeState_CHANGE_STATE_VISIBLE, c.waitForEnd(m, request).State)
	assert.False(t, delaysNextRead.Load(), "no scheduler has read the replaced object")
}
