package scan

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/chunk/rows"
)

// columnCondition is a Condition in the encoding of its column.
type columnCondition struct {
	column *field
	// element is zero outside a list.
	element     uint32
	values      map[string]bool
	matchesNull bool
	// sorted has the values in the column's order, if it has one.
	sorted [][]byte
	// order is nil unless the condition has a bound.
	order                  func(a, b []byte) int
	lowerBound, upperBound *[]byte
	// match, if not nil, replaces the values and the bounds.
	match func(value []byte) bool
}

// resolveCondition converts a condition on a field inside f.
func (f *field) resolveCondition(condition *Condition) (*columnCondition, error) {
	operand, err := f.findField(condition.Path...)
	if err != nil {
		return nil, err
	}
	return convertCondition(condition, operand)
}

func convertCondition(condition *Condition, operand *field) (*columnCondition, error) {
	converted := &columnCondition{column: operand, values: map[string]bool{}, matchesNull: condition.MatchesNull}
	name := condition.FormatField()
	if condition.Element != nil {
		if converted.column, converted.element = operand.element, *condition.Element; operand.element == nil {
			return nil, newError(ErrWrongType, "field %.80q is no element of a list", name)
		}
	}
	t := converted.column.valueType
	if t == nil {
		return nil, newError(ErrWrongType, "field %.80q is a list, map or struct, which where does not compare", name)
	}
	if condition.hasBounds() {
		if converted.order = t.getOrder(); converted.order == nil {
			return nil, newError(ErrWrongType, "field %.80q has the type %s, which has no ranges", name, t.name)
		}
	}
	for number, text := range condition.listTexts() {
		if t.parse == nil {
			return nil, newError(
				ErrWrongType,
				"field %.80q has the type %s, which where does not compare",
				name,
				t.name,
			)
		}
		switch values, isValid := t.parse(text); {
		case !isValid:
			return nil, newError(
				ErrWrongType,
				"field %.80q has the type %s, which cannot hold %.80q: expected a value such as %s",
				name,
				t.name,
				text,
				t.example,
			)
		case !condition.hasBounds():
			for _, value := range values {
				converted.values[string(value)], converted.sorted = true, append(converted.sorted, value)
			}
		case number == 0 && condition.LowerBound != nil:
			converted.lowerBound = &values[0]
		default:
			converted.upperBound = &values[0]
		}
	}
	if t.compare != nil {
		slices.SortFunc(converted.sorted, t.compare)
	}
	return converted, nil
}

// matchValue takes a value that is not null.
func (c *columnCondition) matchValue(value []byte) bool {
	switch {
	case c.match != nil:
		return c.match(value)
	case c.order == nil:
		return c.values[string(value)]
	}
	return (c.lowerBound == nil || c.order(value, *c.lowerBound) >= 0) &&
		(c.upperBound == nil || c.order(value, *c.upperBound) < 0)
}

// renderedCondition is a columnCondition for the JSON that a scan writes for its column.
type renderedCondition struct {
	*columnCondition
	// texts has the JSON of the values.
	texts map[string]bool
}

func renderCondition(condition *columnCondition) *renderedCondition {
	rendered := &renderedCondition{columnCondition: condition, texts: map[string]bool{}}
	for _, value := range condition.sorted {
		// A value that has no JSON is in no row that has any.
		if text, err := condition.column.valueType.appendJSON(nil, value); err == nil {
			rendered.texts[string(text)] = true
		}
	}
	return rendered
}

// matchJSON takes a value that is not null.
func (c *renderedCondition) matchJSON(value []byte) bool {
	if c.order == nil {
		return c.texts[string(value)]
	}
	if value[0] == '"' {
		value = rows.DecodeString(value)
	}
	// Only NaN cannot be parsed again.
	if parsed, isValid := c.column.valueType.parse(string(value)); isValid {
		return c.matchValue(parsed[0])
	}
	return c.upperBound == nil
}
