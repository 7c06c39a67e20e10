// Package load sends the queries of a scenario to gateways, verifies the bytes of
// every answer and records the results. It needs only the gateways' URLs.
package load

import (
	"cmp"
	"context"
	"crypto/tls"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/bench/chunkdata"
	"github.com/fathom-archive/chunksched/internal/lab/bench/eventlog"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

const (
	// rangedReadShare is the share of short queries that list a chunk and then read
	// a range of its URL.
	rangedReadShare = 0.02
	// maxSleep bounds how late a change of the rate takes effect.
	maxSleep = 50 * time.Millisecond
	// maxDraws bounds the search for a chunk that a gateway already serves.
	maxDraws = 100
)

// Gateway is a target of the load.
type Gateway struct{ Name, URL, Site string }

// ShortQuery is the end of a query that is not a long scan.
type ShortQuery struct {
	GatewaySite string
	// Scheduled is on the clock of the history. Latency counts from it.
	Scheduled, Latency time.Duration
	// FailureCause is one of a few names, and empty unless the query failed.
	FailureCause string
	// Worker supplied the answer. It is empty after a failure, and at a gateway without a site.
	Worker string
}

// Config describes the load.
type Config struct {
	Scenario *scenario.Scenario
	Catalog  *scenario.Catalog
	Store    *chunkdata.Store
	Log      *eventlog.Log
	Gateways []Gateway
	// RandomStream distinguishes generators of one scenario, which would otherwise draw the same queries.
	RandomStream string
	// MaxConnections bounds the short queries in flight at one gateway. It defaults to LocalMaxConnections.
	MaxConnections int
	// TLS is for https gateways.
	TLS *tls.Config
	// GetServedEnd returns the key below which a gateway has served a dataset.
	GetServedEnd func(gateway, dataset int) int64
	// OnSnapshot reports the snapshot that a gateway serves, soon after each change.
	OnSnapshot   func(gateway int, number uint64)
	OnShortQuery func(ShortQuery)
}

// Generator is an open-loop load: a query starts at its scheduled time, however
// many are unanswered.
type Generator struct {
	config  Config
	clients []*gatewayClient
	// rateBits is the queries per second, as the bits of a float64.
	rateBits atomic.Uint64
}

// NewGenerator returns a generator with the scenario's initial rate.
func NewGenerator(config Config) (*Generator, error) {
	config.MaxConnections = min(
		cmp.Or(config.MaxConnections, LocalMaxConnections),
		1+maxTotalConnections/max(1, len(config.Gateways)),
	)
	generator := &Generator{config: config}
	for _, gateway := range config.Gateways {
		client, err := newGatewayClient(&generator.config, gateway)
		if err != nil {
			return nil, err
		}
		generator.clients = append(generator.clients, client)
	}
	generator.SetRate(config.Scenario.Queries.Rate)
	return generator, nil
}

// SetRate sets the queries per second of all gateways together.
func (g *Generator) SetRate(rate float64) { g.rateBits.Store(math.Float64bits(rate)) }

// Run sends queries until stop is closed, and then lets those in flight finish
// without pacing. The end of ctx abandons them.
func (g *Generator) Run(ctx context.Context, stop <-chan struct{}) {
	var group sync.WaitGroup
	for index := range g.clients {
		group.Go(func() { g.scheduleQueries(ctx, stop, index) })
	}
	group.Wait()
}

func (g *Generator) scheduleQueries(ctx context.Context, stop <-chan struct{}, gateway int) {
	client := g.clients[gateway]
	random := g.config.Scenario.NewRandom("queries of " + client.Name + g.config.RandomStream)
	pool := newSenderPool(client, stop)
	defer pool.close()
	for scheduled := g.config.Log.GetElapsed(); ctx.Err() == nil; {
		// Poisson arrivals are memoryless, so a long gap can be cut and drawn again.
		gap := random.ExpFloat64() * float64(len(g.clients)) / math.Float64frombits(g.rateBits.Load())
		scheduled += time.Duration(min(gap, maxSleep.Seconds()) * float64(time.Second))
		time.Sleep(scheduled - g.config.Log.GetElapsed())
		select {
		case <-stop:
			return
		default:
		}
		next, exists := g.drawRequest(random, gateway)
		if exists && gap <= maxSleep.Seconds() {
			next.scheduled = scheduled
			pool.submit(ctx, next)
		}
	}
}

type requestKind int

const (
	shortRows requestKind = iota
	rangedRead
	longScan
)

// request is one scheduled query.
type request struct {
	kind         requestKind
	scheduled    time.Duration
	dataset      string
	from, to     int64
	cacheControl string
}

// drawRequest avoids appended chunks that the gateway does not serve yet.
func (g *Generator) drawRequest(random *rand.Rand, gateway int) (request, bool) {
	s := g.config.Scenario
	for range maxDraws {
		query, exists := g.config.Catalog.DrawQuery(
			random,
			func(dataset int) int64 { return g.config.GetServedEnd(gateway, dataset) },
		)
		if !exists {
			continue
		}
		chunk := query.Chunk
		servedEnd := g.config.GetServedEnd(gateway, chunk.Dataset)
		if chunk.End > servedEnd {
			continue
		}
		next := request{dataset: s.Datasets[chunk.Dataset].Name}
		if random.Float64() < s.Queries.UncachedFraction {
			next.cacheControl = "no-cache"
		}
		if random.Float64() < s.Queries.LongFraction {
			from, to := g.config.Catalog.GetScanRange(chunk)
			next.kind, next.from, next.to = longScan, from, min(to, servedEnd)
			return next, true
		}
		object := chunkdata.Object{Chunk: chunk}
		rowCount := min(object.CountRows(), max(1, query.ResponseSize/chunkdata.RowSize))
		firstRow := random.Int64N(object.CountRows() - rowCount + 1)
		next.from, next.to = object.GetKey(firstRow), object.GetKey(firstRow+rowCount)
		if random.Float64() < rangedReadShare {
			next.kind = rangedRead
		}
		return next, true
	}
	return request{}, false
}
