package scan

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/parquet-go/parquet-go/encoding/bytestreamsplit"
	"github.com/parquet-go/parquet-go/encoding/delta"
	parquet "github.com/parquet-go/parquet-go/format"
)

// This file decodes the values of a page. The library's decoders allocate whatever the data
// demands, so each gets only data whose counts have been compared with the page header.

const lengthPrefixSize = 4

var errTruncatedPage = errors.New("a page has fewer values than its header states")

// values are those of a page or a dictionary, without the nulls.
type values struct {
	data  []byte
	count int
	// size is zero if value i is data[offsets[i]+prefixSize:offsets[i+1]].
	size       int
	offsets    []uint32
	prefixSize uint32
	// These buffers are reused for the next page.
	decoded            []byte
	prefixes, suffixes []int32
	integers           []int64
}

func (v *values) getValue(index int) []byte {
	if v.size > 0 {
		return v.data[index*v.size:][:v.size]
	}
	return v.data[v.offsets[index]+v.prefixSize : v.offsets[index+1]]
}

// decode returns a defect of the data as it is, and a limit as an error of this package.
func (v *values) decode(j *job, t *valueType, encoding parquet.Encoding, data []byte, count int) (err error) {
	v.data, v.count, v.size = data, count, t.size
	isBinary := t.physical == parquet.ByteArray || t.physical == parquet.FixedLenByteArray
	switch {
	case count == 0:
		return nil
	case t.physical == parquet.Boolean && (encoding == parquet.Plain || encoding == parquet.RLE):
		err = v.decodeBooleans(j, encoding)
	case encoding == parquet.Plain && t.size == 0:
		return v.findPlainOffsets(j)
	case encoding == parquet.Plain:
	case encoding == parquet.ByteStreamSplit && t.size > 1 && len(data) == count*t.size:
		if err = resizeSlice(j, &v.decoded, len(data)); err == nil {
			v.data, err = new(bytestreamsplit.Encoding).DecodeFixedLenByteArray(v.decoded, data, t.size)
		}
	case encoding == parquet.DeltaBinaryPacked && (t.physical == parquet.Int32 || t.physical == parquet.Int64):
		if err = resizeSlice(j, &v.decoded, count*t.size); err == nil {
			v.data = v.decoded
			_, err = v.decodeDeltas(j, v.decoded, t.size, data)
		}
	case isBinary && (encoding == parquet.DeltaLengthByteArray || encoding == parquet.DeltaByteArray):
		return v.decodeDeltaArrays(j, encoding == parquet.DeltaByteArray)
	default:
		return fmt.Errorf("the encoding %s (%d) is not supported for these values of type %s", encoding, int(encoding), t.physical)
	}
	if err == nil && len(v.data) < count*t.size {
		return errTruncatedPage
	}
	return err
}

func (v *values) decodeBooleans(j *job, encoding parquet.Encoding) error {
	if err := resizeSlice(j, &v.decoded, v.count); err != nil {
		return err
	}
	data := v.data
	v.data = v.decoded
	if encoding == parquet.Plain {
		return unpackBits(v.decoded, data, 1)
	}
	runs, _, err := cutLengthPrefixed(data)
	if err != nil {
		return err
	}
	_, err = decodeRuns(v.decoded, runs, 1)
	return err
}

func cutLengthPrefixed(data []byte) (content, rest []byte, _ error) {
	if len(data) < lengthPrefixSize || uint64(binary.LittleEndian.Uint32(data)) > uint64(len(data)-lengthPrefixSize) {
		return nil, nil, errTruncatedPage
	}
	end := lengthPrefixSize + int(binary.LittleEndian.Uint32(data))
	return data[lengthPrefixSize:end], data[end:], nil
}

func (v *values) findPlainOffsets(j *job) error {
	if err := resizeSlice(j, &v.offsets, v.count+1); err != nil {
		return err
	}
	v.prefixSize, v.offsets[0] = lengthPrefixSize, 0
	data, offsets, offset, size := v.data, v.offsets[1:], 0, 0
	for index := range offsets {
		if offset+lengthPrefixSize > len(data) {
			return errTruncatedPage
		}
		// Unlike an assignment, this branch lets the next offset be predicted while the lengths are equal.
		for int(binary.LittleEndian.Uint32(data[offset:])) != size {
			size = int(binary.LittleEndian.Uint32(data[offset:]))
		}
		offset += lengthPrefixSize + size
		offsets[index] = uint32(offset)
	}
	if offset > len(data) {
		return errTruncatedPage
	}
	return nil
}

