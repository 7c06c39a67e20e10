package scan

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/big"
	"math/bits"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	parquet "github.com/parquet-go/parquet-go/format"
	"github.com/tidwall/gjson"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file converts the values of Parquet's types to JSON, and from the text of a condition.
// A value is in the PLAIN encoding, without a length. A Boolean is one byte.

const (
	maxDecimalScale, maxDecimalSize = 76, 32
	uuidSize, int128Size            = 16, 16
)

// numberPattern bounds the digits and the exponent, and so the work of an exact conversion.
var numberPattern = regexp.MustCompile(`^-?[0-9]{1,400}(\.[0-9]{1,400})?([eE][-+]?[0-9]{1,3})?$`)

var fixedSizes = map[parquet.Type]int{parquet.Boolean: 1, parquet.Int32: 4, parquet.Int64: 8, parquet.Int96: 12, parquet.Float: 4, parquet.Double: 8}

// valueType describes the values of a column.
type valueType struct {
	description *pb.ColumnType
	name        string
	physical    parquet.Type
	// layout is that of typed values.
	layout Layout
	// size is zero if values differ in length.
	size       int
	appendJSON func(output, value []byte) ([]byte, error)
	// parse returns every value that equals text, and reports whether text has the type. It is nil if conditions are unsupported.
	parse func(text string) ([][]byte, bool)
	// example shows the text that parse accepts.
	example string
	// compare is nil if statistics and Bloom filters are not used, because writers have disagreed about the type.
	compare func(a, b []byte) int
	// isUnsigned and scale apply to numbers.
	isUnsigned bool
	scale      int
	isDecimal  bool
	isText     bool
	// usesSignBit marks an unsigned integer with all the bits of its physical type.
	usesSignBit bool
}

func describeColumnType(element format.SchemaNode) *pb.ColumnType {
	return &pb.ColumnType{
		Physical:   int32(element.Type.V),
		Length:     element.TypeLength.V,
		Annotation: element.GetAnnotation(),
	}
}

// newValueType returns nil for an unsupported type.
func newValueType(description *pb.ColumnType) *valueType {
	annotation, physical := description.GetAnnotation(), parquet.Type(description.GetPhysical())
	t := &valueType{
		description: description,
		name:        cmp.Or(annotation, physical.String()),
		physical:    physical,
		size:        fixedSizes[physical],
	}
	isInteger := t.physical == parquet.Int32 || t.physical == parquet.Int64
	isBinary := t.physical == parquet.ByteArray || t.physical == parquet.FixedLenByteArray
	if t.physical == parquet.FixedLenByteArray {
		if t.size = int(description.GetLength()); t.size <= 0 {
			return nil
		}
	}
	kind, arguments, _ := strings.Cut(strings.TrimSuffix(annotation, ")"), "(")
	first, second, _ := strings.Cut(arguments, ",")
	switch {
	case isInteger && kind == "NULL":
		// Any condition fits, because no row has a value.
		t.layout, t.compare = Layout{Kind: KindNull}, compareSigned
		t.parse = func(string) ([][]byte, bool) { return [][]byte{make([]byte, t.size)}, true }
		t.appendJSON = func([]byte, []byte) ([]byte, error) { return nil, errValueOfNullType }
	case isInteger && kind == "":
		t.setInteger(8*t.size, true)
	case isInteger && kind == "INT":
		bitCount, _ := strconv.Atoi(first)
		t.setInteger(min(max(bitCount, 8), 8*t.size), second == "true")
	case kind == "INT" && first == "128" && t.size == int128Size:
		t.setInteger(8*t.size, second == "true")
		t.appendJSON, t.compare, t.layout = t.appendInt128, nil, newDecimalLayout(int128Precision, 0)
	case kind == "DECIMAL" && (isInteger || isBinary):
		if t.scale, _ = strconv.Atoi(second); t.scale < 0 || t.scale > maxDecimalScale || t.size > maxDecimalSize {
			return nil
		}
		precision, _ := strconv.Atoi(first)
		t.layout = newDecimalLayout(precision, t.scale)
		t.setDecimal(isInteger)
	case isInteger && (kind == "DATE" || kind == "TIME" || kind == "TIMESTAMP"):
		if !t.setTemporal(kind, strings.HasSuffix(first, "true"), strings.TrimPrefix(second, "unit=")) {
			return nil
		}
	case isBinary && (kind == "STRING" || kind == "ENUM" || kind == "JSON"):
		t.appendJSON, t.compare, t.isText, t.layout = appendText, bytes.Compare, true, Layout{Kind: KindText}
		t.parse = func(text string) ([][]byte, bool) { return [][]byte{[]byte(text)}, true }
	case isBinary && (kind == "" || kind == "BSON"):
		t.appendJSON, t.parse, t.compare, t.example = appendBinary, t.parseBinary, bytes.Compare, "0x01ab"
		if t.layout.Kind = KindBinary; t.size <= maxFixedBinarySize {
			t.layout.Size = t.size
		}
		if t.size == int128Size { // Without the Arrow schema, this may be an integer whose bounds have another byte order.
			t.compare = nil
		}
	case kind == "UUID" && isBinary && t.size == uuidSize:
		t.layout = Layout{Kind: KindUUID, Size: uuidSize}
		t.appendJSON, t.example = appendUUID, "123e4567-e89b-12d3-a456-426614174000"
		t.parse = func(text string) ([][]byte, bool) { return t.parseBinary("0x" + strings.ReplaceAll(text, "-", "")) }
	case kind != "":
		return nil
	case t.physical == parquet.Boolean:
		t.appendJSON = func(output, value []byte) ([]byte, error) { return strconv.AppendBool(output, value[0] != 0), nil }
		t.parse, t.example, t.layout = parseBoolean, "true", Layout{Kind: KindBoolean, Size: 1}
	case t.physical == parquet.Float || t.physical == parquet.Double:
		t.appendJSON, t.parse, t.example = appendFloat, t.parseFloat, "1.5"
		t.layout = Layout{Kind: KindFloat, Size: t.size}
	case t.physical == parquet.Int96:
		t.appendJSON, t.layout = appendInt96, Layout{Kind: KindTimestamp, Size: 8, Unit: time.Nanosecond}
	default:
		return nil
	}
	return t
}

