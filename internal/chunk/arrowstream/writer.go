// Package arrowstream writes the typed rows of a scan as an Arrow IPC stream. journal/arrow.md explains the design.
//
// Readers accept a stream that stops between two messages. So every write ends with the first bytes of the next
// message, which are always the same, and only the end of the stream completes those.
package arrowstream

import (
	"bytes"
	"encoding/binary"
	"errors"
	"strconv"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"

	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
	"github.com/fathom-archive/chunksched/internal/chunk/scan"
)

// ContentType is the media type of a stream.
const ContentType = "application/vnd.apache.arrow.stream"

// The keys of a batch's metadata.
const (
	// NextKeyName has a key below which all selected rows, and no others, are in this batch or an earlier one.
	NextKeyName = "next_key"
	// StatusName marks the last batch. Unless it is 200, CodeName and DetailName are those of a problem document.
	StatusName = "status"
	CodeName   = "code"
	DetailName = "detail"
)

const (
	// messagePrefix has the continuation marker, and the lowest byte of a length with metadataAlignment.
	messagePrefix, metadataAlignment = "\xff\xff\xff\xff\x00", 256
	// copyCount covers the columns, their spare capacity and the message.
	copyCount = 4
)

// Writer implements scan.TypedOutput.
type Writer struct {
	// Send takes bytes that are valid only during the call.
	Send func(data []byte) error
	// Account is charged for the buffers, until ReleaseMemory.
	Account memorybudget.Account
	// RowCount counts the calls of AppendRow.
	RowCount int

	root         *column
	schema       *arrow.Schema
	encoder      *ipc.Writer
	framer       framer
	size         int
	reservedSize int
}

// framer implements ipc.PayloadWriter.
type framer struct{ output bytes.Buffer }

func (f *framer) Start() error {
	f.output.WriteString(messagePrefix)
	return nil
}

func (f *framer) WritePayload(payload ipc.Payload) error {
	metadata := payload.Meta()
	defer metadata.Release()
	var padding [metadataAlignment]byte
	paddingSize := -metadata.Len() & (metadataAlignment - 1)
	f.output.Write(binary.LittleEndian.AppendUint32(nil, uint32(metadata.Len()+paddingSize))[1:])
	f.output.Write(metadata.Bytes())
	f.output.Write(padding[:paddingSize])
	return errors.Join(payload.SerializeBody(&f.output), f.Start())
}

// Close completes the length zero, which ends a stream.
func (f *framer) Close() error {
	f.output.WriteString("\x00\x00\x00")
	return nil
}

// SetSchema implements scan.TypedOutput. It accepts the first schema's fields in another order, and with the type NULL.
func (w *Writer) SetSchema(schema *scan.Type) bool {
	if w.root == nil {
		w.root = newColumn(schema)
		w.schema = arrow.NewSchema(w.root.field.Type.(*arrow.StructType).Fields(), nil)
		w.encoder = ipc.NewWriterWithPayloadWriter(&w.framer, ipc.WithSchema(w.schema))
		_ = w.framer.Start() // It only writes to memory.
	}
	return w.root.bindInput(schema)
}

// AppendRow implements scan.TypedOutput.
func (w *Writer) AppendRow(row []byte) (bufferedSize int, _ error) {
	if w.root.appendValue(row, &w.size); w.size > maxBatchSize {
		return 0, errLargeRow
	}
	if w.RowCount++; w.size > w.reservedSize {
		reservedSize := w.size + w.size/4
		if err := w.Account.ResizeBuffer(copyCount*w.reservedSize, copyCount*reservedSize); err != nil {
			return 0, err
		}
		w.reservedSize = reservedSize
	}
	return w.size, nil
}

// ReleaseMemory follows the last use.
func (w *Writer) ReleaseMemory() { w.Account.TryResizeBuffer(copyCount*w.reservedSize, 0) }

// Flush implements scan.TypedOutput.
func (w *Writer) Flush(nextKey *int64) error {
	if err := w.encodeBatch(nextKey, map[string]string{}); err != nil {
		return err
	}
	return w.sendOutput()
}

// Finish sends the last rows, and completes the stream. Without a schema, that has no fields.
func (w *Writer) Finish(nextKey *int64) error {
	if err := errors.Join(w.encodeBatch(nextKey, map[string]string{StatusName: "200"}), w.encoder.Close()); err != nil {
		return err
	}
	return w.sendOutput()
}

// Abort sends the reason why the stream stays incomplete. It includes the last rows only if nextKey follows them.
func (w *Writer) Abort(nextKey *int64, status int, code, detail string) error {
	if nextKey == nil && w.root != nil {
		w.root.reset()
	}
	metadata := map[string]string{StatusName: strconv.Itoa(status), CodeName: code, DetailName: detail}
	if err := w.encodeBatch(nextKey, metadata); err != nil {
		return err
	}
	return w.sendOutput()
}

// EncodeEmptyBatch returns bytes that may follow any call of Send but the last. The call must have begun.
func (w *Writer) EncodeEmptyBatch() ([]byte, error) {
	var messages []byte
	empty := Writer{Send: func(data []byte) error { messages = data; return nil }}
	empty.SetSchema(w.root.description)
	// The first batch follows the schema.
	err := errors.Join(empty.Flush(nil), empty.Flush(nil))
	return messages, err
}

func (w *Writer) encodeBatch(nextKey *int64, metadata map[string]string) error {
	if w.root == nil {
		w.SetSchema(&scan.Type{Layout: scan.Layout{Kind: scan.KindStruct}})
	}
	if nextKey != nil {
		metadata[NextKeyName] = strconv.FormatInt(*nextKey, 10)
	}
	arrays := make([]arrow.Array, len(w.root.children))
	for index, child := range w.root.children {
		arrays[index] = array.MakeFromData(child.buildData())
	}
	defer w.root.reset()
	w.size = 0
	rowCount := int64(w.root.length)
	return w.encoder.Write(array.NewRecordBatchWithMetadata(w.schema, arrays, rowCount, arrow.MetadataFrom(metadata)))
}

func (w *Writer) sendOutput() error {
	defer w.framer.output.Reset()
	return w.Send(w.framer.output.Bytes())
}
