package router

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/chunk/indexscan"
	"github.com/fathom-archive/chunksched/internal/chunk/scan"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// ErrIndexDeclined is the scan.ErrNeedsPages of a chunk whose holders cannot answer from its index. That
// accuses none of them.
var ErrIndexDeclined = fmt.Errorf("%w: the index was declined", scan.ErrNeedsPages)

// IndexScanner lets the holders of chunks answer one filter from their indexes, and checks the
// answers. It serves the gateway's HTTP API, and is safe for concurrent use.
type IndexScanner struct {
	query  *Query
	filter *indexscan.Query
	// body is the encoded filter, which all requests share.
	body []byte
	// combinesRequests is false for a query of one chunk, which then never waits for others.
	combinesRequests bool

	requestCount, receivedSize atomic.Int64

	mutex sync.Mutex
	// openBatches have not been sent yet.
	openBatches map[batchKey]*scanBatch
}

// NewIndexScanner takes the number of chunks that the query will scan.
func (q *Query) NewIndexScanner(filter *indexscan.Query, chunkCount int) (*IndexScanner, error) {
	body, err := proto.Marshal(filter.ToProto())
	if err != nil || len(body) > workerapi.MaxScanBodySize {
		return nil, fmt.Errorf(
			"%w: workers accept only a filter of up to %d bytes, with names in UTF-8",
			scan.ErrNeedsPages,
			workerapi.MaxScanBodySize,
		)
	}
	return &IndexScanner{
		query:            q,
		filter:           filter,
		body:             body,
		combinesRequests: chunkCount > 1,
		openBatches:      map[batchKey]*scanBatch{},
	}, nil
}

// GetTraffic returns the requests that have been sent so far, and the bytes of their answers.
func (s *IndexScanner) GetTraffic() (requestCount, byteCount int64) {
	return s.requestCount.Load(), s.receivedSize.Load()
}

// ScanChunk is a scan.IndexFunc for a chunk of the pinned snapshot. It tries every holder before it asks for the
// pages, and never does so for overload, because pages would cost those holders more.
func (s *IndexScanner) ScanChunk(
	ctx context.Context,
	chunk *Chunk,
	request scan.IndexRequest,
) (scan.IndexAnswer, error) {
	q := s.query
	if err := q.checkChunk(chunk); err != nil {
		return scan.IndexAnswer{}, err
	}
	if q.snapshot.Parts(chunk) != nil && !q.canVerifyWholeCopies(chunk) {
		return scan.IndexAnswer{}, fmt.Errorf("%w: the chunk is still in parts", scan.ErrNeedsPages)
	}
	q.router.reads.countRead(chunk.Version)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := &chunkScan{
		IndexScanner: s,
		ctx:          ctx,
		chunk:        chunk,
		results:      make(chan *scanAttempt, 1),
		failures:     map[string]failure{},
		target: &pb.ScanTarget{
			Version: chunk.Version,
			From:    request.Keys.Start,
			To:      request.Keys.End,
			MaxSize: request.MaxSize,
			IsPiece: request.IsPiece,
		},
	}
	readRequest := q.newReadRequest(chunk)
	// Like that of an engine's query, the duration of a scan says little about the worker.
	readRequest.Engine, readRequest.IsAnswerStarted = true, &q.isAnswerStarted
	readRequest.HasRefused = func(*Worker) bool { return true }
	if c.isCombinable() {
		readRequest.IsConnected = s.hasOpenBatch
	}
	c.read = q.router.selector.StartRead(readRequest, c, q.router.getTime())
	return c.awaitAnswer()
}

// chunkScan drives the gatewaycore.Read of one target.
type chunkScan struct {
	*IndexScanner
	// ctx ends with the scan.
	ctx    context.Context
	chunk  *Chunk
	target *pb.ScanTarget

	read     *gatewaycore.Read
	attempts []*scanAttempt
	results  chan *scanAttempt
	failures map[string]failure
	// hasDeclined means that a holder could not answer from the index.
	hasDeclined bool
	err         error
}

// scanAttempt is one target in one request. Its batch sets the result, and then passes it to chunkScan.results.
type scanAttempt struct {
	scan   *chunkScan
	worker *Worker
	index  int
	// ctx ends once the answer is not needed.
	ctx    context.Context
	cancel context.CancelFunc

	// encoded is the pb.ScanAnswer if outcome is Succeeded. Otherwise, detail describes the failure.
	encoded []byte
	outcome gatewaycore.Outcome
	detail  string
}

// StartAttempt implements gatewaycore.ReadOutput.
func (c *chunkScan) StartAttempt(index int, worker *Worker, kind gatewaycore.AttemptKind) {
	c.query.router.metrics.attempts[kind].Inc()
	started := &scanAttempt{scan: c, worker: worker, index: index}
	started.ctx, started.cancel = context.WithCancel(c.ctx)
	c.attempts = append(c.attempts, started)
	c.addToBatch(started, kind == gatewaycore.DetourAttempt)
}

// CancelAttempt implements gatewaycore.ReadOutput.
func (c *chunkScan) CancelAttempt(index int) { c.attempts[index].cancel() }

// TryRestart implements gatewaycore.ReadOutput.
func (c *chunkScan) TryRestart() bool { return c.query.restart.trySettle(stateRestarting) }

