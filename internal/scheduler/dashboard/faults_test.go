package dashboard_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/scheduler/dashboard"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// archiveOutageSource fails or delays the calls that wait for the archive.
type archiveOutageSource struct{ *mockSource }

func (archiveOutageSource) ListChanges(context.Context, *pb.ListChangesRequest) (*pb.ListChangesResponse, error) {
	return nil, errors.New("the answer is not yet archived")
}

func (archiveOutageSource) ListChunks(ctx context.Context, _ *pb.ListChunksRequest) (*pb.ListChunksResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestOverviewShowsTheStatusIfOtherCallsFail(t *testing.T) {
	source := generateFleet(4)
	source.status.UnavailableChunks = 1
	url, _ := startProxy(t, dashboard.NewHandler(archiveOutageSource{source}))
	page := fetchPage(t, url, http.StatusOK)
	assert.Contains(t, page.GetText(), "Below floor 4,871 1 unavailable")
	assert.Contains(t, page.FindAll("#changes")[0].GetText(), "Not available: the answer is not yet archived")
	assert.Contains(t, page.FindAll("#repairs")[0].GetText(), "Not available")
	assert.NotContains(t, page.GetText(), "No change is pending")
}

func TestEveryPageNamesAFailingArchiveAndFullDisks(t *testing.T) {
	source := generateFleet(4)
	source.status.Archive.Problem, source.status.UsedBytes = "connection refused", source.status.CapacityBytes*93/100
	url, _ := startProxy(t, dashboard.NewHandler(archiveOutageSource{source}))
	for path, status := range map[string]int{"": 200, "workers": 200, "gateways": 200, "usage": 200, "changes": 503, "chunk": 200} {
		text := fetchPage(t, url+path, status).GetText()
		assert.Contains(t, text, "connection refused; remedy: check the origin or store s3://archive/catalog/", path)
		assert.Contains(t, text, "The workers use 93% of their capacity", path)
	}
	assert.NotContains(t, fetchPage(t, startDashboard(t, generateFleet(4)), http.StatusOK).GetText(), "The workers use")
}

func TestOverviewShowsNoCountThatANewLeaderHasYetToComplete(t *testing.T) {
	source := generateFleet(4)
	source.status.ChunksBelowFloor, source.status.CountingChunks = 0, true
	assert.Contains(t, fetchPage(t, startDashboard(t, source), http.StatusOK).GetText(), "Below floor … the leader is counting")
}

func TestWorkersAreShownAsDrainedOrRevoked(t *testing.T) {
	source := generateFleet(0)
	drained, draining, revoked := newWorker("a", "a", 0), newWorker("b", "b", 0.5), newWorker("c", "c", 0.5)
	drained.Status.Draining, draining.Status.Draining, draining.ReplicaCount = true, true, 1
	revoked.Status.Liveness, revoked.Revoked = pb.Liveness_LIVENESS_DEAD, true
	source.nodes.Workers = []*pb.WorkerInfo{drained, draining, revoked}
	assert.Equal(t, "1 draining 1 drained 1 revoked", fetchPage(t, startDashboard(t, source), http.StatusOK).FindAll(".legend")[0].GetText())
}

func TestOverviewNamesSilentWorkersUntilTheirReplicasAreReplaced(t *testing.T) {
	source := generateFleet(0)
	suspect, replaced := newWorker("suspect", "a", 0.5), newWorker("replaced", "b", 0)
	suspect.Status.Liveness, suspect.ListedBytes, replaced.Status.Liveness = pb.Liveness_LIVENESS_SUSPECT, 1, pb.Liveness_LIVENESS_DEAD
	source.nodes.Workers = []*pb.WorkerInfo{suspect, replaced}
	banner := fetchPage(t, startDashboard(t, source), http.StatusOK).FindAll("#silent-workers")[0]
	assert.Equal(t, "Silent workers with replicas (1): suspect . Repair of 4,871 chunks", banner.GetText())
	assert.Equal(t, "./#repairs", banner.FindAll("a")[1].GetAttribute("href"))
}

func TestEveryPageHasItsTimeAndRefreshesUnlessItHasAForm(t *testing.T) {
	url := startDashboard(t, generateFleet(4))
	for _, path := range []string{"", "workers", "gateways", "usage", "changes", "change?id=90210", "chunk"} {
		_, body := sendRequest(t, http.MethodGet, url+path)
		assert.Regexp(t, `as of \d\d:\d\d:\d\d UTC`, body, path)
		assert.NotEqual(t, strings.Contains(body, "<form"), strings.Contains(body, `http-equiv="refresh"`), path)
	}
}
