package audit

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

// slowClient has a small receive buffer, so that its pauses reach the gateway.
var slowClient = &http.Client{Transport: &http.Transport{
	DisableCompression: true,
	DisableKeepAlives:  true,
	DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err == nil {
			_ = connection.(*net.TCPConn).SetReadBuffer(128 << 10)
		}
		return connection, err
	},
}}

func (c *cluster) newRequest(ctx context.Context, r *read, path string) *http.Request {
	method, body := http.MethodGet, ""
	if r.Kind == readEngine {
		method, body = http.MethodPost, formatParameters(r)
	}
	request, _ := http.NewRequestWithContext(ctx, method, findNode(c.gateways, r.Gateway).URL+path, strings.NewReader(body))
	if !r.RequiresLease {
		request.URL.RawQuery = strings.TrimPrefix(request.URL.RawQuery+"&allow_stale=true", "&")
	}
	testenv.DrawCacheBypass(request)
	if r.Kind == readBytes {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", r.From, r.To-1))
	}
	return request
}

// sendRequest fills in the response fields of r, and passes a successful body to consume.
func (c *cluster) sendRequest(client *http.Client, r *read, path string, consume func(body io.Reader) error) {
	ctx, cancel := context.WithTimeout(c.ctx, 4*c.history.MaxQuery)
	defer cancel()
	var sendCount atomic.Int32
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteHeaders: func() { sendCount.Add(1) }})
	r.Start = c.getTime()
	if response, err := client.Do(c.newRequest(ctx, r, path)); err == nil {
		defer response.Body.Close()
		c.recordResponse(r, response, consume)
	} else {
		r.TransportError = err.Error()
	}
	r.End, r.SendCount = c.getTime(), int(sendCount.Load())
}

func (c *cluster) recordResponse(r *read, response *http.Response, consume func(body io.Reader) error) {
	if response.ContentLength < 0 && len(response.TransferEncoding) == 0 {
		r.FramingError = "the body has neither a Content-Length nor chunked encoding"
	}
	r.HeaderAt, r.Status, r.IsStale = c.getTime(), response.StatusCode, response.Header.Get("Chunksched-Stale") == "true"
	r.ContentSnapshot, _ = strconv.ParseUint(response.Header.Get("Chunksched-Snapshot"), 10, 64)
	if r.Snapshot = r.ContentSnapshot; r.Kind == readBytes {
		newest, _ := strconv.ParseUint(response.Header.Get("Chunksched-Newest-Snapshot"), 10, 64)
		r.Snapshot = max(r.Snapshot, newest)
	}
	if r.Status < http.StatusBadRequest {
		r.IsComplete = consume(response.Body) == nil
		return
	}
	var problem struct{ Code, Detail string }
	if json.NewDecoder(response.Body).Decode(&problem) != nil {
		r.Status = 0
	}
	r.Code, r.Detail, r.HasRetryAfter = problem.Code, problem.Detail, response.Header.Get("Retry-After") != ""
}

// readBody records the read, and pauses after its first bytes.
func (c *cluster) readBody(r *read, path string, pause time.Duration) {
	client := c.client
	if pause > 0 {
		client = slowClient
	}
	c.readBodyWith(client, r, path, pause)
}

func (c *cluster) readBodyWith(client *http.Client, r *read, path string, pause time.Duration) {
	c.sendRequest(client, r, path, func(body io.Reader) error {
		sleepFor(c.ctx, pause)
		return r.digestBody(body)
	})
	c.updateHistory(func(h *history) { h.Reads = append(h.Reads, r) })
}

var copyBuffers = sync.Pool{New: func() any { return new([64 << 10]byte) }}

func (r *read) digestBody(body io.Reader) (err error) {
	digest, buffer := xxhash.New(), copyBuffers.Get().(*[64 << 10]byte)
	defer copyBuffers.Put(buffer)
	r.Length, err = io.CopyBuffer(digest, body, buffer[:])
	r.Digest = digest.Sum64()
	return err
}

func formatParameters(r *read) string {
	return fmt.Sprintf("from=%d&to=%d&allow_gaps=%t&min_snapshot=%d", r.From, r.To, r.AllowGaps, r.MinSnapshot)
}

func (c *cluster) readRows(r *read, pause time.Duration) {
	r.Kind = readRows
	c.readBody(r, "/v1/datasets/events/rows?"+formatParameters(r), pause)
}

// readListing requests each further page from a random gateway.
func (c *cluster) readListing(r *read, random *rand.Rand) {
	r.Kind = readListing
	for request, parameters := r, formatParameters(r); ; {
		var page struct {
			Snapshot   uint64
			Chunks     []listedChunk
			NextCursor string `json:"next_cursor"`
		}
		c.sendRequest(c.client, request, "/v1/datasets/events/chunks?limit=3&"+parameters, func(body io.Reader) error { return json.NewDecoder(body).Decode(&page) })
		r.IsComplete = request.IsComplete
		if r.IsComplete {
			r.Chunks, r.PageSnapshots = append(r.Chunks, page.Chunks...), append(r.PageSnapshots, page.Snapshot, request.Snapshot)
		}
		if page.NextCursor == "" {
			break
		}
		sleepFor(c.ctx, time.Duration(random.IntN(150))*time.Millisecond)
		request, parameters = &read{Gateway: c.gateways[random.IntN(gatewayCount)].Name}, "cursor="+url.QueryEscape(page.NextCursor)
	}
	c.updateHistory(func(h *history) { h.Reads = append(h.Reads, r) })
}

// runReader sends reads of one kind of client. A listing client also reads chunk URLs, some of them old.
func (c *cluster) runReader(ctx context.Context, random *rand.Rand, kind string) {
	const maxKnownChunks, minChunkBytes = 200, slotKeys * 3000
	var highestSnapshot uint64
	var known []listedChunk
	for sleepFor(ctx, time.Duration(random.IntN(60))*time.Millisecond) {
		r := &read{Gateway: c.gateways[random.IntN(gatewayCount)].Name, From: random.Int64N(datasetKeys), AllowGaps: random.IntN(3) > 0}
		r.To = min(datasetKeys, r.From+1+random.Int64N(2<<random.IntN(10)))
		if random.IntN(4) == 0 {
			r.MinSnapshot = highestSnapshot
		}
		switch {
		case kind == "slow":
			r.From, r.To, r.AllowGaps = 0, datasetKeys, true
			c.readRows(r, time.Duration(1+random.Int64N(int64(initialMaxQuery))))
		case kind == readRows:
			c.readRows(r, 0)
			c.readRows(&read{Gateway: r.Gateway, From: r.From, To: r.From + 1, AllowGaps: true, RequiresLease: true}, 0)
		case len(known) == 0 || random.IntN(5) == 0:
			r.To = datasetKeys
			c.readListing(r, random)
			known = append(known, r.Chunks...)
			known = known[max(0, len(known)-maxKnownChunks):]
		default:
			listed := known[random.IntN(len(known))]
			location, _ := url.Parse(listed.URL)
			r.Kind, r.Version, r.MinSnapshot, r.From = readBytes, listed.Version, 0, random.Int64N(minChunkBytes)
			r.To = r.From + 1 + random.Int64N(minChunkBytes-r.From)
			c.readBody(r, location.Path, 0)
		}
		highestSnapshot = max(highestSnapshot, r.Snapshot)
	}
}
