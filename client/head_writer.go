package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// maxHeadWriterBytes bounds the objects of a HeadWriter's calls in progress, and maxHeadWriterCalls their number.
	// Both are below a scheduler's limits for one caller.
	maxHeadWriterBytes = 64 << 20
	maxHeadWriterCalls = 512
	// maxHeadWriterBounds limits the memory of a writer that finalizes nothing.
	maxHeadWriterBounds = 1 << 20
)

// ErrWriterClosed is the error of a HeadWriter after Close. Its unanswered calls may have been accepted.
var ErrWriterClosed = errors.New("the writer is closed")

// HeadWriterOptions apply to each call of a HeadWriter. They are described in ChangeOptions.
type HeadWriterOptions struct {
	// BasedOn is needed only to replace keys that another publisher has decided, and after a restore.
	BasedOn                       uint64
	AllowEmpty, AllowSchemaChange bool
}

// HeadWriter appends to a dataset and reorganizes its newest chunks. Its calls overlap, and are published in the order
// in which they were made, so a snapshot always has a prefix of them. It retries through any outage.
//
// After an error, every later call fails too. Open the writer again, and continue from its State.
// A HeadWriter is safe for concurrent use.
type HeadWriter struct {
	client  *Client
	state   *pb.Writer
	options HeadWriterOptions
	// ctx ends with the first error as its cause.
	ctx    context.Context
	cancel context.CancelCauseFunc
	window *semaphore.Weighted

	mutex sync.Mutex
	// last is a completed call without a change until the first Append.
	last         *HeadCall
	finalizedKey *int64
	// bounds has, in key order, the starts and ends of the chunks that are not final, as far as they are known.
	bounds []int64
}

// HeadCall is one call of a HeadWriter.
type HeadCall struct {
	Sequence    uint64
	fingerprint uint64
	// done is closed once change and err are set, and after that of the preceding call.
	done   chan struct{}
	change *pb.Change
	err    error
}

