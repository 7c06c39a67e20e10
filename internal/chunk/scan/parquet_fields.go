package scan

import (
	"cmp"
	"fmt"
	"strings"
	"unicode/utf8"

	parquet "github.com/parquet-go/parquet-go/format"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
)

// This file turns a Parquet schema into fields, and assembles their JSON from definition and repetition levels.

// field is a column, a struct or a list. A map is a list of structs with a key and a value.
type field struct {
	name string
	// prefix is the name in JSON, and a colon.
	prefix []byte
	// The field is null below definitionLevel.
	definitionLevel uint8
	// repetitionLevel is that of the innermost list that is or contains the field.
	repetitionLevel uint8
	// The field consists of the columns [firstColumn, endColumn).
	firstColumn, endColumn int
	// One of these is set, unless the field has a defect.
	valueType *valueType
	children  []*field
	element   *field
	// childrenByName has nil for a name that several children have.
	childrenByName map[string]*field
	// defect says why the field cannot be read.
	defect error
}

// fieldBuilder collects the columns of a schema.
type fieldBuilder struct{ columns []*field }

// buildField takes the levels of the parent.
func (b *fieldBuilder) buildField(node format.SchemaNode, definition, repetition uint8) (built *field) {
	switch node.RepetitionType.V {
	case parquet.Repeated:
		built = newList(definition, b.buildValue(node, definition+1, repetition+1), repetition)
	case parquet.Optional:
		built = b.buildValue(node, definition+1, repetition)
	default:
		built = b.buildValue(node, definition, repetition)
	}
	built.setName(node.Name)
	return built
}

func (f *field) setName(name string) {
	if !utf8.ValidString(name) {
		f.defect = fmt.Errorf("the name %.80q is not UTF-8", name)
	}
	f.name, f.prefix = name, append(appendString(nil, []byte(name)), ':')
}

func newList(definition uint8, element *field, parentRepetition uint8) *field {
	return &field{
		definitionLevel: definition, repetitionLevel: parentRepetition + 1, element: element,
		firstColumn: element.firstColumn, endColumn: element.endColumn, defect: element.defect,
	}
}

// buildValue takes the levels at which node is present.
func (b *fieldBuilder) buildValue(node format.SchemaNode, definition, repetition uint8) *field {
	annotation := node.GetAnnotation()
	if len(node.Children) == 0 && node.Type.Valid {
		column := &field{definitionLevel: definition, repetitionLevel: repetition, firstColumn: len(b.columns), endColumn: len(b.columns) + 1}
		if column.valueType = newValueType(describeColumnType(node)); column.valueType == nil {
			column.defect = fmt.Errorf("the type %.80s on %s is not supported", annotation, node.Type.V)
		}
		b.columns = append(b.columns, column)
		return column
	}
	hasRepeatedChild := len(node.Children) == 1 && node.Children[0].RepetitionType.V == parquet.Repeated
	switch {
	// Like Arrow, this reads a map without values as the list of its keys.
	case annotation == "LIST" && hasRepeatedChild && node.HasListWrapper(), annotation == "MAP" && hasRepeatedChild && len(node.Children[0].Children) == 1:
		return newList(definition, b.buildField(node.Children[0].Children[0], definition+1, repetition+1), repetition)
	case annotation == "LIST" && hasRepeatedChild:
		return newList(definition, b.buildValue(node.Children[0], definition+1, repetition+1), repetition)
	case annotation == "MAP" && hasRepeatedChild && len(node.Children[0].Children) == 2:
		pair := b.buildStruct(node.Children[0], definition+1, repetition+1)
		pair.children[0].setName("key")
		pair.children[1].setName("value")
		return newList(definition, pair, repetition)
	}
	built := b.buildStruct(node, definition, repetition)
	if annotation != "" {
		built.defect = fmt.Errorf("the type %.80s is not supported in this form", annotation)
	}
	return built
}

func (b *fieldBuilder) buildStruct(node format.SchemaNode, definition, repetition uint8) *field {
	built := &field{definitionLevel: definition, repetitionLevel: repetition, firstColumn: len(b.columns)}
	for _, childNode := range node.Children {
		built.addChild(b.buildField(childNode, definition, repetition))
	}
	if built.endColumn = len(b.columns); len(built.children) == 0 {
		built.defect = fmt.Errorf("the struct %.80q has no field", node.Name)
	}
	return built
}

