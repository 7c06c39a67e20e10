// Package parquetexport writes the batches of package arrowstream as one Parquet file.
//
// It uses the Parquet library that the project already has. Arrow's own would add its compute kernels and Thrift
// to every build.
package parquetexport

import (
	"fmt"
	"io"
	"reflect"
	"runtime"
	"slices"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/chunk/arrowstream"
)

// A row group ends at either limit. The size counts values before their compression.
const maxRowGroupSize, maxRowGroupRowCount = 64 << 20, 1 << 20

var timeUnits = map[arrow.TimeUnit]parquet.TimeUnit{
	arrow.Millisecond: parquet.Millisecond, arrow.Microsecond: parquet.Microsecond, arrow.Nanosecond: parquet.Nanosecond,
}

// Writer is not safe for concurrent use.
type Writer struct {
	file   *parquet.GenericWriter[any]
	fields []*field
	// These describe the current row group.
	size, rowCount int64
}

// field is an optional field of the file. It implements parquet.Field.
type field struct {
	parquet.Node
	name     string
	children []*field
	// leaves has the columns in the field, or the field itself.
	leaves []*field
	// The members below belong to a column.
	columnIndex int
	values      []parquet.Value
	size        int64
}

func (f *field) Name() string { return f.name }

// Value is called only for rows of Go types.
func (f *field) Value(reflect.Value) reflect.Value { return reflect.Value{} }

// orderedGroup keeps the order of its fields, which parquet.Group sorts by name.
type orderedGroup struct {
	parquet.Group
	fields []parquet.Field
}

func (g orderedGroup) Fields() []parquet.Field { return g.fields }

// NewWriter fails for a type that package arrowstream does not write.
func NewWriter(output io.Writer, schema *arrow.Schema) (*Writer, error) {
	root, err := newField(arrow.Field{Type: arrow.StructOf(schema.Fields()...)})
	if err != nil {
		return nil, err
	}
	for index, leaf := range root.leaves {
		leaf.columnIndex = index
	}
	fileSchema := parquet.NewSchema("schema", parquet.Required(root))
	file := parquet.NewGenericWriter[any](output, fileSchema, parquet.Compression(&parquet.Zstd))
	return &Writer{file: file, fields: root.children}, nil
}

func newField(source arrow.Field) (*field, error) {
	f := &field{name: source.Name}
	nested, isNested := source.Type.(arrow.NestedType)
	if !isNested {
		leaf := newLeaf(source)
		if leaf == nil {
			return nil, fmt.Errorf("field %q has the unsupported type %s", source.Name, source.Type)
		}
		f.Node, f.leaves = parquet.Optional(leaf), []*field{f}
		return f, nil
	}
	group := orderedGroup{Group: parquet.Group{}}
	for _, childSource := range nested.Fields() {
		child, err := newField(childSource)
		if err != nil {
			return nil, err
		}
		f.children, f.leaves = append(f.children, child), append(f.leaves, child.leaves...)
		group.Group[child.name], group.fields = child, append(group.fields, child)
	}
	if f.Node = parquet.Optional(group); source.Type.ID() == arrow.LIST {
		f.Node = parquet.Optional(parquet.List(f.children[0].Node))
	}
	return f, nil
}

// newLeaf returns nil for an unsupported type.
func newLeaf(source arrow.Field) parquet.Node {
	if source.Type.Name() == "extension" || source.Metadata.Equal(arrowstream.UUIDMetadata) {
		return parquet.UUID()
	}
	switch t := source.Type.(type) {
	case arrow.DecimalType:
		return parquet.Decimal(int(t.GetScale()), int(t.GetPrecision()), parquet.FixedLenByteArrayType(t.BitWidth()/8))
	case *arrow.FixedSizeBinaryType:
		return parquet.Leaf(parquet.FixedLenByteArrayType(t.ByteWidth))
	case *arrow.TimestampType:
		return parquet.TimestampAdjusted(timeUnits[t.Unit], t.TimeZone != "")
	case arrow.TemporalWithUnit:
		return parquet.TimeAdjusted(timeUnits[t.TimeUnit()], false)
	case arrow.FixedWidthDataType:
		if arrow.IsSignedInteger(t.ID()) {
			return parquet.Int(t.BitWidth())
		} else if arrow.IsUnsignedInteger(t.ID()) {
			return parquet.Uint(t.BitWidth())
		}
	}
	return map[arrow.Type]parquet.Node{
		arrow.NULL: parquet.Leaf(parquet.NullType), arrow.BOOL: parquet.Leaf(parquet.BooleanType),
		arrow.FLOAT32: parquet.Leaf(parquet.FloatType), arrow.FLOAT64: parquet.Leaf(parquet.DoubleType),
		arrow.STRING: parquet.String(), arrow.BINARY: parquet.Leaf(parquet.ByteArrayType), arrow.DATE32: parquet.Date(),
	}[source.Type.ID()]
}

