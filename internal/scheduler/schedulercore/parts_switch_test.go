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

func (h *harness) openOldGatewayStream() error {
	hello := newHello(0)
	hello.FeatureLevel = nodeprotocol.PartsFeatureLevel - 1
	return h.core.OpenGatewayStream(gatewayStream, "old", hello, h.now)
}

func (h *harness) submitChunkWithParts() {
	h.apply(placementtest.NewDatasetCommand(&pb.Dataset{Name: "events"}))
	digest := hex.EncodeToString(trueRoot)
	chunk := &pb.ChunkSpec{End: 10, Url: "http://origin.test/1", Size: 400, Sha256: digest, Root: digest, Format: jsonLines}
	h.submitRequest(&pb.ChangeRequest{Dataset: "events", Add: []*pb.ChunkSpec{placementtest.AddParts(chunk, 4)}, NewObjects: true})
}

func TestPartsWaitForTheRetentionAfterTheLastOldGateway(t *testing.T) {
	h := newHarness(t, 3)
	h.apply(placement.NewEffectCommand(catalog.NewSettingsEffect(map[string]string{"pause_downloads": "true"})))
	require.NoError(t, h.openOldGatewayStream())
	h.core.ReceiveGatewayReport(gatewayStream, &pb.GatewayReport{Sequence: 1}, h.now)
	h.runFor(time.Second)
	h.submitChunkWithParts()
	h.runFor(h.machine.State().Retention() / 2)
	h.core.BecomeLeader(1, h.now)
	h.runFor(h.machine.State().Retention()/2 - time.Minute)
	require.False(t, h.getStatus().GetParts().GetEnabled())
	assert.Contains(t, h.getStatus().GetParts().GetWaitingReason(), "v0.3.0")
	h.runFor(2 * time.Minute)
	assert.True(t, h.getStatus().GetParts().GetEnabled())
}

func TestSwitchRefusesAnOldGatewayOfWhichTheLeaderHasNotHeard(t *testing.T) {
	h := newHarness(t, 16)
	require.NoError(t, h.openOldGatewayStream())
	h.submitChunkWithParts()
	assert.EqualValues(t, 100, h.core.ListDatasets().GetDatasets()[0].GetDataset().GetPartSize())
	h.runFor(300 * time.Millisecond)
	require.ErrorContains(t, h.closed[gatewayStream], "upgrade it")
	explanation, err := h.core.ExplainChunk(&pb.ExplainChunkRequest{Dataset: "events"}, h.now)
	require.NoError(t, err)
	require.Len(t, explanation.GetVersions(), 1)
	assert.Len(t, explanation.GetVersions()[0].GetParts(), 4, "the change that caused the switch is split")

	h.restartFromCheckpoint()
	assert.ErrorContains(t, h.openOldGatewayStream(), "upgrade it")
}
