// Package pipeline passes a stream through concurrent stages, in bounded memory.
package pipeline

import (
	"context"
	"errors"
	"io"

	"golang.org/x/sync/errgroup"
)

const (
	// blockSize takes each stage a few milliseconds at most, after which other work can
	// have its core.
	blockSize = 2 << 20
	// blockCount is one block for each of five stages, and a few to absorb jitter.
	blockCount = 8
)

// Stage consumes the next block, which is valid during the call only. Every block but the
// last has 2 MiB.
type Stage func(block []byte) error

// Run reads source up to its end or maxSize, and returns the number of bytes. The source
// and each stage have their own goroutine.
func Run(ctx context.Context, source io.Reader, maxSize int64, stages ...Stage) (int64, error) {
	// Stage i takes from queues[i]. The last queue holds the free blocks.
	queues := make([]chan []byte, len(stages)+1)
	for index := range queues {
		queues[index] = make(chan []byte, blockCount)
	}
	limited := &io.LimitedReader{R: source, N: maxSize}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return readBlocks(ctx, limited, queues[len(stages)], queues[0]) })
	for index, consume := range stages {
		group.Go(func() error { return runStage(consume, queues[index], queues[index+1]) })
	}
	err := group.Wait()
	return maxSize - limited.N, err
}

func readBlocks(ctx context.Context, source *io.LimitedReader, free <-chan []byte, output chan<- []byte) error {
	defer close(output)
	for allocatedCount := 0; source.N > 0; {
		var block []byte
		if len(free) == 0 && allocatedCount < blockCount {
			block = make([]byte, min(source.N, blockSize))
			allocatedCount++
		} else {
			block = <-free
		}
		if block == nil || ctx.Err() != nil {
			// A closed queue means that a stage has failed, and returns its own error.
			return ctx.Err()
		}
		count, err := fillBlock(source, block)
		output <- block[:count]
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fillBlock differs from io.ReadFull in that io.ErrUnexpectedEOF can only be the source's own.
func fillBlock(source io.Reader, block []byte) (total int, err error) {
	for total < len(block) && err == nil {
		var count int
		count, err = source.Read(block[total:])
		total += count
	}
	return total, err
}

func runStage(consume Stage, input <-chan []byte, output chan<- []byte) error {
	defer close(output)
	for block := range input {
		if err := consume(block); err != nil {
			return err
		}
		output <- block
	}
	return nil
}
