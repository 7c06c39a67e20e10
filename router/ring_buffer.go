package router

// ringBuffer is a FIFO of size bytes, which start at data[offset] and wrap around.
type ringBuffer struct {
	data         []byte
	offset, size int
}

// exchangeBytes enqueues buffer, and overwrites it with as many dequeued bytes. It requires size == len(data).
func (r *ringBuffer) exchangeBytes(buffer []byte) {
	for len(buffer) > 0 {
		oldest := r.data[r.offset:min(r.offset+len(buffer), len(r.data))]
		for index := range oldest {
			oldest[index], buffer[index] = buffer[index], oldest[index]
		}
		buffer, r.offset = buffer[len(oldest):], (r.offset+len(oldest))%len(r.data)
	}
}

// dequeueBytes returns the number of bytes moved to buffer. It requires size > 0.
func (r *ringBuffer) dequeueBytes(buffer []byte) int {
	byteCount := copy(buffer, r.data[r.offset:min(r.offset+r.size, len(r.data))])
	r.offset, r.size = (r.offset+byteCount)%len(r.data), r.size-byteCount
	return byteCount
}
