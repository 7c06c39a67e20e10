package queryserver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
	"github.com/fathom-archive/chunksched/internal/chunk/indexscan"
	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/chunk/scan"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/worker/chunkstore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file answers scan requests. Gateways take turns for the processors, and share the requests and their memory.

const (
	// maxScanRequestCount requests run or wait. Each works on targetConcurrency of its targets at once.
	maxScanRequestCount, targetConcurrency = 256, 4
	// maxRowReaderCount targets decode rows at once.
	maxRowReaderCount = 8
	// maxScanCPUTime limits each half of one target's answer.
	maxScanCPUTime = 10 * time.Second
	// A short scan precedes the others, and a gateway's only request needs no reservation for one.
	maxShortScanSize = 512 << 10
	// filterExpansion bounds the memory of a resolved filter by the size of its request.
	filterExpansion = 16
	// maxScanMessageSize keeps an answer without a proof within any max_size.
	maxScanMessageSize = 200
	// scanCacheSize holds the layouts of about 100 tables of 200 MB.
	scanCacheSize = 32 << 20
)

var (
	scanAnswerScope = memorybudget.Scope{Description: "the filters and answers of all scans", Limit: 512 << 20}
	scanPageScopes  = []memorybudget.Scope{{Description: "the pages of all scans", Limit: 512 << 20}}
)

// scanTable holds what the scans share.
type scanTable struct {
	// processors are shared in time slices, and rowReaders for whole targets.
	processors, rowReaders *scan.Processors
	budget                 memorybudget.Budget
	cache                  *scan.LocalCache
	maxCPUTime             time.Duration

	mutex    sync.Mutex
	requests shareTable
}

func newScanTable() *scanTable {
	count := runtime.GOMAXPROCS(0)
	return &scanTable{
		processors: scan.NewProcessors(count),
		maxCPUTime: maxScanCPUTime,
		cache:      scan.NewLocalCache(scanCacheSize),
		rowReaders: scan.NewProcessors(min(count+2, maxRowReaderCount*4/3+1)),
	}
}

// scanRequest is a request that has been admitted.
type scanRequest struct {
	*response
	table     *scanTable
	resources scan.Resources
	// isAlone means that its gateway had no other one.
	isAlone bool
	query   *indexscan.Query
	// writeMutex orders the answers.
	writeMutex sync.Mutex
}

func (t *scanTable) admitRequest(r *response) (*scanRequest, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.requests.isBelowShare(r.gateway, maxScanRequestCount) {
		return nil, newStatusError(
			workerapi.StatusOverloaded,
			"this gateway has its share of the worker's %d scan requests",
			maxScanRequestCount,
		)
	}
	t.requests.addSlot(r.gateway)
	return &scanRequest{response: r, table: t, isAlone: t.requests.counts[r.gateway] == 1, resources: scan.Resources{
		Processors:     t.processors,
		Budget:         &t.budget,
		RequiredScopes: scanPageScopes,
		MaxCPUTime:     t.maxCPUTime,
		Client:         fmt.Sprint(r.gateway),
	}}, nil
}

func (r *scanRequest) releaseRequest() {
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	r.table.requests.removeSlot(r.gateway)
}

// runWithMemory calls work with size bytes reserved, or fails with a *memorybudget.LimitError.
func (r *scanRequest) runWithMemory(size int64, work func() error) error {
	if r.isAlone && size <= maxShortScanSize {
		return work()
	}
	scopes := []memorybudget.Scope{
		{Description: r.resources.Client, Limit: scanAnswerScope.Limit, MaxHeldPerFree: 3},
		scanAnswerScope,
	}
	if err := r.table.budget.AddBytes(scopes, int(size)); err != nil {
		return err
	}
	defer r.table.budget.RemoveBytes(scopes, int(size))
	return work()
}

