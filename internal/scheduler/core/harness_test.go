package core_test

import (
	"cmp"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	schedulercore "github.com/fathom-archive/chunksched/internal/scheduler/core"
	"github.com/fathom-archive/chunksched/internal/scheduler/state"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// harness is the driver of one core, with default settings and scripted workers.
type harness struct {
	t       *testing.T
	core    *schedulercore.Core
	machine *schedulercore.Machine
	now     time.Duration
	// isPartitioned holds proposals back.
	isPartitioned bool
	proposals     []*pb.Command
	probes        []*scriptedWorker
	workers       []*scriptedWorker

	// overdueNames has an element for each time that a worker became overdue.
	overdueNames []string

	gatewayUpdates []*pb.GatewayUpdate
	fullSnapshots  []uint64
	closed         map[schedulercore.StreamID]error
}

// scriptedWorker has no files. It reports once a second unless it is silent.
type scriptedWorker struct {
	name                                    string
	session, incarnation, sequence, applied uint64
	isSilent, isFrozen, isUnreachable       bool
	isUnregistered                          bool
	unknown                                 []*pb.UnknownCopy
	lastAssignment                          *pb.Assignment
}

const gatewayStream = 1000

func newHarness(t *testing.T, workerCount int) *harness {
	h := &harness{t: t, machine: schedulercore.NewMachine(state.New()), closed: map[schedulercore.StreamID]error{}}
	h.core = schedulercore.New(schedulercore.Config{Session: 1, ClusterID: "cluster", NewPlanner: h.newPlanner}, h.machine, h, 0)
	h.core.BecomeLeader(1, 0)
	h.runFor(time.Second)
	for i := range workerCount {
		h.workers = append(h.workers, &scriptedWorker{name: fmt.Sprintf("worker-%d", i), session: 1})
		h.openWorkerStream(i)
	}
	h.runFor(15 * time.Second)
	return h
}

func newHello(applied uint64) *pb.Hello {
	return &pb.Hello{ProtocolVersion: nodeprotocol.ProtocolVersion, Applied: applied}
}

func (h *harness) openWorkerStream(index int) {
	worker := h.workers[index]
	require.NoError(h.t, h.core.OpenWorkerStream(schedulercore.StreamID(index), worker.name, worker.name, newHello(worker.applied), h.now))
}

func (h *harness) Propose(command *pb.Command) { h.proposals = append(h.proposals, command) }

func (h *harness) Forward(*pb.ReportBatch) {}

func (h *harness) SendToWorker(stream schedulercore.StreamID, update *pb.WorkerUpdate) {
	worker := h.workers[stream]
	worker.isUnregistered = worker.isUnregistered || update.GetUnregistered() != nil
	worker.lastAssignment = cmp.Or(update.GetAssignment(), worker.lastAssignment)
	if !worker.isFrozen {
		worker.incarnation = max(worker.incarnation, update.GetAssignment().GetIncarnation())
		worker.applied = max(worker.applied, update.GetAssignment().GetNumber(), update.GetHeartbeat().GetNumber())
	}
}

func (h *harness) SendToGateway(_ schedulercore.StreamID, update *pb.GatewayUpdate) {
	h.gatewayUpdates = append(h.gatewayUpdates, update)
}

func (h *harness) SendSnapshot(_ schedulercore.StreamID, full *snapshot.Snapshot) {
	h.fullSnapshots = append(h.fullSnapshots, full.Number())
}

func (h *harness) CloseStream(stream schedulercore.StreamID, reason error) { h.closed[stream] = reason }

func (h *harness) Probe(name, _ string, _ uint64) {
	for _, worker := range h.workers {
		if worker.name == name {
			h.probes = append(h.probes, worker)
		}
	}
}

func (h *harness) apply(command *pb.Command) {
	h.core.Committed(h.machine.Apply(1, command), h.now)
}

// commitNumber makes the state take a number.
func (h *harness) commitNumber() uint64 {
	h.apply(&pb.Command{Command: &pb.Command_CreateDataset{CreateDataset: &pb.Dataset{Name: fmt.Sprint("dataset-", h.machine.State().Number())}}})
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
		for ; len(h.proposals) > 0 && !h.isPartitioned; h.proposals = h.proposals[1:] {
			h.apply(h.proposals[0])
		}
		for ; len(h.probes) > 0; h.probes = h.probes[1:] {
			var err error
			if h.probes[0].isUnreachable {
				err = errors.New("connection refused")
			}
			h.core.ProbeFinished(h.probes[0].name, h.probes[0].session, err, h.now)
		}
	}
}

func (h *harness) sendReports() {
	for i, worker := range h.workers {
		if !worker.isSilent {
			worker.sequence++
			h.core.ReceiveWorkerReport(schedulercore.StreamID(i), &pb.WorkerReport{
				Session: worker.session, Incarnation: worker.incarnation, Sequence: worker.sequence, Applied: worker.applied,
				Unknown: worker.unknown, Spec: &pb.WorkerSpec{Address: worker.name + ":1", Capacity: 1000, DownloadBudget: 100},
			}, h.now)
		}
	}
}

func (h *harness) getRecord(index int) *state.Worker {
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
