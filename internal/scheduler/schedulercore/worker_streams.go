package schedulercore

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/streams"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxSpecSize also bounds the unknown fields of a spec, which enter the log.
const maxSpecSize = 4 << 10

// maxReportSize is above that of a report whose lists and messages all have their greatest length.
const maxReportSize = 5 << 19

type workerStream struct {
	streamHeader
	operator string
	// session is that of the latest report, and incarnation the one that it has
	// been given, as far as this stream knows.
	session, incarnation uint64
	// isSynchronized means that the session has its full assignment, and gets deltas.
	isSynchronized bool
	// Until then, heldChecksum is that of the assignment that the session had at heldNumber, or nil.
	heldChecksum *uint64
	heldNumber   uint64
	// isUnregistered means that the session has been told so.
	isUnregistered bool
	// hasRoute means that the last assignment has asked for tunnels.
	hasRoute bool
	streams.ReportQueue
	// witness is that of the latest report, and pushedSequence the last that pushPosition has sent.
	witness        *pb.WitnessReport
	pushedSequence uint64
	// revokedNames are the verified ones of the Hello, while the catalog lacks any.
	revokedNames []string
}

// OpenWorkerStream accepts the stream of an authenticated worker, or returns a *catalog.Error.
func (c *Core) OpenWorkerStream(id StreamID, name, operator string, hello *pb.Hello, now time.Duration) error {
	header := streamHeader{id: id, name: name, applied: hello.GetApplied()}
	welcome, err := c.acceptHello(&header, false, hello, now)
	if err != nil {
		return err
	}
	if !c.namesOtherCluster(hello) {
		if earlier := c.findWorkerStream(name); earlier != nil {
			c.closeStream(earlier.id, catalog.Errorf(catalog.Unavailable, "node %q has opened another stream", name))
		}
		c.workers.Add(id, name, &workerStream{streamHeader: header, operator: operator,
			revokedNames: c.verifyRevocations(hello)})
	}
	c.output.SendToWorker(id, &pb.WorkerUpdate{Update: &pb.WorkerUpdate_Welcome{Welcome: welcome}})
	return nil
}

// findWorkerStream returns the worker's only stream, or nil.
func (c *Core) findWorkerStream(name string) *workerStream {
	if open := c.workers.ListByName(name); len(open) > 0 {
		return open[0]
	}
	return nil
}

// ReceiveWorkerReport takes ownership of the report, and sets its name and operator.
func (c *Core) ReceiveWorkerReport(id StreamID, report *pb.WorkerReport, now time.Duration) {
	stream := c.workers.Find(id)
	if stream == nil {
		return
	}
	truncateReportMessages(report)
	size := proto.Size(report)
	if err := validateWorkerReport(report, size); err != nil {
		c.closeStream(id, err)
		return
	}
	if c.attachRevocations(report, stream); report.GetRevokedNodes() != nil {
		size = proto.Size(report)
	}
	report.Name, report.Operator = stream.name, stream.operator
	if report.GetIncarnation() == 0 {
		// Only the Hello has the number of the earlier sessions.
		report.Applied = stream.applied
	}
	if report.GetSession() != stream.session {
		stream.session, stream.incarnation = report.GetSession(), report.GetIncarnation()
		stream.isSynchronized, stream.isUnregistered = false, false
	}
	if !stream.isSynchronized {
		stream.heldNumber, stream.heldChecksum = report.GetApplied(), report.AssignmentChecksum
		c.synchronizeWorker(stream)
	}
	formerSequence := stream.witness.GetPosition().GetSequence()
	confirmsPosition := formerSequence < min(stream.pushedSequence, report.GetWitness().GetPosition().GetSequence())
	stream.witness = report.GetWitness()
	stream.AddReport(c.forwarder.sequence, stream.witness.GetSentAt())
	c.queueWorkerReport(report, size, confirmsPosition, now)
}

func truncateReportMessages(report *pb.WorkerReport) {
	report.DiskError = nodeprotocol.TruncateMessage(report.GetDiskError())
	for _, failure := range report.GetFailures() {
		failure.Message = nodeprotocol.TruncateMessage(failure.GetMessage())
	}
	for _, progress := range report.GetProgress() {
		progress.Error = nodeprotocol.TruncateMessage(progress.GetError())
	}
}

func validateWorkerReport(report *pb.WorkerReport, size int) error {
	longest := max(len(report.GetComplete()), len(report.GetAbsent()), len(report.GetUnknown()), len(report.GetFailures()), len(report.GetProgress()),
		len(report.GetPeerFaults()), len(report.GetSuspectObjects()))
	switch {
	case longest > nodeprotocol.MaxReportEntries:
		return catalog.Errorf(catalog.Invalid, "a list of the report has %d entries, expected at most %d", longest, nodeprotocol.MaxReportEntries)
	case proto.Size(report.GetSpec()) > maxSpecSize:
		return catalog.Errorf(catalog.Invalid, "the spec has %d bytes, expected at most %d", proto.Size(report.GetSpec()), maxSpecSize)
	case size > maxReportSize:
		return catalog.Errorf(catalog.Invalid, "the report has %d bytes, expected at most %d", size, maxReportSize)
	case report.GetSession() == 0:
		return catalog.Errorf(catalog.Invalid, "the report has no session")
	case report.GetIncarnation() == 0:
		return placement.ValidateWorkerSpec(report.GetSpec())
	}
	return nil
}