func (f *field) addChild(child *field) {
	if f.childrenByName == nil {
		f.childrenByName = map[string]*field{}
	}
	if _, isRepeated := f.childrenByName[child.name]; isRepeated {
		f.childrenByName[child.name], f.defect = nil, fmt.Errorf("two fields have the name %.80q", child.name)
	} else {
		f.childrenByName[child.name] = child
	}
	f.children, f.defect = append(f.children, child), cmp.Or(f.defect, child.defect)
}

func (f *field) isReadableChild(child *field) bool {
	return child.defect == nil && f.childrenByName[child.name] == child
}

// findField follows path through structs.
func (f *field) findField(path ...string) (*field, error) {
	for depth, name := range path {
		if f.children == nil {
			return nil, newError(ErrWrongType, "field %.80q is no struct, so it has no field %.80q", strings.Join(path[:depth], "."), name)
		}
		found, isKnown := f.childrenByName[name]
		if isKnown && found == nil {
			return nil, newError(ErrUnsupported, "two fields have the name %.80q", name)
		}
		if !isKnown {
			return nil, newError(ErrUnknownField, "%.80q is none of %.1000s", strings.Join(path[:depth+1], "."), f.formatChildNames())
		}
		f = found
	}
	if f.defect != nil {
		return nil, newError(ErrUnsupported, "field %.80q: %v", strings.Join(path, "."), f.defect)
	}
	return f, nil
}

func (f *field) formatChildNames() string {
	var names []string
	for _, child := range f.children {
		names = append(names, fmt.Sprintf("%q", child.name))
	}
	return strings.Join(names, ", ")
}

// assembler writes rows from the cursors of their columns, which it has by column index.
type assembler struct {
	cursors []*cursor
	job     *job
	// output is the data of batch, which lags behind it.
	batch  *batch
	output []byte
	// rowStart is the offset of the current row in output.
	rowStart int
	// isTyped replaces JSON by typed values.
	isTyped bool
}

// maxScalarSize exceeds the JSON of any value of a fixed size, with the punctuation that follows it.
const maxScalarSize = 256

// growOutput makes room for a value of f.
func (a *assembler) growOutput(f *field, value []byte) error {
	const maxEscapeSize = len(`\u0000`)
	size := maxScalarSize + len(f.prefix)
	if len(a.output)+size+maxEscapeSize*len(value) <= a.batch.size {
		return nil
	}
	if f.valueType != nil && f.valueType.isText {
		size += len(value)
		for _, character := range value {
			// U+2028 and U+2029 start with 0xe2.
			if character < ' ' || character == '"' || character == '\\' || character == '<' || character == '>' || character == '&' || character == 0xe2 {
				size += maxEscapeSize - 1
			}
		}
	} else {
		size += 2 * len(value)
	}
	a.batch.data = a.output
	err := a.job.growBatch(a.batch, size)
	a.output = a.batch.data
	return err
}

// position has the levels that the enclosing values imply for the first entry of a value, in each of its columns.
type position struct {
	repetition, minDefinition uint8
	// listDepth is the repetition level of the innermost enclosing list.
	listDepth uint8
}

func (a *assembler) appendStruct(fields []*field, at position) error {
	if a.isTyped {
		a.output = append(a.output, TagValue)
	}
	separator := byte('{')
	for _, child := range fields {
		if !a.isTyped {
			a.output = append(append(a.output, separator), child.prefix...)
		}
		if separator = ','; a.appendCommonValue(child) {
			continue
		}
		if err := a.appendField(child, at); err != nil {
			return err
		}
	}
	if !a.isTyped {
		a.output = append(a.output, '}')
	}
	return nil
}

