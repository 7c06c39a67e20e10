package client

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

const (
	// followStallFactor, times Config.AttemptTimeout, limits the silence of a followed stream.
	followStallFactor = 3
	followBufferSize  = 16 << 10
	// maxBatchSize exceeds the largest batch of a gateway with the default memory limit.
	maxBatchSize = 1 << 30
)

// KeyRange is the half-open range [Start, End).
type KeyRange struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
}

// Batch is one step of a followed stream. A caller that deletes its rows with keys in Voided, and
// then adds Rows, has exactly the selected rows below NextKey of Snapshot.
type Batch struct {
	Voided []KeyRange `json:"-"`
	// Rows is JSON Lines in key order. It belongs to the caller.
	Rows     []byte `json:"-"`
	Snapshot uint64 `json:"snapshot"`
	// NextKey falls if the head shrinks, or if a correction is too large for one batch.
	NextKey int64 `json:"next_key"`
	// FinalizedKey is the key below which no reorganization is expected, or nil.
	FinalizedKey *int64 `json:"finalized_key,omitempty"`
	// GapEnd is not nil while the stream waits for a chunk at NextKey, and further chunks start at GapEnd.
	GapEnd *int64 `json:"gap_end,omitempty"`
	// Cursor resumes the stream after this batch. Store it in one transaction with the batch.
	Cursor string `json:"cursor"`
}

// FollowRows yields the rows that query selects from query.From upward, and then each change of them. If cursor is
// not empty, it continues after the batch with that Cursor instead. It yields only whole batches, and resumes on
// another gateway when a stream breaks off.
//
// The sequence ends with one error: that of ctx, ErrUnavailable once no gateway has delivered a batch for
// Config.RetryTimeout, or a *QueryError. After the status 410, discard the rows and start without a cursor.
func (c *Client) FollowRows(ctx context.Context, query Query, cursor string) iter.Seq2[*Batch, error] {
	return func(yield func(*Batch, error) bool) {
		cursor := cursor
		for ctx.Err() == nil {
			stream, batch, err := c.openFollowedStream(ctx, query, cursor)
			if err != nil {
				yield(nil, err)
				return
			}
			for ; err == nil; batch, err = stream.readBatch() {
				c.observeSnapshot(batch.Snapshot)
				if cursor = batch.Cursor; !yield(batch, nil) {
					_ = stream.answer.Close()
					return
				}
			}
			_ = stream.answer.Close()
			if _, isTransient := errors.AsType[transientError](err); !isTransient {
				yield(nil, err)
				return
			}
			c.gatewayIndex.CompareAndSwap(stream.gatewayIndex, (stream.gatewayIndex+1)%int64(len(c.config.Gateways)))
			ctxtime.Sleep(ctx, time.Until(stream.openedAt.Add(maxBackoff)))
		}
		yield(nil, ctx.Err())
	}
}

type followedStream struct {
	answer       *Answer
	lines        *bufio.Reader
	stallTimeout time.Duration
	gatewayIndex int64
	openedAt     time.Time
}

// openFollowedStream tries the gateways until one has sent a whole batch.
func (c *Client) openFollowedStream(
	ctx context.Context, query Query, cursor string,
) (stream *followedStream, first *Batch, _ error) {
	if query.To != 0 && query.To != DatasetEnd || query.IsToLiteral || query.Snapshot != 0 || query.Limit != 0 {
		return nil, nil, errors.New("a followed query must not set To, Snapshot or Limit")
	}
	if query.From == 0 && query.To == 0 && !query.IsFromLiteral {
		query.From = DatasetStart
	}
	query.To, query.ReportProgress = DatasetEnd, false
	// The first keep-alive marker brings the header.
	query.metadata = &metadataRequest{
		suffix: "/rows", parameters: url.Values{"follow": {"true"}}, wait: c.config.AttemptTimeout,
	}
	if cursor != "" {
		query.From, query.IsFromLiteral = DatasetStart, false
		query.metadata.parameters.Set("cursor", cursor)
	}
	err := c.retryGateway(ctx, query, func(answer *Answer) (err error) {
		stream = &followedStream{
			answer: answer, stallTimeout: followStallFactor * c.config.AttemptTimeout, openedAt: time.Now(),
		}
		stream.lines = bufio.NewReaderSize(stream, followBufferSize)
		if first, err = stream.readBatch(); err != nil {
			_ = answer.Close()
		}
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	stream.gatewayIndex = c.gatewayIndex.Load()
	return stream, first, nil
}

// Read ends the stream after a silence of stallTimeout.
func (s *followedStream) Read(buffer []byte) (int, error) {
	stallTimer := time.AfterFunc(s.stallTimeout, s.answer.cancel)
	length, err := s.answer.body.Read(buffer)
	if !stallTimer.Stop() {
		err = fmt.Errorf("the gateway has sent nothing for %s", s.stallTimeout)
	}
	return length, err
}

// readBatch fails with a transientError, unless another gateway would refuse the stream too.
func (s *followedStream) readBatch() (*Batch, error) {
	batch := &Batch{}
	for {
		lineStart := len(batch.Rows)
		for err := bufio.ErrBufferFull; err != nil; {
			var piece []byte
			piece, err = s.lines.ReadSlice('\n')
			if batch.Rows = append(batch.Rows, piece...); len(batch.Rows) > maxBatchSize {
				return nil, fmt.Errorf("a batch exceeds %d bytes", maxBatchSize)
			}
			if errors.Is(err, io.EOF) {
				err = io.ErrUnexpectedEOF
			}
			if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
				return nil, transientError{error: fmt.Errorf("the followed stream broke off: %w", err)}
			}
		}
		if line := batch.Rows[lineStart:]; line[0] == problemSeparator {
			batch.Rows = batch.Rows[:lineStart]
			if isComplete, err := batch.applyMarker(line[1:]); isComplete || err != nil {
				return batch, err
			}
		}
	}
}

func (b *Batch) applyMarker(text []byte) (isComplete bool, _ error) {
	marker := struct {
		QueryError
		*Batch
		From, To int64
	}{Batch: b}
	if err := json.Unmarshal(text, &marker); err != nil {
		return false, transientError{error: fmt.Errorf("invalid marker %.200q: %w", text, err)}
	}
	switch status := marker.Status; {
	case status == http.StatusResetContent:
		b.Voided = append(b.Voided, KeyRange{marker.From, marker.To})
	case isTransientStatus(status):
		return false, transientError{error: &marker.QueryError}
	case status >= http.StatusBadRequest:
		return false, &marker.QueryError
	}
	return marker.Status == http.StatusPartialContent, nil
}
