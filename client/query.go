package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
)

const (
	maxProblemBytes = 64 << 10
	// staleFailoverInterval limits the searches for a gateway that is not stale. In an outage of
	// the schedulers there is none, and each query would otherwise go to every gateway.
	staleFailoverInterval = 10 * time.Second
)

// ErrIncomplete means that an answer broke off. The rows read so far are a prefix
// of the answer, and the last of them may be cut short.
var ErrIncomplete = errors.New("incomplete answer")

// Open bounds of a Query.
const (
	// DatasetStart, as From, selects the start of the first chunk.
	DatasetStart int64 = math.MinInt64
	// DatasetEnd, as To, selects the end of the last chunk.
	DatasetEnd int64 = math.MaxInt64
)

// Query selects the rows of a dataset with keys in [From, To).
type Query struct {
	Dataset string
	// From and To select the whole dataset if both are zero.
	From, To int64
	// AllowGaps accepts a range that visible chunks do not fully cover.
	AllowGaps bool
	// MinSnapshot raises the client's own lower bound on the snapshot number.
	MinSnapshot uint64
}

// QueryError is a gateway's refusal, an RFC 9457 problem document.
type QueryError struct {
	Status int `json:"status"`
	// Code is stable, and meant for programs.
	Code   string `json:"code"`
	Detail string `json:"detail"`
}

func (e *QueryError) Error() string { return e.Detail }

// Answer streams JSON Lines from one snapshot. Read returns io.EOF only after the
// complete answer, and otherwise an error that matches ErrIncomplete.
type Answer struct {
	Snapshot uint64
	// Stale means that the gateway is out of contact with the schedulers, and that the
	// client has found no other. The rows may have been corrected since.
	Stale bool

	body   io.ReadCloser
	cancel context.CancelFunc
	// isInsideRow means that the last byte read is no line feed.
	isInsideRow bool
}

func (a *Answer) Read(buffer []byte) (int, error) {
	length, err := a.body.Read(buffer)
	if length > 0 {
		a.isInsideRow = buffer[length-1] != '\n'
	}
	isEnd := err == io.EOF //nolint:errorlint // A wrapped EOF is a broken connection, not the end of the answer.
	switch {
	case isEnd && a.isInsideRow: // A proxy may end an aborted answer as if it were complete.
		err = fmt.Errorf("%w: the last row is cut short", ErrIncomplete)
	case err != nil && !isEnd:
		err = fmt.Errorf("%w: %s", ErrIncomplete, err.Error())
	}
	return length, err
}

// Close abandons the rest of the answer.
func (a *Answer) Close() error {
	defer a.cancel()
	return a.body.Close()
}

// QueryRows starts a query, failing over between gateways until one answers. The
// caller closes the answer.
func (c *Client) QueryRows(ctx context.Context, query Query) (answer *Answer, err error) {
	err = c.retryGateway(ctx, query, func(started *Answer) error {
		answer = started
		return nil
	})
	return answer, err
}

// ReadRows returns a whole answer and its snapshot number. Unlike QueryRows, it
// also starts again on another gateway when an answer breaks off, and it omits Answer.Stale.
func (c *Client) ReadRows(ctx context.Context, query Query) (rows []byte, snapshot uint64, err error) {
	err = c.retryGateway(ctx, query, func(answer *Answer) error {
		defer answer.Close()
		body, err := io.ReadAll(answer)
		if err != nil {
			return transientError{error: err}
		}
		rows, snapshot = body, answer.Snapshot
		return nil
	})
	return rows, snapshot, err
}

func (c *Client) retryGateway(ctx context.Context, query Query, consumeAnswer func(*Answer) error) error {
	if len(c.config.Gateways) == 0 {
		return errors.New("the client configuration names no gateway")
	}
	// retry would store the index that it chose, and not the one that replaced a stale answer.
	var firstIndex atomic.Int64
	firstIndex.Store(c.gatewayIndex.Load())
	return c.retry(ctx, c.config.Gateways, &firstIndex, func(index int, timeout time.Duration) error {
		answer, err := c.requestRows(ctx, c.config.Gateways[index], query, timeout)
		if _, isTransient := errors.AsType[transientError](err); !isTransient {
			// A concurrent query may have left this gateway meanwhile, because it is stale.
			c.gatewayIndex.CompareAndSwap(firstIndex.Load(), int64(index))
		}
		if err != nil {
			return err
		}
		if answer.Stale {
			answer = c.replaceStaleAnswer(ctx, answer, index, query)
		}
		return consumeAnswer(answer)
	})
}

