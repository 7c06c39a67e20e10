package workercore

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	testCluster  = "cluster"
	sourceOrigin = pb.TransferSource_TRANSFER_SOURCE_ORIGIN
	sourcePeer   = pb.TransferSource_TRANSFER_SOURCE_PEER
	sourcePatch  = pb.TransferSource_TRANSFER_SOURCE_PATCH
	stateListed  = pb.ReplicaState_REPLICA_STATE_LISTED
	stateRetired = pb.ReplicaState_REPLICA_STATE_RETIRED
)

type event struct {
	at  time.Duration
	run func()
}

type testFile struct {
	size, length           int64
	patchSize, patchLength int64
	complete, deleting     bool
	// sha256 is set once the file has the name that all copies with its bytes share.
	sha256 string
}

type transfer struct {
	at        time.Duration
	byteCount int64
}

type testFetch struct {
	FetchRequest
	requestedAt time.Duration
	received    int64
	// proofBytes is the size of the proof until it arrives, with the first piece.
	proofBytes int64
	// hangs means that the source never answers.
	hangs bool
	// lastArrival is when the last byte of a cancelled range can arrive.
	lastArrival time.Duration
}

func (f *testFetch) countOutstandingBytes() int64 { return f.Length - f.received + f.proofBytes }

// harness is the driver of one Core: a disk, a network and a scheduler in virtual
// time. It checks the budget, the capacity and every deletion from its own records.
type harness struct {
	t        require.TestingT
	core     *Core
	now      time.Duration
	events   []event
	settings settings.Settings
	spec     *pb.WorkerSpec
	config   Config

	files map[uint64]*testFile
	// operations holds the versions with an unanswered Verify or Delete.
	operations    map[uint64]bool
	earlyBuilds   map[uint64]*earlyBuild
	fetches       []*testFetch
	transfers     []transfer
	requests      []FetchRequest
	verifications []VerifyRequest
	deletes       []DeleteCause
	completedAt   map[uint64]time.Duration

	roundTrip, verifyTime, deleteTime time.Duration
	// responseDelays adds to roundTrip for the ranges of a version.
	responseDelays map[uint64]time.Duration
	// limitChangedAt is the time of the last change of the cycle or the budget.
	limitChangedAt time.Duration
	// linkRate is in bytes per second; zero is unlimited.
	linkRate   float64
	linkFreeAt time.Duration
	// originConnectionRate limits each range from the origin, in bytes per second; zero is unlimited.
	originConnectionRate int64
	// getFetchFault can return faultHang and faultThrottled.
	getFetchFault  func(FetchRequest) Fault
	getVerifyFault func(VerifyRequest) Fault

	number, incarnation uint64
	entries             map[uint64]*pb.AssignmentEntry
	reconciled          bool
	// silent stops the heartbeats.
	silent      bool
	hello       *pb.Hello
	report      *pb.WorkerReport
	reportCount int
	reconnects  []error
}

const (
	faultHang      Fault = 255
	faultThrottled Fault = 254
)

// maxCancelDelay bounds the time in which the driver answers a CancelFetch.
const maxCancelDelay = 150 * time.Millisecond

func newHarness(t require.TestingT, capacity int64, budget float64) *harness {
	return &harness{
		t: t, settings: settings.Default(), spec: &pb.WorkerSpec{Capacity: capacity, DownloadBudget: budget},
		files: map[uint64]*testFile{}, entries: map[uint64]*pb.AssignmentEntry{}, completedAt: map[uint64]time.Duration{},
		getFetchFault:  func(FetchRequest) Fault { return FaultNone },
		getVerifyFault: func(VerifyRequest) Fault { return FaultNone },
		reconciled:     true,
	}
}

func formatHash(version uint64) string { return fmt.Sprintf("%064x", version) }

