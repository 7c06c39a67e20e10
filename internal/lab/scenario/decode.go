package scenario

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/fathom-archive/chunksched/internal/base/units"
)

// maxDuration keeps every sum of durations far from overflow.
const maxDuration = 365 * 24 * time.Hour

// lineError is an error at a line of the file.
type lineError struct {
	line    int
	message string
}

func (e *lineError) Error() string { return fmt.Sprintf("line %d: %s", e.line, e.message) }

func newLineError(line int, format string, arguments ...any) error {
	return &lineError{line, fmt.Sprintf(format, arguments...)}
}

// decoder stores the value of one key.
type decoder func(node *yaml.Node) error

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

// decodeMapping refuses unknown, repeated and missing keys.
func decodeMapping(node *yaml.Node, section string, decoders map[string]decoder, required ...string) error {
	node = resolveAlias(node)
	if node.Kind != yaml.MappingNode && node.Tag != "!!null" {
		return newLineError(node.Line, "%s must be a mapping of keys to values", section)
	}
	seen := map[string]bool{}
	for pair := range slices.Chunk(node.Content, 2) {
		key := pair[0]
		decode, known := decoders[key.Value]
		if !known {
			return newLineError(key.Line, "unknown key %q in %s: expected one of %s",
				key.Value, section, strings.Join(slices.Sorted(maps.Keys(decoders)), ", "))
		}
		if seen[key.Value] {
			return newLineError(key.Line, "repeated key %q in %s", key.Value, section)
		}
		seen[key.Value] = true
		if err := decode(resolveAlias(pair[1])); err != nil {
			if _, hasLine := errors.AsType[*lineError](err); hasLine {
				return err
			}
			return newLineError(key.Line, "%s: %v", key.Value, err)
		}
	}
	for _, key := range required {
		if !seen[key] {
			return newLineError(node.Line, "missing key %q in %s", key, section)
		}
	}
	return nil
}

func bindMapping(section string, decoders map[string]decoder) decoder {
	return func(node *yaml.Node) error { return decodeMapping(node, section, decoders) }
}

func bindList(decodeItem decoder) decoder {
	return func(node *yaml.Node) error {
		if node.Kind != yaml.SequenceNode && node.Tag != "!!null" {
			return errors.New("expected a list")
		}
		for _, item := range node.Content {
			if err := decodeItem(resolveAlias(item)); err != nil {
				return err
			}
		}
		return nil
	}
}

func bindScalar[T any](target *T, parse func(text string) (T, error)) decoder {
	return func(node *yaml.Node) (err error) {
		if node.Kind != yaml.ScalarNode || node.Tag == "!!null" {
			return errors.New("expected a single value")
		}
		*target, err = parse(node.Value)
		return err
	}
}

// bindRange accepts the values of parse in [minimum, maximum], which excludes NaN.
func bindRange[T ~int | ~int64 | ~float64](target *T, parse func(string) (T, error), minimum, maximum T) decoder {
	return bindScalar(target, func(text string) (T, error) {
		value, err := parse(text)
		if err != nil || (value >= minimum && value <= maximum) {
			return value, err
		}
		return 0, fmt.Errorf("value %q is out of range: expected %v to %v", text, minimum, maximum)
	})
}

// describeSyntax replaces the errors of parse by one that names the expected syntax.
func describeSyntax[T any](parse func(string) (T, error), expected string) func(string) (T, error) {
	return func(text string) (T, error) {
		value, err := parse(text)
		if err != nil {
			err = fmt.Errorf("invalid value %q: expected %s", text, expected)
		}
		return value, err
	}
}

func bindText(target *string) decoder {
	return bindScalar(target, func(text string) (string, error) { return text, nil })
}

func bindBool(target *bool) decoder {
	return bindScalar(target, describeSyntax(strconv.ParseBool, "true or false"))
}

func bindInt(target *int, minimum, maximum int) decoder {
	return bindRange(target, describeSyntax(strconv.Atoi, "an integer"), minimum, maximum)
}

func bindFloat(target *float64, minimum, maximum float64) decoder {
	parse := func(text string) (float64, error) { return strconv.ParseFloat(text, 64) }
	return bindRange(target, describeSyntax(parse, "a number"), minimum, maximum)
}

func bindDuration(target *time.Duration, minimum time.Duration) decoder {
	return bindRange(target, describeSyntax(time.ParseDuration, "a duration, such as 90s or 1h30m"), minimum, maxDuration)
}

func bindSize(target *int64) decoder { return bindRange(target, units.ParseSize, 1, 1e15) }

func bindRate(target *float64) decoder { return bindRange(target, units.ParseEventRate, 0, 1e9) }

func bindChoice(target *string, choices ...string) decoder {
	return bindScalar(target, func(text string) (string, error) {
		if choice := strings.ToLower(text); slices.Contains(choices, choice) {
			return choice, nil
		}
		return "", fmt.Errorf("invalid value %q: expected one of %s", text, strings.Join(choices, ", "))
	})
}
