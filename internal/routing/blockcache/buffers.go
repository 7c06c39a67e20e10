package blockcache

import (
	"bytes"
	"runtime"
	"sync"
)

// This file saves a miss the allocation of its block, and the repeated growth of its goroutine's stack.

const (
	// The allocator rounds a size of at least minPooledSize up to whole pages, so the pools waste nothing.
	minPooledSize, pageSize = 28<<10 + 1, 8 << 10
	// fetchStackSize makes the runtime choose a stack of 16 KiB, which a read of a worker needs.
	fetchStackSize = 8 << 10
)

// bufferPools is indexed by pages. It also gets the buffers of evicted blocks, so that reads leave no garbage.
var bufferPools [maxBlockSize/pageSize + 1]sync.Pool

// getBuffer returns an empty buffer. size is from minPooledSize to maxBlockSize.
func getBuffer(size int) []byte {
	pageCount := (size + pageSize - 1) / pageSize
	if pooled, isPooled := bufferPools[pageCount].Get().(*[]byte); isPooled {
		return (*pooled)[:0]
	}
	return make([]byte, 0, pageCount*pageSize)
}

func cloneBuffer(data []byte) []byte {
	if len(data) < minPooledSize || len(data) > maxBlockSize {
		return bytes.Clone(data)
	}
	return append(getBuffer(len(data)), data...)
}

// recycleBuffer requires that nobody uses buffer again.
func recycleBuffer(buffer []byte) {
	if size := cap(buffer); size >= minPooledSize && size <= maxBlockSize && size%pageSize == 0 {
		bufferPools[size/pageSize].Put(&buffer)
	}
}

// growStack is for a new goroutine, whose stack has few frames to move.
//
//go:noinline
func growStack() {
	var frame [fetchStackSize]byte
	runtime.KeepAlive(&frame)
}
