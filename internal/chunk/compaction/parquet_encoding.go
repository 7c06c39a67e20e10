package compaction

import (
	"reflect"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/parquet-go/parquet-go/encoding"
)

// encodedNode is a source's column with the encodings that every reader has. The library would keep those of the
// source, of which it cannot write all.
type encodedNode struct{ parquet.Node }

func (n encodedNode) Compression() compress.Codec { return nil }

func (n encodedNode) Encoding() encoding.Encoding {
	switch {
	case !n.Leaf():
		return nil
	case n.Type().Kind() == parquet.Boolean:
		return &parquet.Plain
	}
	return &parquet.RLEDictionary
}

func (n encodedNode) Fields() (fields []parquet.Field) {
	for _, field := range n.Node.Fields() {
		fields = append(fields, encodedField{encodedNode{field}, field})
	}
	return fields
}

// encodedField implements parquet.Field.
type encodedField struct {
	encodedNode
	source parquet.Field
}

func (f encodedField) Name() string { return f.source.Name() }

func (f encodedField) Value(base reflect.Value) reflect.Value { return f.source.Value(base) }
