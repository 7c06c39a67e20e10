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
)

// maxConnectionsPerGateway is above the gateway's limit of queries, and keeps the test below 20,000 open files.
// The wait for a connection counts toward a query's duration.
const maxConnectionsPerGateway = 6000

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
	transport := &http.Transport{MaxIdleConnsPerHost: 4096, MaxConnsPerHost: maxConnectionsPerGateway}
	if isFlood {
		transport.DialContext = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}, Control: deferPortSelection}).DialContext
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
