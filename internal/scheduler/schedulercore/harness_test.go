package schedulercore_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	"github.com/fathom-archive/chunksched/internal/scheduler/quarantine"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// harness is the driver of one core, with default settings and scripted workers.
type harness struct {
	// rowChecks compare the rows of JSON Lines, and pass at once. With holdsRowChecks, they are in checks instead.
	rowChecks      []objectcore.Check
	holdsRowChecks bool

	t       *testing.T
	core    *schedulercore.Core
	machine *schedulercore.Machine
	now     time.Duration
	// isPartitioned holds proposals back.
	isPartitioned bool
	proposals     []*pb.Command
	probes        []schedulercore.Probe
	// stallsUnawaitedProbes leaves those probes without an answer, as a long queue does.
	stallsUnawaitedProbes bool

	workers []*scriptedWorker

	// checks and audits hold the requests that the test has not answered.
	checks     []objectcore.Check
	audits     []quarantine.Audit
	cycleCount int
	// partialCycleCount counts the partial steps that have operations.
	partialCycleCount int

	// overdueNames has an element for each time that a worker became overdue.
	overdueNames []string
	// explanationCount counts the calls of Planner.ExplainChange.
	explanationCount int

	gatewayUpdates []*pb.GatewayUpdate
	gatewayDisk    nodeDisk
	fullSnapshots  []uint64
	firstPage      int
	closed         map[schedulercore.StreamID]error

	wallClockOffset time.Duration
	// storedSequence is the last one that the followers were sent.
	storedSequence *pb.StoredSequence

	// archiveRequest is in flight. It ends with archiveErr, unless isArchiveStalled.
	archiveRequest      *schedulercore.ArchiveRequest
	archiveErr          error
	isArchiveStalled    bool
	archiveRequestCount int
	lostCommitsCount    int
}

// scriptedWorker has no files. It reports once a second unless it is silent.
type scriptedWorker struct {
	name                                       string
	session, incarnation, sequence, applied    uint64
	isSilent, isFrozen, isUnreachable          bool
	isUnregistered, isReportDue, isLastRelease bool
	unknown                                    []*pb.UnknownCopy
	lastAssignment                             *pb.Assignment
	// These are the state of workercore.witnessState.
	position                               *pb.CatalogPosition
	challenge                              uint64
	leaseExpiresAt, extendedLeaseExpiresAt time.Duration
	// capacity replaces the default unless it is zero.
	capacity int64
	// findings are added to each report.
	findings pb.WorkerReport
	// tunnels is that of its reports.
	tunnels         []string
	refusesGateways bool
	disk            nodeDisk
}

// nodeDisk is what a node has stored of the last updates, and presents in its Hello.
type nodeDisk struct {
	position []byte
	proof    *pb.ArchiveProof
}

func (d *nodeDisk) storePosition(position []byte) {
	if position != nil {
		d.position = position
	}
}

func (d nodeDisk) buildHello() *pb.Hello {
	hello := newHello(0)
	hello.SignedPosition, hello.ArchiveProof = d.position, d.proof
	return hello
}

const gatewayStream = 1000

func newHarness(t *testing.T, workerCount int) *harness {
	h := &harness{t: t, machine: schedulercore.NewMachine(placement.New()), closed: map[schedulercore.StreamID]error{}}
	h.core = schedulercore.New(schedulercore.Config{
		Session: 1, ClusterID: "cluster", NewPlanner: h.newPlanner, OnLostCommits: func() { h.lostCommitsCount++ }, ReadWallClock: h.readWallClock,
	}, h.machine, h, 0)
	h.core.BecomeLeader(1, 0)
	h.runFor(time.Second)
	h.addWorkers(workerCount)
	return h
}

func (h *harness) addWorkers(count int) {
	for range count {
		index := len(h.workers)
		h.workers = append(h.workers, &scriptedWorker{name: fmt.Sprintf("worker-%d", index), session: 1})
		h.openWorkerStream(index)
	}
	h.runFor(15 * time.Second)
}

func newHello(applied uint64) *pb.Hello {
	return &pb.Hello{ProtocolVersion: nodeprotocol.ProtocolVersion, FeatureLevel: nodeprotocol.FeatureLevel, Applied: applied}
}

func (h *harness) openWorkerStream(index int) {
	worker := h.workers[index]
	require.NoError(h.t, h.core.OpenWorkerStream(schedulercore.StreamID(index), worker.name, worker.name, newHello(worker.applied), h.now))
}

func (h *harness) Propose(command *pb.Command) { h.proposals = append(h.proposals, command) }

func (h *harness) WriteArchive(request *schedulercore.ArchiveRequest) {
	h.archiveRequest = request
	h.archiveRequestCount++
}

