package main

import (
	"slices"
	"sync"
	"time"
)

// meter counts bytes. It is safe for concurrent use.
type meter struct {
	mutex sync.Mutex
	// transfers holds those that certainly happened within the last cycle.
	transfers             []transfer
	peakBytes, totalBytes int64
}

type transfer struct {
	earliestAt time.Time
	byteCount  int64
}

// addTransfer records bytes that left or reached the worker between earliestAt and now.
func (m *meter) addTransfer(byteCount int, earliestAt time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.totalBytes += int64(byteCount)
	m.transfers = append(m.transfers, transfer{earliestAt, int64(byteCount)})
	windowStart := time.Now().Add(-cycle)
	m.transfers = slices.DeleteFunc(m.transfers, func(t transfer) bool { return t.earliestAt.Before(windowStart) })
	var cycleBytes int64
	for _, t := range m.transfers {
		cycleBytes += t.byteCount
	}
	m.peakBytes = max(m.peakBytes, cycleBytes)
}

// takeSample returns the bytes since the last call, and the most of them in one cycle.
func (m *meter) takeSample() (totalBytes, peakBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	totalBytes, peakBytes = m.totalBytes, m.peakBytes
	m.totalBytes, m.peakBytes = 0, 0
	return totalBytes, peakBytes
}

// byteCounter is an io.Writer that reports the size of each write.
type byteCounter func(byteCount int)

func (count byteCounter) Write(data []byte) (int, error) {
	count(len(data))
	return len(data), nil
}
