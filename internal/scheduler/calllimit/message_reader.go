package calllimit

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"

	"connectrpc.com/connect/v2"
	"github.com/klauspost/compress/gzip"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// envelopeBytes is the size of the flags and the length that precede a message of gRPC, or of a Connect stream.
const envelopeBytes = 5

// gzipMagic starts no valid message, binary or JSON.
var gzipMagic = []byte{0x1f, 0x8b}

type messageReaderKey struct{}

// messageReader is a request's body. It passes a message to Connect only once it has
// arrived whole, and its memory is reserved. Connect takes a buffer of up to 8 MiB from a
// shared pool before it reads, which an idle or stalled call would otherwise pin.
type messageReader struct {
	io.ReadCloser
	procedure           string
	input               protoreflect.MessageDescriptor
	isEnveloped, isJSON bool
	// unread is what Connect has yet to read of the current message. err follows it.
	unread net.Buffers
	err    error

	mutex sync.Mutex
	// current belongs to the last message that arrived. The handler may still hold the previous one.
	current, previous memoryReservation
}

// AttachMessageReader must wrap every handler that has the interceptor LimitMemory.
func AttachMessageReader(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		reader := &messageReader{ReadCloser: request.Body}
		request = request.WithContext(context.WithValue(request.Context(), messageReaderKey{}, reader))
		request.Body = reader
		next.ServeHTTP(writer, request)
	})
}

// LimitMemory refuses a call whose messages do not fit in the budget of the identity that getIdentity returns.
func LimitMemory(budget *memorybudget.Budget, getIdentity func(context.Context) pki.Identity) connect.ServerInterceptor {
	return func(next connect.ServerFunc) connect.ServerFunc {
		return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
			reader, isRemote := ctx.Value(messageReaderKey{}).(*messageReader)
			method, isKnown := spec.Schema.(protoreflect.MethodDescriptor)
			if !isRemote || !isKnown {
				return next(ctx, spec, stream)
			}
			call, _ := connect.CallInfoForServerContext(ctx)
			isUnary := spec.StreamType == connect.StreamTypeUnary
			reader.procedure, reader.input = spec.Procedure, method.Input()
			reader.isEnveloped, reader.isJSON = !isUnary || call.Protocol != connect.ProtocolNameConnect, strings.HasPrefix(call.Codec, connect.CodecNameJSON)
			reader.current = memoryReservation{budget: budget, scopes: listMemoryScopes(getIdentity(ctx))}
			reader.previous = reader.current
			defer ReleaseMessages(ctx)
			return next(ctx, spec, &limitedStream{stream, reader, isUnary})
		}
	}
}

type limitedStream struct {
	connect.ServerStream
	reader  *messageReader
	isUnary bool
}

func (s *limitedStream) Receive(message any) error {
	if err := s.reader.awaitMessage(); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	return s.ServerStream.Receive(message)
}

// Send reserves what a client that does not read would hold. A stream has its own bound.
func (s *limitedStream) Send(message any) error {
	if s.isUnary {
		if err := s.reader.raiseReservation(proto.Size(message.(proto.Message))); err != nil {
			return err
		}
	}
	return s.ServerStream.Send(message)
}

// raiseReservation raises the call's reservation to that of a response of encodedBytes. Any response fits if it is the caller's only one.
func (r *messageReader) raiseReservation(encodedBytes int) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.current.reserveBytes(max(min(memoryPerByte*encodedBytes, r.current.scopes[0].Limit)-r.current.byteCount, 0))
}

// ReserveResponse is for a handler that can block while it holds a large part of its response.
func ReserveResponse(ctx context.Context, encodedBytes int) error {
	if reader, isRemote := ctx.Value(messageReaderKey{}).(*messageReader); isRemote {
		return reader.raiseReservation(encodedBytes)
	}
	return nil
}

// ReserveWorkingMemory adds byteCount to the call's reservation, for what its handler derives
// from the request. Like a response, any amount fits if this is the caller's only call.
func ReserveWorkingMemory(ctx context.Context, byteCount int) error {
	reader, isRemote := ctx.Value(messageReaderKey{}).(*messageReader)
	if !isRemote {
		return nil
	}
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	return reader.current.reserveBytes(min(byteCount, reader.current.scopes[0].Limit-reader.current.byteCount))
}