// appendCommonValue is appendField for a short scalar outside lists that needs no check and no allocation. It
// reports whether f has such a value.
func (a *assembler) appendCommonValue(f *field) bool {
	entries, t := a.cursors[f.firstColumn], f.valueType
	if t == nil || f.repetitionLevel > 0 || entries.position == entries.entryCount || entries.isNull() {
		return false
	}
	value := entries.getValue()
	if end := len(a.output) + len(value) + len(f.prefix) + maxScalarSize; end > a.batch.size || end > rows.MaxLineSize {
		return false
	}
	switch kind := t.layout.Kind; {
	case a.isTyped && entries.isASCII:
		a.output = appendTypedBytes(a.output, value)
	case a.isTyped && (kind == KindSigned || kind == KindUnsigned) && len(value) == t.layout.Size:
		a.output = append(append(a.output, TagValue), value...)
	case !a.isTyped && entries.isASCII && !rows.NeedsEscape(value):
		a.output = append(append(append(a.output, '"'), value...), '"')
	default:
		return false
	}
	entries.nextRow, entries.valueIndex, entries.position = entries.nextRow+1, entries.valueIndex+1, entries.position+1
	return true
}

// appendToken takes the same punctuation in both encodings.
func (a *assembler) appendToken(text string, tags ...byte) {
	if a.isTyped {
		a.output = append(a.output, tags...)
	} else {
		a.output = append(a.output, text...)
	}
}

// appendField consumes one value of f from each of its columns.
func (a *assembler) appendField(f *field, at position) (err error) {
	first := a.cursors[f.firstColumn]
	if err := first.requireEntry(); err != nil {
		return err
	}
	switch definition := first.getDefinitionLevel(); {
	case definition < at.minDefinition || first.getRepetitionLevel() != at.repetition:
		return first.newLevelError()
	case definition < f.definitionLevel:
		a.appendToken("null", TagNull)
		err = a.skipEmpty(f, at, definition)
	case f.valueType != nil:
		value := first.getValue()
		if len(value) > rows.MaxLineSize {
			return errLongRow
		}
		if err := a.growOutput(f, value); err != nil {
			return err
		}
		if a.isTyped {
			a.output, err = f.valueType.appendTyped(a.output, value)
		} else {
			a.output, err = f.valueType.appendJSON(a.output, value)
		}
		if err != nil {
			return first.column.newDefect("%v", err)
		}
		first.advance()
	case f.element == nil:
		at.minDefinition = f.definitionLevel
		err = a.appendStruct(f.children, at)
	case definition == f.definitionLevel:
		a.appendToken("[]", TagValue, TagListEnd)
		err = a.skipEmpty(f, at, definition)
	default:
		err = a.appendList(f, position{at.repetition, f.definitionLevel + 1, f.repetitionLevel})
	}
	if err == nil && len(a.output)-a.rowStart >= rows.MaxLineSize-1 {
		return errLongRow
	}
	return err
}

var errLongRow = newError(ErrLimit, "a row exceeds %d MiB as JSON; request fewer fields", rows.MaxLineSize>>20)

// appendList takes the position of the first element.
func (a *assembler) appendList(f *field, at position) (err error) {
	a.appendToken("[", TagValue)
	for isFirst := true; isFirst || at.repetition >= f.repetitionLevel; isFirst = false {
		if !isFirst {
			a.appendToken(",")
		}
		if err := a.appendField(f.element, at); err != nil {
			return err
		}
		if at.repetition, err = a.cursors[f.firstColumn].peekRepetitionLevel(); err != nil {
			return err
		}
	}
	a.appendToken("]", TagListEnd)
	for _, column := range a.cursors[f.firstColumn+1 : f.endColumn] {
		if repetition, err := column.peekRepetitionLevel(); err != nil {
			return err
		} else if repetition != at.repetition {
			return column.newLevelError()
		}
	}
	return nil
}

// skipEmpty consumes the entries that each column has for a null or an empty list. The format
// has one. DuckDB repeats it for each element of a fixed-size array, at that array's repetition level.
func (a *assembler) skipEmpty(f *field, at position, definition uint8) error {
	if err := a.growOutput(f, nil); err != nil {
		return err
	}
	for _, column := range a.cursors[f.firstColumn:f.endColumn] {
		if err := column.requireEntry(); err != nil {
			return err
		}
		if column.getRepetitionLevel() != at.repetition {
			return column.newLevelError()
		}
		for hasEntry := true; hasEntry; {
			if column.getDefinitionLevel() != definition {
				return column.newLevelError()
			}
			column.advance()
			repetition, err := column.peekRepetitionLevel()
			if err != nil {
				return err
			}
			hasEntry = repetition > at.listDepth
		}
	}
	return nil
}
