package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/bench/chunkdata"
	"github.com/fathom-archive/chunksched/internal/lab/checker"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

const (
	// overloadCode is the problem code of a query whose replicas all refused it for load.
	overloadCode = "workers_overloaded"
	// scanReceiveBuffer keeps the kernel from absorbing a paced scan, which would
	// end it early on the gateway's side.
	scanReceiveBuffer = 64 << 10
)

// sender runs one query at a time.
type sender struct {
	connection
	stop     <-chan struct{}
	verifier chunkdata.Verifier
	buffer   [16 << 10]byte
	query    checker.Query
	deadline time.Time
}

func (s *sender) send(ctx context.Context, next request) {
	queries := s.config.Scenario.Queries
	s.query = checker.Query{Dataset: next.dataset, From: next.from, To: next.to}
	s.cacheControl = next.cacheControl
	if next.kind == longScan {
		s.query.Paced, s.receiveBuffer = checker.FromDuration(queries.LongDuration), scanReceiveBuffer
	}
	timeout := next.scheduled + queries.Timeout + s.query.Paced.Duration() - s.config.Log.GetElapsed()
	s.deadline = time.Now().Add(timeout)
	var err error
	if next.kind == rangedRead {
		err = s.readChunkRange(ctx)
	} else {
		err = s.readAnswer(ctx, s.buildTarget("rows"), "")
	}
	if ctx.Err() != nil {
		return
	}
	if next.kind != longScan {
		result := ShortQuery{GatewaySite: s.Site, Scheduled: next.scheduled, Latency: s.config.Log.GetElapsed() - next.scheduled}
		if err == nil {
			result.Worker = s.worker
		} else {
			result.FailureCause = classifyFailure(err)
		}
		s.config.OnShortQuery(result)
	}
	if err != nil {
		problem, isProblem := errors.AsType[*problemError](err)
		s.query.Error, s.query.Overloaded = err.Error(), isProblem && problem.Code == overloadCode
	}
	if err != nil && s.query.Snapshot == 0 {
		// A fault at any time since the scheduled start may have caused the failure.
		s.query.Sent = checker.FromDuration(next.scheduled)
	}
	s.recordQuery(&s.query)
}

func classifyFailure(err error) string {
	if problem, isProblem := errors.AsType[*problemError](err); isProblem {
		return strings.TrimSpace(fmt.Sprintf("status %d %s", problem.status, problem.Code))
	}
	if networkErr, isNetworkErr := errors.AsType[net.Error](err); isNetworkErr && networkErr.Timeout() {
		return "timeout"
	}
	return "connection error"
}

func (s *sender) buildTarget(resource string) string {
	return s.url.EscapedPath() + "/v1/datasets/" + url.PathEscape(s.query.Dataset) + "/" + resource +
		"?allow_stale=true&from=" + strconv.FormatInt(s.query.From, 10) + "&to=" + strconv.FormatInt(s.query.To, 10)
}

// readAnswer returns an explicit failure, and stores wrong bytes in the query.
func (s *sender) readAnswer(ctx context.Context, target, byteRange string) error {
	body, err := s.get(ctx, target, byteRange, s.deadline, &s.query.Served)
	if err != nil {
		return err
	}
	s.verifier.Reset(s.config.Store, s.query.From, s.query.To)
	var mismatch error
	for err == nil && mismatch == nil {
		var count int
		count, err = body.Read(s.buffer[:])
		mismatch = s.verifier.Add(s.buffer[:count])
		if s.query.Paced > 0 && err == nil {
			s.paceScan(ctx)
		}
	}
	if errors.Is(err, io.EOF) {
		err, mismatch = nil, s.verifier.Finish()
	}
	s.query.Objects = s.verifier.GetObjects()
	if mismatch != nil {
		s.query.Mismatch = mismatch.Error()
	}
	return err
}

// paceScan waits until the share of the scan's duration matches its progress.
func (s *sender) paceScan(ctx context.Context) {
	progress := float64(s.verifier.GetPosition()-s.query.From) / float64(s.query.To-s.query.From)
	due := s.query.Sent + checker.Time(progress*float64(s.query.Paced))
	select {
	case <-time.After((due - s.config.Log.Now()).Duration()):
	case <-s.stop:
	case <-ctx.Done():
	}
}

type listedChunk struct {
	checker.Chunk
	URL string `json:"url"`
}

// readChunkRange lists the chunk at the query's first key, and reads the query's
// rows in it as a byte range of the chunk's URL.
func (s *sender) readChunkRange(ctx context.Context) error {
	chunks, err := s.listChunks(ctx)
	if err != nil {
		return err
	}
	if len(chunks) == 0 {
		s.query.Mismatch = "the listing has no chunk"
		return nil
	}
	chunk := chunks[0]
	layout := chunkdata.Object{Chunk: scenario.Chunk{Start: chunk.Start, End: chunk.End, Size: chunk.Size}}
	if layout.Validate() != nil || s.query.From < chunk.Start || s.query.From >= chunk.End {
		s.query.Mismatch = fmt.Sprintf("the listing starts with the unexpected chunk %v", chunk)
		return nil
	}
	first := layout.FindOffset(s.query.From)
	s.query.To = min(chunk.End, max(s.query.To, layout.GetKey(first/chunkdata.RowSize)+1))
	s.query.Version = chunk.Version
	location, err := s.url.Parse(chunk.URL)
	if err != nil {
		return err
	}
	return s.readAnswer(ctx, location.RequestURI(), fmt.Sprintf("bytes=%d-%d", first, layout.FindOffset(s.query.To)-1))
}

func (s *sender) listChunks(ctx context.Context) ([]listedChunk, error) {
	body, err := s.get(ctx, s.buildTarget("chunks"), "", s.deadline, &s.query.Served)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(body)
	var page struct{ Chunks []listedChunk }
	if err == nil {
		err = json.Unmarshal(text, &page)
	}
	if err != nil {
		return nil, fmt.Errorf("read the listing: %w", err)
	}
	listing := &checker.Listing{Served: s.query.Served, Dataset: s.query.Dataset, From: s.query.From, To: s.query.To}
	for _, chunk := range page.Chunks {
		listing.Chunks = append(listing.Chunks, chunk.Chunk)
	}
	s.config.Log.Record(checker.Event{Listing: listing})
	return page.Chunks, nil
}
