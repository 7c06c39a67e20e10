package scan

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/fathom-archive/chunksched/internal/chunk/rows"
)

const (
	// MaxConditionCount limits the conditions of one alternative.
	MaxConditionCount = 16
	// MaxAlternativeCount limits the alternatives of a Filter.
	MaxAlternativeCount = 256
	// MaxValueCount limits the values of all its conditions.
	MaxValueCount = 100_000
	// MaxPathLength limits the names in the Path of a Condition.
	MaxPathLength = 64
	// A name or value takes at most itemMemory, and textCopyCount times its length.
	itemMemory, textCopyCount = 256, 8
)

// Filter selects rows and their fields. The zero value selects everything.
type Filter struct {
	// Conditions are sorted by Alternative. A row is selected if all those of one alternative hold.
	Conditions []Condition
	// Fields are distinct top-level names, in the order of the output. Empty selects all.
	Fields []string
	// AllowsUnknownFields accepts a field that no row of JSON Lines has, as in the rest of an aborted answer.
	AllowsUnknownFields bool

	// omitsUnreadableFields changes empty Fields, for the rows of an index.
	omitsUnreadableFields bool
}

// Condition holds if a field equals one of the values, or is within the bounds.
type Condition struct {
	// Path has the name of a top-level field, and then those of nested ones.
	Path []string
	// Element, if not nil, is a position in that list, from 0. An element that a list lacks is null.
	Element *uint32
	// Values are converted to the type of the field.
	Values      []string
	MatchesNull bool
	// The field is at least LowerBound, and below UpperBound. A condition with either has no values.
	LowerBound, UpperBound *string
	// Alternative numbers the alternatives from 0, without gaps.
	Alternative int
}

// FormatField returns the field as ParseField accepts it, without quotes.
func (c *Condition) FormatField() string {
	if c.Element != nil {
		return fmt.Sprintf("%s[%d]", strings.Join(c.Path, "."), *c.Element)
	}
	return strings.Join(c.Path, ".")
}

func (c *Condition) hasBounds() bool { return c.LowerBound != nil || c.UpperBound != nil }

// listTexts returns the values or the bounds.
func (c *Condition) listTexts() []string {
	texts := slices.Clip(c.Values)
	for _, bound := range []*string{c.LowerBound, c.UpperBound} {
		if bound != nil {
			texts = append(texts, *bound)
		}
	}
	return texts
}

// countAlternatives is 1 without conditions.
func (f *Filter) countAlternatives() int {
	if len(f.Conditions) == 0 {
		return 1
	}
	return f.Conditions[len(f.Conditions)-1].Alternative + 1
}

// CheckLimits returns ErrSyntax, and names the limit, for a filter that ParseConditions has not made.
func (f *Filter) CheckLimits() error {
	alternative, conditionCount, valueCount := 0, 0, 0
	for _, condition := range f.Conditions {
		if condition.Alternative == alternative+1 && conditionCount > 0 {
			alternative, conditionCount = alternative+1, 0
		}
		switch conditionCount, valueCount = conditionCount+1, valueCount+len(condition.Values); {
		case condition.Alternative != alternative:
			return newError(ErrSyntax, "alternative %d follows alternative %d", condition.Alternative, alternative)
		case alternative == MaxAlternativeCount:
			return newError(ErrSyntax, "it exceeds the limit of %d alternatives", MaxAlternativeCount)
		case conditionCount > MaxConditionCount:
			return newError(ErrSyntax, "an alternative exceeds the limit of %d conditions", MaxConditionCount)
		case valueCount > MaxValueCount:
			return newError(ErrSyntax, "it exceeds the limit of %d values", MaxValueCount)
		case len(condition.Path) == 0 || len(condition.Path) > MaxPathLength:
			return newError(
				ErrSyntax,
				"a field has %d nested names, expected 1 to %d",
				len(condition.Path),
				MaxPathLength,
			)
		case condition.hasBounds() && (len(condition.Values) > 0 || condition.MatchesNull):
			return newError(ErrSyntax, "field %.80q has both values and bounds", condition.FormatField())
		}
	}
	return nil
}

// EstimateFilterMemory bounds the memory that the arguments of ParseConditions and ParseFields take
// once they are parsed and passed to Run. Run does not reserve it.
func EstimateFilterMemory(texts ...string) (size int) {
	for _, text := range texts {
		// Each name of a path has a map of its children.
		itemCount := 2 + strings.Count(text, ",") + 3*min(strings.Count(text, "."), MaxPathLength)
		size += EstimateValueMemory(itemCount, len(text))
	}
	return size
}

// EstimateValueMemory is EstimateFilterMemory for names and values that have textSize bytes together.
func EstimateValueMemory(itemCount, textSize int) int {
	return itemCount*itemMemory + textCopyCount*textSize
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

// ParseConditions parses texts of the form FIELD:VALUE[,VALUE...], with FIELD as in ParseField. A name
// or value is either a JSON string or plain text. The plain value null is the null value.
func ParseConditions(texts []string) (conditions []Condition, _ error) {
	if len(texts) > MaxConditionCount {
		return nil, newError(ErrSyntax, "it has %d conditions, expected at most %d", len(texts), MaxConditionCount)
	}
	for _, text := range texts {
		condition, rest, defect := cutField(text, ":")
		var values []token
		switch {
		case defect != "":
		case rest == "":
			defect = "has no colon"
		default:
			values, _, defect = splitTokens(rest[1:], ',', ",")
		}
		if defect != "" {
			return nil, newError(ErrSyntax, "where %.200q %s: expected FIELD:VALUE[,VALUE...]", text, defect)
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

// ParseField parses NAME[.NAME...], which [N] may follow, as a Condition that matches nothing.
func ParseField(text string) (Condition, error) {
	condition, _, defect := cutField(text, "")
	if defect != "" {
		return Condition{}, newError(
			ErrSyntax,
			"field %.200q %s: expected NAME[.NAME...], or a list's NAME[N]",
			text,
			defect,
		)
	}
	return condition, nil
}

// cutField reads a field up to one of terminators.
func cutField(text, terminators string) (condition Condition, rest, defect string) {
	path, rest, defect := splitTokens(text, '.', ".["+terminators)
	if len(path) > MaxPathLength {
		defect = fmt.Sprintf("has a field of over %d nested names", MaxPathLength)
	}
	for _, name := range path {
		condition.Path = append(condition.Path, name.text)
	}
	if bracketed, hasElement := strings.CutPrefix(rest, "["); hasElement {
		digits, after, isClosed := strings.Cut(bracketed, "]")
		position, err := strconv.ParseUint(digits, 10, 31)
		if rest = after; err != nil || !isClosed || rest != "" && strings.IndexAny(rest, terminators) != 0 {
			defect = "has brackets that are no position at the end of a field, so the name needs double quotes"
		}
		condition.Element = new(uint32(position))
	}
	return condition, rest, defect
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
