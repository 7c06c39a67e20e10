package scheduler

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// newOfflineLeader has no Raft node, so it can only read the fixture's state.
func newOfflineLeader(f *placementtest.Fixture) apiService {
	origins, err := origin.NewSet(origin.SetConfig{URLs: []string{"http://origin.test"}})
	require.NoError(f.T, err)
	return apiService{&server{origins: origins, driver: driver{machine: schedulercore.NewMachine(f.State), leadership: &consensus.Leadership{}}}}
}

func TestAuthorHasOneExpensiveBatchAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader := newOfflineLeader(placementtest.New(t, nil))
		beginBatch := func(author string, revertedID uint64) (func(), error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, endBatch, err := leader.beginBatch(ctx, author, []*submission{{request: &pb.ChangeRequest{Dataset: placementtest.DatasetName, RevertChange: revertedID}}})
			return endBatch, err
		}
		endFirst, err := beginBatch("busy", 1)
		require.NoError(t, err)
		_, err = beginBatch("busy", 1)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		_, err = beginBatch("busy", 0)
		require.NoError(t, err)
		_, err = beginBatch("other", 1)
		require.NoError(t, err)
		endFirst()
		_, err = beginBatch("busy", 1)
		require.NoError(t, err)
	})
}

func TestURLOfAForeignObjectNeedsItsVerifiedHash(t *testing.T) {
	f := placementtest.New(t, nil)
	chunk := f.NewChunk(0, 1, 10)
	chunk.Url, chunk.Patch = "http://origin.test/other/object", &pb.Patch{BaseSha256: []string{chunk.Sha256}, Url: "http://origin.test/patch", Size: 2}
	change := f.Put(chunk)
	version := change.Adds()[0]
	getURLAs := func(dataset string) error {
		ctx := context.WithValue(t.Context(), callerKey{}, pki.Identity{Role: pki.RolePublisher, Name: "pipeline", Datasets: []string{dataset}})
		_, err := newOfflineLeader(f).GetChunkURL(ctx, &pb.GetChunkURLRequest{Version: version.ID()})
		return err
	}
	require.ErrorContains(t, getURLAs(placementtest.DatasetName), "not a published version")
	f.Start(change)
	f.Place(version, f.AddWorkers(3, 100)...)
	f.RunCycle(&pb.Operation{Kind: placement.OpSetObjectState, Version: version.ID(), ObjectState: catalog.ObjectPresent})
	require.True(t, f.TryPublish(change))
	assert.Equal(t, connect.CodePermissionDenied, connect.CodeOf(getURLAs(placementtest.DatasetName)))
	f.RunCycle(&pb.Operation{Kind: placement.OpSetObjectState, Version: version.ID(), ObjectState: catalog.ObjectVerified})
	require.NoError(t, getURLAs(placementtest.DatasetName))
	require.ErrorContains(t, getURLAs("other"), "not a published version")
}

func TestURLOfAnImportAwaitsItsHashAfterAnUpgrade(t *testing.T) {
	f := placementtest.New(t, nil)
	version := f.AddVisible(0, 1, 10, f.AddWorkers(3, 100)...)
	f.MustRunEffect(catalog.NewObjectStateEffect(version.ID(), catalog.ObjectPresent))
	leader := newOfflineLeader(f)
	leader.core = schedulercore.New(schedulercore.Config{}, leader.machine, leader.server, 0)
	ctx := context.WithValue(t.Context(), callerKey{}, pki.Identity{Role: pki.RolePublisher, Name: "pipeline", Datasets: []string{placementtest.DatasetName}})
	_, err := leader.GetChunkURL(ctx, &pb.GetChunkURLRequest{Version: version.ID()})
	require.ErrorContains(t, err, "not yet hashed: retry")
}

func TestOneAddressCannotTakeAllConcurrentJoins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		release := make(chan struct{})
		handler := limitIdentityCalls(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/blocking" {
				<-release
			}
		}))
		sendRequest := func(address, path string) int {
			request, recorder := httptest.NewRequestWithContext(t.Context(), http.MethodPost, path, nil), httptest.NewRecorder()
			request.RemoteAddr = address
			request.Header.Set("Content-Type", "application/proto")
			handler.ServeHTTP(recorder, request)
			return recorder.Code
		}
		for range maxIdentityCalls {
			go sendRequest("127.0.0.1:1", "/blocking")
		}
		synctest.Wait()
		assert.Equal(t, http.StatusServiceUnavailable, sendRequest("127.0.0.1:2", "/"))
		assert.Equal(t, http.StatusOK, sendRequest("127.0.0.2:1", "/"))
		close(release)
		synctest.Wait()
		assert.Equal(t, http.StatusOK, sendRequest("127.0.0.1:2", "/"))
	})
}
