package scan

import (
	"errors"
	"fmt"
	"time"
)

// This file defines the output of a scan that keeps the types of Parquet.

// Typed rows are flushed at the end of a key from typedOutputSize bytes on, and anywhere from twice that.
const typedOutputSize = 1 << 20

// A typed value starts with TagNull, or with TagValue and its content: the Type.Size bytes of a scalar in
// little-endian order, or its length in four such bytes and its bytes, or the children of a struct, or the
// elements of a list and TagListEnd. A row is a struct.
const (
	TagNull = iota
	TagValue
	TagListEnd
)

// Kind is a family of types.
type Kind uint8

// The values of a scalar are those of Arrow, except that a Boolean is one byte.
const (
	KindNull Kind = iota
	KindBoolean
	KindSigned
	KindUnsigned
	KindFloat
	KindDecimal
	KindText
	KindBinary
	KindUUID
	KindDate
	KindTime
	KindTimestamp
	KindList
	KindStruct
)

// Layout is a Type without its name and its children.
type Layout struct {
	Kind Kind
	// Size is zero if values differ in length.
	Size             int
	Precision, Scale int
	Unit             time.Duration
	IsUTC            bool
}

// Type describes a field. Any value may be null.
type Type struct {
	Name string
	Layout
	// Children has the fields of a struct, or the element of a list.
	Children []Type
}

// TypedOutput receives an answer as typed rows.
type TypedOutput interface {
	// SetSchema precedes the rows of each chunk that has any, selected or not. It reports whether the answer can
	// continue with rows of that struct.
	SetSchema(schema *Type) bool
	// AppendRow returns the size of the rows since the last Flush.
	AppendRow(row []byte) (bufferedSize int, _ error)
	// Flush sends those rows. If nextKey is not nil, the answer so far has exactly the selected rows below it.
	// The caller of Run sends the last rows.
	Flush(nextKey *int64) error
}

// ErrNoSchema means that typed rows were requested from JSON Lines.
var ErrNoSchema = errors.New("JSON Lines has no schema, and so no typed rows")

// SchemaChangeError ends a scan whose TypedOutput has received exactly the selected rows below NextKey.
type SchemaChangeError struct{ NextKey int64 }

func (e *SchemaChangeError) Error() string {
	return fmt.Sprintf("the rows from key %d on have another schema", e.NextKey)
}

// jsonLinesSchema is the job.schema of JSON Lines.
var jsonLinesSchema = new(Type)

func describeStruct(fields []*field) *Type {
	described := &Type{Layout: Layout{Kind: KindStruct}}
	for _, child := range fields {
		described.Children = append(described.Children, child.describeType())
	}
	return described
}

func (f *field) describeType() (described Type) {
	switch {
	case f.valueType != nil:
		described.Layout = f.valueType.layout
	case f.element != nil:
		described.Kind, described.Children = KindList, []Type{f.element.describeType()}
		described.Children[0].Name = "item"
	default:
		described = *describeStruct(f.children)
	}
	described.Name = f.name
	return described
}

// applySchema precedes the use of a job's output, and follows its end.
func (s *scan) applySchema(current *job) error {
	schema := current.schema.Swap(nil)
	switch {
	case schema == nil:
	case schema == jsonLinesSchema && !s.hasSchema:
		return fmt.Errorf("chunk [%d, %d): %w", current.chunk.Start, current.chunk.End, ErrNoSchema)
	case schema == jsonLinesSchema || !s.Typed.SetSchema(schema):
		return &SchemaChangeError{max(s.From, current.chunk.Start)}
	default:
		s.hasSchema = true
	}
	return nil
}

// writeTypedRow takes a row of a batch.
func (s *scan) writeTypedRow(row []byte) (err error) {
	if s.typedSize, err = s.Typed.AppendRow(row[:len(row)-1]); err != nil || s.typedSize < 2*typedOutputSize {
		return err
	}
	return s.flushTypedRows()
}

// flushTypedRows states the progress if it can.
func (s *scan) flushTypedRows() error {
	p := &s.progress
	if s.typedSize = 0; !p.isAtBoundary || p.boundaryKey <= p.reportedKey {
		return s.Typed.Flush(nil)
	}
	p.reportedKey, p.reportedAt, p.isReportDue = p.boundaryKey, time.Now(), false
	return s.Typed.Flush(new(p.boundaryKey))
}
