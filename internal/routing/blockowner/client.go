package blockowner

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/transport/socket"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// maxRoundTrip excludes a distant owner, which gateways without a site would otherwise use.
	maxRoundTrip = 10 * time.Millisecond
	dialTimeout  = 10 * time.Second
	// pingInterval keeps a connection open through firewalls, and finds a lost host between requests.
	pingInterval = 30 * time.Second
	// The pause before a dial doubles up to maxPause, until a connection has lasted that long.
	minPause, maxPause = time.Second, 2 * time.Minute
	// An owner has one heartbeat interval for a block, and its transmission time at minThroughput bytes per second.
	minThroughput = 256 << 10
	// It has a heartbeat interval divided by headerTimeoutDivisor for the status.
	headerTimeoutDivisor = 8
	// maxFailureCount consecutive timeouts close a connection. One alone is more likely the holders' fault.
	maxFailureCount = 3
)

// ErrNoOwner means that no connection to an owner is open.
var ErrNoOwner = errors.New("no owner is connected")

var errNoHeader = errors.New("the owner does not answer")

// ClientConfig configures a Client.
type ClientConfig struct {
	// Local is this gateway's server, which the owners' list has at LocalAddress if it is one of them.
	Local        *Server
	LocalAddress string
	Site         string
	// GetTLS returns the configuration for the gateway with the name.
	GetTLS               func(name string) *tls.Config
	GetHeartbeatInterval func() time.Duration
	// IsRevoked excludes an owner at once. The list of owners drops it only with a later heartbeat.
	IsRevoked func(name string) bool
}

// Client keeps a connection to each owner of its site. No fetch waits for a dial, so an unreachable owner costs
// nothing. It is safe for concurrent use.
type Client struct {
	config ClientConfig
	ctx    context.Context
	// mutex orders the calls of SetOwners.
	mutex  sync.Mutex
	owners atomic.Pointer[[]*owner]
	// hasOthers means that the list has an owner besides this gateway.
	hasOthers atomic.Bool
}

type owner struct {
	name, address string
	// isLocal owners have no connection. The others have one unless they are unusable.
	isLocal      bool
	connection   atomic.Pointer[http.ClientConn]
	failureCount atomic.Int32
	stop         context.CancelFunc
}

// NewClient returns a client whose connections last until ctx ends.
func NewClient(ctx context.Context, config ClientConfig) *Client {
	c := &Client{config: config, ctx: ctx}
	c.owners.Store(new([]*owner))
	return c
}

// SetOwners takes the owners of all sites. It does not block.
func (c *Client) SetOwners(listed []*pb.Relay) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := map[[2]string]*owner{}
	for _, known := range *c.owners.Load() {
		previous[[2]string{known.name, known.address}] = known
	}
	var owners []*owner
	hasOthers := false
	for _, entry := range listed {
		if entry.GetSite() != c.config.Site {
			continue
		}
		key := [2]string{entry.GetName(), entry.GetAddress()}
		current := previous[key]
		if delete(previous, key); current == nil {
			current = c.startOwner(entry)
		}
		owners, hasOthers = append(owners, current), hasOthers || !current.isLocal
	}
	c.owners.Store(&owners)
	c.hasOthers.Store(hasOthers)
	for _, removed := range previous {
		removed.stop()
	}
}

func (c *Client) startOwner(entry *pb.Relay) *owner {
	o := &owner{name: entry.GetName(), address: entry.GetAddress(), isLocal: entry.GetAddress() == c.config.LocalAddress}
	var ctx context.Context
	if ctx, o.stop = context.WithCancel(c.ctx); !o.isLocal {
		go c.keepConnection(ctx, o)
	}
	return o
}

func (c *Client) keepConnection(ctx context.Context, o *owner) {
	for pause := minPause; ; pause = min(2*pause, maxPause) {
		if connection, err := c.dialOwner(ctx, o); err == nil {
			connectedAt, closed := time.Now(), make(chan struct{})
			reportClosed := sync.OnceFunc(func() { close(closed) })
			checkState := func(connection *http.ClientConn) {
				if connection.Err() != nil {
					reportClosed()
				}
			}
			connection.SetStateHook(checkState)
			checkState(connection)
			o.failureCount.Store(0)
			o.connection.Store(connection)
			select {
			case <-closed:
			case <-ctx.Done():
			}
			o.connection.Store(nil)
			_ = connection.Close()
			if time.Since(connectedAt) >= maxPause {
				pause = minPause
			}
		}
		if !ctxtime.Sleep(ctx, pause) {
			return
		}
	}
}