func (h *harness) finishArchiveRequest() {
	request, result := h.archiveRequest, schedulercore.ArchiveResult{Err: h.archiveErr}
	if request.URL == "" {
		result.AdoptedURL, result.AdoptedSequence = "file:///archive", request.GetLastSequence()
	}
	h.archiveRequest = nil
	h.core.FinishArchiveRequest(request, result, h.now)
}

func (h *harness) Forward(*pb.ReportBatch) {}

func (h *harness) SendStoredSequence(stored *pb.StoredSequence) { h.storedSequence = stored }

func (h *harness) SendToWorker(stream schedulercore.StreamID, update *pb.WorkerUpdate) {
	worker := h.workers[stream]
	worker.isUnregistered = worker.isUnregistered || update.GetUnregistered() != nil
	worker.lastAssignment = cmp.Or(update.GetAssignment(), worker.lastAssignment)
	if heartbeat := update.GetHeartbeat(); heartbeat != nil && !worker.isFrozen {
		worker.position, worker.challenge = cmp.Or(heartbeat.Position, worker.position), cmp.Or(heartbeat.Challenge, worker.challenge)
		worker.disk.proof = cmp.Or(heartbeat.ArchiveProof, worker.disk.proof)
		worker.disk.storePosition(heartbeat.SignedPosition)
		worker.isReportDue = worker.isReportDue || heartbeat.ReportNow
		if heartbeat.AcknowledgedSequence != 0 {
			worker.leaseExpiresAt = time.Duration(heartbeat.AcknowledgedSequence) + h.machine.State().Settings().WitnessLease()
		}
		if heartbeat.ExtendedLeaseNanoseconds != nil {
			worker.extendedLeaseExpiresAt = time.Duration(heartbeat.AcknowledgedSequence) + time.Duration(heartbeat.GetExtendedLeaseNanoseconds())
		}
	}
	if !worker.isFrozen {
		worker.disk.storePosition(update.GetWelcome().GetSignedPosition())
		worker.incarnation = max(worker.incarnation, update.GetAssignment().GetIncarnation())
		worker.applied = max(worker.applied, update.GetAssignment().GetNumber(), update.GetHeartbeat().GetNumber())
	}
}

func (h *harness) SendToGateway(_ schedulercore.StreamID, update *pb.GatewayUpdate) {
	h.gatewayDisk.storePosition(update.GetWelcome().GetSignedPosition())
	if h.gatewayDisk.storePosition(update.GetSignedPosition()); update.GetUpdate() != nil {
		h.gatewayUpdates = append(h.gatewayUpdates, update)
	}
}

func (h *harness) SendSnapshot(_ schedulercore.StreamID, full *schedulercore.FullSnapshot, firstPage int) {
	h.firstPage = firstPage
	h.fullSnapshots = append(h.fullSnapshots, full.Number())
}

func (h *harness) SendDeltas(stream schedulercore.StreamID, updates [][]byte) {
	for _, encoded := range updates {
		update := &pb.GatewayUpdate{}
		require.NoError(h.t, proto.Unmarshal(encoded, update))
		h.SendToGateway(stream, update)
	}
}

func (h *harness) CloseStream(stream schedulercore.StreamID, reason error) { h.closed[stream] = reason }

func (h *harness) Probe(probe schedulercore.Probe) {
	if probe.IsAwaited || !h.stallsUnawaitedProbes {
		h.probes = append(h.probes, probe)
	}
}

func (h *harness) answerProbe(probe schedulercore.Probe) error {
	for _, worker := range h.workers {
		isRefused := map[schedulercore.ProbeKind]bool{
			schedulercore.AddressProbe:   worker.isUnreachable,
			schedulercore.TunnelProbe:    len(worker.tunnels) == 0,
			schedulercore.ForwardedProbe: worker.isUnreachable || worker.refusesGateways,
		}[probe.Kind]
		if worker.name == probe.Target.GetName() && !isRefused {
			return nil
		}
	}
	return errors.New("connection refused")
}

func (h *harness) CheckObject(check objectcore.Check) {
	if check.Tables != nil && check.Spec.GetFormat() == jsonLines && !check.ReadsContents && !h.holdsRowChecks {
		h.rowChecks = append(h.rowChecks, check)
	} else {
		h.checks = append(h.checks, check)
	}
}

func (h *harness) AuditWorker(audit quarantine.Audit) { h.audits = append(h.audits, audit) }

func (h *harness) readWallClock() time.Time { return time.Unix(1e9, 0).Add(h.now + h.wallClockOffset) }

// restartFromCheckpoint loses everything but the state.
func (h *harness) restartFromCheckpoint() { h.restartFromContent(h.encodeCheckpoint()) }

