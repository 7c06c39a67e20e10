package format

import (
	"encoding/base64"
	"fmt"
	"slices"

	flatbuffers "github.com/google/flatbuffers/go"
	parquet "github.com/parquet-go/parquet-go/format"
)

// Readers apply the Arrow schema in a footer to the values: it has the unit of a duration, the size of an array and
// the members of an enum. This file decides whether the Arrow schema of one file is valid for the columns of another.

const (
	// These are offsets in the vtables of Arrow's Schema.fbs.
	arrowFieldDictionary, arrowFieldMetadata = 12, 16
	arrowKeyValueKey, arrowKeyValueValue     = 4, 6
	arrowTimestampZone, arrowListSize        = 6, 4

	arrowNullTypeCode, arrowTimestampTypeCode, arrowFixedSizeListTypeCode = 1, 10, 16
)

// arrowField has those properties of a field that the Parquet schema lacks.
type arrowField struct {
	typeCode   byte
	parameters string
	children   []arrowField
}

// needsArrowSchema reports whether a column has a type that only the Arrow schema states.
func (s Schema) needsArrowSchema() bool {
	for _, columnType := range s {
		if durationTypePattern.MatchString(columnType) {
			return true
		}
	}
	return s.HasInt128()
}

// canAdoptArrowSchema reports whether both footers have an Arrow schema, and those differ only where that of metadata
// has the type NULL. The caller compares the names and the Parquet types.
func canAdoptArrowSchema(metadata, reference *parquet.FileMetaData) bool {
	fields, referenceFields := decodeArrowFields(metadata), decodeArrowFields(reference)
	return len(fields) > 0 && slices.EqualFunc(fields, referenceFields, arrowField.canAdopt)
}

func (f arrowField) canAdopt(reference arrowField) bool {
	if f.typeCode == arrowNullTypeCode {
		// pyarrow cannot read a null of that type.
		return !reference.hasFixedSizeList()
	}
	return f.typeCode == reference.typeCode && f.parameters == reference.parameters &&
		slices.EqualFunc(f.children, reference.children, arrowField.canAdopt)
}

func (f arrowField) hasFixedSizeList() bool {
	return f.typeCode == arrowFixedSizeListTypeCode || slices.ContainsFunc(f.children, arrowField.hasFixedSizeList)
}

// decodeArrowFields returns nil if the Arrow schema is missing or invalid.
func decodeArrowFields(metadata *parquet.FileMetaData) (fields []arrowField) {
	defer func() {
		if recover() != nil { // The library does not check offsets.
			fields = nil
		}
	}()
	index := slices.IndexFunc(metadata.KeyValueMetadata, isArrowSchema)
	if index < 0 {
		return nil
	}
	schema, isDecoded := openArrowSchema(metadata.KeyValueMetadata[index].Value)
	if !isDecoded {
		return nil
	}
	// Fields can share their children, so only this count bounds the traversal.
	remainingCount := len(metadata.Schema)
	var decodeFields func(parent flatbuffers.Table, slot flatbuffers.VOffsetT) []arrowField
	decodeFields = func(parent flatbuffers.Table, slot flatbuffers.VOffsetT) (decoded []arrowField) {
		for _, field := range listArrowTables(parent, slot) {
			if remainingCount--; remainingCount < 0 {
				return nil
			}
			decoded = append(decoded, arrowField{
				typeCode:   field.GetByteSlot(arrowFieldTypeCode, 0),
				parameters: describeArrowParameters(field),
				children:   decodeFields(field, arrowFieldChildren),
			})
		}
		return decoded
	}
	if fields = decodeFields(schema, arrowSchemaFields); remainingCount < 0 {
		return nil
	}
	return fields
}

func describeArrowParameters(field flatbuffers.Table) string {
	parameters := []any{field.Offset(arrowFieldDictionary) != 0, describeArrowLeaf(field)}
	switch field.GetByteSlot(arrowFieldTypeCode, 0) {
	case arrowTimestampTypeCode:
		parameters = append(parameters, getArrowString(getArrowUnion(field, arrowFieldType), arrowTimestampZone))
	case arrowFixedSizeListTypeCode:
		fixedSizeList := getArrowUnion(field, arrowFieldType)
		parameters = append(parameters, fixedSizeList.GetInt32Slot(arrowListSize, 0))
	}
	for _, entry := range listArrowTables(field, arrowFieldMetadata) {
		key, value := getArrowString(entry, arrowKeyValueKey), getArrowString(entry, arrowKeyValueValue)
		parameters = append(parameters, key, value)
	}
	return fmt.Sprintf("%#v", parameters)
}

func isArrowSchema(entry parquet.KeyValue) bool { return entry.Key == arrowSchemaKey }

// openArrowSchema and the functions below panic on an invalid offset.
func openArrowSchema(encoded string) (schema flatbuffers.Table, isDecoded bool) {
	message, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil || len(message) < arrowPrefixSize {
		return schema, false
	}
	message = message[arrowPrefixSize:]
	root := flatbuffers.Table{Bytes: message, Pos: flatbuffers.GetUOffsetT(message)}
	return getArrowUnion(root, arrowMessageHeader), true
}

func getArrowUnion(table flatbuffers.Table, slot flatbuffers.VOffsetT) (member flatbuffers.Table) {
	table.Union(&member, flatbuffers.UOffsetT(table.Offset(slot)))
	return member
}

func getArrowString(table flatbuffers.Table, slot flatbuffers.VOffsetT) string {
	if offset := flatbuffers.UOffsetT(table.Offset(slot)); offset != 0 {
		return table.String(table.Pos + offset)
	}
	return ""
}

func listArrowTables(table flatbuffers.Table, slot flatbuffers.VOffsetT) (elements []flatbuffers.Table) {
	if offset := flatbuffers.UOffsetT(table.Offset(slot)); offset != 0 {
		for index := range table.VectorLen(offset) {
			position := table.Indirect(table.Vector(offset) + flatbuffers.UOffsetT(index*flatbuffers.SizeUOffsetT))
			elements = append(elements, flatbuffers.Table{Bytes: table.Bytes, Pos: position})
		}
	}
	return elements
}
