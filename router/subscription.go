package router

import (
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// subscription connects the control stream to the core. It is the Router under
// another type, which keeps these callbacks out of the public API.
type subscription Router

// handleEvent runs one event of the core, and publishes the resulting view.
func (s *subscription) handleEvent(event func(now time.Duration)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.runCtx.Err() != nil {
		return
	}
	getTime := (*Router)(s).getTime
	now := getTime()
	// A report that this event sends must count as later than any suspension so far.
	s.suspension.measureSuspension(s.published.Load().View, now)
	// Any event may send a report, whose window must have its own reads.
	s.reads.drainCounts(s.core.CountDemand)
	event(now)
	s.timer.Reset(s.core.NextDeadline() - getTime())
	s.publishView()
}

// publishView requires the mutex.
func (s *subscription) publishView() {
	s.startInventoryRequests()
	previous, view := s.published.Load(), s.core.View()
	if view == previous.View {
		return
	}
	if view.Snapshot == previous.Snapshot {
		s.published.Store(&publishedView{view, previous.replaced})
		return
	}
	s.sharing.observeSnapshot(view.Snapshot, (*Router)(s).getTime())
	s.published.Store(&publishedView{view, make(chan struct{})})
	close(previous.replaced)
	if view.Snapshot != nil && view.Snapshot.VersionCount() > 0 {
		s.storedClusterID.setValue(view.ClusterID)
	}
	if previous.Snapshot == nil {
		s.logger.Info("ready to serve", "snapshot", view.Snapshot.Number())
	}
}

func (s *subscription) runTimers() { s.handleEvent(s.core.Tick) }

// Connected implements controlstream.Handler.
func (s *subscription) Connected() { s.handleEvent(s.core.StreamOpened) }

// Received implements controlstream.Handler.
func (s *subscription) Received(update *pb.GatewayUpdate) {
	s.handleEvent(func(now time.Duration) {
		if !s.core.IsConnected() {
			// The stream ignores a Reconnect during its handshake.
			s.stream.Reconnect()
			return
		}
		if list := update.GetHeartbeat().GetRelays(); list != nil {
			s.relays.Store(list)
			if client := s.sharing.client.Load(); client != nil {
				client.SetOwners(list.GetOwners())
			}
		}
		base := s.core.Snapshot()
		if s.core.Receive(update, now); s.snapshotFile != nil && s.core.Snapshot() != base {
			s.snapshotFile.RecordUpdate(base, s.core.Snapshot(), update.GetDelta())
		}
		s.storedPosition.setValue(string(s.core.GetPosition()))
	})
}

// Disconnected implements controlstream.Handler.
func (s *subscription) Disconnected(error) {
	s.handleEvent(func(time.Duration) { s.core.StreamClosed() })
}

// Send implements gatewaycore.Output. A report tells the leader that a change is
// served, so queries must see its snapshot first. Core.View only reads.
func (s *subscription) Send(message *pb.GatewayMessage) {
	s.publishView()
	if report := message.GetReport(); report != nil {
		report.Load = s.load.measureLoad(s.cache, (*Router)(s).getTime())
		report.RelayAddress, report.OwnerAddress = s.dialer.LocalAddress, s.sharing.address
	}
	s.stream.Send(message)
}

// Reconnect implements gatewaycore.Output.
func (s *subscription) Reconnect(reason error) {
	s.logger.Warn("switching to another scheduler", "reason", reason)
	s.metrics.reconnects.Inc()
	s.stream.Reconnect()
}

// Probe implements gatewaycore.Output.
func (s *subscription) Probe(worker *Worker) {
	s.probes.Go(func() {
		isReachable := (*Router)(s).probeWorker(s.runCtx, worker)
		s.handleEvent(func(time.Duration) { s.core.ProbeFinished(worker.ID, isReachable) })
	})
}

// readCounter counts reads by version between events of the core.
type readCounter struct {
	mutex   sync.Mutex
	counter gatewaycore.ReadCounter
}

func (c *readCounter) countRead(version uint64) {
	c.addDemand(version, gatewaycore.Demand{ReadCount: 1})
}

func (c *readCounter) addDemand(version uint64, demand gatewaycore.Demand) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.counter.Add(version, demand)
}

func (c *readCounter) drainCounts(add func(version uint64, demand gatewaycore.Demand)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.counter.Drain(add)
}
