package load

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/fathom-archive/chunksched/internal/checker"
)

const (
	// maxConnections keeps a stalled gateway from exhausting file descriptors. A
	// query that waits for a connection accumulates latency like any other.
	maxConnections = 512
	// scanReceiveBuffer keeps the kernel from absorbing a paced scan, which would
	// end it early on the gateway's side.
	scanReceiveBuffer = 64 << 10
	answersPerEvent   = 256
	maxProblemSize    = 4 << 10
)

// gatewayClient makes requests to one gateway and records their results.
type gatewayClient struct {
	Gateway
	config                   *Config
	transport, scanTransport *http.Transport

	mutex sync.Mutex
	// batches holds, by dataset, the answers that are not yet recorded, each with
	// its absolute send time.
	batches map[string][]int64
}

func newGatewayClient(config *Config, gateway Gateway) *gatewayClient {
	transport := &http.Transport{
		TLSClientConfig: config.TLS, DisableCompression: true, ReadBufferSize: 16 << 10,
		MaxConnsPerHost: maxConnections, MaxIdleConnsPerHost: maxConnections,
	}
	scanTransport := transport.Clone()
	scanTransport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if tcp, isTCP := connection.(*net.TCPConn); isTCP {
			_ = tcp.SetReadBuffer(scanReceiveBuffer) // It only sharpens the pacing.
		}
		return connection, err
	}
	gateway.URL = strings.TrimRight(gateway.URL, "/")
	return &gatewayClient{Gateway: gateway, config: config, transport: transport, scanTransport: scanTransport, batches: map[string][]int64{}}
}

// problemError is an error response.
type problemError struct {
	status int
	Code   string `json:"code"`
	Detail string `json:"detail"`
}

func (e *problemError) Error() string {
	return fmt.Sprintf("status %d, %s: %s", e.status, e.Code, e.Detail)
}

// get returns the body of a successful response. It fills served as far as it can.
func (c *gatewayClient) get(ctx context.Context, transport *http.Transport, url, byteRange string, served *checker.Served) (io.ReadCloser, error) {
	*served = checker.Served{Gateway: c.Name, Sent: c.config.Log.Now()}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	if byteRange != "" {
		request.Header.Set("Range", byteRange)
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	served.Snapshot, _ = strconv.ParseUint(response.Header.Get("Chunksched-Snapshot"), 10, 64) // An error may have none.
	served.Stale = response.Header.Get("Chunksched-Stale") == "true"
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusPartialContent {
		return response.Body, nil
	}
	defer response.Body.Close()
	problem := &problemError{status: response.StatusCode}
	if text, _ := io.ReadAll(io.LimitReader(response.Body, maxProblemSize)); json.Unmarshal(text, problem) != nil {
		problem.Detail = string(text)
	}
	return nil, problem
}

// recordQuery uses the compact form for an ordinary answer.
func (c *gatewayClient) recordQuery(query *checker.Query) {
	if query.Error != "" || query.Mismatch != "" || query.Stale || query.Version != 0 || len(query.Objects) != 1 {
		stored := *query
		stored.Objects = append([]int64(nil), query.Objects...)
		c.config.Log.Record(checker.Event{Query: &stored})
		return
	}
	elapsed := c.config.Log.Now() - query.Sent
	c.mutex.Lock()
	defer c.mutex.Unlock()
	batch := append(c.batches[query.Dataset], int64(query.Sent), int64(elapsed), int64(query.Snapshot), query.From, query.To-query.From, query.Objects[0])
	if c.batches[query.Dataset] = batch; len(batch) == answersPerEvent*checker.AnswerWidth {
		c.flushBatch(query.Dataset)
	}
}

func (c *gatewayClient) flushBatch(dataset string) {
	now, values := c.config.Log.Now(), c.batches[dataset]
	for index := 0; index < len(values); index += checker.AnswerWidth {
		values[index] = int64(now) - values[index]
	}
	c.config.Log.Record(checker.Event{Time: now, Answers: &checker.Answers{Gateway: c.Name, Dataset: dataset, Values: values}})
	c.batches[dataset] = make([]int64, 0, len(values))
}

func (c *gatewayClient) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for dataset := range c.batches {
		c.flushBatch(dataset)
	}
	c.transport.CloseIdleConnections()
	c.scanTransport.CloseIdleConnections()
}