// startProcess starts a Core on the current disk, and abandons the previous one.
func (h *harness) startProcess() {
	for _, fetch := range h.fetches {
		h.recordTransfer(fetch.countOutstandingBytes())
	}
	// A new process cannot know of bytes that are still in flight.
	for index := range h.transfers {
		h.transfers[index].at = min(h.transfers[index].at, h.now)
	}
	h.events, h.operations, h.earlyBuilds, h.fetches = nil, map[uint64]bool{}, map[uint64]*earlyBuild{}, nil
	h.config.Seed++
	h.config.Spec, h.config.Copies, h.config.Partials = h.spec, nil, nil
	for version, file := range h.files {
		file.deleting, file.patchSize, file.patchLength = false, 0, 0
		if file.complete {
			h.config.Copies = append(h.config.Copies, Copy{Version: version, Size: file.size, SHA256: formatHash(version)})
		} else {
			file.size = file.length
			h.config.Partials = append(h.config.Partials, Partial{version, file.length})
		}
	}
	h.core = New(h.config, h, h.now)
	h.sendHeartbeats()
}

func (h *harness) sendHeartbeats() {
	h.scheduleEvent(h.settings.HeartbeatInterval, func() {
		if !h.silent {
			h.sendHeartbeat(&pb.Heartbeat{Number: h.number})
		}
		h.sendHeartbeats()
	})
}

func (h *harness) sendHeartbeat(heartbeat *pb.Heartbeat) {
	h.core.Receive(&pb.WorkerUpdate{Update: &pb.WorkerUpdate_Heartbeat{Heartbeat: heartbeat}}, h.now)
}

func (h *harness) sendAssignment(message *pb.Assignment) {
	h.core.Receive(&pb.WorkerUpdate{Update: &pb.WorkerUpdate_Assignment{Assignment: message}}, h.now)
}

func (h *harness) sendUnregistered() {
	h.core.Receive(&pb.WorkerUpdate{Update: &pb.WorkerUpdate_Unregistered{Unregistered: &pb.Unregistered{}}}, h.now)
}

func (h *harness) openStream(clusterID string) {
	h.core.StreamOpened(h.now)
	h.core.Receive(&pb.WorkerUpdate{Update: &pb.WorkerUpdate_Welcome{Welcome: &pb.Welcome{
		ProtocolVersion: nodeprotocol.ProtocolVersion, ClusterId: clusterID, Settings: h.settings.ToProto(),
	}}}, h.now)
}

// connectStream registers the session if it is new, and sends the full assignment,
// one entry to a page.
func (h *harness) connectStream() {
	h.openStream(testCluster)
	if h.report.Incarnation == 0 {
		h.number++
		h.incarnation = h.number
	}
	for _, version := range slices.Sorted(maps.Keys(h.entries)) {
		page := h.buildAssignment(h.entries[version])
		page.Full, page.MorePages = true, true
		h.sendAssignment(page)
	}
	last := h.buildAssignment()
	last.Full, last.Settings = true, h.settings.ToProto()
	h.sendAssignment(last)
}

func (h *harness) startWorker() *harness {
	h.startProcess()
	h.connectStream()
	return h
}

func (h *harness) buildAssignment(entries ...*pb.AssignmentEntry) *pb.Assignment {
	message := &pb.Assignment{
		Number: h.number, Session: h.report.Session, Incarnation: h.incarnation, Entries: entries,
		Status: &pb.WorkerStatus{Reconciled: h.reconciled},
	}
	for _, entry := range h.entries {
		message.Checksum += nodeprotocol.HashEntry(entry.Version, entry.State, entry.Replaced)
	}
	return message
}

func (h *harness) commitEntry(entry *pb.AssignmentEntry) *pb.Assignment {
	h.number++
	h.entries[entry.Version] = entry
	if entry.State == stateNone {
		delete(h.entries, entry.Version)
	}
	return h.buildAssignment(entry)
}

func (h *harness) setState(version uint64, state pb.ReplicaState) {
	h.sendAssignment(h.commitEntry(&pb.AssignmentEntry{Version: version, State: state}))
}

func newOrder(version uint64, size int64, reason pb.Reason) *pb.DownloadOrder {
	return &pb.DownloadOrder{Chunk: &pb.ChunkSpec{Size: size, Sha256: formatHash(version)}, Reason: reason}
}