// synchronizeWorker sends the full assignment once the stream's session is
// registered, or tells the worker that it no longer is.
func (c *Core) synchronizeWorker(stream *workerStream) {
	stream.isSynchronized = false
	if stream.session == 0 || stream.isUnregistered || c.state.Number() < max(stream.applied, stream.incarnation) {
		return
	}
	worker := c.state.WorkerByName(stream.name)
	switch {
	case !worker.IsZero() && worker.Session() == stream.session && (stream.incarnation == 0 || stream.incarnation == worker.Incarnation()):
		stream.isSynchronized, stream.incarnation = true, worker.Incarnation()
		for _, page := range c.buildFirstAssignment(stream, worker) {
			c.sendAssignment(stream, page)
		}
		stream.heldChecksum = nil
	case stream.incarnation != 0:
		stream.isUnregistered = true
		unregistered := &pb.Unregistered{ByRecovery: stream.incarnation < c.state.Catalog().EpochStart()}
		c.output.SendToWorker(stream.id, &pb.WorkerUpdate{Update: &pb.WorkerUpdate_Unregistered{Unregistered: unregistered}})
	}
}

// buildFirstAssignment has no entries for a worker that has missed no change while it reconnected.
func (c *Core) buildFirstAssignment(stream *workerStream, worker placement.Worker) []*pb.Assignment {
	if stream.heldChecksum == nil || !worker.HasAssignment(stream.heldNumber, *stream.heldChecksum) {
		return c.state.BuildFullAssignment(worker)
	}
	message := c.state.BuildAssignment(worker, nil)
	message.Resumes, message.Settings, message.RevokedNodes = true, c.state.Settings().ToProto(), c.state.RevokedNodes()
	return []*pb.Assignment{message}
}

func (c *Core) sendAssignment(stream *workerStream, message *pb.Assignment) {
	stream.hasRoute = message.GetStatus().GetRoute() != nil
	c.output.SendToWorker(stream.id, &pb.WorkerUpdate{Update: &pb.WorkerUpdate_Assignment{Assignment: message}})
}

func (c *Core) pushAssignments(commit *Commit) {
	for _, delta := range commit.Assignments {
		stream := c.findWorkerStream(delta.Worker.Name())
		if stream == nil {
			continue
		}
		isRegistered := stream.incarnation == delta.Worker.Incarnation() && !c.state.Worker(delta.Worker.ID()).IsZero()
		if isRegistered && stream.isSynchronized {
			c.sendDeltaPages(stream, delta.Assignment)
		} else {
			c.synchronizeWorker(stream)
		}
	}
	if commit.SettingsChanged {
		c.pushSettings(commit.Delta)
	}
}

func (c *Core) sendDeltaPages(stream *workerStream, delta *pb.Assignment) {
	// maxPageEntries keeps a page below the message limit.
	const maxPageEntries = 400
	if len(delta.GetEntries()) <= maxPageEntries {
		c.sendAssignment(stream, delta)
		return
	}
	for entries := delta.GetEntries(); len(entries) > 0; {
		page, count := c.state.BuildAssignment(c.state.WorkerByName(stream.name), nil), min(len(entries), maxPageEntries)
		page.Entries, page.MorePages, entries = entries[:count], count < len(entries), entries[count:]
		c.sendAssignment(stream, page)
	}
}

// pushSettings follows the commit's other assignments, because its deltas have no
// entries and the checksum after the commit.
func (c *Core) pushSettings(delta *pb.SnapshotDelta) {
	for _, stream := range c.workers.All() {
		if !stream.isSynchronized {
			continue
		}
		message := c.state.BuildAssignment(c.state.WorkerByName(stream.name), nil)
		message.Settings, message.RevokedNodes = delta.GetSettings(), delta.GetRevokedNodes()
		c.sendAssignment(stream, message)
	}
}

func (c *Core) pushWorkerHeartbeats(barrier *pb.Barrier) {
	c.renewMemberLeases()
	batch, position, proof := c.findAcknowledgedBatch(barrier), c.getPosition(), c.buildRevocationProof()
	for _, stream := range c.workers.All() {
		if !stream.isSynchronized {
			c.synchronizeWorker(stream)
		}
		if !stream.isSynchronized {
			continue
		}
		heartbeat := &pb.Heartbeat{Number: c.state.Number(), Challenge: barrier.GetChallenge()}
		heartbeat.ReportNow = barrier.GetFirstOfTerm() || barrier.GetRequestsVotes() && c.committee.memberLeases[stream.name] != 0
		if heartbeat.SignedPosition = c.offerPosition(&stream.streamHeader); heartbeat.SignedPosition != nil {
			heartbeat.ArchiveProof = proof
		}
		if stream.hasRoute {
			heartbeat.Relays = c.takeUnsentRelays(&stream.streamHeader)
		}
		if c.canReplacePosition(stream.witness) {
			if heartbeat.Position = position; stream.AcknowledgeBatch(batch) && canGetLease(c.state.WorkerByName(stream.name)) {
				heartbeat.AcknowledgedSequence = stream.Acknowledged
			}
		}
		setExtendedLease(heartbeat, barrier, stream.witness)
		c.output.SendToWorker(stream.id, &pb.WorkerUpdate{Update: &pb.WorkerUpdate_Heartbeat{Heartbeat: heartbeat}})
	}
}
