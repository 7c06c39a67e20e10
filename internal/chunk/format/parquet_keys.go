package format

import (
	"encoding/binary"
	"fmt"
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

// findKeyColumn returns the top-level numeric column named keyField, or nil. Like SQL
// engines, it ignores letter case if no name is equal.
func findKeyColumn(schema []parquet.SchemaElement, keyField string) *parquet.SchemaElement {
	var result *parquet.SchemaElement
	// The schema is a tree in depth-first order, and starts with its root.
	descendantCount := 0
	for index := 1; index < len(schema); index++ {
		element := &schema[index]
		switch {
		case descendantCount > 0:
			descendantCount--
		case element.Name == keyField, result == nil && strings.EqualFold(element.Name, keyField):
			result = element
		}
		descendantCount += int(element.NumChildren.V)
	}
	if result == nil || !isNumeric(result) {
		return nil
	}
	return result
}

func isDecimal(column *parquet.SchemaElement) bool {
	return column.ConvertedType.Valid && column.ConvertedType.V == deprecated.Decimal
}

func isNumeric(column *parquet.SchemaElement) bool {
	if isDecimal(column) {
		return column.Scale.V >= 0 && column.Scale.V <= maxDecimalScale
	}
	return plainSizes[column.Type.V] > 0
}

func hasBounds(statistics *parquet.Statistics) bool {
	return len(statistics.MinValue)+len(statistics.Min) > 0 && len(statistics.MaxValue)+len(statistics.Max) > 0
}

func checkKeyStatistics(statistics *parquet.Statistics, column *parquet.SchemaElement, chunk *pb.ChunkSpec) error {
	if statistics.NullCount > 0 {
		return fmt.Errorf("%d keys are null", statistics.NullCount)
	}
	start, end := big.NewRat(chunk.GetStart(), 1), big.NewRat(chunk.GetEnd(), 1)
	// Min and Max are the fields of older writers. They are values of the column too.
	for _, bound := range [][]byte{statistics.MinValue, statistics.MaxValue, statistics.Min, statistics.Max} {
		if len(bound) == 0 {
			continue
		}
		key, err := decodeKey(bound, column)
		if err != nil {
			return err
		}
		if key.Cmp(start) < 0 || key.Cmp(end) >= 0 {
			digitCount, _ := key.FloatPrec()
			return fmt.Errorf("key %s is outside the chunk's range [%d, %d)", key.FloatString(digitCount), chunk.GetStart(), chunk.GetEnd())
		}
	}
	return nil
}

// decodeKey decodes a value of a numeric column in the PLAIN encoding.
func decodeKey(encoded []byte, column *parquet.SchemaElement) (*big.Rat, error) {
	expectedSize, hasFixedSize := plainSizes[column.Type.V]
	if len(encoded) > maxDecimalSize || hasFixedSize && len(encoded) != expectedSize {
		return nil, fmt.Errorf("a bound in its statistics has %d bytes, which is invalid for a key of type %s", len(encoded), column.Type.V)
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
func decodeUnscaledKey(encoded []byte, column *parquet.SchemaElement) *big.Rat {
	isUnsigned := column.ConvertedType.Valid && column.ConvertedType.V >= deprecated.Uint8 && column.ConvertedType.V <= deprecated.Uint64
	var padded [8]byte
	copy(padded[:], encoded)
	key, bits := new(big.Rat), binary.LittleEndian.Uint64(padded[:])
	switch {
	case isUnsigned:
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
	// A decimal in a byte array is big-endian, in two's complement.
	unscaled := new(big.Int).SetBytes(encoded)
	if int8(encoded[0]) < 0 {
		unscaled.Sub(unscaled, new(big.Int).Lsh(big.NewInt(1), uint(8*len(encoded))))
	}
	return key.SetInt(unscaled)
}
