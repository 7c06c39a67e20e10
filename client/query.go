package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
)

const (
	maxProblemBytes = 64 << 10
	// problemSeparator precedes the document that ends an answer: a problem, or the end marker. No row contains it.
	problemSeparator = 0x1e
	// endMarkerHeader requests and announces a last document with the status 200.
	endMarkerHeader = "Chunksched-End-Marker"
	// keepAliveHeader requests a document with the status 102, after a problemSeparator, whenever such an
	// answer is silent for that many milliseconds.
	keepAliveHeader = "Chunksched-Keep-Alive"
	// progressHeader requests next_key in those documents.
	progressHeader = "Chunksched-Progress"
	// stallTimeoutFactor, times Config.AttemptTimeout, limits a silence within an answer. It
	// lets a gateway try several replicas of a chunk.
	stallTimeoutFactor = 10
)

// ErrStale means that only gateways without contact to the schedulers responded, and
// that Query.AllowStale is not set.
var ErrStale = errors.New("no current gateway responded, and a stale one may have rows that were corrected or deleted since; to accept them, set AllowStale (--allow-stale)")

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
	// IsFromLiteral and IsToLiteral make DatasetStart and DatasetEnd ordinary keys.
	IsFromLiteral, IsToLiteral bool
	// AllowStale accepts the response of a gateway that is out of contact with the
	// schedulers, if no other gateway has a current one.
	AllowStale bool
	// AllowGaps accepts a range that visible chunks do not fully cover.
	AllowGaps bool
	// MinSnapshot raises the client's own lower bound on the snapshot number.
	MinSnapshot uint64
	// Snapshot, if not zero, selects exactly that snapshot, within the retention. It resumes
	// an incomplete answer, or reads several tables or datasets at one moment.
	Snapshot uint64
	// Table selects one table of chunks in the format zip.
	Table string
	// Where has conditions that must all hold, of the form FIELD:VALUE[,VALUE...]; see FormatCondition.
	Where []string
	// Fields, if not empty, selects top-level fields.
	Fields []string
	// AllowUnknownFields accepts a field that no row of JSON Lines in the range has. Set it to resume an answer.
	AllowUnknownFields bool
	// Alternatives replace Where, and may have up to 100,000 values. A row is selected if it meets one of them.
	Alternatives []Alternative
	// Limit, if not zero, ends the answer after that many rows, and the other rows of the last one's key. It
	// implies ReportProgress.
	Limit int64
	// ReportProgress makes Answer.NextKey available. The answer may then start before its first row.
	ReportProgress bool

	// explains replaces the rows by an Explanation.
	explains bool
	isArrow  bool
	// metadata, if not nil, replaces the request for rows.
	metadata *metadataRequest
}

// FormatCondition returns the element of Query.Where for a top-level field that equals one of values. Each
// is converted to the field's type, and may have any characters.
func FormatCondition(field string, values ...string) string {
	return quoteItems([]string{field}) + ":" + quoteItems(values)
}

func quoteItems(items []string) string {
	var quoted []string
	for _, item := range items {
		encoded, _ := json.Marshal(item) // It cannot fail for a string.
		if !utf8.ValidString(item) {
			// The gateway refuses this, whereas Marshal has substituted U+FFFD.
			encoded = []byte(item)
		}
		quoted = append(quoted, string(encoded))
	}
	return strings.Join(quoted, ",")
}

// QueryError is a gateway's refusal, an RFC 9457 problem document.
type QueryError struct {
	Status int `json:"status"`
	// Code is stable, and meant for programs.
	Code   string `json:"code"`
	Detail string `json:"detail"`
	// Stale is as in Answer.
	Stale bool `json:"-"`
}

func (e *QueryError) Error() string { return e.Detail }

