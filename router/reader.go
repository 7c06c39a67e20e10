package router

import (
	"io"
	"io/fs"
)

// answerStream is a replicaStream, an engineStream or an agreementStream.
type answerStream interface {
	io.Reader
	getWorkerName() string
	closeStream()
}

// Reader streams one chunk's part of an answer. If the worker fails, stalls, sends an
// invalid proof or is much slower than others, Read continues on another replica at
// the same offset. A Reader is not safe for concurrent use, and must be closed.
type Reader struct {
	stream      answerStream
	size        int64
	contentType string
	isProven    bool
	isClosed    bool
}

// Size returns the length of an answer of OpenBytes. It is -1 for rows, whose length
// is proven only at their end, and for an engine's answer.
func (r *Reader) Size() int64 { return r.size }

// ContentType returns the media type of the answer. Only an engine chooses its own.
func (r *Reader) ContentType() string { return r.contentType }

// IsProven reports whether every byte of the answer, and its end, is verified against the
// chunk's root, whichever workers send it. It is false for an engine's answer.
func (r *Reader) IsProven() bool { return r.isProven }

// WorkerName returns the worker that sent the first bytes. It is final after the first Read.
func (r *Reader) WorkerName() string { return r.stream.getWorkerName() }

// Read implements io.Reader. It returns io.EOF only after the complete answer.
func (r *Reader) Read(buffer []byte) (int, error) {
	switch {
	case r.isClosed:
		return 0, fs.ErrClosed
	case len(buffer) == 0:
		return 0, nil
	}
	return r.stream.Read(buffer)
}

// Close abandons the rest of the answer. It always returns nil.
func (r *Reader) Close() error {
	r.isClosed = true
	if r.stream != nil {
		r.stream.closeStream()
	}
	return nil
}
