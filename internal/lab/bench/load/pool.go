package load

import (
	"context"
	"sync"

	"github.com/fathom-archive/chunksched/internal/lab/checker"
)

// Values for Config.MaxConnections.
const (
	// LocalMaxConnections keeps an overloaded run from starving the nodes that share its cores.
	LocalMaxConnections = 256
	// RemoteMaxConnections lets queries reach a gateway that is holding others through
	// an outage, and is below the share of its default limit that one address may use.
	RemoteMaxConnections = 3000
	// maxTotalConnections is for all gateways together, and stays below a usual limit of 20,000 open files.
	maxTotalConnections = 15_000
)

// senderPool runs the queries of one gateway. While every connection is busy,
// queries wait as plain values and accumulate latency like any other: a goroutine
// for each would make an overloaded run collapse in garbage collection.
type senderPool struct {
	client *gatewayClient
	stop   <-chan struct{}
	group  sync.WaitGroup

	mutex sync.Mutex
	// idle is a stack, so that the load stays on few connections.
	idle    []chan request
	backlog []request
	// unsent counts the dropped queries that are not yet recorded.
	unsent      *checker.Unsent
	senderCount int
	closed      bool
}

func newSenderPool(client *gatewayClient, stop <-chan struct{}) *senderPool {
	return &senderPool{client: client, stop: stop}
}

// submit never blocks.
func (p *senderPool) submit(ctx context.Context, next request) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.dropExpired()
	last := len(p.idle) - 1
	switch {
	case next.kind == longScan:
		p.group.Go(func() { p.runSender(ctx, next) })
	case last >= 0:
		p.idle[last] <- next
		p.idle = p.idle[:last]
	case p.senderCount < p.client.config.MaxConnections:
		p.senderCount++
		p.group.Go(func() { p.runSender(ctx, next) })
	default:
		p.backlog = append(p.backlog, next)
	}
}

func (p *senderPool) runSender(ctx context.Context, next request) {
	sender := &sender{connection: connection{gatewayClient: p.client}, stop: p.stop}
	defer sender.close()
	inbox := make(chan request, 1)
	for isOpen := true; isOpen; next, isOpen = <-inbox {
		sender.send(ctx, next)
		if next.kind == longScan {
			return
		}
		p.refill(inbox)
	}
}

// refill gives a sender the oldest waiting query, or makes it idle.
func (p *senderPool) refill(inbox chan request) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.dropExpired()
	switch {
	case len(p.backlog) > 0:
		inbox <- p.backlog[0]
		p.backlog = p.backlog[1:]
	case p.closed:
		close(inbox)
	default:
		p.idle = append(p.idle, inbox)
	}
}

// dropExpired fails the queries that have waited for half of their timeout. One
// that is sent later would mostly time out and cost its connection, and that
// extra work would keep a brief overload from ever ending.
func (p *senderPool) dropExpired() {
	config := p.client.config
	timeout := config.Scenario.Queries.Timeout
	for len(p.backlog) > 0 && config.Log.GetElapsed()-p.backlog[0].scheduled > timeout/2 {
		scheduled := p.backlog[0].scheduled
		if p.unsent == nil {
			p.unsent = &checker.Unsent{Gateway: p.client.Name, Since: checker.FromDuration(scheduled)}
		}
		p.unsent.Count++
		p.backlog = p.backlog[1:]
		config.OnShortQuery(ShortQuery{GatewaySite: p.client.Site, Scheduled: scheduled, Latency: timeout, FailureCause: "unsent"})
	}
	if p.unsent != nil && (len(p.backlog) == 0 || p.unsent.Count >= answersPerEvent) {
		config.Log.Record(checker.Event{Unsent: p.unsent})
		p.unsent = nil
	}
}

// close waits for the submitted queries and records the last answers.
func (p *senderPool) close() {
	p.mutex.Lock()
	p.closed = true
	for _, inbox := range p.idle {
		close(inbox)
	}
	p.mutex.Unlock()
	p.group.Wait()
	p.dropExpired()
	p.client.flushBatches()
}