// Wait returns the call's change once the cluster has accepted it, and so all earlier calls. The change can still
// fail, or be superseded by a reorganization. Client.Wait waits until it is served.
func (c *HeadCall) Wait(ctx context.Context) (*pb.Change, error) {
	select {
	case <-c.done:
		return c.change, c.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (c *HeadCall) isDone() bool {
	select {
	case <-c.done:
		return true
	default:
		return false
	}
}

// GetWriter returns the state of a dataset's writer. One that has made no call has the next sequence 1.
func (c *Client) GetWriter(ctx context.Context, dataset, name string) (*pb.Writer, error) {
	if err := nodeprotocol.ValidateWriterName(name); err != nil {
		return nil, err
	}
	info, err := c.GetDatasetInfo(ctx, dataset)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(info.Writers, func(writer *pb.Writer) bool { return writer.Name == name })
	if index >= 0 {
		return info.Writers[index], nil
	}
	return &pb.Writer{
		Dataset: dataset, Name: name, NextSequence: 1, NextKey: info.EndKey, FinalizedKey: info.Dataset.FinalizedKey,
	}, nil
}

// OpenHeadWriter continues after the last call that the cluster has accepted under name. ctx limits only the opening.
// If two processes use one name, the first call that one of them makes after a call of the other gives ErrConflict.
func (c *Client) OpenHeadWriter(
	ctx context.Context, dataset, name string, options HeadWriterOptions,
) (*HeadWriter, error) {
	state, err := c.GetWriter(ctx, dataset, name)
	if err != nil {
		return nil, err
	}
	w := &HeadWriter{
		client: c, state: state, options: options, window: semaphore.NewWeighted(maxHeadWriterBytes),
		last: &HeadCall{Sequence: state.NextSequence - 1, fingerprint: state.Fingerprint, done: make(chan struct{})},
	}
	close(w.last.done)
	if state.FinalizedKey != nil {
		w.bounds = []int64{state.GetFinalizedKey()}
	}
	w.ctx, w.cancel = context.WithCancelCause(context.WithoutCancel(ctx))
	return w, nil
}

// State returns what the cluster knew of the writer at its opening: NextKey is where its chunks end, and Stop is set
// if a change has failed. A process that does not know which fork those chunks have starts with Reorganize from
// FinalizedKey. The result must not be modified.
func (w *HeadWriter) State() *pb.Writer { return w.state }

// SetFinalizedKey makes the later calls raise the dataset's finalized key to FindChunkStart(key), so that a
// reorganization from key upward stays possible.
func (w *HeadWriter) SetFinalizedKey(key int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.finalizedKey = &key
}

// FindChunkStart returns where a reorganization of the keys from key upward must start, because it cannot split a
// chunk. For a chunk from before the opening, that is State's FinalizedKey, or key itself if there is none.
func (w *HeadWriter) FindChunkStart(key int64) int64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if count := w.countBoundsUpTo(key); count > 0 {
		return w.bounds[count-1]
	}
	return key
}

func (w *HeadWriter) countBoundsUpTo(key int64) int {
	return sort.Search(len(w.bounds), func(index int) bool { return w.bounds[index] > key })
}

// recordChunk returns the finalized key for the chunk's call, or nil.
func (w *HeadWriter) recordChunk(object Object, reorganize bool) *int64 {
	if count := w.countBoundsUpTo(object.Start); reorganize || count == len(w.bounds) {
		w.bounds = append(w.bounds[:count], object.Start, object.End)
		if count > 0 && w.bounds[count-1] == object.Start {
			w.bounds = slices.Delete(w.bounds, count, count+1)
		}
	}
	w.bounds = w.bounds[max(len(w.bounds)-maxHeadWriterBounds, 0):]
	if w.finalizedKey == nil || w.countBoundsUpTo(*w.finalizedKey) == 0 {
		return nil
	}
	w.bounds = w.bounds[w.countBoundsUpTo(*w.finalizedKey)-1:]
	return new(w.bounds[0])
}

// Append adds a chunk, or replaces the writer's own chunk with that range. It blocks only while 512 calls or 64 MiB are
// unanswered. object.Content must not change until the call's Wait returns. An error means that the call was not made.
func (w *HeadWriter) Append(ctx context.Context, object Object) (*HeadCall, error) {
	return w.startCall(ctx, object, false)
}

// Reorganize is Append, but also removes every chunk from object.Start upward, atomically. That key must not be below
// the finalized key, or inside a chunk; see FindChunkStart.
func (w *HeadWriter) Reorganize(ctx context.Context, object Object) (*HeadCall, error) {
	return w.startCall(ctx, object, true)
}

func (w *HeadWriter) startCall(ctx context.Context, object Object, reorganize bool) (*HeadCall, error) {
	weight := min(max(object.Size, maxHeadWriterBytes/maxHeadWriterCalls), maxHeadWriterBytes)
	if err := w.window.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	if err := context.Cause(w.ctx); err != nil {
		w.window.Release(weight)
		return nil, err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	previous := w.last
	call := &HeadCall{Sequence: previous.Sequence + 1, fingerprint: rand.Uint64() | 1, done: make(chan struct{})}
	w.last = call
	options := PutOptions{ChangeOptions: ChangeOptions{
		BasedOn: w.options.BasedOn, AllowEmpty: w.options.AllowEmpty, AllowSchemaChange: w.options.AllowSchemaChange,
		Writer: w.state.Name, Sequence: call.Sequence, Reorganize: reorganize,
		FinalizedKey: w.recordChunk(object, reorganize),
		fingerprint:  call.fingerprint, previousFingerprint: previous.fingerprint,
	}}
	go func() {
		defer w.window.Release(weight)
		defer close(call.done)
		if call.change, call.err = w.sendCall(object, options, previous); call.err != nil {
			w.cancel(call.err)
		}
	}()
	return call, nil
}

// sendCall returns after previous is done.
func (w *HeadWriter) sendCall(object Object, options PutOptions, previous *HeadCall) (*pb.Change, error) {
	for {
		isFirstInLine := previous.isDone()
		change, err := w.client.Put(w.ctx, w.state.Dataset, object, options)
		if w.ctx.Err() == nil && (errors.Is(err, ErrUnavailable) || errors.Is(err, ErrConflict) && !isFirstInLine) {
			// Waiting for previous would leave one call in flight, and each new call would time out behind the others.
			ctxtime.Sleep(w.ctx, maxBackoff)
			continue
		}
		<-previous.done
		if err == nil && change.SupersededBy == 0 {
			err = CheckOutcome(change)
		}
		switch {
		case previous.err != nil || err != nil && w.ctx.Err() != nil:
			return nil, cmp.Or(previous.err, context.Cause(w.ctx))
		case err == nil:
			return change, nil
		case isFirstInLine:
			// Any earlier refusal may have been for the delay of the preceding call.
			return nil, fmt.Errorf("chunk %d:%d: %w", object.Start, object.End, err)
		}
	}
}

// Flush waits until the gateways serve every call that was made before it, and returns the last one's change, or nil.
func (w *HeadWriter) Flush(ctx context.Context) (*pb.Change, error) {
	for {
		last := w.getLastCall()
		change, err := last.Wait(ctx)
		if change == nil {
			return nil, err
		}
		change, err = w.client.Wait(ctx, change.Id, nil)
		failure, hasEnded := errors.AsType[*ChangeError](err)
		if !hasEnded || failure.Change.SupersededBy == 0 || last == w.getLastCall() {
			return change, err
		}
	}
}

func (w *HeadWriter) getLastCall() *HeadCall {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.last
}

// Close stops the unanswered calls, and returns once none reads its object. Call Flush first.
func (w *HeadWriter) Close() {
	w.cancel(ErrWriterClosed)
	<-w.getLastCall().done
}
