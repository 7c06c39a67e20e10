package arrowstream

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/bitutil"
	"github.com/apache/arrow-go/v18/arrow/memory"

	"github.com/fathom-archive/chunksched/internal/chunk/scan"
)

// The library's builders take an interface call and several checks for each value, and allocate each batch anew.
// These columns append to reused buffers, which already have Arrow's layout.

const (
	offsetSize = 4
	// maxBatchSize stops a row whose nulls expand to far more than its typed encoding.
	maxBatchSize = 32 << 20
)

var errLargeRow = fmt.Errorf("%w: a row exceeds %d MiB as Arrow; request fewer fields", scan.ErrLimit, maxBatchSize>>20)

var (
	signedTypes = map[int]arrow.DataType{
		1: arrow.PrimitiveTypes.Int8, 2: arrow.PrimitiveTypes.Int16,
		4: arrow.PrimitiveTypes.Int32, 8: arrow.PrimitiveTypes.Int64,
	}
	unsignedTypes = map[int]arrow.DataType{
		1: arrow.PrimitiveTypes.Uint8, 2: arrow.PrimitiveTypes.Uint16,
		4: arrow.PrimitiveTypes.Uint32, 8: arrow.PrimitiveTypes.Uint64,
	}
	floatTypes = map[int]arrow.DataType{4: arrow.PrimitiveTypes.Float32, 8: arrow.PrimitiveTypes.Float64}
	timeUnits  = map[time.Duration]arrow.TimeUnit{
		time.Millisecond: arrow.Millisecond, time.Microsecond: arrow.Microsecond, time.Nanosecond: arrow.Nanosecond,
	}
	// UUIDMetadata marks a field of Arrow's canonical extension type.
	UUIDMetadata = arrow.NewMetadata(
		[]string{"ARROW:extension:name", "ARROW:extension:metadata"},
		[]string{"arrow.uuid", ""},
	)
)

// column collects the values of one field for a batch.
type column struct {
	scan.Layout
	description *scan.Type
	field       arrow.Field
	children    []*column
	// inputs has the children in the order of the current chunk.
	inputs []*column

	length      int
	nullIndexes []int32
	values      []byte
	// offsets is nil for a type without any.
	offsets []int32
}

func newColumn(description *scan.Type) *column {
	c := &column{Layout: description.Layout, description: description}
	for index := range description.Children {
		c.children = append(c.children, newColumn(&description.Children[index]))
	}
	c.field = arrow.Field{Name: description.Name, Type: c.getDataType(), Nullable: true}
	if c.Kind == scan.KindUUID {
		c.field.Metadata = UUIDMetadata
	}
	if c.Kind == scan.KindList || c.Size == 0 && (c.Kind == scan.KindText || c.Kind == scan.KindBinary) {
		c.offsets = []int32{0}
	}
	return c
}

func (c *column) getDataType() arrow.DataType {
	switch c.Kind {
	case scan.KindBoolean:
		return arrow.FixedWidthTypes.Boolean
	case scan.KindSigned:
		return signedTypes[c.Size]
	case scan.KindUnsigned:
		return unsignedTypes[c.Size]
	case scan.KindFloat:
		return floatTypes[c.Size]
	case scan.KindDecimal:
		if c.Size == arrow.Decimal128SizeBytes {
			return &arrow.Decimal128Type{Precision: int32(c.Precision), Scale: int32(c.Scale)}
		}
		return &arrow.Decimal256Type{Precision: int32(c.Precision), Scale: int32(c.Scale)}
	case scan.KindText:
		return arrow.BinaryTypes.String
	case scan.KindBinary, scan.KindUUID:
		if c.Size == 0 {
			return arrow.BinaryTypes.Binary
		}
		return &arrow.FixedSizeBinaryType{ByteWidth: c.Size}
	case scan.KindDate:
		return arrow.FixedWidthTypes.Date32
	case scan.KindTime:
		if c.Unit == time.Millisecond {
			return arrow.FixedWidthTypes.Time32ms
		}
		return &arrow.Time64Type{Unit: timeUnits[c.Unit]}
	case scan.KindTimestamp:
		if c.IsUTC {
			return &arrow.TimestampType{Unit: timeUnits[c.Unit], TimeZone: "UTC"}
		}
		return &arrow.TimestampType{Unit: timeUnits[c.Unit]}
	case scan.KindList:
		return arrow.ListOfField(c.children[0].field)
	case scan.KindStruct:
		var fields []arrow.Field
		for _, child := range c.children {
			fields = append(fields, child.field)
		}
		return arrow.StructOf(fields...)
	}
	return arrow.Null
}

