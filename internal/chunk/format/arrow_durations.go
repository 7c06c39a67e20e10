package format

import (
	"fmt"
	"regexp"
	"slices"

	flatbuffers "github.com/google/flatbuffers/go"
	parquet "github.com/parquet-go/parquet-go/format"
)

// Parquet stores a duration as a plain INT64, and polars an integer of 128 bits as plain bytes.
// Only the Arrow schema in the footer's metadata has these types.

const (
	arrowSchemaKey = "ARROW:schema"
	// arrowPrefixSize covers the continuation marker and the length of an IPC message.
	arrowPrefixSize = 8
	// These are offsets in the vtables of Arrow's Message.fbs and Schema.fbs.
	arrowMessageHeader, arrowSchemaFields                  = 8, 6
	arrowFieldTypeCode, arrowFieldType, arrowFieldChildren = 8, 10, 14
	arrowDurationUnit, arrowIntBitWidth, arrowIntIsSigned  = 4, 4, 6

	arrowDurationTypeCode, arrowDefaultDurationUnit = 18, 1
	arrowIntTypeCode                                = 2
	int128Size                                      = 16
)

var (
	// durationTypeNames is indexed by Arrow's TimeUnit.
	durationTypeNames   = [...]string{"DURATION(unit=SECONDS)", "DURATION(unit=MILLIS)", "DURATION(unit=MICROS)", "DURATION(unit=NANOS)"}
	durationTypePattern = regexp.MustCompile(`DURATION\(unit=[A-Z]+\)`)
	int128TypePattern   = regexp.MustCompile(`INT\(128,[a-z]+\)`)
)

// ComputeHashWithoutDurations returns the hash that the manifests and clients of v0.4.0 state. It lacks integers of 128 bits too.
func (s Schema) ComputeHashWithoutDurations() uint64 {
	physical := Schema{}
	for name, columnType := range s {
		physical[name] = int128TypePattern.ReplaceAllLiteralString(durationTypePattern.ReplaceAllLiteralString(columnType, "INT64"), "FIXED_LEN_BYTE_ARRAY(16)")
	}
	return physical.ComputeHash()
}

// annotateDurations ignores an Arrow schema that is invalid or has other leaves than n.
func (n *SchemaNode) annotateDurations(metadata []parquet.KeyValue) {
	index := slices.IndexFunc(metadata, isArrowSchema)
	if index < 0 {
		return
	}
	leaves := n.appendLeaves(nil)
	if names := decodeArrowLeaves(metadata[index].Value, len(leaves)); len(names) == len(leaves) {
		for index, leaf := range leaves {
			switch name := names[index]; {
			case leaf.Type.V == parquet.Int64 && durationTypePattern.MatchString(name):
				leaf.durationType = name
			case leaf.Type.V == parquet.FixedLenByteArray && leaf.TypeLength.V == int128Size && int128TypePattern.MatchString(name):
				leaf.int128Type = name
			}
		}
	}
}

func (n *SchemaNode) appendLeaves(leaves []*SchemaNode) []*SchemaNode {
	for index := range n.Children {
		if child := &n.Children[index]; len(child.Children) == 0 {
			leaves = append(leaves, child)
		} else {
			leaves = child.appendLeaves(leaves)
		}
	}
	return leaves
}

// decodeArrowLeaves returns the type of each leaf that is a duration or an integer, and "" for the others.
// It returns nil for an invalid schema, or one with over maxCount leaves.
func decodeArrowLeaves(encoded string, maxCount int) (names []string) {
	defer func() {
		if recover() != nil { // The library does not check offsets.
			names = nil
		}
	}()
	schema, isDecoded := openArrowSchema(encoded)
	if !isDecoded {
		return nil
	}
	// Fields can share their children, so only maxCount bounds the traversal.
	var addLeaves func(table flatbuffers.Table, slot flatbuffers.VOffsetT, depth int) bool
	addLeaves = func(table flatbuffers.Table, slot flatbuffers.VOffsetT, depth int) bool {
		offset := flatbuffers.UOffsetT(table.Offset(slot))
		if offset == 0 || table.VectorLen(offset) == 0 {
			names = append(names, describeArrowLeaf(table))
			return len(names) <= maxCount
		}
		for index := range table.VectorLen(offset) {
			position := table.Indirect(table.Vector(offset) + flatbuffers.UOffsetT(index*flatbuffers.SizeUOffsetT))
			if depth > maxSchemaDepth || !addLeaves(flatbuffers.Table{Bytes: table.Bytes, Pos: position}, arrowFieldChildren, depth+1) {
				return false
			}
		}
		return true
	}
	if !addLeaves(schema, arrowSchemaFields, 0) {
		return nil
	}
	return names
}

// describeArrowLeaf returns the type of a field that is a duration or an integer, and "" for another.
func describeArrowLeaf(field flatbuffers.Table) string {
	switch field.GetByteSlot(arrowFieldTypeCode, 0) {
	case arrowIntTypeCode:
		integer := getArrowUnion(field, arrowFieldType)
		return fmt.Sprintf("INT(%d,%t)", integer.GetInt32Slot(arrowIntBitWidth, 0), integer.GetBoolSlot(arrowIntIsSigned, false))
	case arrowDurationTypeCode:
		duration := getArrowUnion(field, arrowFieldType)
		return durationTypeNames[duration.GetInt16Slot(arrowDurationUnit, arrowDefaultDurationUnit)]
	}
	return ""
}
