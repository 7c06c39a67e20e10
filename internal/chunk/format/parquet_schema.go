package format

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/parquet-go/parquet-go/deprecated"
	parquet "github.com/parquet-go/parquet-go/format"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxSchemaDepth bounds the recursion over nested columns.
const maxSchemaDepth = 100

// Schema holds the type of each top-level column of a Parquet file, by name. It omits what
// differs between writers of the same table: the order of columns, nullability, the physical
// type of a decimal, and the names of the groups inside a list or a map.
// For a ZIP file, it has the columns of every table; see readTableSchemas.
type Schema map[string]string

// convertedTypeNames has the logical type that each deprecated annotation stands for.
var convertedTypeNames = map[deprecated.ConvertedType]string{
	deprecated.UTF8: "STRING", deprecated.Enum: "ENUM", deprecated.Json: "JSON", deprecated.Bson: "BSON",
	deprecated.Map: "MAP", deprecated.MapKeyValue: "MAP", deprecated.List: "LIST", deprecated.Date: "DATE", deprecated.Interval: "INTERVAL",
	deprecated.TimeMillis: "TIME(isAdjustedToUTC=true,unit=MILLIS)", deprecated.TimestampMillis: "TIMESTAMP(isAdjustedToUTC=true,unit=MILLIS)",
	deprecated.TimeMicros: "TIME(isAdjustedToUTC=true,unit=MICROS)", deprecated.TimestampMicros: "TIMESTAMP(isAdjustedToUTC=true,unit=MICROS)",
	deprecated.Int8: "INT(8,true)", deprecated.Int16: "INT(16,true)", deprecated.Int32: "INT(32,true)", deprecated.Int64: "INT(64,true)",
	deprecated.Uint8: "INT(8,false)", deprecated.Uint16: "INT(16,false)", deprecated.Uint32: "INT(32,false)", deprecated.Uint64: "INT(64,false)",
}

// integerTypeNames makes an annotated integer equal to the physical type that means the same.
var integerTypeNames = map[string]string{
	"INT(8,true)": "INT8", "INT(16,true)": "INT16", "INT(32,true)": "INT32", "INT(64,true)": "INT64",
	"INT(8,false)": "UINT8", "INT(16,false)": "UINT16", "INT(32,false)": "UINT32", "INT(64,false)": "UINT64",
}

// ReadSchema reads only the footers of a file. Any format but Zip stands for Parquet.
func ReadSchema(file *io.SectionReader, format pb.ChunkFormat) (Schema, error) {
	if format == Zip {
		return readTableSchemas(file)
	}
	footer, release, err := readFooter(file)
	if err != nil {
		return nil, err
	}
	defer release()
	root, err := decodeSchemaTree(footer)
	if err != nil {
		return nil, err
	}
	if root.estimateSize() > MaxSchemaSize {
		return nil, newParquetError("%s", schemaSizeMessage)
	}
	return root.describeChildren(), nil
}

func decodeSchemaTree(footer []byte) (SchemaNode, error) {
	var metadata struct {
		Schema    []parquet.SchemaElement `thrift:"2,required"`
		KeyValues []parquet.KeyValue      `thrift:"5,optional"`
	}
	if _, err := DecodeThrift(footer, &metadata); err != nil || len(metadata.Schema) == 0 {
		return SchemaNode{}, newParquetError("its schema is empty or cannot be decoded: %.200v", err)
	}
	root, _, err := parseSchemaTree(metadata.Schema, 0)
	root.annotateDurations(metadata.KeyValues)
	return root, err
}

// ComputeHash returns a value other than zero that is equal for equal schemas.
func (s Schema) ComputeHash() uint64 {
	// fmt prints a map in the order of its keys.
	return max(1, xxhash.Sum64String(fmt.Sprintf("%q", map[string]string(s))))
}