// decodeDeltaArrays decodes DELTA_LENGTH_BYTE_ARRAY or, with prefixes, DELTA_BYTE_ARRAY.
func (v *values) decodeDeltaArrays(j *job, hasPrefixes bool) error {
	err := errors.Join(resizeSlice(j, &v.prefixes, v.count), resizeSlice(j, &v.suffixes, v.count), resizeSlice(j, &v.offsets, v.count+1))
	data := v.data
	if clear(v.prefixes); err == nil && hasPrefixes {
		data, err = v.decodeDeltas(j, castSlice[byte](v.prefixes), 4, data)
	}
	if err == nil {
		data, err = v.decodeDeltas(j, castSlice[byte](v.suffixes), 4, data)
	}
	if err != nil {
		return err
	}
	totalSize, suffixSize, previousSize := 0, 0, 0
	for index, prefix := range v.prefixes {
		size := int(prefix) + int(v.suffixes[index])
		suffixSize += int(v.suffixes[index])
		if prefix < 0 || int(prefix) > previousSize || v.suffixes[index] < 0 || suffixSize > len(data) || v.size > 0 && size != v.size {
			return errors.New("a byte array has an invalid length")
		}
		totalSize, previousSize = totalSize+size, size
	}
	if err := resizeSlice(j, &v.decoded, totalSize); err != nil {
		return err
	}
	v.data, v.prefixSize, v.offsets[0] = v.decoded[:0], 0, 0
	for index, prefix := range v.prefixes {
		v.data = append(v.data, v.data[v.offsets[max(index-1, 0)]:][:prefix]...)
		v.data, data = append(v.data, data[:v.suffixes[index]]...), data[v.suffixes[index]:]
		v.offsets[index+1] = uint32(len(v.data))
	}
	return nil
}

// decodeDeltas fills output with integers of size bytes from DELTA_BINARY_PACKED, and returns the data after them.
// It computes in 64 bits, because DuckDB encodes unsigned 32-bit integers so.
func (v *values) decodeDeltas(j *job, output []byte, size int, data []byte) (rest []byte, err error) {
	if rest, err = skipDeltas(data, uint64(v.count)); err != nil {
		return nil, err
	}
	if err := resizeSlice(j, &v.integers, v.count); err != nil {
		return nil, err
	}
	integers, err := new(delta.BinaryPackedEncoding).DecodeInt64(v.integers, data)
	if size == 8 {
		copy(output, castSlice[byte](integers))
		return rest, err
	}
	for index, integer := range integers {
		binary.LittleEndian.PutUint32(output[4*index:], uint32(integer))
	}
	return rest, err
}

// skipDeltas checks the count and the bit widths of DELTA_BINARY_PACKED integers, and returns the data after them.
func skipDeltas(data []byte, expectedCount uint64) ([]byte, error) {
	const maxBlockSize, maxBitWidth = 1 << 16, 64
	isValid := true
	readNumber := func() uint64 {
		number, length := binary.Uvarint(data)
		isValid, data = isValid && length > 0, data[max(length, 0):]
		return number
	}
	blockSize, miniblockCount, count, _ := readNumber(), readNumber(), readNumber(), readNumber()
	if !isValid || count != expectedCount || blockSize > maxBlockSize || miniblockCount == 0 || miniblockCount > blockSize {
		return nil, errors.New("the header of delta-encoded values is invalid")
	}
	miniblockSize := int(blockSize / miniblockCount)
	for remainingCount := int(count) - 1; remainingCount > 0; {
		if readNumber(); !isValid || uint64(len(data)) < miniblockCount {
			return nil, errTruncatedPage
		}
		widths := data[:miniblockCount]
		data = data[miniblockCount:]
		for index := 0; index < len(widths) && remainingCount > 0; index++ {
			size := miniblockSize * int(widths[index]) / 8
			if widths[index] > maxBitWidth || size > len(data) {
				return nil, errTruncatedPage
			}
			data, remainingCount = data[size:], remainingCount-miniblockSize
		}
	}
	return data, nil
}

// decodeRuns fills output from the hybrid of run-length encoding and bit packing, and returns its highest value.
// The library's decoder has no bound on its output.
func decodeRuns[T uint8 | uint32](output []T, data []byte, bitWidth int) (highest T, _ error) {
	for len(output) > 0 {
		header, headerSize := binary.Uvarint(data)
		if headerSize <= 0 || header>>1 > 1<<32 {
			return 0, errTruncatedPage
		}
		data = data[headerSize:]
		count, size := int(header>>1), (bitWidth+7)/8
		if isPacked := header&1 == 1; isPacked {
			// A writer may omit the padding of the last run.
			count, size = min(8*count, len(output)), min(count*bitWidth, len(data))
			if err := unpackBits(output[:count], data, bitWidth); err != nil {
				return 0, err
			}
			for _, value := range output[:count] {
				highest = max(highest, value)
			}
		} else {
			var encoded [4]byte
			if size > len(data) {
				return 0, errTruncatedPage
			}
			copy(encoded[:], data[:size])
			count = min(count, len(output))
			if value := T(binary.LittleEndian.Uint32(encoded[:])); count > 0 {
				highest = max(highest, value)
				fillSlice(output[:count], value)
			}
		}
		output, data = output[count:], data[size:]
	}
	return highest, nil
}

func fillSlice[T any](output []T, value T) {
	if len(output) > 0 {
		output[0] = value
	}
	for length := 1; length < len(output); length *= 2 {
		copy(output[length:], output[:length])
	}
}

// unpackBits takes a bitWidth of at most 32.
func unpackBits[T uint8 | uint32](output []T, data []byte, bitWidth int) error {
	if len(output)*bitWidth > 8*len(data) {
		return errTruncatedPage
	}
	mask, bitOffset := uint64(1)<<bitWidth-1, 0
	for index := range output {
		word := data[bitOffset>>3:]
		if len(word) < 8 {
			var padded [8]byte
			copy(padded[:], word)
			word = padded[:]
		}
		output[index] = T(binary.LittleEndian.Uint64(word) >> (bitOffset & 7) & mask)
		bitOffset += bitWidth
	}
	return nil
}
