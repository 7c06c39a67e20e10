package objectcheck

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
)

// This file reads a large object in concurrent ranges, because S3 gives one connection under 90 MB/s.

const (
	parallelRangeSize = 4 << 20
	// minParallelSize takes one connection about as long as the round trips of a range.
	minParallelSize = 4 * parallelRangeSize
)

// copyObject writes all bytes of object to output in order, with at most objectcore.ReadWindowBytes requested and
// not yet written. It retries as copyWithRetries does. object.Progress must be safe for concurrent use.
func (c *Checker) copyObject(object origin.ObjectReader, output io.Writer, retryTimeout time.Duration) error {
	if object.Size < minParallelSize {
		return c.copyWithRetries(object, output, 0, object.Size, retryTimeout)
	}
	ctx, cancel := context.WithCancelCause(object.Context)
	var reads sync.WaitGroup
	defer reads.Wait()
	defer cancel(nil)
	progress := cmp.Or[io.Writer](object.Progress, io.Discard)
	object.Context, object.Progress = ctx, writerFunc(func(data []byte) (int, error) {
		if _, err := progress.Write(data); err != nil {
			// The range would be retried otherwise.
			cancel(err)
		}
		return len(data), nil
	})
	// window has the ranges in flight, in the order of their offsets.
	var window []chan *bytes.Buffer
	var nextOffset int64
	startRange := func(buffer *bytes.Buffer) {
		offset, length, result := nextOffset, min(
			parallelRangeSize,
			object.Size-nextOffset,
		), make(
			chan *bytes.Buffer,
			1,
		)
		window, nextOffset = append(window, result), offset+length
		reads.Go(func() {
			buffer.Reset()
			if err := c.copyWithRetries(object, buffer, offset, length, retryTimeout); err != nil {
				cancel(err)
			}
			result <- buffer
		})
	}
	for nextOffset < min(object.Size, objectcore.ReadWindowBytes) {
		startRange(bytes.NewBuffer(make([]byte, 0, parallelRangeSize)))
	}
	for ; len(window) > 0; window = window[1:] {
		buffer := <-window[0]
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if _, err := output.Write(buffer.Bytes()); err != nil {
			return err
		}
		if nextOffset < object.Size {
			startRange(buffer)
		}
	}
	return nil
}

func (c *Checker) countCheckedBytes(data []byte) (int, error) {
	c.objectCheckBytes.Add(float64(len(data)))
	return len(data), nil
}
