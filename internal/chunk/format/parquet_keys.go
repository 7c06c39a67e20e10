package format

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"strings"

	"github.com/parquet-go/parquet-go/deprecated"
	parquet "github.com/parquet-go/parquet-go/format"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// The limits of decimal256, which is the widest decimal type of Arrow.
const (
	maxDecimalScale = 76
	maxDecimalSize  = 32
)

var plainSizes = map[parquet.Type]int{parquet.Int32: 4, parquet.Int64: 8, parquet.Float: 4, parquet.Double: 8}

// findKeyColumn returns the top-level numeric column named keyField, or nil, and its index
// in a row group. Like SQL engines, it ignores letter case if no name is equal.
// Readers differ in which of several matching columns they select, so that is an error.
func findKeyColumn(schema []schemaElement, keyField string) (result *schemaElement, columnIndex int, err error) {
	result, columnIndex, matchCount := findColumn(schema, func(name string) bool { return name == keyField })
	if matchCount == 0 {
		result, columnIndex, matchCount = findColumn(schema, func(name string) bool { return strings.EqualFold(name, keyField) })
	}
	if matchCount > 1 {
		return nil, 0, newParquetError("%d columns match the key field %q: give them distinct names", matchCount, keyField)
	}
	if result == nil || !isNumeric(result) || result.RepetitionType.V == parquet.Repeated {
		return nil, 0, nil
	}
	return result, columnIndex, nil
}

// findColumn returns the last of the matchCount top-level columns whose names isMatch accepts.
func findColumn(schema []schemaElement, isMatch func(name string) bool) (result *schemaElement, columnIndex, matchCount int) {
	// The schema is a tree in depth-first order, and starts with its root.
	descendantCount, leafCount := 0, 0
	for index := 1; index < len(schema); index++ {
		element := &schema[index]
		switch {
		case descendantCount > 0:
			descendantCount--
		case isMatch(element.Name):
			result, columnIndex = element, leafCount
			matchCount++
		}
		descendantCount += int(element.NumChildren.V)
		if element.NumChildren.V == 0 && element.Type.Valid {
			leafCount++
		}
	}
	return result, columnIndex, matchCount
}

func isDecimal(column *schemaElement) bool {
	return column.ConvertedType.Valid && column.ConvertedType.V == deprecated.Decimal
}

func isNumeric(column *schemaElement) bool {
	if isDecimal(column) {
		return column.Scale.V >= 0 && column.Scale.V <= maxDecimalScale
	}
	return plainSizes[column.Type.V] > 0
}

func isUnsigned(column *schemaElement) bool {
	return column.ConvertedType.Valid && column.ConvertedType.V >= deprecated.Uint8 && column.ConvertedType.V <= deprecated.Uint64
}

var errNullKeys = errors.New("keys are null")

type keyRangeError struct {
	key   string
	chunk *pb.ChunkSpec
}

func (e *keyRangeError) Error() string {
	return fmt.Sprintf("key %s is outside the chunk's range [%d, %d)", e.key, e.chunk.GetStart(), e.chunk.GetEnd())
}

// keyChecker checks the key column of one file against the range of chunk.
type keyChecker struct {
	file   io.ReaderAt
	column *schemaElement
	chunk  *pb.ChunkSpec
	// decodedBytes is the size of the pages read so far.
	decodedBytes int64
}

func (k *keyChecker) checkStatistics(statistics *columnStatistics) error {
	// Min and Max are the fields of older writers. They are values of the column too.
	return k.checkKeys(statistics.NullCount.V, statistics.MinValue, statistics.MaxValue, statistics.Min, statistics.Max)
}

func (k *keyChecker) newGroupError(groupIndex int, defect error) error {
	return newParquetError("row group %d, column %.80q: %.300v", groupIndex, k.column.Name, defect)
}