// ReleaseMessages ends the reservations of the messages that the call has received.
func ReleaseMessages(ctx context.Context) {
	if reader, isRemote := ctx.Value(messageReaderKey{}).(*messageReader); isRemote {
		reader.mutex.Lock()
		defer reader.mutex.Unlock()
		reader.current.releaseBytes()
		reader.previous.releaseBytes()
	}
}

func (r *messageReader) Read(buffer []byte) (int, error) {
	if r.input == nil {
		// Connect discards the body of a call that is refused before LimitMemory.
		return r.ReadCloser.Read(buffer)
	}
	if err := r.awaitMessage(); err != nil {
		return 0, err
	}
	byteCount, _ := r.unread.Read(buffer) // io.EOF ends only this message.
	return byteCount, nil
}

// awaitMessage returns once a message is unread, or with the error that ends the body.
func (r *messageReader) awaitMessage() error {
	if len(r.unread) > 0 {
		return nil
	}
	if r.err != nil {
		return r.err
	}
	r.mutex.Lock()
	reservation := memoryReservation{budget: r.current.budget, scopes: r.current.scopes}
	r.mutex.Unlock()
	if r.unread, r.err = r.readMessage(&reservation); r.err != nil {
		reservation.releaseBytes()
		return r.err
	}
	if !r.isEnveloped {
		r.err = io.EOF
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.previous.releaseBytes()
	r.previous, r.current = r.current, reservation
	return nil
}

func (r *messageReader) readMessage(reservation *memoryReservation) (net.Buffers, error) {
	var envelope []byte
	source := &io.LimitedReader{R: r.ReadCloser, N: int64(getMessageLimit(r.procedure)) + 1}
	if r.isEnveloped {
		envelope = make([]byte, envelopeBytes)
		if _, err := io.ReadFull(r.ReadCloser, envelope); err != nil {
			return nil, err
		}
		source.N = int64(binary.BigEndian.Uint32(envelope[1:]))
	}
	encoded, err := r.readReserved(source, reservation)
	if err != nil {
		return nil, err
	}
	if r.isEnveloped && source.N > 0 {
		return nil, io.ErrUnexpectedEOF
	}
	if err := r.reserveElements(encoded, reservation); connect.CodeOf(err) == connect.CodeUnknown && err != nil {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "invalid message: %v", err)
	} else if err != nil {
		return nil, err
	}
	return net.Buffers{envelope, encoded}, nil
}

func (r *messageReader) reserveElements(encoded []byte, reservation *memoryReservation) error {
	if bytes.HasPrefix(encoded, gzipMagic) {
		decompressor, err := gzip.NewReader(bytes.NewReader(encoded))
		if err != nil {
			return err
		}
		if encoded, err = r.readReserved(decompressor, reservation); err != nil {
			return err
		}
	}
	if r.isJSON {
		return reservation.reserveBytes(estimateJSONElements(encoded))
	}
	byteCount, err := estimateBinaryElements(encoded, r.input)
	if err != nil {
		return err
	}
	return reservation.reserveBytes(byteCount)
}

// readReserved is io.ReadAll that reserves memory as bytes arrive, so an announced length holds none.
func (r *messageReader) readReserved(source io.Reader, reservation *memoryReservation) ([]byte, error) {
	const minReadBytes, maxReadBytes = 128, 64 << 10
	limit := getMessageLimit(r.procedure)
	var data []byte
	for {
		data = slices.Grow(data, minReadBytes)
		byteCount, err := source.Read(data[len(data):min(cap(data), len(data)+maxReadBytes)])
		if data = data[:len(data)+byteCount]; len(data) > limit {
			return nil, connect.Errorf(connect.CodeResourceExhausted, "the message has more than %d bytes, above the limit of %d MiB", limit, limit>>20)
		}
		if err := reservation.reserveBytes(memoryPerByte * byteCount); err != nil {
			return nil, err
		}
		if errors.Is(err, io.EOF) {
			return data, nil
		} else if err != nil {
			return nil, err
		}
	}
}
