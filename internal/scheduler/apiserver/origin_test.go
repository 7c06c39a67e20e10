package apiserver

import (
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/scheduler/apicall"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	"github.com/fathom-archive/chunksched/internal/scheduler/process/processtest"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// offlineOutput discards the first actions of a new leader.
type offlineOutput struct{ schedulercore.Output }

func (offlineOutput) Propose(*pb.Command) {}

func (offlineOutput) WriteArchive(*schedulercore.ArchiveRequest) {}

// newOfflineLeader has no Raft node, so it can only read the fixture's state.
func newOfflineLeader(t *testing.T, f *placementtest.Fixture) *apiService {
	origins, err := origin.NewSet(origin.SetConfig{URLs: []string{"http://origin.test"}})
	require.NoError(t, err)
	leader := driver.New(processtest.New(t), schedulercore.Config{ReadWallClock: time.Now}, schedulercore.NewMachine(f.State), offlineOutput{})
	leader.HandleLeadership(consensus.Leadership{IsLeader: true})
	return &apiService{origins: origins, driver: leader}
}

func TestURLOfAForeignObjectNeedsItsVerifiedHash(t *testing.T) {
	f := placementtest.New(t, nil)
	chunk := f.NewChunk(0, 1, 10)
	chunk.Url, chunk.Patch = "http://origin.test/other/object", &pb.Patch{BaseSha256: []string{chunk.Sha256}, Url: "http://origin.test/patch", Size: 2}
	change := f.Put(chunk)
	version := change.Adds()[0]
	getURLAs := func(dataset string) error {
		ctx := apicall.WithCaller(t.Context(), pki.Identity{Role: pki.RolePublisher, Name: "pipeline", Datasets: []string{dataset}})
		_, err := newOfflineLeader(t, f).GetChunkURL(ctx, &pb.GetChunkURLRequest{Version: version.ID()})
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
	leader := newOfflineLeader(t, f)
	ctx := apicall.WithCaller(t.Context(), pki.Identity{Role: pki.RolePublisher, Name: "pipeline", Datasets: []string{placementtest.DatasetName}})
	_, err := leader.GetChunkURL(ctx, &pb.GetChunkURLRequest{Version: version.ID()})
	require.ErrorContains(t, err, "not yet hashed: retry")
}
