package gateway

import (
	"bytes"
	"io"
	"sync"

	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	"github.com/fathom-archive/chunksched/router"
)

// copyBuffer, with its HTTP and TLS framing, fits two of the kernel's 64 KiB packets. At 128 KiB,
// each write ends in a third packet of a few bytes (journal/verified-reads.md).
// Only the part that an answer uses is ever touched.
type copyBuffer [127 << 10]byte

var copyBuffers = sync.Pool{New: func() any { return new(copyBuffer) }}

// rowEndBytes are those with which a line can end that is blank or a JSON object.
const rowEndBytes = "} \t\r\n"

// requireChunkedEncoding refuses HTTP/1.0, where a body of unknown length ends
// with the connection, so that an aborted answer would look complete.
func (e *exchange) requireChunkedEncoding() error {
	if e.request.ProtoAtLeast(1, 1) {
		return nil
	}
	return newProblem(codeHTTPVersion, "%s cannot signal an incomplete answer: use HTTP/1.1 or later, also between a proxy and the gateway", e.request.Proto)
}

// rowStream sends an answer so that, until it is complete, the bytes sent end inside a row.
// A client or a proxy that overlooks an abort, or a crash, then has a last line that is not valid JSON.
type rowStream struct {
	*exchange
	// withheld consists of rowEndBytes, and precedes the next bytes.
	withheld []byte
	// reservedSize is the greatest length of withheld so far.
	reservedSize int
}

// streamAnswers concatenates the answers for the chunks that overlap keys.
func (e *exchange) streamAnswers(dataset *router.Dataset, keys keyRange, open router.OpenFunc) error {
	first := dataset.Lookup(keys.Start)
	isSingleChunk := first != nil && keys.End <= first.End && first.VisibleFrom <= e.getSnapshotNumber()
	stream := rowStream{exchange: e}
	for reader, err := range router.OpenInOrder(memorybudget.WithAccount(e.request.Context(), e), e.listChunks(dataset, keys), open) {
		if err != nil {
			return err
		}
		if err := stream.copyAnswer(reader, isSingleChunk); err != nil {
			return err
		}
	}
	return stream.sendBytes(nil)
}

// findFirstVersion returns zero, which is no version, if no chunk overlaps keys.
func (e *exchange) findFirstVersion(dataset *router.Dataset, keys keyRange) uint64 {
	for chunk := range e.listChunks(dataset, keys) {
		return chunk.Version
	}
	return 0
}

func (s *rowStream) copyAnswer(reader *router.Reader, isSingleChunk bool) error {
	buffer := copyBuffers.Get().(*copyBuffer)
	defer copyBuffers.Put(buffer)
	for {
		byteCount, readErr := reader.Read(buffer[:])
		isComplete := readErr == io.EOF //nolint:errorlint // A wrapped EOF is a broken connection.
		if readErr != nil && !isComplete {
			return readErr
		}
		s.describeSource(reader)
		if isComplete && isSingleChunk {
			if !s.headerSent {
				s.setContentLength(int64(len(s.withheld) + byteCount))
			}
			return s.sendBytes(buffer[:byteCount])
		}
		if err := s.sendUntilMidRow(buffer[:byteCount]); err != nil {
			return err
		}
		if isComplete {
			return nil
		}
	}
}

func (s *rowStream) sendUntilMidRow(data []byte) error {
	sendable := bytes.TrimRight(data, rowEndBytes)
	// Only an engine's answer can have so long a run of rowEndBytes.
	if len(s.withheld) > rows.MaxLineSize {
		sendable = data
	}
	if len(sendable) > 0 {
		if err := s.sendBytes(sendable); err != nil {
			return err
		}
	}
	if size := len(s.withheld) + len(data) - len(sendable); size > s.reservedSize {
		if err := s.ResizeBuffer(s.reservedSize, size); err != nil {
			return err
		}
		s.reservedSize = size
	}
	s.withheld = append(s.withheld, data[len(sendable):]...)
	return nil
}

// sendBytes sends the withheld bytes and data in one write to the socket.
func (s *rowStream) sendBytes(data []byte) error {
	withheld := s.withheld
	s.withheld = s.withheld[:0]
	if len(withheld)+len(data) == 0 {
		return nil
	}
	return s.sendBody(withheld, data)
}
