// Package client publishes chunks to a chunksched cluster, queries its gateways
// and administers it.
//
// A call fails over between the schedulers, or between the gateways, and is
// retried until Config.RetryTimeout or the end of its context. A call keeps one
// ID through those retries, so it takes effect once. A Client never
// reads a snapshot older than one that it has already seen, unless Query.Snapshot names it.
package client

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2/connecthttp"

	"github.com/fathom-archive/chunksched/internal/base/redact"
	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/transport/addresslist"
	"github.com/fathom-archive/chunksched/internal/transport/commitdelay"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// Defaults of Config.
const (
	DefaultRetryTimeout   = 15 * time.Second
	DefaultAttemptTimeout = 3 * time.Second
)

// maxResponseBytes leaves room for a list of several hundred thousand nodes.
const maxResponseBytes = 64 << 20

// Config says how to reach a cluster. LoadConfig reads it from a file.
type Config struct {
	// Schedulers are host:port addresses. Queries need none. The client learns the
	// address of a replaced scheduler, unless these are the addresses of proxies.
	Schedulers []string
	// SchedulerTLS presents the client's certificate and verifies a scheduler.
	SchedulerTLS *tls.Config
	// Gateways are base URLs. Only queries need them.
	Gateways []string
	// GatewayTLS is for https gateways. Nil selects the system's roots.
	GatewayTLS *tls.Config
	// RetryTimeout is how long a call keeps starting new attempts.
	RetryTimeout time.Duration
	// AttemptTimeout is how long a node may take before the next one is tried. A
	// scheduler that answers no probe is left after about a third of it. It doubles
	// after each timeout, so that a slow call completes too. A request to a scheduler
	// gets it once more for each 256 KiB. An answer is incomplete if its gateway sends neither rows nor
	// keep-alive markers for ten times as long, or in a filter for a hundred times.
	AttemptTimeout time.Duration
	// ClusterID is the cluster that issued the change IDs and snapshot numbers that the caller passes.
	// Another cluster refuses them. Empty selects that of the first change or snapshot that the client sees.
	ClusterID string
	// CopyID is empty unless the cluster is a copy with its source's CA. Schedulers refuse a client with another one.
	CopyID string

	// path is that of LoadConfig, or empty.
	path string
	// credentials is set by LoadConfig, for renewal and for uploads to a file origin.
	credentials *pki.Credentials
}

// Client is safe for concurrent use.
type Client struct {
	config           Config
	schedulers       *addresslist.List
	schedulerTraffic trafficMeter
	commitDelay      commitdelay.Transport

	schedulerHTTP, originHTTP, gatewayHTTP *http.Client
	// The indexes of the nodes to try first.
	schedulerIndex, gatewayIndex atomic.Int64
	// clusterID is nil until it is known.
	clusterID atomic.Pointer[string]
	// lastAttemptAnswered means that the last attempt on a scheduler got a response.
	lastAttemptAnswered atomic.Bool
	// submissionSlots has an element for each SubmitChange in progress.
	submissionSlots chan struct{}
	// minSnapshot is the highest snapshot number seen.
	minSnapshot atomic.Uint64
	// gatewayNames are the URLs of the gateways, without their passwords.
	gatewayNames []string
}

// Open returns a client for the configuration file at path.
func Open(path string) (*Client, error) {
	config, err := LoadConfig(path)
	if err != nil {
		return nil, err
	}
	return New(config)
}

// New returns a client. It connects on the first call.
func New(config Config) (*Client, error) {
	if len(config.Schedulers) == 0 && len(config.Gateways) == 0 {
		return nil, errors.New("the client configuration names no scheduler and no gateway")
	}
	gatewayNames := make([]string, len(config.Gateways))
	for index, gateway := range config.Gateways {
		gatewayNames[index] = redact.RemovePasswords(gateway)
		if parsed, err := url.Parse(gateway); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return nil, fmt.Errorf("invalid gateway %s: expected a URL such as https://gateway.example.org", redact.RemovePasswords(strconv.Quote(gateway)))
		}
	}
	config.RetryTimeout = cmp.Or(config.RetryTimeout, DefaultRetryTimeout)
	config.AttemptTimeout = cmp.Or(config.AttemptTimeout, DefaultAttemptTimeout)
	c := &Client{
		config:       config,
		gatewayNames: gatewayNames,
		schedulers:   openSchedulerList(config),
		originHTTP:   origin.NewHTTPClient(config.credentials),
		gatewayHTTP:  &http.Client{Transport: newTransport(config.GatewayTLS)},
	}
	if config.ClusterID != "" {
		c.clusterID.Store(&config.ClusterID)
	}
	schedulerTransport := newTransport(config.SchedulerTLS)
	schedulerTransport.DialContext = c.schedulerTraffic.dialAddress
	c.commitDelay.Transport = addresslist.Transport{RoundTripper: schedulerTransport, List: c.schedulers}
	c.submissionSlots = make(chan struct{}, maxConcurrentSubmissions)
	c.schedulerHTTP = &http.Client{Transport: &c.commitDelay}
	// Short-lived clients would otherwise all load the first gateway.
	c.gatewayIndex.Store(rand.Int64N(int64(max(1, len(config.Gateways)))))
	return c, nil
}

// Close releases idle connections.
func (c *Client) Close() {
	for _, httpClient := range []*http.Client{c.schedulerHTTP, c.originHTTP, c.gatewayHTTP} {
		httpClient.CloseIdleConnections()
	}
}

// observeSnapshot makes later queries read this snapshot or a newer one.
func (c *Client) observeSnapshot(number uint64) {
	for {
		seen := c.minSnapshot.Load()
		if number <= seen || c.minSnapshot.CompareAndSwap(seen, number) {
			return
		}
	}
}

// openSchedulerList prefers the list of the credentials, which stores what it learns.
func openSchedulerList(config Config) *addresslist.List {
	if config.credentials != nil && slices.Equal(config.Schedulers, config.credentials.Schedulers()) &&
		config.CopyID == config.credentials.SchedulerList().GetCopyID() {
		return config.credentials.SchedulerList()
	}
	return addresslist.New(addresslist.Config{Addresses: config.Schedulers, CopyID: config.CopyID, IsOverride: true})
}

func (c *Client) newSchedulerService(address string) schedulerService {
	return chunkschedv1connect.NewSchedulerServiceClient(httpserver.NewConnectClient(c.schedulerHTTP, address, connecthttp.WithReadMaxBytes(maxResponseBytes)))
}

func newTransport(tlsConfig *tls.Config) *http.Transport {
	return &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		TLSClientConfig:     tlsConfig.Clone(),
		TLSHandshakeTimeout: 10 * time.Second,
		ForceAttemptHTTP2:   true,
		// Pings detect a connection that a partition has silently broken.
		HTTP2:               &http.HTTP2Config{SendPingTimeout: 10 * time.Second, PingTimeout: 10 * time.Second},
		MaxIdleConnsPerHost: 64,
		IdleConnTimeout:     time.Minute,
	}
}
