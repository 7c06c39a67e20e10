package gatewaycore_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

var (
	heartbeatInterval = settings.Default().HeartbeatInterval
	graceWindow       = settings.Default().GraceWindow
)

// coreHarness drives a Core and records its output.
type coreHarness struct {
	*gatewaycore.Core
	now        time.Duration
	hello      *pb.Hello
	reports    []*pb.GatewayReport
	reconnects []error
	probed     []uint32
	testReads  []gatewaycore.TestRead
	// absentWorkers are those of the Welcome in adoptRecovery.
	absentWorkers []*pb.WorkerContact
}

func (h *coreHarness) StartTestRead(test gatewaycore.TestRead) {
	h.testReads = append(h.testReads, test)
}

func (h *coreHarness) Reconnect(reason error)        { h.reconnects = append(h.reconnects, reason) }
func (h *coreHarness) Probe(worker *snapshot.Worker) { h.probed = append(h.probed, worker.ID) }

func (h *coreHarness) Send(message *pb.GatewayMessage) {
	if hello := message.GetHello(); hello != nil {
		h.hello = hello
	} else {
		h.reports = append(h.reports, message.GetReport())
	}
}

func newCoreHarness(seed uint64) *coreHarness {
	h := new(coreHarness)
	h.Core = gatewaycore.New(gatewaycore.Config{Seed: seed}, h, 0)
	h.connect("cluster")
	return h
}

// newServingHarness returns a core that serves the snapshot.
func newServingHarness(served *snapshot.Snapshot) *coreHarness {
	h := newCoreHarness(1)
	h.AdoptSnapshot(served, 0)
	h.acknowledge(h.getLastReport().Sequence, served.Number())
	return h
}

func (h *coreHarness) connect(clusterID string) {
	h.StreamOpened(h.now)
	h.Receive(&pb.GatewayUpdate{Update: &pb.GatewayUpdate_Welcome{Welcome: &pb.Welcome{ProtocolVersion: nodeprotocol.ProtocolVersion, ClusterId: clusterID}}}, h.now)
}

// connectAfterRecovery opens a stream to a scheduler whose epoch has the first number epochStart.
func (h *coreHarness) connectAfterRecovery(epochStart uint64, absentWorkers ...*pb.WorkerContact) {
	h.StreamOpened(h.now)
	h.Receive(&pb.GatewayUpdate{Update: &pb.GatewayUpdate_Welcome{Welcome: &pb.Welcome{
		ProtocolVersion: nodeprotocol.ProtocolVersion, ClusterId: "cluster",
		EpochStart: epochStart, AbsentWorkers: absentWorkers,
	}}}, h.now)
}

func (h *coreHarness) getLastReport() *pb.GatewayReport { return h.reports[len(h.reports)-1] }

func (h *coreHarness) acknowledge(sequence, number uint64) {
	h.Receive(&pb.GatewayUpdate{Update: &pb.GatewayUpdate_Heartbeat{Heartbeat: &pb.Heartbeat{Number: number, AcknowledgedSequence: sequence}}}, h.now)
}

func (h *coreHarness) deliver(deltas ...*pb.SnapshotDelta) {
	for _, delta := range deltas {
		h.Receive(&pb.GatewayUpdate{Update: &pb.GatewayUpdate_Delta{Delta: delta}}, h.now)
	}
}

func (h *coreHarness) advanceTime(duration time.Duration) {
	for end := h.now + duration; h.now < end; {
		h.now = min(end, max(h.now, h.NextDeadline()))
		h.Tick(h.now)
	}
}

// advanceSnapshot completes the delta as the successor of base.
func advanceSnapshot(t testing.TB, base *snapshot.Snapshot, delta *pb.SnapshotDelta) (*snapshot.Snapshot, *pb.SnapshotDelta) {
	delta.Base, delta.Number = base.Number(), max(delta.Number, base.Number()+1)
	next, err := base.Advance(delta)
	require.NoError(t, err)
	return next, delta
}