func (s *Server) serveScans(response *response, targets []*pb.ScanTarget) error {
	if !response.isGateway() {
		return newStatusError(http.StatusForbidden, "only a gateway can request scans")
	}
	bodySize := response.request.ContentLength
	if bodySize < 0 || bodySize > workerapi.MaxScanBodySize {
		return newStatusError(
			http.StatusBadRequest,
			"the Content-Length of a scan is %d, expected 0 to %d",
			bodySize,
			workerapi.MaxScanBodySize,
		)
	}
	r, err := s.scans.admitRequest(response)
	if err != nil {
		return err
	}
	defer r.releaseRequest()
	err = r.runWithMemory(filterExpansion*bodySize, func() error {
		if err := r.readFilter(); err != nil {
			return err
		}
		ctx, cancel := r.newContext()
		defer cancel()
		answers, ctx := errgroup.WithContext(ctx)
		answers.SetLimit(targetConcurrency)
		for position, target := range targets {
			answers.Go(func() error { return r.serveTarget(ctx, position, target) })
		}
		return answers.Wait()
	})
	if _, isRefused := errors.AsType[*memorybudget.LimitError](err); isRefused {
		return newStatusError(workerapi.StatusOverloaded, "%v", err)
	}
	return err
}

func (r *scanRequest) readFilter() error {
	body, decoded := make([]byte, r.request.ContentLength), &pb.ScanRequest{}
	_ = http.NewResponseController(
		r.writer,
	).SetReadDeadline(
		r.deadline,
	) // Only writers without a connection lack deadlines.
	if _, err := io.ReadFull(r.request.Body, body); err != nil {
		return err
	}
	err := proto.Unmarshal(body, decoded)
	if err == nil {
		r.query, err = indexscan.DecodeQuery(decoded)
	}
	if err != nil {
		return newStatusError(http.StatusBadRequest, "invalid scan: %v", err)
	}
	return nil
}

// serveTarget returns only a failure of the response.
func (r *scanRequest) serveTarget(ctx context.Context, position int, target *pb.ScanTarget) error {
	var sendErr error
	err := r.runWithMemory(min(max(target.MaxSize, 0), scan.MaxIndexAnswerSize), func() error {
		answer, err := r.computeAnswer(ctx, target)
		if err == nil {
			sendErr = r.sendAnswer(position, answer)
		}
		return err
	})
	if err == nil || ctx.Err() != nil {
		return errors.Join(sendErr, ctx.Err())
	}
	answer := &pb.ScanAnswer{
		Outcome: pb.ScanOutcome_SCAN_OUTCOME_DECLINED,
		Message: strings.ToValidUTF8(fmt.Sprintf("%.*s", maxScanMessageSize, err), "?"),
	}
	_, isRefused := errors.AsType[*memorybudget.LimitError](err)
	switch {
	case isRefused || errors.Is(err, scan.ErrNoMemory):
		answer.Outcome = pb.ScanOutcome_SCAN_OUTCOME_OVERLOADED
		r.server.counters.overloads.Add(1)
	case errors.Is(err, chunkstore.ErrCorrupt) || errors.Is(err, chunkstore.ErrNotHeld):
		answer.Outcome = pb.ScanOutcome_SCAN_OUTCOME_NOT_HELD
	}
	r.server.recordFailure(target.Version, err)
	return r.sendAnswer(position, answer)
}

func (r *scanRequest) computeAnswer(ctx context.Context, target *pb.ScanTarget) (answer *pb.ScanAnswer, _ error) {
	pin, err := r.server.config.Store.Pin(target.Version)
	if err != nil {
		return nil, err
	}
	defer pin.Release()
	tree, err := pin.OpenTree(ctx)
	if err != nil {
		return nil, err
	}
	lookup, err := r.query.LookUp(
		ctx,
		r.resources,
		indexscan.Copy{File: io.NewSectionReader(pin, 0, pin.Size()), Tree: tree, Cache: r.table.cache},
		target,
	)
	if errors.Is(err, proof.ErrCorruptTree) {
		pin.DiscardTree()
	}
	if err != nil {
		return nil, err
	}
	finish := func() (err error) { answer, err = lookup.Finish(ctx, r.resources); return err }
	if size := lookup.MeasureRows(); size > 0 {
		err = r.table.rowReaders.RunInTurn(ctx, r.resources.Client, size <= maxShortScanSize, finish)
	} else {
		err = finish()
	}
	return answer, err
}

func (r *scanRequest) sendAnswer(position int, answer *pb.ScanAnswer) error {
	encoded, err := workerapi.EncodeScanAnswer(position, answer)
	if err != nil {
		return err
	}
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	r.remainingSize = int64(len(encoded))
	_, err = r.Write(encoded)
	return err
}
