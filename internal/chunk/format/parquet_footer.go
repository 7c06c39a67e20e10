package format

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	parquet "github.com/parquet-go/parquet-go/format"
)

const (
	// maxFooterDepth is several times the nesting of Parquet's metadata.
	maxFooterDepth = 32
	// maxFooterStructCount bounds the memory of the decoded lists of structs.
	maxFooterStructCount = 1 << 20
)

// Footer and its parts have only the fields of parquet.FileMetaData that checks and scans
// need. A whole column chunk takes about 600 bytes, which three bytes of a footer can demand.
type Footer struct {
	Schema       []schemaElement       `thrift:"2,required"`
	RowGroups    []RowGroup            `thrift:"4,required"`
	CreatedBy    string                `thrift:"6,optional"`
	ColumnOrders []parquet.ColumnOrder `thrift:"7,optional"`
}

// HasTypeDefinedOrder reports whether the writer states that a column's bounds follow the order of its type.
func (f *Footer) HasTypeDefinedOrder(columnIndex int) bool {
	if columnIndex >= len(f.ColumnOrders) {
		return false
	}
	_, isTypeDefined := f.ColumnOrders[columnIndex].Value.(*parquet.TypeDefinedOrder)
	return isTypeDefined
}

// GetWriterName returns CreatedBy without its version.
func (f *Footer) GetWriterName() string {
	name, _, _ := strings.Cut(f.CreatedBy, " ")
	return name
}

// FindKeyColumn returns the index of the column that ValidateParquet checks, or -1.
func (f *Footer) FindKeyColumn(keyField string) int {
	column, index, _ := findKeyColumn(f.Schema, keyField) // An error comes with no column.
	if column == nil {
		return -1
	}
	return index
}

type schemaElement struct {
	Type           thrift.Null[parquet.Type]                `thrift:"1,optional"`
	TypeLength     thrift.Null[int32]                       `thrift:"2,optional"`
	RepetitionType thrift.Null[parquet.FieldRepetitionType] `thrift:"3,optional"`
	Name           string                                   `thrift:"4,required"`
	NumChildren    thrift.Null[int32]                       `thrift:"5,optional"`
	ConvertedType  thrift.Null[deprecated.ConvertedType]    `thrift:"6,optional"`
	Scale          thrift.Null[int32]                       `thrift:"7,optional"`
}

// RowGroup has its columns in the order of the schema.
type RowGroup struct {
	Columns []*ColumnChunk `thrift:"1,required"`
	NumRows int64          `thrift:"3,required"`
}

// ColumnChunk is one column of a row group.
type ColumnChunk struct {
	FilePath          string         `thrift:"1,optional"`
	MetaData          ColumnMetadata `thrift:"3,required"`
	OffsetIndexOffset int64          `thrift:"4,optional"`
	OffsetIndexLength int32          `thrift:"5,optional"`
	ColumnIndexOffset int64          `thrift:"6,optional"`
	ColumnIndexLength int32          `thrift:"7,optional"`
}

// ColumnMetadata locates the pages of a ColumnChunk.
type ColumnMetadata struct {
	Codec                 parquet.CompressionCodec `thrift:"4,required"`
	TotalUncompressedSize int64                    `thrift:"6,optional"`
	TotalCompressedSize   int64                    `thrift:"7,required"`
	DataPageOffset        int64                    `thrift:"9,required"`
	DictionaryPageOffset  int64                    `thrift:"11,optional"`
	Statistics            columnStatistics         `thrift:"12,optional"`
	BloomFilterOffset     int64                    `thrift:"14,optional"`
	BloomFilterLength     int32                    `thrift:"15,optional"`
}

type columnStatistics struct {
	Max       string             `thrift:"1,optional"`
	Min       string             `thrift:"2,optional"`
	NullCount thrift.Null[int64] `thrift:"3,optional"`
	MaxValue  string             `thrift:"5,optional"`
	MinValue  string             `thrift:"6,optional"`
}