func TestStartRule(t *testing.T) {
	first := buildFleet(t, 3, 1)
	_, delta := advanceSnapshot(t, first, &pb.SnapshotDelta{})
	h := newCoreHarness(1)
	h.deliver(slices.Collect(first.Pages())...)
	h.acknowledge(0, 1)
	h.acknowledge(newCoreHarness(2).getLastReport().Sequence, 1)
	h.acknowledge(h.getLastReport().Sequence+1, 1)
	assert.Nil(t, h.View().Snapshot, "no report of this process is acknowledged")
	assert.True(t, h.getLastReport().BarrierRequested)

	h.acknowledge(h.getLastReport().Sequence, 2)
	assert.Nil(t, h.View().Snapshot, "the acknowledged number is not applied")
	h.deliver(delta)
	assert.Equal(t, uint64(2), h.View().Snapshot.Number())
	h.advanceTime(heartbeatInterval)
	assert.False(t, h.getLastReport().BarrierRequested)
	assert.Equal(t, uint64(2), h.getLastReport().Applied)
}

func TestStalenessCountsFromSendTime(t *testing.T) {
	for delay, expectStale := range map[time.Duration]bool{graceWindow - 2*heartbeatInterval: false, graceWindow + heartbeatInterval: true, 3 * graceWindow: true} {
		h := newCoreHarness(1)
		h.AdoptSnapshot(buildFleet(t, 3, 0), 0)
		// Every heartbeat arrives on time, but acknowledges a report sent `delay` ago.
		for index := -int(delay / heartbeatInterval); index < 1000; index++ {
			if !h.IsConnected() {
				h.connect("cluster")
				h.reports = h.reports[:len(h.reports)-1]
			}
			if index >= 0 {
				h.acknowledge(h.reports[index].Sequence, 1)
				require.NotNil(t, h.View().Snapshot)
				require.Equal(t, expectStale, h.View().IsStale(h.now+heartbeatInterval), "delay %s, report %d", delay, index)
			}
			reportCount := len(h.reports)
			if h.advanceTime(heartbeatInterval); len(h.reports) == reportCount {
				h.connect("cluster")
			}
		}
	}
}

func TestGatewayServesStaleDuringOutage(t *testing.T) {
	h := newServingHarness(buildFleet(t, 3, 1))
	h.advanceTime(3*heartbeatInterval - 1)
	assert.Empty(t, h.reconnects)
	h.advanceTime(1)
	assert.Len(t, h.reconnects, 1)
	assert.False(t, h.View().IsStale(graceWindow))
	assert.True(t, h.View().IsStale(graceWindow+1))

	h.advanceTime(graceWindow)
	assert.NotNil(t, h.View().Snapshot)
	h.connect("cluster")
	assert.Equal(t, uint64(1), h.hello.Applied)
	assert.True(t, h.getLastReport().BarrierRequested)
	h.acknowledge(h.getLastReport().Sequence, 1)
	assert.False(t, h.View().IsStale(h.now))
}

func TestHeartbeatsWithoutAcknowledgementsLoseContact(t *testing.T) {
	h := newServingHarness(buildFleet(t, 3, 1))
	for range 10 {
		h.advanceTime(heartbeatInterval)
		h.acknowledge(0, 1)
	}
	assert.Len(t, h.reconnects, 1)
}

func TestSlowFullTransferIsContact(t *testing.T) {
	h := newCoreHarness(1)
	pages := slices.Collect(buildFleet(t, 3, 70000).Pages())
	require.Greater(t, len(pages), 5)
	for _, page := range pages {
		assert.Zero(t, h.Snapshot().Number(), "a partial snapshot must stay hidden")
		h.advanceTime(2 * heartbeatInterval)
		h.deliver(page)
	}
	assert.Empty(t, h.reconnects)
	assert.Equal(t, 70000, h.Snapshot().VersionCount())
}

