package format

import (
	"errors"
	"fmt"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	parquet "github.com/parquet-go/parquet-go/format"
)

const (
	// maxFooterDepth is several times the nesting of Parquet's metadata.
	maxFooterDepth = 32
	// maxFooterStructCount bounds the memory of the decoded lists of structs.
	maxFooterStructCount = 1 << 20
)

// decodeFooter first checks the limits that the library lacks. Its decoder recurses
// without a bound, and a stack overflow would end the process.
func decodeFooter(footer []byte) (*parquet.FileMetaData, error) {
	var protocol thrift.CompactProtocol
	checker := limitChecker{reader: protocol.NewReaderFromBytes(footer)}
	if err := checker.skipStruct(0); err != nil {
		return nil, err
	}
	metadata := &parquet.FileMetaData{}
	if err := thrift.NewDecoder(protocol.NewReaderFromBytes(footer)).Decode(metadata); err != nil {
		return nil, err
	}
	if len(metadata.Schema) == 0 {
		return nil, errors.New("the schema is empty")
	}
	return metadata, nil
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
