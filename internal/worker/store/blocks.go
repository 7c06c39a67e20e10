package store

import (
	"context"
	"io"

	"golang.org/x/sync/errgroup"
)

const (
	// streamBlockSize takes each stage a few milliseconds at most, after which a query can
	// have its core.
	streamBlockSize = 2 << 20
	// streamBlockCount is one block for each stage of a build, and a few to absorb jitter.
	streamBlockCount = 8
)

// stage consumes the next bytes, which are valid during the call only.
type stage func(data []byte) error

// streamBlocks passes exactly size bytes of source through a pipeline, in which the source
// and each stage have their own goroutine.
func streamBlocks(ctx context.Context, source io.Reader, size int64, stages ...stage) error {
	// Stage i takes from queues[i]. The last queue holds the free blocks.
	queues := make([]chan []byte, len(stages)+1)
	for index := range queues {
		queues[index] = make(chan []byte, streamBlockCount)
	}
	free := queues[len(stages)]
	for range min(streamBlockCount, (size+streamBlockSize-1)/streamBlockSize) {
		free <- make([]byte, min(size, streamBlockSize))
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return readBlocks(ctx, source, size, free, queues[0]) })
	for index, consume := range stages {
		group.Go(func() error { return runStage(consume, queues[index], queues[index+1]) })
	}
	return group.Wait()
}

func readBlocks(ctx context.Context, source io.Reader, size int64, free <-chan []byte, output chan<- []byte) error {
	defer close(output)
	for remaining := size; remaining > 0; remaining -= streamBlockSize {
		block, isOpen := <-free
		if !isOpen || ctx.Err() != nil {
			// A closed queue means that a stage has failed, and returns its own error.
			return ctx.Err()
		}
		count, err := io.ReadFull(source, block[:min(remaining, streamBlockSize)])
		if err != nil {
			return err
		}
		output <- block[:count]
	}
	return nil
}

func runStage(consume stage, input <-chan []byte, output chan<- []byte) error {
	defer close(output)
	for block := range input {
		if err := consume(block); err != nil {
			return err
		}
		output <- block
	}
	return nil
}