// getOrder returns the order of values for a range, or nil if the type has none. NaN exceeds every number, as in SQL.
func (t *valueType) getOrder() func(a, b []byte) int {
	switch {
	case t.compare != nil:
		return t.compare
	case t.parse == nil || t.physical == parquet.Boolean:
		return nil
	case t.physical == parquet.Float || t.physical == parquet.Double:
		return func(a, b []byte) int { return cmp.Compare(-decodeFloat(b), -decodeFloat(a)) }
	case t.isDecimal || strings.HasPrefix(t.name, "INT("):
		return func(a, b []byte) int {
			// An invalid decimal has no text, and so equals zero. The output of its row fails.
			aText, _ := t.appendJSON(nil, a)
			bText, _ := t.appendJSON(nil, b)
			return rows.CompareNumbers(string(aText), string(bText))
		}
	}
	return bytes.Compare
}

// decodeSigned takes 4 or 8 bytes.
func decodeSigned(value []byte) int64 {
	if len(value) == 4 {
		return int64(int32(binary.LittleEndian.Uint32(value)))
	}
	return int64(binary.LittleEndian.Uint64(value))
}

// decodeUnsigned takes 4 or 8 bytes.
func decodeUnsigned(value []byte) uint64 {
	if len(value) == 4 {
		return uint64(binary.LittleEndian.Uint32(value))
	}
	return binary.LittleEndian.Uint64(value)
}

func compareSigned(a, b []byte) int { return cmp.Compare(decodeSigned(a), decodeSigned(b)) }

func (t *valueType) setInteger(bitCount int, isSigned bool) {
	t.isUnsigned, t.usesSignBit, t.example, t.compare = !isSigned, !isSigned && bitCount == 8*t.size, "42", compareSigned
	t.appendJSON = func(output, value []byte) ([]byte, error) {
		return strconv.AppendInt(output, decodeSigned(value), 10), nil
	}
	if t.layout = (Layout{Kind: KindSigned, Size: 1 << bits.Len(uint(bitCount-1)) / 8}); !isSigned {
		t.layout.Kind = KindUnsigned
		t.appendJSON = func(output, value []byte) ([]byte, error) {
			return strconv.AppendUint(output, decodeUnsigned(value), 10), nil
		}
		t.compare = func(a, b []byte) int { return cmp.Compare(decodeUnsigned(a), decodeUnsigned(b)) }
	}
	t.parse = func(text string) ([][]byte, bool) { return t.encodeInteger(parseScaled(text, 0), bitCount) }
}