// WriteBatch takes a batch with the writer's schema.
func (w *Writer) WriteBatch(batch arrow.RecordBatch) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	columns := w.file.ColumnWriters()
	for index, f := range w.fields {
		group.Go(func() error {
			for row := range int(batch.NumRows()) {
				f.appendValue(batch.Column(index), row, levels{})
			}
			for _, leaf := range f.leaves {
				if _, err := columns[leaf.columnIndex].WriteRowValues(leaf.values); err != nil {
					return err
				}
				leaf.values = leaf.values[:0]
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, f := range w.fields {
		for _, leaf := range f.leaves {
			w.size, leaf.size = w.size+leaf.size, 0
		}
	}
	if w.rowCount += batch.NumRows(); w.size < maxRowGroupSize && w.rowCount < maxRowGroupRowCount {
		return nil
	}
	w.size, w.rowCount = 0, 0
	return w.file.Flush()
}

// Close completes the file.
func (w *Writer) Close() error { return w.file.Close() }

// levels are those of a null at some position.
type levels struct{ repetition, definition, listDepth int }

func (f *field) appendValue(values arrow.Array, index int, at levels) {
	if values.IsNull(index) || values.DataType().ID() == arrow.NULL {
		f.appendEmpty(at)
		return
	}
	at.definition++
	switch typed := values.(type) {
	case *array.Struct:
		for number, child := range f.children {
			child.appendValue(typed.Field(number), index, at)
		}
	case *array.List:
		start, end := typed.ValueOffsets(index)
		if start == end {
			f.appendEmpty(at)
		}
		at.definition, at.listDepth = at.definition+1, at.listDepth+1
		for element := start; element < end; element++ {
			f.children[0].appendValue(typed.ListValues(), int(element), at)
			at.repetition = at.listDepth
		}
	default:
		value, size := f.convertScalar(values, index)
		f.values, f.size = append(f.values, value.Level(at.repetition, at.definition, f.columnIndex)), f.size+int64(size)
	}
}

func (f *field) appendEmpty(at levels) {
	for _, leaf := range f.leaves {
		leaf.values = append(leaf.values, parquet.NullValue().Level(at.repetition, at.definition, leaf.columnIndex))
	}
}

// convertScalar may alias the array.
func (f *field) convertScalar(values arrow.Array, index int) (_ parquet.Value, size int) {
	switch typed := values.(type) {
	case array.ExtensionArray:
		return f.convertScalar(typed.Storage(), index)
	case *array.Boolean:
		return parquet.BooleanValue(typed.Value(index)), 1
	case *array.Int8:
		return parquet.Int32Value(int32(typed.Value(index))), 1
	case *array.Int16:
		return parquet.Int32Value(int32(typed.Value(index))), 2
	case *array.Uint8:
		return parquet.Int32Value(int32(typed.Value(index))), 1
	case *array.Uint16:
		return parquet.Int32Value(int32(typed.Value(index))), 2
	case array.BinaryLike:
		data := values.Data().Buffers()[2].Bytes()[typed.ValueOffset64(index):][:typed.ValueLen(index)]
		return parquet.ByteArrayValue(data), len(data)
	}
	size = values.DataType().(arrow.FixedWidthDataType).Bytes()
	data := values.Data().Buffers()[1].Bytes()[(values.Data().Offset()+index)*size:][:size]
	if arrow.IsDecimal(values.DataType().ID()) {
		data = slices.Clone(data)
		slices.Reverse(data)
	}
	return f.Type().Kind().Value(data), size
}
