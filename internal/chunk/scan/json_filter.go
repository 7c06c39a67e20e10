package scan

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"unsafe"

	"github.com/tidwall/gjson"

	"github.com/fathom-archive/chunksched/internal/chunk/rows"
)

var nullValue = []byte("null")

// jsonFilter is a Filter for JSON Lines, where a missing field is null. It is safe for concurrent use.
type jsonFilter struct {
	root jsonField
	// fields has all descendants of root, by their index.
	fields     []*jsonField
	key        *jsonField
	conditions []jsonCondition
	outputs    []*jsonField
	// hasRows is set once a row of the key range has been read, after that row's hasOccurred.
	hasRows atomic.Bool
}

// jsonField is a field that the filter reads, or one that contains it.
type jsonField struct {
	index int
	// path aliases that of the filter, so that the fields of a deep one take no quadratic memory.
	path []string
	// prefix is the name in JSON, and a colon.
	prefix      []byte
	children    map[string]*jsonField
	hasOccurred atomic.Bool
}

func (f *jsonField) getName() string { return strings.Join(f.path, ".") }

// jsonCondition has the values of a Condition for each type that a field may have.
type jsonCondition struct {
	*Condition
	field          *jsonField
	texts, numbers map[string]bool
	// nonNumber and nonBoolean point to a value that does not have that type, or are nil.
	nonNumber, nonBoolean *string
	// column replaces the members above for the rows of a Parquet table.
	column *renderedCondition
}

func newJSONFilter(filter Filter, keyField string) *jsonFilter {
	f := &jsonFilter{}
	f.key = f.addField(keyField)
	for _, name := range filter.Fields {
		f.outputs = append(f.outputs, f.addField(name))
	}
	for _, condition := range filter.Conditions {
		added := jsonCondition{Condition: &condition, field: f.addField(condition.Path...), texts: map[string]bool{}, numbers: map[string]bool{}}
		for _, value := range condition.listTexts() {
			added.texts[value] = true
			if numberPattern.MatchString(value) {
				added.numbers[string(rows.FormatCanonicalNumber(nil, value))] = true
			} else {
				added.nonNumber = &value
			}
			if value != "true" && value != "false" || condition.hasBounds() {
				added.nonBoolean = &value
			}
		}
		f.conditions = append(f.conditions, added)
	}
	if filter.AllowsUnknownFields {
		f.recordAllFields()
	}
	return f
}

func (f *jsonFilter) addField(path ...string) *jsonField {
	field := &f.root
	for depth, name := range path {
		if field.children == nil {
			field.children = map[string]*jsonField{}
		}
		if field.children[name] == nil {
			child := &jsonField{index: len(f.fields), path: path[:depth+1], prefix: append(appendString(nil, []byte(name)), ':')}
			field.children[name], f.fields = child, append(f.fields, child)
		}
		field = field.children[name]
	}
	return field
}

// findUnknownField returns the path of a field that none of the rows so far has had, or nil.
func (f *jsonFilter) findUnknownField() *string {
	if !f.hasRows.Load() {
		return nil
	}
	for _, field := range f.fields {
		if !field.hasOccurred.Load() {
			return new(field.getName())
		}
	}
	return nil
}

// recordAllFields is for a Parquet file that has them, and for Filter.AllowsUnknownFields.
func (f *jsonFilter) recordAllFields() {
	for _, field := range f.fields {
		field.hasOccurred.Store(true)
	}
}

// jsonMatcher applies a jsonFilter in one goroutine.
type jsonMatcher struct {
	*jsonFilter
	job      *job
	from, to int64
	// values has those of the current row by field. A missing one is nil.
	values [][]byte
	// defect is that of the current row.
	defect error
	// typedRow, if not nil, converts the output, through typedBuffer.
	typedRow    *field
	typedBuffer []byte
}

func (f *jsonFilter) newMatcher(j *job) (*jsonMatcher, error) {
	if err := j.addMemory(len(f.fields) * int(unsafe.Sizeof([]byte{}))); err != nil {
		return nil, err
	}
	from, to := j.getKeyRange()
	return &jsonMatcher{jsonFilter: f, job: j, from: from, to: to, values: make([][]byte, len(f.fields))}, nil
}

// addRow appends a row to output, if it is selected.
func (m *jsonMatcher) addRow(output *batch, row []byte) error {
	isObject := m.readRow(row)
	key, err := strconv.ParseInt(string(m.values[m.key.index]), 10, 64)
	if !isObject || err != nil {
		return newInvalidRowError(row)
	}
	return m.filterRow(output, key, row)
}

// readRow sets values, and reports whether row is a valid JSON object.
func (m *jsonMatcher) readRow(row []byte) bool {
	clear(m.values)
	m.defect = nil
	return m.readFields(&m.root, row)
}

