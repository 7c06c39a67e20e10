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

// uploadHarness has an origin with at most one object, whose workers lose their copies while it has none.
type uploadHarness struct {
	*harness
	uploadedURL string
}

// newLostDecision returns a cluster whose change 1 has lost its copies and its object, while its decision is being archived.
func newLostDecision(t *testing.T) *uploadHarness {
	h := &uploadHarness{harness: newHarness(t, 3)}
	h.apply(placementtest.NewDatasetCommand(&pb.Dataset{Name: "events"}))
	h.isArchiveStalled = true
	h.putChunk("first")
	h.runWorkers(5)
	require.True(t, h.getChange().GetDecided())
	h.uploadedURL = ""
	h.runWorkers(5)
	require.True(t, h.getChange().GetDecided(), "the archive may have the decision, and lacks its withdrawal")
	h.isArchiveStalled = false
	return h
}

func (h *uploadHarness) putChunk(token string) {
	digest := hex.EncodeToString(trueRoot)
	upload := &pb.AddUpload{ContentUrl: "http://origin.test/events/" + digest, Token: token, Size: 10}
	h.apply(placement.NewEffectCommand(&pb.CatalogEffect{Effect: &pb.CatalogEffect_AddUpload{AddUpload: upload}}))
	h.uploadedURL = h.machine.State().Catalog().FindUpload(upload.GetContentUrl())
	chunk := &pb.ChunkSpec{End: 1, Url: h.uploadedURL, Size: 10, Sha256: digest, Root: digest, Format: jsonLines}
	h.submitRequest(&pb.ChangeRequest{Dataset: "events", Add: []*pb.ChunkSpec{chunk}, NewObjects: true})
}

func (h *uploadHarness) runWorkers(secondCount int) {
	for range secondCount {
		for index, worker := range h.workers {
			findings := &worker.findings
			findings.Reset()
			for version := range h.getRecord(index).Versions() {
				switch state := placementtest.GetReplicaState(version, h.getRecord(index)); {
				case state == placement.Assigned && version.URL() == h.uploadedURL:
					findings.Complete = append(findings.Complete, version.ID())
				case state == placement.Assigned:
					findings.Failures = append(findings.Failures, &pb.DownloadFailure{Version: version.ID(), Kind: pb.FailureKind_FAILURE_KIND_OBJECT, Message: nodeprotocol.RefusalPrefix + "404"})
				case state == placement.Cancelling || h.uploadedURL == "":
					findings.Absent = append(findings.Absent, version.ID())
				}
			}
		}
		h.runFor(time.Second)
		if len(h.checks) > 0 && h.uploadedURL == "" {
			h.answerCheck(catalog.ObjectWrong, wrongHashMessage)
		}
	}
}

func TestDecidedChangeThatLostItsCopiesAndItsObjectFailsAndReleasesItsKeys(t *testing.T) {
	h := newLostDecision(t)
	h.runWorkers(300)
	require.Equal(t, pb.ChangeState_CHANGE_STATE_FAILED, h.getChange().GetState(), h.getChange().GetWaitingReason())

	h.putChunk("second")
	h.runWorkers(60)
	assert.Equal(t, catalog.Visible, h.machine.State().Version(2).Phase())
}

func TestDecidedChangeThatCannotRegainItsFloorCanBeCancelled(t *testing.T) {
	h := newLostDecision(t)
	h.workers[0].isSilent = true
	h.apply(placement.NewEffectCommand(catalog.NewObjectStateEffect(1, catalog.ObjectVerified)))
	h.putChunk("second")
	h.runWorkers(20)
	require.Equal(t, pb.ChangeState_CHANGE_STATE_PENDING, h.getChange().GetState())
	h.apply(placement.NewEffectCommand(catalog.NewCancelEffect(1, "admin")))
	assert.Equal(t, pb.ChangeState_CHANGE_STATE_CANCELLED, h.getChange().GetState())
}