// Answer streams JSON Lines from one snapshot. Read returns io.EOF only after the
// complete answer, and otherwise an error that matches ErrIncomplete. That also
// wraps a *QueryError if a repetition would fail too.
type Answer struct {
	Snapshot uint64
	// Stale means that the gateway is out of contact with the schedulers, and that the
	// client has found no other. The rows may have been corrected since.
	Stale bool

	body         io.ReadCloser
	cancel       context.CancelFunc
	stallTimeout time.Duration
	// unread has the bytes of body that followed a problemSeparator in the same read.
	unread bytes.Buffer
	// needsEndMarker means that the gateway has announced one.
	needsEndMarker bool
	// isArrow means that the body has neither lines nor markers.
	isArrow bool
	// isInsideRow means that the last byte read is no line feed.
	isInsideRow bool
	// err is returned by every further Read.
	err error
	// nextKey is that of the last marker that had one.
	nextKey *int64
}

// NextKey returns a key below which all selected rows have been read, for a query with ReportProgress. To continue
// after io.EOF, repeat the query from that key, with Snapshot. After ErrIncomplete, first drop the rows
// from that key on.
func (a *Answer) NextKey() (key int64, isKnown bool) {
	if a.nextKey == nil {
		return 0, false
	}
	return *a.nextKey, true
}

func (a *Answer) Read(buffer []byte) (length int, err error) {
	for length == 0 && a.err == nil && len(buffer) > 0 {
		length, a.err = a.readUntilDocument(buffer)
	}
	return length, a.err
}

// readUntilDocument makes one read, and consumes the document that follows its rows.
func (a *Answer) readUntilDocument(buffer []byte) (int, error) {
	stallTimer := time.AfterFunc(a.stallTimeout, a.cancel)
	defer stallTimer.Stop()
	source := io.MultiReader(&a.unread, a.body)
	length, err := source.Read(buffer)
	if index := bytes.IndexByte(buffer[:length], problemSeparator); index >= 0 && !a.isArrow {
		a.unread = *bytes.NewBuffer(slices.Concat(buffer[index+1:length], a.unread.Bytes()))
		return index, a.readDocument()
	}
	if !stallTimer.Stop() {
		err = fmt.Errorf("the gateway has sent nothing for %s", a.stallTimeout)
	}
	if length > 0 && !a.isArrow {
		a.isInsideRow = buffer[length-1] != '\n'
	}
	isEnd := err == io.EOF //nolint:errorlint // A wrapped EOF is a broken connection, not the end of the answer.
	switch {
	case isEnd && a.isInsideRow: // A proxy may end an aborted answer as if it were complete.
		err = fmt.Errorf("%w: the last row is cut short", ErrIncomplete)
	case isEnd && a.needsEndMarker:
		err = fmt.Errorf("%w: it lacks its end marker", ErrIncomplete)
	case err != nil && !isEnd:
		err = fmt.Errorf("%w: %s", ErrIncomplete, err.Error())
	}
	return length, err
}