// filterRow follows readRow.
func (m *jsonMatcher) filterRow(output *batch, key int64, row []byte) error {
	if key < m.from || key >= m.to {
		return m.job.chunk.checkKey(key)
	}
	for index, field := range m.fields {
		if m.values[index] != nil && !field.hasOccurred.Load() {
			field.hasOccurred.Store(true)
		}
	}
	if !m.hasRows.Load() {
		m.hasRows.Store(true)
	}
	// Every condition is evaluated, so that their order does not decide about an error.
	isSelected, isAlternativeMet := len(m.conditions) == 0, true
	for index := range m.conditions {
		condition := &m.conditions[index]
		isAlternativeMet = m.matchCondition(condition) && isAlternativeMet
		if index+1 == len(m.conditions) || m.conditions[index+1].Alternative != condition.Alternative {
			isSelected, isAlternativeMet = isSelected || isAlternativeMet, true
		}
	}
	if m.defect != nil {
		return fmt.Errorf("%w, in a row with the key %d", m.defect, key)
	}
	if !isSelected {
		return nil
	}
	if err := m.job.growBatch(output, m.measureRow(row)); err != nil {
		return err
	}
	start := len(output.data)
	if m.appendRow(output, row); m.typedRow != nil {
		if err := m.convertRow(output, start); err != nil {
			return err
		}
	}
	output.endRow(key)
	return nil
}

// convertRow replaces the JSON from start on by a typed row.
func (m *jsonMatcher) convertRow(output *batch, start int) (err error) {
	m.typedBuffer, err = m.typedRow.appendTypedFromJSON(m.typedBuffer[:0], output.data[start:])
	if err != nil && !errors.Is(err, ErrLimit) {
		err = newError(ErrUnsupported, "%v", err)
	}
	if output.data = output.data[:start]; err == nil {
		err = m.job.growBatch(output, len(m.typedBuffer)+1)
	}
	output.data = append(output.data, m.typedBuffer...)
	return err
}

// readFields reports whether object is a valid JSON object.
func (m *jsonMatcher) readFields(parent *jsonField, object []byte) bool {
	return rows.VisitMembers(object, func(name, value []byte) {
		field := parent.children[string(name)]
		switch {
		case field == nil:
		case m.values[field.index] != nil:
			m.defect = newError(ErrUnsupported, "field %.80q occurs twice", field.getName())
		default:
			if m.values[field.index] = value; field.children != nil && value[0] != 'n' && !m.readFields(field, value) {
				m.defect = newError(ErrWrongType, "field %.80q is %.60s, expected an object", field.getName(), value)
			}
		}
	})
}

func (m *jsonMatcher) getValue(field *jsonField) []byte {
	if value := m.values[field.index]; value != nil {
		return value
	}
	return nullValue
}

// getOperand returns the value or the element that a condition compares.
func (m *jsonMatcher) getOperand(condition *jsonCondition) []byte {
	value := m.getValue(condition.field)
	switch {
	case condition.Element == nil || value[0] == 'n':
		return value
	case value[0] != '[':
		m.defect = newError(ErrWrongType, "field %.80q is %.60s, expected a list", condition.field.getName(), value)
	default:
		if element := gjson.GetBytes(value, strconv.Itoa(int(*condition.Element))); element.Exists() {
			return []byte(element.Raw)
		}
	}
	return nullValue
}

func (m *jsonMatcher) matchCondition(condition *jsonCondition) bool {
	value := m.getOperand(condition)
	var mismatch *string
	switch first := value[0]; {
	case first == 'n':
		return condition.MatchesNull
	case condition.column != nil:
		return condition.column.matchJSON(value)
	case first == '"' && condition.hasBounds():
		return condition.isWithinBounds(string(rows.DecodeString(value)), strings.Compare)
	case first == '"':
		return condition.texts[string(rows.DecodeString(value))]
	case first == 't' || first == 'f':
		if mismatch = condition.nonBoolean; mismatch == nil {
			return condition.texts[string(value)]
		}
	case first == '{' || first == '[':
		m.defect = newError(
			ErrWrongType,
			"field %.80q is %.60s, and where compares no lists or objects",
			condition.FormatField(),
			value,
		)
		return false
	case condition.nonNumber != nil:
		mismatch = condition.nonNumber
	case condition.hasBounds():
		return condition.isWithinBounds(string(value), rows.CompareNumbers)
	default:
		var buffer [32]byte
		return condition.numbers[string(rows.FormatCanonicalNumber(buffer[:], string(value)))]
	}
	m.defect = newError(
		ErrWrongType,
		"field %.80q is %.60s, which cannot be compared with %.80q",
		condition.FormatField(),
		value,
		*mismatch,
	)
	return false
}

func (c *jsonCondition) isWithinBounds(value string, compare func(a, b string) int) bool {
	return (c.LowerBound == nil || compare(value, *c.LowerBound) >= 0) &&
		(c.UpperBound == nil || compare(value, *c.UpperBound) < 0)
}

// measureRow returns the size of the output, with its line feed.
func (m *jsonMatcher) measureRow(row []byte) int {
	if len(m.outputs) == 0 {
		return len(row) + 1
	}
	size := len("}\n")
	for _, field := range m.outputs {
		size += 1 + len(field.prefix) + len(m.getValue(field))
	}
	return size
}

func (m *jsonMatcher) appendRow(output *batch, row []byte) {
	if len(m.outputs) == 0 {
		output.data = append(output.data, row...)
		return
	}
	separator := byte('{')
	for _, field := range m.outputs {
		output.data = append(append(append(output.data, separator), field.prefix...), m.getValue(field)...)
		separator = ','
	}
	output.data = append(output.data, '}')
}