func TestChecksumMismatchResynchronizesWithoutGoingBack(t *testing.T) {
	first := buildFleet(t, 3, 1)
	second, secondDelta := advanceSnapshot(t, first, &pb.SnapshotDelta{})
	_, thirdDelta := advanceSnapshot(t, second, &pb.SnapshotDelta{})
	h := newServingHarness(second)
	h.deliver(secondDelta)
	assert.Empty(t, h.reconnects, "a repeated delta is ignored")

	h.deliver(&pb.SnapshotDelta{Base: 2, Number: 3, Checksum: 1}, thirdDelta)
	require.Len(t, h.reconnects, 1)
	require.ErrorIs(t, h.reconnects[0], snapshot.ErrChecksum)
	h.connect("cluster")
	assert.Zero(t, h.hello.Applied)
	h.deliver(slices.Collect(first.Pages())...)
	assert.Same(t, second, h.View().Snapshot, "a lagging scheduler must not lower the number")
	h.deliver(secondDelta, thirdDelta)
	assert.Equal(t, uint64(3), h.View().Snapshot.Number())
}

func TestOtherClusterAndEarlierEpochAreRefused(t *testing.T) {
	restored, _ := advanceSnapshot(t, buildFleet(t, 3, 1), &pb.SnapshotDelta{Number: 1 << 40})
	h := newCoreHarness(1)
	h.connectAfterRecovery(restored.Number())
	h.AdoptSnapshot(restored, 0)
	h.acknowledge(h.getLastReport().Sequence, restored.Number())
	h.advanceTime(heartbeatInterval)
	expected := h.View()
	h.acknowledge(h.getLastReport().Sequence, 7)
	h.connect("other")
	h.acknowledge(h.getLastReport().Sequence, restored.Number())
	require.Len(t, h.reconnects, 2)
	assert.ErrorContains(t, h.reconnects[0], "an earlier epoch")
	assert.ErrorContains(t, h.reconnects[1], `cluster "other"`)
	assert.Equal(t, expected, h.View())
}

func TestStartingGatewayIsNotBoundToAnEmptyCluster(t *testing.T) {
	h := newCoreHarness(1)
	initial, _ := advanceSnapshot(t, snapshot.Empty(), &pb.SnapshotDelta{})
	h.AdoptSnapshot(initial, 0)
	h.acknowledge(h.getLastReport().Sequence, 2)
	h.connect("restored")
	assert.Empty(t, h.hello.ClusterId)
	assert.Zero(t, h.hello.Applied)

	restored, _ := advanceSnapshot(t, buildFleet(t, 3, 1), &pb.SnapshotDelta{Number: 1 << 40})
	h.AdoptSnapshot(restored, 0)
	assert.Nil(t, h.View().Snapshot, "the empty cluster's acknowledgement is void")
	h.acknowledge(h.getLastReport().Sequence, restored.Number())
	assert.Equal(t, "restored", h.View().ClusterID)
	assert.Empty(t, h.reconnects)
}

func TestOnlyChangesTriggerReports(t *testing.T) {
	first := buildFleet(t, 3, 1)
	moved, move := advanceSnapshot(t, first, &pb.SnapshotDelta{Chunks: []*pb.RoutingChunk{{Version: 1, Dataset: "events", End: 1, VisibleFrom: 1}}})
	_, deletion := advanceSnapshot(t, moved, &pb.SnapshotDelta{Chunks: []*pb.RoutingChunk{{Version: 1, Dataset: "events", End: 1, VisibleFrom: 1, ReplacedAt: 3}}})
	h := newServingHarness(first)
	h.deliver(move)
	assert.Equal(t, uint64(1), h.getLastReport().Applied)
	h.deliver(deletion)
	assert.Equal(t, uint64(3), h.getLastReport().Applied)
}

