package store

import (
	"context"
	"io"

	"golang.org/x/sync/errgroup"
)

const (
	// streamBlockSize takes each stage a few milliseconds at most, after which a query can
	// have its core.
	streamBlockSize  = 2 << 20
	streamBlockCount = 4
)

// streamBlocks passes exactly size bytes of source to consume, in slices that are valid
// during the call only. It reads ahead in another goroutine.
func streamBlocks(ctx context.Context, source io.Reader, size int64, consume func(data []byte) error) error {
	empty, filled := make(chan []byte, streamBlockCount), make(chan []byte, streamBlockCount)
	for offset := int64(0); offset < size && len(empty) < cap(empty); offset += streamBlockSize {
		empty <- make([]byte, min(size, streamBlockSize))
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(filled)
		for remaining := size; remaining > 0; remaining -= streamBlockSize {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case block := <-empty:
				count, err := io.ReadFull(source, block[:min(remaining, streamBlockSize)])
				if err != nil {
					return err
				}
				filled <- block[:count]
			}
		}
		return nil
	})
	group.Go(func() error {
		for block := range filled {
			if err := consume(block); err != nil {
				return err
			}
			empty <- block
		}
		return nil
	})
	return group.Wait()
}