// FailRead implements gatewaycore.ReadOutput.
func (c *chunkScan) FailRead(err error) {
	cause, details := scan.ErrNeedsPages, []string{}
	for _, name := range slices.Sorted(maps.Keys(c.failures)) {
		if details = append(
			details,
			"worker "+name+": "+c.failures[name].detail,
		); errors.Is(
			c.failures[name].cause,
			ErrOverloaded,
		) {
			cause = ErrOverloaded
		}
	}
	switch {
	case errors.Is(err, gatewaycore.ErrRestart):
		c.err = err
	case errors.Is(err, gatewaycore.ErrDeadline):
		c.err = fmt.Errorf("%w of %s", ErrQueryTimeout, c.query.snapshot.Settings().MaxQueryDuration)
	default:
		if c.hasDeclined && errors.Is(cause, scan.ErrNeedsPages) {
			cause = ErrIndexDeclined
		}
		c.err = fmt.Errorf(
			"%w: no holder has scanned version %d: %s",
			cause,
			c.chunk.Version,
			strings.Join(details, "; "),
		)
	}
}

func (c *chunkScan) awaitAnswer() (scan.IndexAnswer, error) {
	router := c.query.router
	timer := time.NewTimer(timeline.Never)
	defer timer.Stop()
	for c.err == nil {
		var snapshotReplaced <-chan struct{}
		if c.read.IsExhausted() {
			// The channel is taken first, so that no snapshot is missed.
			snapshotReplaced = router.published.Load().replaced
			if c.read.ObserveSnapshot(router.getTime()); c.err != nil {
				break
			}
		}
		timer.Reset(c.read.NextDeadline() - router.getTime())
		select {
		case <-snapshotReplaced:
		case finished := <-c.results:
			if answer, hasWon, err := c.acceptResult(finished); hasWon {
				return answer, err
			}
		case <-timer.C:
			c.read.Tick(router.getTime())
		case <-c.ctx.Done():
			c.read.Cancel()
			c.err = c.ctx.Err()
		}
	}
	return scan.IndexAnswer{}, c.err
}

// acceptResult passes the outcome of an attempt to the state machine. Only an attempt that has won has an
// answer or an error.
func (c *chunkScan) acceptResult(finished *scanAttempt) (answer scan.IndexAnswer, hasWon bool, err error) {
	router := c.query.router
	defer finished.cancel()
	if finished.outcome == gatewaycore.Succeeded {
		answer, err = c.checkAnswer(finished)
	}
	switch finished.outcome {
	case gatewaycore.Succeeded:
	case gatewaycore.Overloaded:
		c.failures[finished.worker.Name] = failure{ErrOverloaded, finished.detail}
	default:
		c.failures[finished.worker.Name] = failure{ErrUnavailable, finished.detail}
	}
	if finished.outcome == gatewaycore.InvalidProof {
		router.logInvalidProof(finished.worker, c.chunk, errors.New(finished.detail))
	} else {
		router.metrics.outcomes[finished.outcome].Inc()
	}
	if !c.read.AttemptFinished(finished.index, finished.outcome, router.getTime()) {
		return answer, false, nil
	}
	c.read.Complete(router.getTime())
	if answer.Plan == nil {
		return answer, true, err
	}
	for _, other := range c.attempts {
		if _, hasFailed := c.failures[other.worker.Name]; hasFailed && other.worker.ID != finished.worker.ID {
			// Only test reads can tell a worker that never scans from one that has a reason.
			router.selector.RecordUnansweredRead(other.worker.ID, c.chunk.Version)
		}
	}
	router.served.addBytes(finished.worker, int64(len(finished.encoded)))
	router.reads.addDemand(c.chunk.Version, gatewaycore.Demand{ByteCount: uint64(len(finished.encoded))})
	if !c.query.tryStartAnswer() {
		err = gatewaycore.ErrRestart
	}
	return answer, true, err
}

// checkAnswer changes the outcome of an answer that it refuses.
func (c *chunkScan) checkAnswer(finished *scanAttempt) (answer scan.IndexAnswer, err error) {
	decoded := &pb.ScanAnswer{}
	if err := proto.Unmarshal(finished.encoded, decoded); err != nil {
		finished.outcome, finished.detail = gatewaycore.Missing, "the answer cannot be decoded"
		return answer, nil
	}
	finished.detail = fmt.Sprintf("%.*s", maxMessageBytes, decoded.Message)
	switch decoded.Outcome {
	case pb.ScanOutcome_SCAN_OUTCOME_ROWS, pb.ScanOutcome_SCAN_OUTCOME_PAGES, pb.ScanOutcome_SCAN_OUTCOME_TOO_LONG:
		answer, err = c.filter.CheckAnswer(c.chunk.Root, c.chunk.Size, c.target, decoded)
		if errors.Is(err, indexscan.ErrForged) || errors.Is(err, indexscan.ErrUnproven) {
			if finished.outcome, finished.detail = gatewaycore.Missing, err.Error(); errors.Is(
				err,
				indexscan.ErrForged,
			) {
				finished.outcome = gatewaycore.InvalidProof
			}
		}
	case pb.ScanOutcome_SCAN_OUTCOME_OVERLOADED:
		finished.outcome = gatewaycore.Overloaded
	case pb.ScanOutcome_SCAN_OUTCOME_NOT_HELD:
		finished.outcome = gatewaycore.Missing
	default:
		finished.outcome, c.hasDeclined = gatewaycore.Rejected, true
	}
	return answer, err
}
