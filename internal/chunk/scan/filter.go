package scan

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/fathom-archive/chunksched/internal/chunk/rows"
)

const (
	// MaxConditionCount limits the conditions of a Filter.
	MaxConditionCount = 16
	// MaxPathLength limits the names in the Path of a Condition.
	MaxPathLength = 64
	// A name or value takes at most itemMemory, and textCopyCount times its length.
	itemMemory, textCopyCount = 256, 8
)

// Filter selects rows and their fields. The zero value selects everything.
type Filter struct {
	// Conditions must all hold.
	Conditions []Condition
	// Fields are distinct top-level names, in the order of the output. Empty selects all.
	Fields []string
	// AllowsUnknownFields accepts a field that no row of JSON Lines has, as in the rest of an aborted answer.
	AllowsUnknownFields bool
}

// Condition holds if a field equals one of the values.
type Condition struct {
	// Path has the name of a top-level field, and then those of nested ones.
	Path []string
	// Values are converted to the type of the field.
	Values      []string
	MatchesNull bool
}

func (c *Condition) getName() string { return strings.Join(c.Path, ".") }

// EstimateFilterMemory bounds the memory that the arguments of ParseConditions and ParseFields take
// once they are parsed and passed to Run. Run does not reserve it.
func EstimateFilterMemory(texts ...string) (size int) {
	for _, text := range texts {
		// Each name of a path has a map of its children.
		itemCount := 2 + strings.Count(text, ",") + 3*min(strings.Count(text, "."), MaxPathLength)
		size += itemCount*itemMemory + textCopyCount*len(text)
	}
	return size
}

// estimateResolvedMemory bounds the memory of the filter in the types of one Parquet file.
func (f *Filter) estimateResolvedMemory() int {
	size := len(f.Fields) * itemMemory / 2
	for _, condition := range f.Conditions {
		for _, value := range condition.Values {
			size += itemMemory/2 + len(value)
		}
	}
	return size
}

// ParseConditions parses texts of the form NAME[.NAME...]:VALUE[,VALUE...]. A name
// or value is either a JSON string or plain text. The plain value null is the null value.
func ParseConditions(texts []string) (conditions []Condition, _ error) {
	if len(texts) > MaxConditionCount {
		return nil, newError(ErrSyntax, "it has %d conditions, expected at most %d", len(texts), MaxConditionCount)
	}
	for _, text := range texts {
		path, rest, defect := splitTokens(text, '.', ".:")
		var values []token
		switch {
		case defect != "":
		case rest == "":
			defect = "has no colon"
		case len(path) > MaxPathLength:
			defect = fmt.Sprintf("has a field of over %d nested names", MaxPathLength)
		default:
			values, _, defect = splitTokens(rest[1:], ',', ",")
		}
		if defect != "" {
			return nil, newError(ErrSyntax, "where %.200q %s: expected FIELD:VALUE[,VALUE...]", text, defect)
		}
		var condition Condition
		for _, name := range path {
			condition.Path = append(condition.Path, name.text)
		}
		for _, value := range values {
			if value == (token{text: "null"}) {
				condition.MatchesNull = true
			} else {
				condition.Values = append(condition.Values, value.text)
			}
		}
		conditions = append(conditions, condition)
	}
	return conditions, nil
}

// ParseFields parses NAME[,NAME...], with names as in ParseConditions.
func ParseFields(text string) (fields []string, _ error) {
	names, _, defect := splitTokens(text, ',', ",")
	if defect != "" {
		return nil, newError(ErrSyntax, "fields %.200q %s: expected NAME[,NAME...]", text, defect)
	}
	for _, name := range names {
		if !utf8.ValidString(name.text) {
			return nil, newError(ErrSyntax, "fields %.200q has a lone surrogate", text)
		}
		fields = append(fields, name.text)
	}
	if len(slices.Compact(slices.Sorted(slices.Values(fields)))) < len(fields) {
		return nil, newError(ErrSyntax, "fields %.200q repeats a name", text)
	}
	return fields, nil
}

type token struct {
	text     string
	isQuoted bool
}

// splitTokens reads tokens for as long as separator follows them. rest is empty, or starts with another of terminators.
func splitTokens(text string, separator byte, terminators string) (tokens []token, rest, defect string) {
	if !utf8.ValidString(text) {
		return nil, "", "is not UTF-8"
	}
	for {
		next := token{isQuoted: strings.HasPrefix(text, `"`)}
		if next.isQuoted {
			decoder := json.NewDecoder(strings.NewReader(text))
			var quoted json.RawMessage
			if decoder.Decode(&quoted) != nil {
				return nil, "", "has an invalid JSON string"
			}
			next.text = string(rows.DecodeString(quoted))
			if rest = text[decoder.InputOffset():]; rest != "" && strings.IndexAny(rest, terminators) != 0 {
				return nil, "", "has text after a closing quote"
			}
		} else {
			length := strings.IndexAny(text, terminators)
			if length < 0 {
				length = len(text)
			}
			next.text, rest = text[:length], text[length:]
			if next.text == "" || next.text != strings.TrimSpace(next.text) {
				return nil, "", "has an item that is empty or has white space around it, which needs double quotes"
			}
		}
		tokens = append(tokens, next)
		if rest == "" || rest[0] != separator {
			return tokens, rest, ""
		}
		text = rest[1:]
	}
}
