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

func TestSlowLinkOfTheLeaderDoesNotWaiveTheComparisonOfRows(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "20s")
	var delaysNextRead atomic.Bool
	c.interceptOrigin = func(_ http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path != "/first" || request.Header.Get("Range") == "bytes=0-0" || !delaysNextRead.Swap(false) {
			return false
		}
		<-request.Context().Done()
		return true
	}
	c.startMembers(c.members...)
	m := c.members[0]
	c.createDatasets(m, "blocks")
	c.startWorker(m.address, "worker")
	publishObject := func(name, rows string) *pb.Change {
		c.writeObject(name, rows)
		request := c.buildChange("blocks", 1, 1)
		request.Add[0].Url, request.Add[0].Size, request.Add[0].Sha256 = c.originURL+"/"+name, int64(len(rows)), fmt.Sprintf("%x", sha256.Sum256([]byte(rows)))
		request.BasedOn = c.readBase(m)
		return c.waitForEnd(m, request)
	}
	require.Equal(t, pb.ChangeState_CHANGE_STATE_VISIBLE, publishObject("first", strings.Repeat(`{"key":1}`+"\n", 10)).State)
	delaysNextRead.Store(true)
	assert.Contains(t, publishObject("second", fmt.Sprintf(`{"key":1,"value":"%090d"}`, 0)).Error, "only 1 rows would replace all 10 rows")
}