func (h *harness) encodeCheckpoint() *bytes.Buffer {
	var content bytes.Buffer
	require.NoError(h.t, checkpoint.Encode(&content, h.machine.State().BeginCheckpoint(), new(sync.Mutex)))
	return &content
}

func (h *harness) restartFromContent(content *bytes.Buffer) {
	restored, err := checkpoint.Decode(content)
	require.NoError(h.t, err)
	h.machine, h.proposals, h.checks, h.audits = schedulercore.NewMachine(restored), nil, nil, nil
	h.core = schedulercore.New(schedulercore.Config{
		Session: 1, ReadWallClock: h.readWallClock, OnLostCommits: func() { h.lostCommitsCount++ },
	}, h.machine, h, h.now)
	h.core.BecomeLeader(1, h.now)
	for index := range h.workers {
		h.openWorkerStream(index)
	}
}

func (h *harness) apply(command *pb.Command) {
	command.UnixMilliseconds = h.readWallClock().UnixMilli()
	if command.GetCycle() != nil {
		h.cycleCount++
	}
	h.core.Committed(h.machine.Apply(1, command), h.now)
}

func (h *harness) submitRequest(request *pb.ChangeRequest) {
	h.apply(placementtest.NewSubmitCommand(h.t, h.machine.State(), request))
}

// commitNumber makes the state take a number.
func (h *harness) commitNumber() uint64 {
	h.apply(placement.NewEffectCommand(catalog.NewRevokeEffect(fmt.Sprint("unused-", h.machine.State().Number()))))
	return h.machine.State().Number()
}

func (h *harness) runFor(duration time.Duration) {
	for end := h.now + duration; h.now < end; {
		if h.now += 50 * time.Millisecond; h.now%time.Second == 0 {
			h.sendReports()
		}
		if h.now >= h.core.NextDeadline() {
			h.core.Tick(h.now)
		}
		if h.archiveRequest != nil && !h.isArchiveStalled {
			h.finishArchiveRequest()
		}
		for ; len(h.proposals) > 0 && !h.isPartitioned; h.proposals = h.proposals[1:] {
			h.apply(h.proposals[0])
		}
		h.sendDueReports()
		for ; len(h.rowChecks) > 0; h.rowChecks = h.rowChecks[1:] {
			h.core.ObjectChecked(&pb.ObjectReport{Version: h.rowChecks[0].Version, State: catalog.ObjectPresent, FootersValid: true}, h.now)
		}
		for ; len(h.probes) > 0; h.probes = h.probes[1:] {
			h.core.ProbeFinished(h.probes[0], h.answerProbe(h.probes[0]), h.now)
		}
	}
}

func (h *harness) sendReports() {
	for _, worker := range h.workers {
		worker.isReportDue = true
	}
	h.sendDueReports()
}

func (h *harness) sendDueReports() {
	for i, worker := range h.workers {
		if !worker.isSilent && worker.isReportDue {
			worker.isReportDue = false
			worker.sequence++
			report := &pb.WorkerReport{
				Tunnels: worker.tunnels, SignedPosition: worker.disk.position,
				Session: worker.session, Incarnation: worker.incarnation, Sequence: worker.sequence, Applied: worker.applied,
				Unknown: worker.unknown, Spec: &pb.WorkerSpec{Address: worker.name + ":1", Capacity: cmp.Or(worker.capacity, 1000), DownloadBudget: 100},
			}
			report.Spec.FeatureLevel = nodeprotocol.FeatureLevel
			if !worker.isLastRelease {
				report.Witness = &pb.WitnessReport{Position: worker.position, Challenge: worker.challenge, HasLease: h.now < worker.leaseExpiresAt, SentAt: uint64(h.now)}
				report.Witness.ExtendedLeaseNanoseconds = int64(max(worker.extendedLeaseExpiresAt-h.now, 0))
			}
			proto.Merge(report, &worker.findings)
			h.core.ReceiveWorkerReport(schedulercore.StreamID(i), report, h.now)
		}
	}
}

func (h *harness) getRecord(index int) placement.Worker {
	return h.machine.State().WorkerByName(h.workers[index].name)
}

func (h *harness) getStatus() *pb.GetStatusResponse {
	status, err := h.core.GetStatus(h.now)
	require.NoError(h.t, err)
	return status
}

// getAcknowledged returns the highest report sequence acknowledged to a gateway.
func (h *harness) getAcknowledged() uint64 {
	var sequence uint64
	for _, update := range h.gatewayUpdates {
		sequence = max(sequence, update.GetHeartbeat().GetAcknowledgedSequence())
	}
	return sequence
}
