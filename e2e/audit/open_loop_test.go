package audit

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
)

// maxConnectionsPerGateway is above the gateway's limit of queries.
// The wait for a connection counts toward a query's duration.
const maxConnectionsPerGateway = 6000

// socketSlots keeps all open-loop clients together below 20,000 open files, of which the observers need some.
var socketSlots = semaphore.NewWeighted(19_500)

type limitedConnection struct {
	net.Conn
	releaseSlot func()
}

func (c *limitedConnection) Close() error {
	defer c.releaseSlot()
	return c.Conn.Close()
}

func limitSockets(dialer *net.Dialer) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if err := socketSlots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		connection, err := dialer.DialContext(ctx, network, address)
		if err != nil {
			socketSlots.Release(1)
			return nil, err
		}
		return &limitedConnection{connection, sync.OnceFunc(func() { socketSlots.Release(1) })}, nil
	}
}

// deferPortSelection sets Linux's IP_BIND_ADDRESS_NO_PORT. With thousands of sockets, the port search of bind stalls the client.
func deferPortSelection(_, _ string, socket syscall.RawConn) error {
	const bindAddressNoPort = 24
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_IP, bindAddressNoPort, 1)
	})
	return errors.Join(err, optionErr)
}

// runOpenLoop starts queries at Poisson times, however many are unanswered. It returns when all have ended.
func (c *cluster) runOpenLoop(ctx context.Context, random *rand.Rand, queriesPerSecond float64, isFlood bool) {
	var dialer net.Dialer
	transport := &http.Transport{DisableCompression: true, DialContext: limitSockets(&dialer), MaxIdleConnsPerHost: 4096, MaxConnsPerHost: maxConnectionsPerGateway}
	if isFlood {
		dialer.LocalAddr, dialer.Control = &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}, deferPortSelection
	}
	defer transport.CloseIdleConnections()
	var queries sync.WaitGroup
	defer queries.Wait()
	popularity := rand.NewZipf(random, 1.1, 1, chunkCount-1)
	for next := c.getTime(); sleepFor(ctx, next-c.getTime()); next += time.Duration(random.ExpFloat64() / queriesPerSecond * float64(time.Second)) {
		r := &read{Kind: readRows, IsFlood: isFlood, Gateway: c.gateways[random.IntN(gatewayCount)].Name, From: int64(popularity.Uint64())*slotKeys + random.Int64N(slotKeys)}
		client, endpoint, keyCount := &http.Client{Transport: transport}, "rows", 1+random.Int64N(8)
		switch percentile := random.IntN(100); {
		case percentile < 10:
			keyCount = slotKeys + random.Int64N(15*slotKeys)
		case percentile < 15:
			r.Kind, endpoint, keyCount = readEngine, "query", 1+random.Int64N(6*slotKeys)
		case percentile < 20:
			r.IsAbandoned, client.Timeout, keyCount = true, time.Duration(1+random.IntN(2<<random.IntN(20)))*time.Microsecond, 1+random.Int64N(6*slotKeys)
		}
		r.To = min(datasetKeys, r.From+keyCount)
		path := "/v1/datasets/events/" + endpoint + "?" + formatParameters(r)
		r.NeedsTwoReplicas = r.Kind == readEngine && c.skipsAgreement && *keepsAgreement
		if r.Kind == readEngine && c.skipsAgreement && !*keepsAgreement {
			path += "&require_agreement=false"
		}
		queries.Go(func() { c.readBodyWith(client, r, path, 0) })
	}
}