// canHold accepts nil, as a failure.
func (t *valueType) canHold(number *big.Int, bitCount int) bool {
	if number != nil && t.isUnsigned {
		return number.Sign() >= 0 && number.BitLen() <= bitCount
	}
	return number != nil && countSignedBits(number) <= bitCount
}

func (t *valueType) encodeInteger(number *big.Int, bitCount int) ([][]byte, bool) {
	if !t.canHold(number, bitCount) {
		return nil, false
	}
	value := encodeBigEndian(number, t.size)
	slices.Reverse(value)
	return [][]byte{value}, true
}

func (t *valueType) appendInt128(output, value []byte) ([]byte, error) {
	// The last byte keeps an unsigned number positive.
	var padded [int128Size + 1]byte
	encoded := padded[:copy(padded[:], value)]
	if t.isUnsigned {
		encoded = padded[:]
	}
	slices.Reverse(encoded)
	return format.DecodeBigEndian(encoded).Append(output, 10), nil
}

// encodeBigEndian returns the two's complement of a number that fits into size bytes.
func encodeBigEndian(number *big.Int, size int) []byte {
	modulus := new(big.Int).Lsh(big.NewInt(1), uint(8*size))
	return modulus.Mod(number, modulus).FillBytes(make([]byte, size))
}

// countSignedBits returns the length of a number in two's complement.
func countSignedBits(number *big.Int) int {
	if number.Sign() < 0 {
		number = new(big.Int).Not(number)
	}
	return number.BitLen() + 1
}

// parseScaled returns the number times 10^scale, or nil unless that is an integer.
func parseScaled(text string, scale int) *big.Int {
	if !numberPattern.MatchString(text) {
		return nil
	}
	number, _ := new(big.Rat).SetString(text)
	number.Mul(number, new(big.Rat).SetInt(new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(scale)), nil)))
	if !number.IsInt() {
		return nil
	}
	return number.Num()
}

func (t *valueType) setDecimal(isInteger bool) {
	t.isDecimal, t.example, t.appendJSON = true, string(insertPoint([]byte("42"), 0, t.scale)), t.appendDecimal
	if isInteger {
		t.compare = compareSigned
		t.parse = func(text string) ([][]byte, bool) { return t.encodeInteger(parseScaled(text, t.scale), 8*t.size) }
		return
	}
	t.parse = func(text string) (values [][]byte, _ bool) {
		number := parseScaled(text, t.scale)
		// A byte array may have any number of sign bytes.
		for size := cmp.Or(t.size, maxDecimalSize); number != nil && size >= max(t.size, 1) && countSignedBits(number) <= 8*size; size-- {
			values = append(values, encodeBigEndian(number, size))
		}
		return values, values != nil
	}
}

func (t *valueType) appendDecimal(output, value []byte) ([]byte, error) {
	start := len(output)
	if t.physical == parquet.Int32 || t.physical == parquet.Int64 {
		return insertPoint(strconv.AppendInt(output, decodeSigned(value), 10), start, t.scale), nil
	}
	if len(value) == 0 || len(value) > maxDecimalSize {
		return nil, fmt.Errorf("a decimal has %d bytes", len(value))
	}
	return insertPoint(format.DecodeBigEndian(value).Append(output, 10), start, t.scale), nil
}

// insertPoint divides the integer at output[start:] by 10^scale.
func insertPoint(output []byte, start, scale int) []byte {
	if scale == 0 {
		return output
	}
	if output[start] == '-' {
		start++
	}
	for len(output)-start <= scale {
		output = slices.Insert(output, start, '0')
	}
	return slices.Insert(output, len(output)-scale, '.')
}

