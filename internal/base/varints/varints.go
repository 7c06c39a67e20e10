// Package varints encodes rows as untagged varints and bytes.
package varints

import (
	"encoding/binary"
	"io"
)

// Append is the inverse of one Reader.ReadUint for each value.
func Append(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// Reader returns zero values after its first error.
type Reader struct {
	Unread []byte
	Err    error
}

// ReadUint reads one varint.
func (r *Reader) ReadUint() uint64 {
	value, size := binary.Uvarint(r.Unread)
	if size <= 0 {
		r.Unread, r.Err = nil, io.ErrUnexpectedEOF
		return 0
	}
	r.Unread = r.Unread[size:]
	return value
}

// ReadBytes returns a part of Unread.
func (r *Reader) ReadBytes(count uint64) (data []byte) {
	if count > uint64(len(r.Unread)) {
		r.Unread, r.Err = nil, io.ErrUnexpectedEOF
		return nil
	}
	data, r.Unread = r.Unread[:count], r.Unread[count:]
	return data
}
