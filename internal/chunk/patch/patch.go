// Package patch encodes a file as copies from other files, its bases, and inserted bytes.
//
// Version 1 of the format is the header
//
//	"CSPATCH" | version: 1 byte | output size: 8 bytes | base count: 4 bytes
//
// in little-endian order, followed by zstd frames with a window of at most 8 MiB. Their
// content is a sequence of instructions. Each starts with the uvarint length<<2 | opcode,
// where length is positive:
//
//	0 insert         length bytes
//	1 copy           uvarint base index, uvarint offset
//	2 relative copy  varint distance from the end of the previous copy, in its base
//
// A patch does not identify its bases or its output. The caller checks the output's hash.
package patch

import (
	"errors"
	"io"
)

// MaxBaseCount is the number of bases that a change accepts in a patch.
const MaxBaseCount = 64

const (
	formatVersion = 1
	// maxWindowSize bounds the memory of the zstd decoder.
	maxWindowSize = 8 << 20

	opcodeBits         = 2
	opcodeInsert       = 0
	opcodeCopy         = 1
	opcodeRelativeCopy = 2
)

var magic = [7]byte{'C', 'S', 'P', 'A', 'T', 'C', 'H'}

// ErrInvalid means that a patch is malformed, truncated or of an unknown version, or
// does not fit the bases or the expected size.
var ErrInvalid = errors.New("invalid patch")

type header struct {
	Magic      [len(magic)]byte
	Version    uint8
	OutputSize int64
	BaseCount  uint32
}

// File is an input of the encoder, such as an *io.SectionReader or a *bytes.Reader.
type File interface {
	io.ReaderAt
	Size() int64
}

// readFullAt fills buffer, or returns an error other than io.EOF.
func readFullAt(file io.ReaderAt, buffer []byte, offset int64) error {
	count, err := file.ReadAt(buffer, offset)
	switch {
	case count == len(buffer):
		return nil
	case err == nil || errors.Is(err, io.EOF):
		return io.ErrUnexpectedEOF
	}
	return err
}