func (h *harness) assignVersion(version uint64, size int64, reason pb.Reason) {
	h.assignOrder(version, newOrder(version, size, reason))
}

func (h *harness) assignOrder(version uint64, order *pb.DownloadOrder) {
	order.Number = h.number + 1
	h.sendAssignment(h.commitEntry(&pb.AssignmentEntry{Version: version, State: stateAssigned, Download: order}))
}

func (h *harness) addCopy(version uint64, size int64) {
	h.files[version] = &testFile{size: size, length: size, complete: true}
}

func (h *harness) scheduleEvent(delay time.Duration, run func()) {
	index := len(h.events)
	for index > 0 && h.events[index-1].at > h.now+delay {
		index--
	}
	h.events = slices.Insert(h.events, index, event{h.now + delay, run})
}

func (h *harness) advanceTime(duration time.Duration) {
	end := h.now + duration
	for {
		deadline := h.core.NextDeadline()
		if min(deadline, h.events[0].at) > end {
			h.now = end
			return
		}
		if deadline < h.events[0].at {
			h.now = max(h.now, deadline)
			h.core.Tick(h.now)
			require.Greater(h.t, h.core.NextDeadline(), h.now, "Tick left a timer due")
			continue
		}
		next := h.events[0]
		h.now, h.events = next.at, h.events[1:]
		next.run()
	}
}

func (h *harness) recordTransfer(byteCount int64) { h.recordArrival(byteCount, h.now) }

// recordArrival takes a time in the future for bytes that are still in flight.
func (h *harness) recordArrival(byteCount int64, at time.Duration) {
	index := len(h.transfers)
	for index > 0 && h.transfers[index-1].at > at {
		index--
	}
	h.transfers = slices.Insert(h.transfers, index, transfer{at, byteCount})
}

func (h *harness) setCycle(cycle time.Duration) {
	h.settings.Cycle, h.limitChangedAt = cycle, h.now
	h.number++
	message := h.buildAssignment()
	message.Settings = h.settings.ToProto()
	h.sendAssignment(message)
}

func (h *harness) setBudget(bytesPerSecond float64) {
	h.spec = &pb.WorkerSpec{Capacity: h.spec.Capacity, DownloadBudget: bytesPerSecond}
	h.limitChangedAt = h.now
	h.core.SetSpec(h.spec, h.now)
	h.connectStream()
}

// checkBudget checks the cycle that ends now, as if every outstanding byte arrived at once.
func (h *harness) checkBudget() {
	require.LessOrEqual(h.t, float64(h.countChargedBytes()), h.getCycleBudget(), "budget at %s", h.now)
}

func (h *harness) countChargedBytes() int64 {
	var outstanding int64
	for _, fetch := range h.fetches {
		outstanding += fetch.countOutstandingBytes()
	}
	return outstanding + h.countTransferredBytes(h.now-h.settings.Cycle, timeline.Never)
}

// checkArrivals checks the bytes that have arrived or left in the cycle that ends now.
func (h *harness) checkArrivals() {
	used := h.countTransferredBytes(h.now-h.settings.Cycle, h.now)
	require.LessOrEqual(h.t, float64(used), h.getCycleBudget(), "bytes in the cycle that ends at %s", h.now)
}

func (h *harness) getCycleBudget() float64 { return h.spec.DownloadBudget * h.settings.Cycle.Seconds() }

func (h *harness) countTransferredBytes(from, to time.Duration) (byteCount int64) {
	for _, past := range slices.Backward(h.transfers) {
		if past.at < from {
			break
		}
		if past.at <= to {
			byteCount += past.byteCount
		}
	}
	return byteCount
}

func (h *harness) uploadBytes(byteCount int64) int64 {
	granted, _ := h.core.ChargeUpload(byteCount, h.now)
	h.core.FinishUpload(granted, h.now)
	if granted > 0 {
		h.recordTransfer(granted)
		h.checkBudget()
	}
	return granted
}
