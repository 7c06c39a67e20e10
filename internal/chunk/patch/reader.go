package patch

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/klauspost/compress/zstd"
)

// Reader streams the output of a patch, in under 32 MB of memory for any input.
type Reader struct {
	source       errorRecorder
	bases        []io.ReaderAt
	decompressor *zstd.Decoder
	instructions *bufio.Reader
	// undecodedSize is the part of the output that no instruction has covered yet.
	undecodedSize int64

	// The rest of the current instruction.
	length     int64
	isInsert   bool
	baseIndex  uint64
	baseOffset int64

	err error
}

// errorRecorder distinguishes a failure of the patch's source from a malformed patch.
type errorRecorder struct {
	io.Reader
	err error
}

func (r *errorRecorder) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		r.err = err
	}
	return count, err
}

// NewReader applies the patch in source to bases. It yields at most outputSize bytes,
// and io.EOF only after exactly that many. An error of source or of a base is passed
// on, and any other matches ErrInvalid. Only Read reads from source.
func NewReader(source io.Reader, bases []io.ReaderAt, outputSize int64) *Reader {
	return &Reader{source: errorRecorder{Reader: source}, bases: bases, undecodedSize: outputSize}
}

// Close releases the decompressor. It closes neither the source nor the bases.
func (r *Reader) Close() error {
	if r.decompressor != nil {
		r.decompressor.Close()
	}
	return nil
}

// Read fills buffer, unless the output ends or an error occurs.
func (r *Reader) Read(buffer []byte) (int, error) {
	count := 0
	for r.err == nil && count < len(buffer) {
		switch {
		case r.instructions == nil:
			r.err = r.classifyError(r.readHeader())
		case r.length > 0:
			part := buffer[count:][:min(int64(len(buffer)-count), r.length)]
			r.err = r.executeInstruction(part)
			if r.err == nil {
				count += len(part)
			}
		case r.undecodedSize > 0:
			r.err = r.classifyError(r.readInstruction())
		default:
			r.err = r.readEnd()
		}
	}
	return count, r.err
}

func (r *Reader) classifyError(err error) error {
	switch {
	case err == nil:
		return nil
	case r.source.err != nil:
		return r.source.err
	}
	// The cause is not wrapped, because it may be io.EOF.
	return fmt.Errorf("%w: %s", ErrInvalid, err.Error())
}

func (r *Reader) readHeader() error {
	var fields header
	err := binary.Read(&r.source, binary.LittleEndian, &fields)
	switch {
	case err != nil:
		return err
	case fields.Magic != magic:
		return fmt.Errorf("it starts with %q, expected %q", fields.Magic, magic)
	case fields.Version != formatVersion:
		return fmt.Errorf("format version %d, expected %d", fields.Version, formatVersion)
	case fields.OutputSize != r.undecodedSize:
		return fmt.Errorf("output size %d, expected %d", fields.OutputSize, r.undecodedSize)
	case int(fields.BaseCount) != len(r.bases):
		return fmt.Errorf("base count %d, expected %d", fields.BaseCount, len(r.bases))
	}
	r.decompressor, err = zstd.NewReader(&r.source, zstd.WithDecoderConcurrency(1),
		zstd.WithDecoderMaxWindow(maxWindowSize), zstd.WithDecoderMaxMemory(maxWindowSize))
	r.instructions = bufio.NewReader(r.decompressor)
	return err
}

func (r *Reader) readInstruction() error {
	word, err := binary.ReadUvarint(r.instructions)
	if err != nil {
		return err
	}
	opcode := word & (1<<opcodeBits - 1)
	r.length, r.isInsert = int64(word>>opcodeBits), opcode == opcodeInsert
	if r.length == 0 || r.length > r.undecodedSize {
		return fmt.Errorf("instruction length %d, expected 1 to %d", r.length, r.undecodedSize)
	}
	r.undecodedSize -= r.length
	if r.isInsert {
		return nil
	}
	err = r.readCopyPosition(opcode)
	switch {
	case err != nil:
		return err
	case r.baseIndex >= uint64(len(r.bases)):
		return fmt.Errorf("base index %d, expected less than %d", r.baseIndex, len(r.bases))
	case r.baseOffset < 0 || r.baseOffset > math.MaxInt64-r.length:
		return fmt.Errorf("base offset %d is out of range", r.baseOffset)
	}
	return nil
}

func (r *Reader) readCopyPosition(opcode uint64) error {
	switch opcode {
	case opcodeCopy:
		index, err := binary.ReadUvarint(r.instructions)
		if err != nil {
			return err
		}
		offset, err := binary.ReadUvarint(r.instructions)
		r.baseIndex, r.baseOffset = index, int64(offset)
		return err
	case opcodeRelativeCopy:
		distance, err := binary.ReadVarint(r.instructions)
		r.baseOffset += distance
		return err
	}
	return fmt.Errorf("unknown opcode %d", opcode)
}

// executeInstruction fills output with the next bytes of the current instruction.
func (r *Reader) executeInstruction(output []byte) error {
	r.length -= int64(len(output))
	if r.isInsert {
		_, err := io.ReadFull(r.instructions, output)
		return r.classifyError(err)
	}
	err := readFullAt(r.bases[r.baseIndex], output, r.baseOffset)
	r.baseOffset += int64(len(output))
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: base %d ends before offset %d", ErrInvalid, r.baseIndex, r.baseOffset)
	}
	return err
}

// readEnd returns io.EOF if the patch ends with its output.
func (r *Reader) readEnd() error {
	_, err := r.instructions.ReadByte()
	switch {
	case err == nil:
		err = errors.New("data follows the last instruction")
	case errors.Is(err, io.EOF):
		return io.EOF
	}
	return r.classifyError(err)
}