// SchemaNode is a column of a Parquet file, or a group of them.
type SchemaNode struct {
	*parquet.SchemaElement
	Children []SchemaNode
	// durationType is empty unless the Arrow schema makes the column a duration.
	durationType string
	// int128Type is empty unless the Arrow schema makes the column an integer of 128 bits.
	int128Type string
}

// parseSchemaTree takes the subtree at the start of elements, which are in depth-first order.
func parseSchemaTree(elements []parquet.SchemaElement, depth int) (node SchemaNode, remaining []parquet.SchemaElement, err error) {
	if len(elements) == 0 || depth > maxSchemaDepth {
		return node, nil, newParquetError("its schema is incomplete, or nested more than %d levels deep", maxSchemaDepth)
	}
	node.SchemaElement, remaining = &elements[0], elements[1:]
	for range node.NumChildren.V {
		var child SchemaNode
		if child, remaining, err = parseSchemaTree(remaining, depth+1); err != nil {
			return node, nil, err
		}
		node.Children = append(node.Children, child)
	}
	return node, remaining, nil
}

func (n SchemaNode) describeChildren() Schema {
	types := Schema{}
	for _, child := range n.Children {
		types[strings.ToValidUTF8(child.Name, "?")] = child.describeField()
	}
	return types
}

func (n SchemaNode) describeField() string {
	if n.RepetitionType.V == parquet.Repeated {
		return "LIST<" + n.describeValue() + ">"
	}
	return n.describeValue()
}

// describeValue follows the backward-compatibility rules of Parquet's LogicalTypes.md.
func (n SchemaNode) describeValue() string {
	annotation := n.GetAnnotation()
	switch {
	case annotation == "LIST" && len(n.Children) == 1:
		repeated := n.Children[0]
		if n.HasListWrapper() {
			return "LIST<" + repeated.Children[0].describeField() + ">"
		}
		return repeated.describeField()
	case annotation == "MAP" && len(n.Children) == 1 && len(n.Children[0].Children) == 2:
		pair := n.Children[0].Children
		return "MAP<" + pair[0].describeField() + ", " + pair[1].describeField() + ">"
	case len(n.Children) > 0:
		var fields []string
		for name, fieldType := range n.describeChildren() {
			fields = append(fields, fmt.Sprintf("%q %s", name, fieldType))
		}
		slices.Sort(fields)
		return "STRUCT<" + strings.Join(fields, ", ") + ">"
	case n.durationType != "":
		return n.durationType
	case integerTypeNames[annotation] != "":
		return integerTypeNames[annotation]
	case annotation != "":
		return annotation
	case n.Type.V == parquet.FixedLenByteArray:
		return fmt.Sprintf("%s(%d)", n.Type.V, n.TypeLength.V)
	}
	return n.Type.V.String()
}

// HasListWrapper reports whether the only child of a list contains the element, instead of being it.
func (n SchemaNode) HasListWrapper() bool {
	repeated := n.Children[0]
	return len(repeated.Children) == 1 && repeated.Children[0].RepetitionType.V != parquet.Repeated && repeated.Name != "array" && repeated.Name != n.Name+"_tuple"
}

// GetAnnotation returns the logical type as its String method does, also for a deprecated annotation and for int128Type, or "".
func (n SchemaNode) GetAnnotation() string {
	switch {
	case n.LogicalType.Value == nil && !n.ConvertedType.Valid && n.int128Type != "":
		return n.int128Type
	case n.LogicalType.Value != nil || !n.ConvertedType.Valid:
		return n.LogicalType.String()
	case n.ConvertedType.V == deprecated.Decimal:
		return (&parquet.DecimalType{Scale: n.Scale.V, Precision: n.Precision.V}).String()
	}
	return convertedTypeNames[n.ConvertedType.V]
}

// HasInt128 reports whether a column has an integer of 128 bits, which v0.4.0 has hashed as plain bytes.
func (s Schema) HasInt128() bool {
	for _, columnType := range s {
		if int128TypePattern.MatchString(columnType) {
			return true
		}
	}
	return false
}
