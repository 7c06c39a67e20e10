package schedulercore_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// runWithRelays reports from three gateways, at relay-0:1 to relay-2:1. adjust may be nil.
func (h *harness) runWithRelays(duration time.Duration, adjust func(*pb.GatewayReport)) {
	for range duration / time.Second {
		batch := &pb.ReportBatch{Id: &pb.BatchID{Session: 2}}
		for index := range 3 {
			name := fmt.Sprint("relay-", index)
			report := &pb.GatewayReport{Name: name, RelayAddress: name + ":1", Applied: h.machine.State().Number()}
			if adjust != nil {
				adjust(report)
			}
			batch.Gateways = append(batch.Gateways, report)
		}
		h.core.ReceiveBatch(batch, h.now)
		h.runFor(time.Second)
	}
}

func (h *harness) listRelayNames(workerIndex int) (names []string) {
	for _, relay := range h.getRecord(workerIndex).ToRouting().GetRelays() {
		names = append(names, relay.GetName())
	}
	return names
}

// restartBehindNAT gives worker 0 a new session whose address fails.
func (h *harness) restartBehindNAT() *scriptedWorker {
	h.workers[0] = &scriptedWorker{name: "worker-0", session: 2, isUnreachable: true}
	h.runWithRelays(8*time.Second, nil)
	require.False(h.t, h.getRecord(0).IsEligible())
	require.Contains(h.t, h.getRecord(0).Route().GetReason(), "connection refused")
	return h.workers[0]
}

func TestWorkerCountsOnlyWhileItHasAPath(t *testing.T) {
	h := newHarness(t, 4)
	worker := h.restartBehindNAT()
	worker.tunnels = []string{"elsewhere:22"}
	h.runWithRelays(8*time.Second, nil)
	require.False(t, h.getRecord(0).IsEligible(), "no gateway has announced that relay")

	worker.tunnels = []string{"relay-0:1", "relay-1:1", "relay-2:1"}
	h.runWithRelays(4*time.Second, nil)
	require.True(t, h.getRecord(0).IsEligible())
	assert.Equal(t, nodeprotocol.GetRelayedAddress("worker-0"), h.getRecord(0).ToRouting().GetAddress())
	assert.Equal(t, []string{"relay-0", "relay-1"}, h.listRelayNames(0))
	assert.EqualValues(t, 1, h.getStatus().GetRelayedWorkers())
	assert.EqualValues(t, 3, h.getStatus().GetRelays())

	worker.tunnels = []string{"relay-1:1", "relay-2:1"}
	for range 200 {
		h.runWithRelays(time.Second, nil)
		require.True(t, h.getRecord(0).IsEligible())
	}
	assert.Equal(t, []string{"relay-1", "relay-2"}, h.listRelayNames(0))

	worker.tunnels = nil
	h.runWithRelays(12*time.Second, nil)
	require.Equal(t, placement.Suspect, h.getRecord(0).Liveness())
	worker.tunnels = []string{"relay-0:1"}
	h.runWithRelays(4*time.Second, nil)
	require.True(t, h.getRecord(0).IsEligible())

	worker.isUnreachable = false
	h.runWithRelays(10*time.Minute, nil)
	assert.Nil(t, h.getRecord(0).Route())
	assert.Equal(t, h.getRecord(0).Spec().GetAddress(), h.getRecord(0).ToRouting().GetAddress())
}

func TestReportedWorkerIsAskedForTunnelsOnlyIfRelaysCannotReachIt(t *testing.T) {
	h := newHarness(t, 4)
	h.runWithRelays(4*time.Second, nil)
	h.workers[0].refusesGateways = true
	h.runWithRelays(40*time.Second, func(report *pb.GatewayReport) {
		report.ProbeRequests = []uint32{h.getRecord(0).ID(), h.getRecord(1).ID()}
	})
	assert.True(t, h.getRecord(0).Route().GetKeepsAddress())
	assert.Nil(t, h.getRecord(1).Route())
	assert.True(t, h.getRecord(0).IsEligible())

	h.workers[0].tunnels = []string{"relay-0:1"}
	h.runWithRelays(4*time.Second, nil)
	assert.Equal(t, []string{"relay-0"}, h.listRelayNames(0))
	assert.False(t, h.getRecord(0).IsRelayed())
}

func TestHeartbeatsListSixteenOwnersOfEachSite(t *testing.T) {
	h := newHarness(t, 3)
	require.NoError(t, h.core.OpenGatewayStream(gatewayStream, "gateway", newHello(0), h.now))
	for range 5 {
		batch := &pb.ReportBatch{Id: &pb.BatchID{Session: 2}}
		for index := range 22 {
			name, site := fmt.Sprint("gateway-", index), map[bool]string{true: "small", false: "large"}[index < 2]
			batch.Gateways = append(batch.Gateways, &pb.GatewayReport{Name: name, Site: site, OwnerAddress: name + ":1"})
		}
		h.core.ReceiveBatch(batch, h.now)
		h.runFor(time.Second)
	}
	var latest *pb.RelayList
	for _, update := range h.gatewayUpdates {
		latest = cmp.Or(update.GetHeartbeat().GetRelays(), latest)
	}
	countsBySite := map[string]int{}
	for _, owner := range latest.GetOwners() {
		countsBySite[owner.GetSite()]++
	}
	assert.Equal(t, map[string]int{"small": 2, "large": 16}, countsBySite)
}
