package parts

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"fmt"
	"hash"
	"slices"
)

// Package sha256 marshals a hash as a magic string, eight words, the unfinished block with padding, and the byte count.
const (
	marshaledMagic = "sha\x03"
	byteCountSize  = 8
)

// GetEndState returns the pb.ChunkPart.Sha256State of the part that a result of sha256.New has consumed last.
func GetEndState(running hash.Hash, isLastPart bool) []byte {
	if isLastPart {
		return running.Sum(nil)
	}
	marshaled, _ := running.(encoding.BinaryMarshaler).MarshalBinary() // It never fails.
	byteCount := binary.BigEndian.Uint64(marshaled[len(marshaled)-byteCountSize:])
	return marshaled[len(marshaledMagic):][:sha256.Size+byteCount%sha256.BlockSize]
}

// ResumeSHA256 returns a hash that has consumed byteCount bytes. It ignores state if that is zero.
func ResumeSHA256(state []byte, byteCount int64) (hash.Hash, error) {
	resumed := sha256.New()
	if byteCount == 0 {
		return resumed, nil
	}
	if expected := sha256.Size + int(byteCount%sha256.BlockSize); byteCount < 0 || len(state) != expected {
		return nil, fmt.Errorf(
			"the SHA-256 state at offset %d has %d bytes, expected %d",
			byteCount,
			len(state),
			expected,
		)
	}
	padding := make([]byte, sha256.Size+sha256.BlockSize-len(state))
	marshaled := binary.BigEndian.AppendUint64(slices.Concat([]byte(marshaledMagic), state, padding), uint64(byteCount))
	return resumed, resumed.(encoding.BinaryUnmarshaler).UnmarshalBinary(marshaled)
}
