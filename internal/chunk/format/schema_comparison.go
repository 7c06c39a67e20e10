package format

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// nullType is what writers such as pyarrow infer for a column, field or list element without any value.
const nullType = "NULL"

// typeTokenPattern matches a quoted field name, a type with its parameters, or a delimiter.
var typeTokenPattern = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|\w+(?:\([^)]*\))?|\S`)

// DescribeDifference names a column in which s differs from expected, or returns "". The type NULL matches any other.
func (s Schema) DescribeDifference(expected Schema) string {
	if loss := s.DescribeLoss(expected); loss != "" {
		return loss
	}
	for _, name := range slices.Sorted(maps.Keys(s)) {
		if _, exists := expected[name]; !exists {
			return fmt.Sprintf("%s is new", describeSchemaKey(name))
		}
	}
	return ""
}

// DescribeLoss is DescribeDifference without the columns that only s has.
func (s Schema) DescribeLoss(expected Schema) string {
	for _, name := range slices.Sorted(maps.Keys(expected)) {
		if actual, exists := s[name]; !exists {
			return fmt.Sprintf("%s is missing", describeSchemaKey(name))
		} else if isMatch, _ := matchTypes(actual, expected[name]); !isMatch {
			return fmt.Sprintf("%s has the type %.100s, expected %.100s", describeSchemaKey(name), actual, expected[name])
		}
	}
	return ""
}

// SelectUndetermined returns the columns of s that have a type where reference has NULL.
func (s Schema) SelectUndetermined(reference Schema) Schema {
	selected := Schema{}
	for name, columnType := range s {
		if _, isUndetermined := matchTypes(columnType, reference[name]); isUndetermined {
			selected[name] = columnType
		}
	}
	return selected
}

// matchTypes also reports whether a match relies on a NULL in expected.
func matchTypes(actual, expected string) (isMatch, isUndetermined bool) {
	if actual == expected || !strings.Contains(actual, nullType) && !strings.Contains(expected, nullType) {
		return actual == expected, false
	}
	actualTokens, expectedTokens := typeTokenPattern.FindAllString(actual, -1), typeTokenPattern.FindAllString(expected, -1)
	for len(actualTokens) > 0 && len(expectedTokens) > 0 {
		switch {
		case actualTokens[0] == expectedTokens[0]:
			actualTokens, expectedTokens = actualTokens[1:], expectedTokens[1:]
		case actualTokens[0] == nullType || expectedTokens[0] == nullType:
			isUndetermined = isUndetermined || expectedTokens[0] == nullType
			actualTokens, expectedTokens = skipType(actualTokens), skipType(expectedTokens)
		default:
			return false, false
		}
	}
	isMatch = len(actualTokens)+len(expectedTokens) == 0
	return isMatch, isMatch && isUndetermined
}

// skipType returns the tokens after the first type, with its nested types.
func skipType(tokens []string) []string {
	tokens = tokens[1:]
	for depth := 0; len(tokens) > 0 && (depth > 0 || tokens[0] == "<"); tokens = tokens[1:] {
		switch tokens[0] {
		case "<":
			depth++
		case ">":
			depth--
		}
	}
	return tokens
}