// DecodeThrift decodes the start of data, and returns its size. It first checks the limits that the
// library lacks. Its decoder recurses without a bound, and a stack overflow would end the process.
func DecodeThrift(data []byte, target any) (int, error) {
	var protocol thrift.CompactProtocol
	checker := limitChecker{reader: protocol.NewReaderFromBytes(data)}
	if err := checker.skipStruct(0); err != nil {
		return 0, err
	}
	return checker.reader.BytesRead(), thrift.NewDecoder(protocol.NewReaderFromBytes(data)).Decode(target)
}

func decodeFooter(footer []byte) (*Footer, error) {
	metadata := &Footer{}
	if _, err := DecodeThrift(footer, metadata); err != nil {
		return nil, err
	}
	if len(metadata.Schema) == 0 {
		return nil, errors.New("the schema is empty")
	}
	return metadata, nil
}

// DecodeFooterAndSchema fails with ErrInvalidParquet.
func DecodeFooterAndSchema(footer []byte) (*Footer, SchemaNode, error) {
	metadata, err := decodeFooter(footer)
	if err != nil {
		return nil, SchemaNode{}, newParquetError("its footer cannot be decoded: %.200v", err)
	}
	// Only the Arrow schema, which follows the row groups, tells an integer of 128 bits from bytes.
	if !slices.ContainsFunc(metadata.Schema, func(element schemaElement) bool { return element.TypeLength.V == int128Size }) {
		footer = cutAfterSchema(footer)
	}
	schema, err := decodeSchemaTree(footer)
	return metadata, schema, err
}

// cutAfterSchema returns a valid footer as a struct that ends with the schema. That spares a second pass over the row groups.
func cutAfterSchema(footer []byte) []byte {
	const versionAndSchemaCount = 2
	checker := limitChecker{reader: new(thrift.CompactProtocol).NewReaderFromBytes(footer)}
	for range versionAndSchemaCount {
		// Both follow the preceding field directly, unless the writer uses another order.
		if field, err := checker.reader.ReadField(); err != nil || field.ID != 1 || !field.Delta || checker.skipValue(field.Type, 1) != nil {
			return footer
		}
	}
	return append(slices.Clone(footer[:checker.reader.BytesRead()]), byte(thrift.STOP))
}

// limitChecker traverses Thrift values without storing them.
type limitChecker struct {
	reader      thrift.Reader
	structCount int
}

func (c *limitChecker) skipValue(valueType thrift.Type, depth int) (err error) {
	if depth > maxFooterDepth {
		return fmt.Errorf("nesting exceeds the limit of %d levels", maxFooterDepth)
	}
	switch valueType {
	case thrift.TRUE, thrift.FALSE, thrift.I8:
		_, err = c.reader.ReadInt8()
	case thrift.I16, thrift.I32, thrift.I64:
		_, err = c.reader.ReadInt64()
	case thrift.DOUBLE:
		_, err = c.reader.ReadFloat64()
	case thrift.BINARY:
		_, err = c.reader.ReadBytes()
	case thrift.LIST:
		err = c.skipList(depth)
	case thrift.STRUCT:
		err = c.skipStruct(depth)
	default:
		err = fmt.Errorf("unexpected Thrift type %d", valueType)
	}
	return err
}

func (c *limitChecker) skipList(depth int) error {
	list, err := c.reader.ReadList()
	if list.Type == thrift.STRUCT {
		c.structCount += int(list.Size)
	}
	if c.structCount > maxFooterStructCount {
		return fmt.Errorf("its lists exceed the limit of %d structs", maxFooterStructCount)
	}
	for index := int32(0); index < list.Size && err == nil; index++ {
		err = c.skipValue(list.Type, depth+1)
	}
	return err
}

func (c *limitChecker) skipStruct(depth int) error {
	for {
		field, err := c.reader.ReadField()
		if err != nil || field.Type == thrift.STOP {
			return err
		}
		if field.Type == thrift.TRUE || field.Type == thrift.FALSE {
			continue // The type of a Boolean field is its value.
		}
		if err := c.skipValue(field.Type, depth+1); err != nil {
			return err
		}
	}
}
