// Package frames carries a gateway's short proven reads to a worker, many at once on one TLS
// connection, which selects it by ALPN. journal/frames.md has the alternatives.
//
// All integers are big-endian:
//
//	request: slot uint8, kind uint8, version uint64, from int64, to int64, resume offset int64
//	answer:  slot uint8, HTTP status uint16, size uint32, body
//
// A request occupies its slot until its one answer arrives, so SlotCount and MaxBodySize are the flow
// control: the gateway can always read on, and no slow client delays another. Kind 0 cancels the slot's
// request, which is then answered at once. An answer that needs more than MaxBodySize is replaced by
// StatusTooLong, and the gateway repeats the request over HTTP.
package frames

import (
	"encoding/binary"
	"fmt"
	"net/http"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
)

// The constants of the wire format.
const (
	Protocol = "chunksched-frames/1"
	// RedirectProtocol is Protocol with redirectFlag.
	RedirectProtocol = "chunksched-frames/2"
	SlotCount        = 128
	MaxBodySize      = 64 << 10
	RequestSize      = 34
	AnswerHeaderSize = 7
	StatusTooLong    = http.StatusRequestEntityTooLarge
)

// IsProtocol reports whether the result of ALPN is a version of this package's protocol.
func IsProtocol(name string) bool { return name == Protocol || name == RedirectProtocol }

// redirectFlag, in the kind, is workerapi.Request.MayRedirect.
const redirectFlag = 0x80

// AppendRequest encodes a cancellation if request is the zero value.
func AppendRequest(output []byte, slot uint8, request workerapi.Request) []byte {
	kind := byte(request.Kind)
	if request.MayRedirect {
		kind |= redirectFlag
	}
	output = append(output, slot, kind)
	for _, value := range [...]uint64{request.Version, uint64(request.From), uint64(request.To), uint64(request.ResumeOffset)} {
		output = binary.BigEndian.AppendUint64(output, value)
	}
	return output
}

func decodeRequest(data []byte) (slot uint8, request workerapi.Request, isValid bool) {
	decode := binary.BigEndian.Uint64
	request = workerapi.Request{
		Kind: workerapi.RequestKind(data[1] &^ redirectFlag), MayRedirect: data[1]&redirectFlag != 0,
		Version: decode(data[2:]),
		From:    int64(decode(data[10:])), To: int64(decode(data[18:])), ResumeOffset: int64(decode(data[26:])),
	}
	return data[0], request, data[0] < SlotCount && request.Kind <= workerapi.RowsProof
}

// AnswerHeader precedes a body of Size bytes.
type AnswerHeader struct {
	Slot         uint8
	Status, Size int
}

func (h AnswerHeader) appendTo(output []byte) []byte {
	output = binary.BigEndian.AppendUint16(append(output, h.Slot), uint16(h.Status))
	return binary.BigEndian.AppendUint32(output, uint32(h.Size))
}

// DecodeAnswerHeader checks the slot and the size against their limits.
func DecodeAnswerHeader(data *[AnswerHeaderSize]byte) (AnswerHeader, error) {
	slot, size := data[0], binary.BigEndian.Uint32(data[3:])
	if slot >= SlotCount || size > MaxBodySize {
		return AnswerHeader{}, fmt.Errorf("an answer has slot %d and %d bytes, expected a slot below %d and at most %d bytes", slot, size, SlotCount, MaxBodySize)
	}
	return AnswerHeader{Slot: slot, Status: int(binary.BigEndian.Uint16(data[1:])), Size: int(size)}, nil
}