func (c *Client) dialOwner(ctx context.Context, o *owner) (*http.ClientConn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	transport := &http.Transport{
		TLSClientConfig: c.config.GetTLS(o.name), Protocols: new(http.Protocols), DisableCompression: true,
		HTTP2: &http.HTTP2Config{SendPingTimeout: pingInterval, MaxReceiveBufferPerStream: MaxAnswerSize},
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			plain, err := new(net.Dialer).DialContext(ctx, network, address)
			if roundTrip := socket.MeasureMinRoundTrip(plain); roundTrip > maxRoundTrip {
				_ = plain.Close()
				return nil, fmt.Errorf("the round trip is %s, expected at most %s", roundTrip, maxRoundTrip)
			}
			return plain, err
		},
	}
	transport.Protocols.SetHTTP2(true)
	return transport.NewClientConn(ctx, "https", o.address)
}

// CountOwners returns the number of owners that a fetch can use. It is zero for a gateway that is alone in its site.
func (c *Client) CountOwners() (count int) {
	for _, o := range *c.owners.Load() {
		if (o.connection.Load() != nil || o.isLocal && c.hasOthers.Load()) && !c.config.IsRevoked(o.name) {
			count++
		}
	}
	return count
}

// chooseOwner ranks the usable owners by a rendezvous hash, so that the loss of one moves only its own blocks.
func (c *Client) chooseOwner(key Key) (chosen *owner, connection *http.ClientConn) {
	var bestRank uint64
	input := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, key.Version), uint64(key.From))
	for _, o := range *c.owners.Load() {
		current, rank := o.connection.Load(), xxhash.Sum64(append(input, o.address...))
		if (current != nil || o.isLocal) && rank >= bestRank && !c.config.IsRevoked(o.name) {
			chosen, connection, bestRank = o, current, rank
		}
	}
	return chosen, connection
}

// FetchBlock returns the verified block, and charges its memory to the account of ctx. It fails with
// proof.ErrInvalid for a forged one. After any error, the caller reads from the workers.
func (c *Client) FetchBlock(ctx context.Context, block Block) (*Content, error) {
	chosen, connection := c.chooseOwner(block.Key)
	if chosen == nil {
		return nil, ErrNoOwner
	}
	heartbeatInterval := c.config.GetHeartbeatInterval()
	timeout := heartbeatInterval + time.Duration(block.ExpectedSize)*time.Second/minThroughput
	fetchCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if chosen.isLocal {
		answer, err := c.config.Local.obtainAnswer(fetchCtx, block)
		if err != nil {
			return nil, err
		}
		return block.decodeAnswer(bytes.NewReader(answer), memorybudget.GetAccount(ctx))
	}
	content, err := requestBlock(fetchCtx, connection, block, heartbeatInterval/headerTimeoutDivisor)
	switch {
	case err == nil:
		chosen.failureCount.Store(0)
		return content, nil
	case ctx.Err() != nil || errors.Is(err, errDeclined):
	case errors.Is(err, proof.ErrInvalid) || errors.Is(err, errNoHeader) || chosen.failureCount.Add(1) >= maxFailureCount:
		chosen.connection.CompareAndSwap(connection, nil)
		_ = connection.Close()
	}
	return nil, fmt.Errorf("gateway %s at %s: %w", chosen.name, chosen.address, err)
}

func requestBlock(
	ctx context.Context, connection *http.ClientConn, block Block, headerTimeout time.Duration,
) (*Content, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	body, _ := json.Marshal(block) // Its types always encode.
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "https://owner"+blockPath, bytes.NewReader(body))
	timer := time.AfterFunc(headerTimeout, cancel)
	response, err := connection.RoundTrip(request)
	if err == nil {
		defer response.Body.Close()
	}
	switch {
	case !timer.Stop():
		return nil, errNoHeader
	case err != nil:
		return nil, err
	case response.StatusCode != http.StatusOK:
		return nil, fmt.Errorf("status %d, expected 200", response.StatusCode)
	}
	return block.decodeAnswer(response.Body, memorybudget.GetAccount(ctx))
}