func TestHotVersionsSurviveManyColdOnes(t *testing.T) {
	h := newServingHarness(buildFleet(t, 3, 1))
	for cold := range uint64(10000) {
		h.CountReads(100+cold, 1)
		h.CountReads(1+cold%2, uint32(2+cold%2))
	}
	h.advanceTime(2 * heartbeatInterval)
	report := h.getLastReport()
	require.Len(t, report.HotVersions, 64)
	assert.Equal(t, 2*heartbeatInterval, report.HotWindow.AsDuration())
	assert.Equal(t, []uint64{2, 15000, 1, 10000}, []uint64{
		report.HotVersions[0].Version, uint64(report.HotVersions[0].ReadCount), report.HotVersions[1].Version, uint64(report.HotVersions[1].ReadCount),
	})
}

func TestNewHottestVersionIsReportedEarly(t *testing.T) {
	h := newServingHarness(buildFleet(t, 3, 1))
	var windows []time.Duration
	for _, version := range []uint64{1, 1, 1, 1, 1, 2, 2, 2, 2} {
		h.CountReads(version, 100)
		h.acknowledge(h.getLastReport().Sequence, 1)
		h.advanceTime(heartbeatInterval)
		windows = append(windows, h.getLastReport().HotWindow.AsDuration()/heartbeatInterval)
	}
	assert.Equal(t, []time.Duration{0, 2, 1, 0, 2, 1, 1, 0, 2}, windows)
}

func TestUnreachableWorkerIsReportedUntilProbeSucceeds(t *testing.T) {
	fleet := buildFleet(t, 3, 1)
	h := newServingHarness(fleet)
	read := startRead(h.Selector(), fleet, 0, 0)
	refused := read.attempts[0].worker.ID
	read.finishLast(gatewaycore.Unreachable)
	read.finishLast(gatewaycore.Succeeded)
	for range 2 {
		h.advanceTime(heartbeatInterval)
		h.acknowledge(h.getLastReport().Sequence, 1)
		assert.Equal(t, []uint32{refused}, h.getLastReport().ProbeRequests)
		h.Selector().ProbeFinished(refused, false)
	}
	assert.Equal(t, []uint32{refused, refused}, h.probed, "once for each report")
	assert.Equal(t, refused, h.Selector().RankReplicas(newRequest(fleet, 0), h.now)[2].ID)

	h.Selector().ProbeFinished(refused, true)
	h.advanceTime(heartbeatInterval)
	assert.Empty(t, h.getLastReport().ProbeRequests)
	assert.Zero(t, h.Selector().EjectedCount())
}

// The second fill is from a newer backup, which has a number that the first one has lost.
func TestLostNumberStaysLostUntilTheSnapshotOfTheNextFill(t *testing.T) {
	const number, firstFill, secondFill = 50, 1 << 40, 2 << 40
	h := newCoreHarness(1)
	announceFill := func(lastKnownNumber, epochStart uint64) *snapshot.Snapshot {
		h.StreamOpened(h.now)
		h.Receive(&pb.GatewayUpdate{Update: &pb.GatewayUpdate_Welcome{Welcome: &pb.Welcome{
			ProtocolVersion: nodeprotocol.ProtocolVersion, ClusterId: "cluster", EpochStart: epochStart,
			LostNumbers: []*pb.NumberRange{{First: lastKnownNumber + 1, Last: epochStart - 1}},
		}}}, h.now)
		filled, _ := advanceSnapshot(t, buildFleet(t, 3, 1), &pb.SnapshotDelta{Number: epochStart})
		return filled
	}
	h.AdoptSnapshot(announceFill(number-1, firstFill), 0)
	h.acknowledge(h.getLastReport().Sequence, firstFill)
	require.True(t, h.View().IsLostNumber(number))

	filled := announceFill(number, secondFill)
	assert.True(t, h.View().IsLostNumber(number), "the served snapshot lacks it")
	h.AdoptSnapshot(filled, 0)
	assert.False(t, h.View().IsLostNumber(number))
	assert.True(t, h.View().IsLostNumber(firstFill))
}
