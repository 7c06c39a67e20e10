package schedulercore_test

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestRepeatedPutEndsADecidedChangeThatLostItsCopiesAndItsObject(t *testing.T) {
	h := newHarness(t, 3)
	h.apply(placementtest.NewDatasetCommand(&pb.Dataset{Name: "events"}))
	stored, digest := h.machine.State().Catalog(), hex.EncodeToString(trueRoot)
	var uploadedURL string
	putChunk := func(token string) {
		upload := &pb.AddUpload{ContentUrl: "http://origin.test/events/" + digest, Token: token, Size: 10}
		h.apply(placement.NewEffectCommand(&pb.CatalogEffect{Effect: &pb.CatalogEffect_AddUpload{AddUpload: upload}}))
		uploadedURL = stored.FindUpload(upload.GetContentUrl())
		chunk := &pb.ChunkSpec{End: 1, Url: uploadedURL, Size: 10, Sha256: digest, Root: digest, Format: jsonLines}
		h.submitRequest(&pb.ChangeRequest{Dataset: "events", Add: []*pb.ChunkSpec{chunk}, NewObjects: true})
	}
	runWorkers := func(secondCount int) {
		for range secondCount {
			for index, worker := range h.workers {
				worker.findings.Reset()
				switch state := placementtest.GetReplicaState(h.getVersion(), h.getRecord(index)); {
				case state == placement.Assigned && h.getVersion().URL() == uploadedURL:
					worker.findings.Complete = []uint64{1}
				case state == placement.Assigned:
					worker.findings.Failures = []*pb.DownloadFailure{{Version: 1, Kind: pb.FailureKind_FAILURE_KIND_OBJECT, Message: nodeprotocol.RefusalPrefix + "404"}}
				case state == placement.Cancelling || uploadedURL == "":
					worker.findings.Absent = []uint64{1}
				}
			}
			h.runFor(time.Second)
			if len(h.checks) > 0 && uploadedURL == "" {
				h.answerCheck(catalog.ObjectWrong, wrongHashMessage)
			}
		}
	}
	h.isArchiveStalled = true
	putChunk("first")
	runWorkers(5)
	require.True(t, h.getChange().GetDecided())
	uploadedURL = ""
	runWorkers(5)
	h.isArchiveStalled = false
	runWorkers(300)
	require.Equal(t, catalog.Pending, h.getVersion().Phase())
	require.Equal(t, catalog.ObjectWrong, h.getVersion().Object())

	putChunk("second")
	runWorkers(60)
	assert.Equal(t, catalog.Visible, h.getVersion().Phase())
	assert.EqualValues(t, 1, stored.LastChange())
}
