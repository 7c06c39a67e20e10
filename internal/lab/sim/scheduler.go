package sim

import (
	"sync"
	"time"
	"weak"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// replica is one copy of the replicated state machine.
type replica struct {
	state   *placement.State
	machine *schedulercore.Machine
}

func newReplica(initial *placement.State) replica {
	return replica{initial, schedulercore.NewMachine(initial)}
}

// schedulerProcess drives a scheduler core and is its Output.
type schedulerProcess struct {
	process
	replica
	host      *schedulerHost
	scheduler *schedulercore.Core
	// streams is indexed by stream ID. It is nil for a stream that the scheduler has closed.
	streams []*stream
	// applyDelay is how much later than the leader a follower would apply an entry.
	// One that shares the leader's state applies it at once, and delays its messages instead.
	applyDelay time.Duration
	// appliedCount is the number of log entries in replica.
	appliedCount int
	// The process serves once it has applied more than startCount entries.
	startCount int
	isServing  bool
	// term is that of the process's office as it believes it, or zero.
	term uint64
	// proposedCycle is the entry of the Cycle that the current call proposed.
	proposedCycle    *logEntry
	archiveWaiters   []archiveWaiter
	downlink, uplink schedulerLink
	// cachedObjects has the time at which each object is complete, by its URL.
	cachedObjects map[string]time.Duration
	// countedObjects holds the URLs of the objects whose rows the process has counted.
	countedObjects map[string]bool
	// unreadBytes is what each scheduler has yet to read for this one's object checks.
	unreadBytes map[*schedulerProcess]int64
}

func (p *schedulerProcess) NextDeadline() time.Duration { return p.scheduler.NextDeadline() }

func (p *schedulerProcess) Tick(now time.Duration) {
	startedAt := time.Now()
	p.proposedCycle = nil
	p.scheduler.Tick(now)
	if p.proposedCycle != nil {
		p.proposedCycle.wallTime = time.Since(startedAt)
	}
}

func (p *schedulerProcess) stepDown() {
	if p.term != 0 {
		p.term = 0
		p.scheduler.StepDown(p.readClock())
	}
}

func (p *schedulerProcess) crash() {
	for id := range p.streams {
		p.CloseStream(schedulercore.StreamID(id), nil)
	}
	p.hasCrashed = true
}

func (p *schedulerProcess) receiveFromNode(st *stream, message any) {
	switch message := message.(type) {
	case *pb.WorkerReport:
		p.scheduler.ReceiveWorkerReport(st.id, message, p.readClock())
	case *pb.GatewayReport:
		p.scheduler.ReceiveGatewayReport(st.id, message, p.readClock())
	case *pb.Hello:
		var err error
		if client := st.client; !client.isGateway() {
			err = p.scheduler.OpenWorkerStream(st.id, client.name, client.operator, message, p.readClock())
		} else {
			err = p.scheduler.OpenGatewayStream(st.id, client.name, message, p.readClock())
		}
		if err != nil {
			p.CloseStream(st.id, err)
		}
	case streamReset:
		p.streams[st.id] = nil
		p.scheduler.StreamClosed(st.id)
	}
}

func (p *schedulerProcess) Propose(command *pb.Command) {
	entry := &logEntry{command: command}
	if command.GetCycle() != nil {
		p.proposedCycle = entry
	}
	p.s.log.propose(p, entry)
}

func (p *schedulerProcess) Forward(batch *pb.ReportBatch) {
	if leader := p.s.log.leader; leader != nil && !p.s.log.isPartitioned(p.host) {
		leader.runAfter(p.s.drawLatency(p.site, leader.site), func() { leader.scheduler.ReceiveBatch(batch, leader.readClock()) })
	}
}

// contactHeartbeat keeps a lagging worker in contact without advancing its number.
var contactHeartbeat = &pb.WorkerUpdate{Update: &pb.WorkerUpdate_Heartbeat{Heartbeat: &pb.Heartbeat{}}}

func (p *schedulerProcess) SendToWorker(id schedulercore.StreamID, update *pb.WorkerUpdate) {
	switch st := p.streams[id]; {
	case st == nil:
	case !st.isLagging() || update.GetWelcome() != nil:
		st.sendToNode(update)
	default:
		if update.GetHeartbeat() != nil {
			st.sendToNode(contactHeartbeat)
		}
		st.sendLagged(update)
	}
}

func (p *schedulerProcess) SendToGateway(id schedulercore.StreamID, update *pb.GatewayUpdate) {
	p.sendToGateway(id, update)
}

func (p *schedulerProcess) sendToGateway(id schedulercore.StreamID, message any) {
	switch st := p.streams[id]; {
	case st == nil:
	case st.isLagging():
		st.sendLagged(message)
	default:
		st.sendToNode(message)
	}
}

func (p *schedulerProcess) SendDeltas(id schedulercore.StreamID, updates [][]byte) {
	for _, encoded := range updates {
		p.SendToGateway(id, p.s.decodeUpdate(encoded))
	}
}

// decodeUpdate gives all gateways one message, for as long as any of them has yet to receive it.
func (s *simulation) decodeUpdate(encoded []byte) *pb.GatewayUpdate {
	key := weak.Make(&encoded[0])
	update := s.decodedUpdates[key].Value()
	if update == nil {
		update = &pb.GatewayUpdate{}
		s.abort(proto.Unmarshal(encoded, update))
		s.decodedUpdates[key] = weak.Make(update)
	}
	return update
}

func (p *schedulerProcess) SendSnapshot(id schedulercore.StreamID, full *schedulercore.FullSnapshot, firstPage int) {
	if p.s.isLarge() {
		p.sendToGateway(id, p.s.checker.findSnapshot(full))
		return
	}
	for page := range full.Pages(new(sync.Mutex), false) {
		if int(page.PageIndex) >= firstPage || !page.MorePages {
			p.sendToGateway(id, &pb.GatewayUpdate{Update: &pb.GatewayUpdate_Delta{Delta: page}})
		}
	}
}

func (p *schedulerProcess) CloseStream(id schedulercore.StreamID, _ error) {
	if st := p.streams[id]; st != nil {
		p.streams[id] = nil
		st.sendReset()
	}
}