func decodeFloat(value []byte) float64 {
	if len(value) == 4 {
		return float64(math.Float32frombits(binary.LittleEndian.Uint32(value)))
	}
	return math.Float64frombits(binary.LittleEndian.Uint64(value))
}

func encodeFloat(number float64, size int) []byte {
	if size == 4 {
		return binary.LittleEndian.AppendUint32(nil, math.Float32bits(float32(number)))
	}
	return binary.LittleEndian.AppendUint64(nil, math.Float64bits(number))
}

// appendFloat writes a point or an exponent, so that readers infer the type. JSON has no number for NaN and the infinities.
func appendFloat(output, value []byte) ([]byte, error) {
	number := decodeFloat(value)
	switch magnitude := math.Abs(number); {
	case math.IsNaN(number):
		return append(output, `"NaN"`...), nil
	case math.IsInf(number, 1):
		return append(output, `"Infinity"`...), nil
	case math.IsInf(number, -1):
		return append(output, `"-Infinity"`...), nil
	case magnitude != 0 && (magnitude < 1e-6 || magnitude >= 1e16):
		return strconv.AppendFloat(output, number, 'e', -1, 8*len(value)), nil
	}
	if output = strconv.AppendFloat(output, number, 'f', -1, 8*len(value)); number == math.Trunc(number) {
		output = append(output, ".0"...)
	}
	return output, nil
}

func (t *valueType) parseFloat(text string) (values [][]byte, _ bool) {
	number, err := strconv.ParseFloat(text, 8*t.size)
	if err != nil || !numberPattern.MatchString(text) && strings.TrimPrefix(text, "-") != "Infinity" {
		return nil, false
	}
	for _, equal := range []float64{number, -number} {
		if equal == number {
			values = append(values, encodeFloat(equal, t.size))
		}
	}
	return values, true
}

func parseBoolean(text string) ([][]byte, bool) {
	if text == "true" {
		return [][]byte{{1}}, true
	}
	return [][]byte{{0}}, text == "false"
}

var (
	errInvalidText     = errors.New("a string is not UTF-8")
	errValueOfNullType = errors.New("a column of the type NULL has a value")
)

func appendText(output, value []byte) ([]byte, error) {
	if !utf8.Valid(value) {
		return nil, errInvalidText
	}
	return appendString(output, value), nil
}

// appendString takes valid UTF-8.
func appendString(output, text []byte) []byte {
	if rows.NeedsEscape(text) {
		return gjson.AppendJSONString(output, string(text))
	}
	return append(append(append(output, '"'), text...), '"')
}

func appendBinary(output, value []byte) ([]byte, error) {
	return append(hex.AppendEncode(append(output, `"0x`...), value), '"'), nil
}

func (t *valueType) parseBinary(text string) ([][]byte, bool) {
	digits, hasPrefix := strings.CutPrefix(text, "0x")
	value, err := hex.DecodeString(digits)
	return [][]byte{value}, hasPrefix && err == nil && (t.size == 0 || len(value) == t.size)
}

func appendUUID(output, value []byte) ([]byte, error) {
	return fmt.Appendf(output, `"%x-%x-%x-%x-%x"`, value[:4], value[4:6], value[6:8], value[8:10], value[10:]), nil
}

// decodeKey reports whether the value is a 64-bit integer. Like the validator, it reads a timestamp as its number.
func (t *valueType) decodeKey(value []byte) (int64, bool) {
	switch {
	case t.isDecimal && t.scale == 0 && t.compare == nil && len(value) > 0:
		number := format.DecodeBigEndian(value)
		return number.Int64(), number.IsInt64()
	case t.isDecimal && t.scale != 0:
		text, _ := t.appendDecimal(nil, value)
		if number := parseScaled(string(text), 0); number != nil {
			return number.Int64(), number.IsInt64()
		}
	case t.isUnsigned:
		return int64(decodeUnsigned(value)), decodeUnsigned(value) <= math.MaxInt64
	case t.physical == parquet.Int32 || t.physical == parquet.Int64:
		return decodeSigned(value), true
	case t.physical == parquet.Float || t.physical == parquet.Double:
		number := decodeFloat(value)
		return int64(number), number == math.Trunc(number) && number >= -1<<63 && number < 1<<63
	}
	return 0, false
}
