package scan

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	parquet "github.com/parquet-go/parquet-go/format"
	"github.com/tidwall/gjson"

	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file encodes typed values, from the pages of Parquet and from the JSON of an index's rows.

const (
	maxDecimal128Precision, int128Precision = 38, 39
	// maxFixedBinarySize bounds the bytes that a null takes in a column. A longer type becomes one of any length.
	maxFixedBinarySize = 256
)

func newDecimalLayout(precision, scale int) Layout {
	layout := Layout{Kind: KindDecimal, Size: int128Size, Scale: scale}
	if layout.Precision = min(max(precision, scale, 1), maxDecimalScale); layout.Precision > maxDecimal128Precision {
		layout.Size = maxDecimalSize
	}
	return layout
}

// appendTyped takes a value in the PLAIN encoding.
func (t *valueType) appendTyped(output, value []byte) ([]byte, error) {
	switch kind := t.layout.Kind; {
	case kind == KindText && !utf8.Valid(value):
		return nil, errInvalidText
	case kind == KindText || kind == KindBinary && t.layout.Size == 0:
		return appendTypedBytes(output, value), nil
	case kind == KindNull:
		return nil, errValueOfNullType
	case kind == KindFloat && math.IsNaN(decodeFloat(value)): // The JSON of an index has only one NaN.
		value = encodeFloat(math.NaN(), t.size)
	case t.physical == parquet.Int96:
		return appendTypedTime(output, decodeInt96(value))
	case kind == KindDecimal || len(value) != t.layout.Size:
		return t.appendResizedInteger(append(output, TagValue), value)
	}
	return append(append(output, TagValue), value...), nil
}

func appendTypedBytes(output, value []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(append(output, TagValue), uint32(len(value))), value...)
}

func appendTypedTime(output []byte, moment time.Time) ([]byte, error) {
	if !time.Unix(0, moment.UnixNano()).Equal(moment) {
		return nil, fmt.Errorf("an INT96 timestamp of the year %d exceeds 64 bits of nanoseconds", moment.Year())
	}
	return binary.LittleEndian.AppendUint64(append(output, TagValue), uint64(moment.UnixNano())), nil
}

func (t *valueType) appendResizedInteger(output, value []byte) ([]byte, error) {
	if len(value) == 0 || len(value) > maxDecimalSize {
		return nil, fmt.Errorf("a decimal has %d bytes", len(value))
	}
	var wide [maxDecimalSize]byte
	stored, size := wide[:copy(wide[:], value)], t.layout.Size
	if t.isDecimal && t.physical != parquet.Int32 && t.physical != parquet.Int64 {
		slices.Reverse(stored)
	}
	getExtension := func(highestByte byte) byte {
		if t.isUnsigned {
			return 0
		}
		return byte(int8(highestByte) >> 7)
	}
	fillSlice(wide[len(stored):], getExtension(stored[len(stored)-1]))
	for _, dropped := range wide[size:] {
		if dropped != getExtension(wide[size-1]) {
			return nil, fmt.Errorf("a value exceeds the type %s", t.name)
		}
	}
	return append(output, wide[:size]...), nil
}

// appendTypedFromJSON takes a result of appendJSON.
func (t *valueType) appendTypedFromJSON(output, text []byte) ([]byte, error) {
	if text[0] == '"' {
		text = rows.DecodeString(text)
	}
	var value []byte
	var buffer [64]byte
	var err error
	// parse is exact for every type, but slow.
	switch kind := t.layout.Kind; {
	case kind == KindText:
		value = text
	case kind == KindBinary:
		value, err = hex.AppendDecode(buffer[:0], text[min(len(text), len("0x")):])
	case kind == KindSigned:
		var number int64
		number, err = strconv.ParseInt(string(text), 10, 8*t.size)
		value = binary.LittleEndian.AppendUint64(buffer[:0], uint64(number))[:t.size]
	case kind == KindUnsigned:
		var number uint64
		number, err = strconv.ParseUint(string(text), 10, 8*t.size)
		value = binary.LittleEndian.AppendUint64(buffer[:0], number)[:t.size]
	case kind == KindFloat:
		var number float64
		number, err = strconv.ParseFloat(string(text), 8*t.size)
		value = encodeFloat(number, t.size)
	case t.physical == parquet.Int96:
		var moment time.Time
		if moment, err = time.Parse(localLayout, string(text)); err == nil {
			return appendTypedTime(output, moment)
		}
	default:
		if values, isValid := t.parse(string(text)); isValid {
			value = values[0]
		}
	}
	if err != nil || t.size > 0 && len(value) != t.size {
		return nil, fmt.Errorf("%.60q does not have the type %s", text, t.name)
	}
	return t.appendTyped(output, value)
}

// appendTypedFromJSON takes a valid JSON value that an assembler has written for f.
func (f *field) appendTypedFromJSON(output, text []byte) (_ []byte, err error) {
	switch {
	case len(output) > rows.MaxLineSize:
		return nil, errLongRow
	case text[0] == 'n':
		return append(output, TagNull), nil
	case f.valueType != nil:
		return f.valueType.appendTypedFromJSON(output, text)
	case f.element != nil && text[0] == '[':
		output = append(output, TagValue)
		gjson.ParseBytes(text).ForEach(func(_, element gjson.Result) bool {
			output, err = f.element.appendTypedFromJSON(output, []byte(element.Raw))
			return err == nil
		})
		return append(output, TagListEnd), err
	}
	output = append(output, TagValue)
	count := 0
	isObject := rows.VisitMembers(text, func(_, value []byte) {
		if count++; err == nil && count <= len(f.children) {
			output, err = f.children[count-1].appendTypedFromJSON(output, value)
		}
	})
	if err == nil && (!isObject || count != len(f.children)) {
		err = fmt.Errorf("%.60q does not have the fields that its index describes", text)
	}
	return output, err
}

// buildTypedRow returns the struct of the requested fields, or of all, of an indexed Parquet table. It
// fails with ErrNeedsPages.
func buildTypedRow(header *pb.IndexHeader, names []string) (*field, error) {
	root, row := &field{}, &field{}
	for _, description := range header.Fields {
		parent, depth := root, len(description.Path)-1
		for level := 0; level < depth && parent != nil; level++ {
			parent = parent.childrenByName[description.Path[level]]
		}
		if parent != nil && depth >= 0 {
			parent.addChild(buildDescribedField(description))
		}
	}
	if len(names) == 0 {
		row = root
	}
	for _, name := range names {
		if child := root.childrenByName[name]; child != nil {
			row.addChild(child)
		}
	}
	if !header.IsParquet || header.OmitsFields || len(row.children) < len(names) || !row.hasAllTypes() {
		return nil, newError(ErrNeedsPages, "the index does not describe the type of every field")
	}
	return row, nil
}

func buildDescribedField(description *pb.TableField) *field {
	built := &field{}
	switch {
	case description.Element != nil:
		built = buildDescribedField(description.Element)
	case description.Type != nil:
		built.valueType = newValueType(description.Type)
	}
	for _, child := range description.Children {
		built.addChild(buildDescribedField(child))
	}
	if description.IsList {
		built = &field{element: built}
	}
	if count := len(description.Path); count > 0 {
		built.name = description.Path[count-1]
	}
	return built
}

func (f *field) hasAllTypes() bool {
	if f.element != nil {
		return f.element.hasAllTypes()
	}
	return f.valueType != nil ||
		len(f.children) > 0 && !slices.ContainsFunc(f.children, func(child *field) bool { return !child.hasAllTypes() })
}