// bindInput reports whether the column can take values of that type.
func (c *column) bindInput(input *scan.Type) bool {
	if input.Layout != c.Layout || len(input.Children) != len(c.children) {
		return input.Kind == scan.KindNull
	}
	c.inputs = c.inputs[:0]
	for index := range input.Children {
		child := &input.Children[index]
		if c.children[index].field.Name != child.Name {
			index = slices.IndexFunc(c.children, func(other *column) bool { return other.field.Name == child.Name })
		}
		if index < 0 || !c.children[index].bindInput(child) {
			return false
		}
		c.inputs = append(c.inputs, c.children[index])
	}
	return true
}

// appendValue consumes one typed value, and adds its size in the buffers to batchSize. Above maxBatchSize, it
// leaves the columns inconsistent.
func (c *column) appendValue(data []byte, batchSize *int) (rest []byte) {
	if *batchSize > maxBatchSize {
		return nil
	}
	tag, data := data[0], data[1:]
	switch {
	case tag == scan.TagNull:
		c.appendNull(batchSize)
		return data
	case c.Size > 0:
		c.values, data = append(c.values, data[:c.Size]...), data[c.Size:]
		*batchSize += c.Size
	case c.Kind == scan.KindStruct:
		for _, input := range c.inputs {
			data = input.appendValue(data, batchSize)
		}
	case c.Kind == scan.KindList:
		for len(data) > 0 && data[0] != scan.TagListEnd {
			data = c.children[0].appendValue(data, batchSize)
		}
		c.offsets, data = append(c.offsets, int32(c.children[0].length)), data[min(len(data), 1):]
		*batchSize += offsetSize
	default:
		end := offsetSize + int(binary.LittleEndian.Uint32(data))
		c.values, data = append(c.values, data[offsetSize:end]...), data[end:]
		c.offsets = append(c.offsets, int32(len(c.values)))
		*batchSize += end
	}
	c.length++
	return data
}

func (c *column) appendNull(batchSize *int) {
	c.nullIndexes, c.values = append(c.nullIndexes, int32(c.length)), append(c.values, make([]byte, c.Size)...)
	*batchSize += 2*offsetSize + c.Size
	if c.length++; c.offsets != nil {
		c.offsets = append(c.offsets, c.offsets[len(c.offsets)-1])
	} else {
		for _, child := range c.children {
			child.appendNull(batchSize)
		}
	}
}

// buildData aliases the buffers.
func (c *column) buildData() arrow.ArrayData {
	buffers := []*memory.Buffer{nil}
	if len(c.nullIndexes) > 0 && c.Kind != scan.KindNull {
		validity := slices.Repeat([]byte{0xff}, int(bitutil.BytesForBits(int64(c.length))))
		for _, index := range c.nullIndexes {
			bitutil.ClearBit(validity, int(index))
		}
		buffers[0] = memory.NewBufferBytes(validity)
	}
	if c.offsets != nil {
		buffers = append(buffers, memory.NewBufferBytes(arrow.Int32Traits.CastToBytes(c.offsets)))
	}
	values := c.values
	if c.Kind == scan.KindBoolean {
		values = make([]byte, bitutil.BytesForBits(int64(c.length)))
		for index, value := range c.values {
			bitutil.SetBitTo(values, index, value != 0)
		}
	}
	if c.Kind != scan.KindNull && c.Kind != scan.KindList && c.Kind != scan.KindStruct {
		buffers = append(buffers, memory.NewBufferBytes(values))
	}
	var children []arrow.ArrayData
	for _, child := range c.children {
		children = append(children, child.buildData())
	}
	return array.NewData(c.field.Type, c.length, buffers, children, len(c.nullIndexes), 0)
}

// reset drops a buffer that the batch has hardly used, so that the capacities follow the reserved size.
func (c *column) reset() {
	if cap(c.values) > 2*len(c.values) {
		c.values = nil
	}
	c.length, c.nullIndexes, c.values, c.offsets = 0, c.nullIndexes[:0], c.values[:0], c.offsets[:min(len(c.offsets), 1)]
	for _, child := range c.children {
		child.reset()
	}
}
