package e2e

import (
	"net/http"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

var shortRetentionSettings = map[string]string{"grace_window": "3s", "max_query_duration": "1s"}

// submitContent sends one call with content to scheduler.
func (f faultCluster) submitContent(scheduler *localcluster.Node) (status int, body string) {
	credentials, err := f.cluster.Authority().Issue(pki.Identity{Role: pki.RoleAdmin, Name: "admin"})
	require.NoError(f.t, err)
	request := &pb.SubmitChangeRequest{
		Change:  &pb.ChangeRequest{Dataset: "events", Add: []*pb.ChunkSpec{{Start: 100, End: 200}}},
		Content: []byte(buildRows(100, 200, 1)),
	}
	return sendRequest(f.t, credentials, node{Name: scheduler.Name, Role: "scheduler", URL: scheduler.URL()},
		http.MethodPost, "/chunksched.v1.SchedulerService/SubmitChange", protojson.Format(request))
}

// abandonSubmission submits content through a follower, and never repeats the call. It calls
// stopLeader during the object's PUT, which takes effect and fails. It returns the object's name.
func (f faultCluster) abandonSubmission(stopLeader func(*localcluster.Node)) (name string) {
	leader := f.cluster.GetNode(f.getStatus().Leader)
	f.store.setFault(&storeFault{
		kind: "refused", stopLeader: func() { stopLeader(leader) }, isStarted: make(chan struct{}),
	})
	follower := f.cluster.ListNodes(localcluster.RoleScheduler)[0]
	if follower == leader {
		follower = f.cluster.ListNodes(localcluster.RoleScheduler)[1]
	}
	status, body := f.submitContent(follower)
	require.NotEqual(f.t, http.StatusOK, status, body)
	f.store.mutex.Lock()
	defer f.store.mutex.Unlock()
	require.Len(f.t, f.store.objectPaths, 1)
	for objectPath := range f.store.objectPaths {
		name = path.Base(objectPath)
	}
	return name
}

func (f faultCluster) isCollectable(name string) bool {
	output, _, err := f.tryCommand("origin gc --older-than 0s --dry-run --json")
	return err == nil && strings.Contains(output, name)
}

func TestCollectionFindsTheObjectOfAFailedSubmission(t *testing.T) {
	f := startFaultCluster(t, shortRetentionSettings)
	name := f.abandonSubmission(func(*localcluster.Node) {})
	waitUntil(t, "origin gc lists the object", func() bool { return f.isCollectable(name) })
}

func TestCollectionFindsTheObjectOfALeaderThatDiedDuringItsWrite(t *testing.T) {
	testenv.ExpectFailure(t, "origin gc does not know the object")
	f := startFaultCluster(t, shortRetentionSettings)
	name := f.abandonSubmission((*localcluster.Node).Kill)
	// The object of a later, deleted chunk shows that the retention has passed.
	f.writeFile("rows.jsonl", buildRows(0, 100, 2))
	f.runCommand("chunk put events rows.jsonl --range 0:100 --wait")
	f.runCommand("chunk delete events --range 0:100 --force --wait")
	waitUntil(t, "origin gc lists an object", func() bool { return f.isCollectable("/events/") })
	assert.True(t, f.isCollectable(name), "origin gc does not know the object")
}

// Such a recovery also refuses the registration of an object, so origin gc would never know it.
func TestRecoveryThatAwaitsTheWorkersStoresNoObject(t *testing.T) {
	f := startFaultCluster(t, nil)
	f.putRows(10, 1)
	f.cluster.ListNodes(localcluster.RoleWorker)[0].Kill()
	f.restartSchedulersWithoutDisks()
	waitUntil(t, "the recovery waits for the worker", func() bool {
		output, _, err := f.tryCommand("status --json")
		return err == nil && strings.Contains(output, "a majority of the workers")
	})
	for _, scheduler := range f.cluster.ListNodes(localcluster.RoleScheduler) {
		waitUntil(t, "the recovery refuses the call", func() bool {
			_, body := f.submitContent(scheduler)
			return strings.Contains(body, "the recovery has not yet heard the nodes")
		})
	}
	f.store.mutex.Lock()
	defer f.store.mutex.Unlock()
	assert.Len(t, f.store.objectPaths, 1, "a refused call has stored an object")
}