// readDocument returns nil for a keep-alive marker, and io.EOF for the end marker. After any
// other document than the first, it reads all of the body, so that the connection can be reused.
func (a *Answer) readDocument() error {
	var document struct {
		QueryError
		NextKey *int64 `json:"next_key"`
	}
	rest := io.LimitReader(io.MultiReader(&a.unread, a.body), maxProblemBytes)
	decoder := json.NewDecoder(rest)
	if decoder.Decode(&document) != nil {
		return ErrIncomplete
	}
	following, _ := io.ReadAll(decoder.Buffered()) // That is in memory.
	if document.Status == http.StatusProcessing {
		a.unread, a.nextKey = *bytes.NewBuffer(append(following, a.unread.Bytes()...)), cmp.Or(
			document.NextKey,
			a.nextKey,
		)
		return nil
	}
	trailing, err := io.ReadAll(rest)
	switch {
	case len(bytes.TrimSpace(append(following, trailing...))) > 0:
		return ErrIncomplete
	case document.Status != http.StatusOK:
		return fmt.Errorf("%w: %w", ErrIncomplete, &document.QueryError)
	case err != nil: // The checksum of a compressed answer follows the marker.
		return fmt.Errorf("%w: %s", ErrIncomplete, err.Error())
	}
	a.nextKey = cmp.Or(document.NextKey, a.nextKey)
	return io.EOF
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
// also starts again on another gateway when an answer breaks off. With
// Query.AllowStale, only QueryRows tells whether the answer is stale.
func (c *Client) ReadRows(ctx context.Context, query Query) (rows []byte, snapshot uint64, err error) {
	err = c.retryGateway(ctx, query, func(answer *Answer) error {
		defer answer.Close()
		body, err := io.ReadAll(answer)
		if _, isRefusal := errors.AsType[*QueryError](err); isRefusal {
			return err
		} else if err != nil {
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
	if query.From > query.To {
		return fmt.Errorf("invalid range: From %d exceeds To %d; for no upper bound, set To to DatasetEnd", query.From, query.To)
	}
	search := gatewaySearch{allowStale: query.AllowStale, untriedCount: len(c.config.Gateways)}
	defer search.stale.closeAnswer()
	var isTransient bool
	err := c.retry(ctx, c.gatewayNames, &c.gatewayIndex, func(index int, timeout time.Duration) error {
		// A load balancer passes over a stale gateway only if that refuses, so the parameter allow_stale follows a refusal.
		strictQuery := query
		strictQuery.AllowStale = false
		response := c.requestRows(ctx, index, strictQuery, timeout)
		if query.AllowStale && response.needsAllowStale {
			// Any other failure says less than the refusal as stale.
			second := c.requestRows(ctx, index, query, timeout)
			if failure, _ := errors.AsType[transientError](second.err); second.answer != nil || second.isStale || failure.timedOut {
				response = second
			}
		}
		response = search.selectResponse(response)
		if response.err == nil {
			response.err = consumeAnswer(response.answer)
		}
		_, isTransient = errors.AsType[transientError](response.err)
		return response.err
	})
	if isTransient {
		return search.explainFailure(err)
	}
	return err
}

// requestRows applies timeout to the response header only.
func (c *Client) requestRows(ctx context.Context, gatewayIndex int, query Query, timeout time.Duration) (result gatewayResponse) {
	query.MinSnapshot = max(query.MinSnapshot, cmp.Or(query.Snapshot, c.minSnapshot.Load()))
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		if result.err != nil {
			cancel() // That releases the body.
		}
	}()
	request, err := query.buildRequest(ctx, c.config.Gateways[gatewayIndex])
	if err != nil {
		return gatewayResponse{err: err}
	}
	request.Header.Set("Accept-Encoding", chooseEncoding(request.URL))
	request.Header.Set(endMarkerHeader, "true")
	request.Header.Set(keepAliveHeader, strconv.FormatInt(min(c.config.AttemptTimeout, time.Minute).Milliseconds(), 10))
	headerTimer := c.startHeaderTimer(ctx, gatewayIndex, query, timeout, cancel)
	response, err := c.gatewayHTTP.Do(request)
	if err == nil {
		err = decompressBody(response)
	}
	var problem *QueryError
	if err == nil && response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		problem = readProblem(response)
	}
	if !headerTimer.stop() && problem == nil {
		return gatewayResponse{err: transientError{error: fmt.Errorf("no answer within %s", headerTimer.getFactor()*headerTimer.timeout), timedOut: true}}
	}
	if err != nil {
		return gatewayResponse{err: classifyTransportError(err)}
	}
	if problem == nil && httpserver.IsCloseDelimited(response) {
		return gatewayResponse{err: fmt.Errorf(
			"the answer of %s has neither a Content-Length nor chunked encoding, so a truncation would go undetected: configure its proxy for HTTP/1.1", c.gatewayNames[gatewayIndex])}
	}
	header := response.Header.Get("Chunksched-Snapshot")
	snapshot, err := strconv.ParseUint(header, 10, 64)
	if err == nil && snapshot >= query.MinSnapshot {
		c.observeSnapshot(snapshot)
		result.isStale = response.Header.Get("Chunksched-Stale") == "true"
		result.isCurrent = !result.isStale
	} else if problem == nil || header != "" && !isTransientStatus(problem.Status) {
		return gatewayResponse{err: transientError{error: fmt.Errorf("header Chunksched-Snapshot is %q: expected at least %d", header, query.MinSnapshot)}}
	}
	if problem == nil {
		stallTimeout := headerTimer.getFactor() * stallTimeoutFactor * c.config.AttemptTimeout
		result.answer = &Answer{Snapshot: snapshot, Stale: result.isStale, body: response.Body, cancel: cancel, stallTimeout: stallTimeout}
		result.answer.isArrow = query.isArrow
		result.answer.needsEndMarker = response.Header.Get(endMarkerHeader) == "true"
		return result
	}
	problem.Stale, result.err = result.isStale, problem
	result.needsAllowStale = problem.Code == "stale_snapshot" || problem.Status == http.StatusServiceUnavailable && header == ""
	if isTransientStatus(problem.Status) {
		result.err = transientError{error: problem}
	}
	return result
}

func classifyTransportError(err error) transientError {
	if _, isUntrusted := errors.AsType[x509.UnknownAuthorityError](err); isUntrusted {
		err = fmt.Errorf("%w: if the gateway's CA is private, set gateway_ca in the client configuration", err)
	}
	_, isRejected := errors.AsType[*tls.CertificateVerificationError](err)
	return transientError{error: err, isNodeUnusable: isRejected}
}

func (q Query) buildURL(gateway string) string {
	if q.From == 0 && q.To == 0 {
		q.From, q.To = DatasetStart, DatasetEnd
	}
	parameters := url.Values{}
	if q.AllowStale {
		parameters.Set("allow_stale", "true")
	}
	if q.From != DatasetStart || q.IsFromLiteral {
		parameters.Set("from", strconv.FormatInt(q.From, 10))
	}
	if q.To != DatasetEnd || q.IsToLiteral {
		parameters.Set("to", strconv.FormatInt(q.To, 10))
	}
	if q.AllowGaps {
		parameters.Set("allow_gaps", "true")
	}
	if q.Snapshot > 0 {
		parameters.Set("snapshot", strconv.FormatUint(q.Snapshot, 10))
	}
	if q.MinSnapshot > q.Snapshot {
		parameters.Set("min_snapshot", strconv.FormatUint(q.MinSnapshot, 10))
	}
	if q.Table != "" {
		parameters.Set("table", q.Table)
	}
	if len(q.Fields) > 0 {
		parameters.Set("fields", quoteItems(q.Fields))
	}
	if q.AllowUnknownFields {
		parameters.Set("allow_unknown_fields", "true")
	}
	if q.Limit != 0 {
		parameters.Set("limit", strconv.FormatInt(q.Limit, 10))
	}
	if q.explains {
		parameters.Set("explain", "true")
	}
	if q.isArrow {
		parameters.Set("format", "arrow")
	}
	parameters["where"] = q.Where
	suffix := "/rows"
	if q.metadata != nil {
		suffix = q.metadata.suffix
		maps.Copy(parameters, q.metadata.parameters)
	}
	return strings.TrimRight(gateway, "/") + "/v1/datasets/" + url.PathEscape(q.Dataset) + suffix + "?" + parameters.Encode()
}

func readProblem(response *http.Response) *QueryError {
	problem := &QueryError{}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxProblemBytes)).Decode(problem); err != nil || problem.Detail == "" {
		problem.Detail = "the gateway answered " + response.Status
	}
	problem.Status = response.StatusCode
	return problem
}

func isTransientStatus(status int) bool {
	return status == http.StatusTooManyRequests || status == http.StatusRequestTimeout ||
		status >= http.StatusInternalServerError && status != http.StatusNotImplemented
}