// replaceStaleAnswer makes one attempt on each other gateway. It returns stale if none is current.
func (c *Client) replaceStaleAnswer(ctx context.Context, stale *Answer, staleIndex int, query Query) *Answer {
	if !c.staleFailovers.Allow() {
		return stale
	}
	for offset := 1; offset < len(c.config.Gateways); offset++ {
		index := (staleIndex + offset) % len(c.config.Gateways)
		answer, err := c.requestRows(ctx, c.config.Gateways[index], query, c.config.AttemptTimeout)
		if err != nil {
			continue
		}
		if !answer.Stale {
			c.gatewayIndex.Store(int64(index))
			_ = stale.Close()
			return answer
		}
		_ = answer.Close()
	}
	return stale
}

// requestRows applies timeout to the response header only.
func (c *Client) requestRows(ctx context.Context, gateway string, query Query, timeout time.Duration) (answer *Answer, err error) {
	if query.From > query.To {
		return nil, fmt.Errorf("invalid range: From %d exceeds To %d; for no upper bound, set To to DatasetEnd", query.From, query.To)
	}
	query.MinSnapshot = max(query.MinSnapshot, c.minSnapshot.Load())
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		if err != nil {
			cancel()
		}
	}()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, query.buildURL(gateway), nil)
	if err != nil {
		return nil, err
	}
	headerTimer := time.AfterFunc(timeout, cancel)
	defer headerTimer.Stop()
	response, err := c.gatewayHTTP.Do(request)
	if err == nil && response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		return nil, readProblem(response)
	}
	// Cancelling the context releases the body on the error paths below.
	if !headerTimer.Stop() {
		return nil, transientError{error: fmt.Errorf("no answer within %s", timeout), timedOut: true}
	}
	if _, isUntrusted := errors.AsType[x509.UnknownAuthorityError](err); isUntrusted {
		err = fmt.Errorf("%w: if the gateway's CA is private, set gateway_ca in the client configuration", err)
	}
	if err != nil {
		_, isRejected := errors.AsType[*tls.CertificateVerificationError](err)
		return nil, transientError{error: err, isNodeUnusable: isRejected}
	}
	if httpserver.IsCloseDelimited(response) {
		return nil, fmt.Errorf("the answer of %s has neither a Content-Length nor chunked encoding, so a truncation would go undetected: configure its proxy for HTTP/1.1", gateway)
	}
	header := response.Header.Get("Chunksched-Snapshot")
	snapshot, err := strconv.ParseUint(header, 10, 64)
	if err != nil || snapshot < query.MinSnapshot {
		return nil, transientError{error: fmt.Errorf("header Chunksched-Snapshot is %q: expected at least %d", header, query.MinSnapshot)}
	}
	c.observeSnapshot(snapshot)
	return &Answer{Snapshot: snapshot, Stale: response.Header.Get("Chunksched-Stale") == "true", body: response.Body, cancel: cancel}, nil
}

func (q Query) buildURL(gateway string) string {
	if q.From == 0 && q.To == 0 {
		q.From, q.To = DatasetStart, DatasetEnd
	}
	parameters := url.Values{}
	if q.From != DatasetStart {
		parameters.Set("from", strconv.FormatInt(q.From, 10))
	}
	if q.To != DatasetEnd {
		parameters.Set("to", strconv.FormatInt(q.To, 10))
	}
	if q.AllowGaps {
		parameters.Set("allow_gaps", "true")
	}
	if q.MinSnapshot > 0 {
		parameters.Set("min_snapshot", strconv.FormatUint(q.MinSnapshot, 10))
	}
	return strings.TrimRight(gateway, "/") + "/v1/datasets/" + url.PathEscape(q.Dataset) + "/rows?" + parameters.Encode()
}

func readProblem(response *http.Response) error {
	problem := &QueryError{}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxProblemBytes)).Decode(problem); err != nil || problem.Detail == "" {
		problem.Detail = "the gateway answered " + response.Status
	}
	problem.Status = response.StatusCode
	if isTransientStatus(response.StatusCode) {
		return transientError{error: problem}
	}
	return problem
}

func isTransientStatus(status int) bool {
	return status == http.StatusTooManyRequests || status == http.StatusRequestTimeout ||
		status >= http.StatusInternalServerError && status != http.StatusNotImplemented
}
