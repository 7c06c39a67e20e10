package controlbench

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"connectrpc.com/connect/v2/connecthttp"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/transport/controlstream"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// core is what workercore.Core and gatewaycore.Core have in common.
type core[Update any] interface {
	StreamOpened(now time.Duration)
	StreamClosed()
	Receive(update Update, now time.Duration)
	Tick(now time.Duration)
	NextDeadline() time.Duration
}

// node connects a core to the clock and to a control stream. It implements
// controlstream.Handler, and Reconnect of the core's Output.
type node[Message controlstream.NodeMessage, Update controlstream.NodeUpdate] struct {
	createdAt time.Time
	stream    *controlstream.Stream[Message, Update]
	// stop ends the stream, and returns once it has. It is nil while the node is down.
	stop func()

	mutex sync.Mutex
	core  core[Update]
	// finishEvent, if not nil, follows every event under the mutex.
	finishEvent   func(now time.Duration)
	timer         *time.Timer
	timerDeadline time.Duration
	isRunning     bool
	// isAbandoned means that the core has asked for another connection.
	isAbandoned bool
}

func newStreamClient(credentials *pki.Credentials, options ...connecthttp.Option) (*controlstream.Client, error) {
	return controlstream.NewClient(credentials, slog.New(slog.DiscardHandler), options...)
}

// start runs the stream and the timers until stopNode. Only one goroutine calls either.
func (n *node[Message, Update]) start() {
	n.mutex.Lock()
	n.isRunning, n.timerDeadline = true, timeline.Never
	n.timer = time.AfterFunc(timeline.Never, func() {
		n.runEvent(func(now time.Duration) {
			n.timerDeadline = timeline.Never
			n.core.Tick(now)
		})
	})
	n.mutex.Unlock()
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { n.stream.Run(ctx) })
	n.stop = func() {
		cancel()
		running.Wait()
	}
}

// stopNode closes the connection, as the kernel does when a process is killed.
func (n *node[Message, Update]) stopNode() {
	if n.stop == nil {
		return
	}
	n.stop()
	n.stop = nil
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isRunning = false
	n.timer.Stop()
}

// runEvent does nothing while the node is down.
func (n *node[Message, Update]) runEvent(event func(now time.Duration)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !n.isRunning {
		return
	}
	now := time.Since(n.createdAt)
	event(now)
	if n.finishEvent != nil {
		n.finishEvent(now)
	}
	if deadline := n.core.NextDeadline(); deadline < n.timerDeadline {
		n.timerDeadline = deadline
		n.timer.Reset(deadline - now)
	}
}

func (n *node[Message, Update]) Connected() {
	n.runEvent(func(now time.Duration) {
		n.isAbandoned = false
		n.core.StreamOpened(now)
	})
}

func (n *node[Message, Update]) Received(update Update) {
	n.runEvent(func(now time.Duration) {
		if n.isAbandoned {
			// The stream ignores a Reconnect during its handshake.
			n.stream.Reconnect()
		}
		n.core.Receive(update, now)
	})
}

func (n *node[Message, Update]) Disconnected(error) {
	n.runEvent(func(time.Duration) { n.core.StreamClosed() })
}

func (n *node[Message, Update]) Reconnect(error) {
	n.isAbandoned = true
	n.stream.Reconnect()
}