func (k *keyChecker) coversEveryKey(statistics *columnStatistics) bool {
	switch physicalType := k.column.Type.V; {
	case physicalType == parquet.Float, physicalType == parquet.Double: // Bounds omit NaN.
		return false
	case k.column.RepetitionType.V != parquet.Required && !statistics.NullCount.Valid:
		return false
	case statistics.MinValue != "" && statistics.MaxValue != "":
		return true
	default: // Older writers order only signed integers correctly.
		return statistics.Min != "" && statistics.Max != "" && plainSizes[physicalType] > 0 && !isUnsigned(k.column)
	}
}

// mayHaveBothSignBits reports whether the chunk's range has keys whose order a writer such as polars gets wrong. It
// merges the bounds of its pages as signed numbers if they are unsigned, and as unsigned bytes if they are decimals.
func (k *keyChecker) mayHaveBothSignBits() bool {
	isInside := func(key int64) bool { return k.chunk.GetStart() < key && key < k.chunk.GetEnd() }
	return k.column.Type.V == parquet.Int32 && isUnsigned(k.column) && isInside(1<<31) || plainSizes[k.column.Type.V] == 0 && isInside(0)
}

// checkKeys takes keys in the PLAIN encoding, and ignores empty ones.
func (k *keyChecker) checkKeys(nullCount int64, encodedKeys ...string) error {
	if nullCount > 0 {
		return fmt.Errorf("%d %w", nullCount, errNullKeys)
	}
	start, end := big.NewRat(k.chunk.GetStart(), 1), big.NewRat(k.chunk.GetEnd(), 1)
	for _, encoded := range encodedKeys {
		if encoded == "" {
			continue
		}
		key, err := decodeKey([]byte(encoded), k.column)
		if err != nil {
			return err
		}
		if key.Cmp(start) < 0 || key.Cmp(end) >= 0 {
			digitCount, _ := key.FloatPrec()
			return &keyRangeError{key.FloatString(digitCount), k.chunk}
		}
	}
	return nil
}

// decodeKey decodes a value of a numeric column in the PLAIN encoding.
func decodeKey(encoded []byte, column *schemaElement) (*big.Rat, error) {
	expectedSize, hasFixedSize := plainSizes[column.Type.V]
	if len(encoded) > maxDecimalSize || hasFixedSize && len(encoded) != expectedSize {
		return nil, fmt.Errorf("a value has %d bytes, which is invalid for a key of type %s", len(encoded), column.Type.V)
	}
	key := decodeUnscaledKey(encoded, column)
	if key == nil {
		return nil, fmt.Errorf("a key of type %s is NaN or infinite", column.Type.V)
	}
	if isDecimal(column) {
		divisor := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(column.Scale.V)), nil)
		key.Quo(key, new(big.Rat).SetInt(divisor))
	}
	if key.IsInt() && !key.Num().IsInt64() {
		return nil, fmt.Errorf("key %s exceeds the signed 64-bit range", key.Num())
	}
	return key, nil
}

// decodeUnscaledKey returns nil if the value is not finite.
func decodeUnscaledKey(encoded []byte, column *schemaElement) *big.Rat {
	var padded [8]byte
	copy(padded[:], encoded)
	key, bits := new(big.Rat), binary.LittleEndian.Uint64(padded[:])
	switch {
	case isUnsigned(column):
		return key.SetUint64(bits)
	case column.Type.V == parquet.Int32:
		return key.SetInt64(int64(int32(bits)))
	case column.Type.V == parquet.Int64:
		return key.SetInt64(int64(bits))
	case column.Type.V == parquet.Float:
		return key.SetFloat64(float64(math.Float32frombits(uint32(bits))))
	case column.Type.V == parquet.Double:
		return key.SetFloat64(math.Float64frombits(bits))
	}
	return key.SetInt(DecodeBigEndian(encoded))
}

// DecodeBigEndian decodes the two's complement of a decimal in a byte array, which must not be empty.
func DecodeBigEndian(encoded []byte) *big.Int {
	unscaled := new(big.Int).SetBytes(encoded)
	if int8(encoded[0]) < 0 {
		unscaled.Sub(unscaled, new(big.Int).Lsh(big.NewInt(1), uint(8*len(encoded))))
	}
	return unscaled
}
