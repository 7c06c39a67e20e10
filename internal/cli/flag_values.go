package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/fathom-archive/chunksched/internal/base/units"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// parsedValue is a flag that is parsed as it is set, so that an error names the
// flag, variable or line that it came from.
type parsedValue[T any] struct {
	target *T
	parse  func(string) (T, error)
	text   string
}

func (v *parsedValue[T]) String() string { return v.text }
func (v *parsedValue[T]) Type() string   { return "value" }

func (v *parsedValue[T]) Set(text string) (err error) {
	v.text = text
	*v.target, err = v.parse(text)
	return err
}

// addParsedFlag binds a flag to target. An empty defaultText leaves target as it is.
func addParsedFlag[T any](flags *pflag.FlagSet, target *T, parse func(string) (T, error), name, defaultText, usage string) {
	value := &parsedValue[T]{target: target, parse: parse}
	if defaultText != "" {
		if err := value.Set(defaultText); err != nil {
			panic(err)
		}
	}
	flags.Var(value, name, usage)
}

// parseKey parses decimal digits only. pflag's integers would read 010 as octal.
func parseKey(text string) (int64, error) {
	key, err := strconv.ParseInt(strings.TrimSpace(text), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("invalid key %q: expected a 64-bit integer", text)
	}
	return key, nil
}

// parseID parses the number of a change, version or snapshot.
func parseID(text string) (uint64, error) {
	id, err := strconv.ParseUint(strings.TrimSpace(text), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("invalid ID %q: expected a non-negative integer", text)
	}
	return id, nil
}

func parseRange(text string) (*pb.KeyRange, error) {
	startText, endText, _ := strings.Cut(text, ":")
	start, startError := parseKey(startText)
	end, endError := parseKey(endText)
	switch {
	case startError != nil || endError != nil:
		return nil, fmt.Errorf("invalid range %q: expected START:END with 64-bit integers, such as 0:1000", text)
	case start >= end:
		return nil, fmt.Errorf("invalid range %q: START must be below END, which is exclusive", text)
	}
	return &pb.KeyRange{Start: start, End: end}, nil
}

// addRangeFlag adds the required flag --range. It refuses a second value, which would
// silently replace the first.
func addRangeFlag(command *cobra.Command, keys **pb.KeyRange, usage string) {
	addParsedFlag(command.Flags(), keys, func(text string) (*pb.KeyRange, error) {
		if *keys != nil {
			return nil, errors.New("expected only one range")
		}
		return parseRange(text)
	}, "range", "", usage)
	markRequired(command, "range")
}

const emptyValueAnnotation = "allows-empty-value"

// allowEmptyValue exempts the flag name from checkEmptyFlags.
func allowEmptyValue(flags *pflag.FlagSet, name string) {
	if err := flags.SetAnnotation(name, emptyValueAnnotation, nil); err != nil {
		panic(err)
	}
}

// checkEmptyFlags refuses an empty value, such as that of an unset shell variable. It would
// silently disable --expect or --idempotency-key, or make --config select the dev cluster.
func checkEmptyFlags(flags *pflag.FlagSet) (err error) {
	flags.Visit(func(flag *pflag.Flag) {
		if _, isExempt := flag.Annotations[emptyValueAnnotation]; isExempt {
			return
		}
		list, isRepeatable := flag.Value.(*listValue)
		if flag.Value.String() == "" || isRepeatable && list.hasEmptyValue {
			err = fmt.Errorf("--%s is empty: give it a value, or omit it", flag.Name)
		}
	})
	return err
}

func formatRange(chunk *pb.ChunkSpec) string {
	return fmt.Sprintf("%d:%d", chunk.GetStart(), chunk.GetEnd())
}

func parseEach[T any](texts []string, parse func(string) (T, error)) ([]T, error) {
	values := make([]T, len(texts))
	for index, text := range texts {
		var err error
		if values[index], err = parse(text); err != nil {
			return nil, err
		}
	}
	return values, nil
}

// parseAssignments parses KEY=VALUE items. A later item overrides an earlier one.
func parseAssignments(items []string) (map[string]string, error) {
	values := map[string]string{}
	for _, item := range items {
		key, value, found := strings.Cut(item, "=")
		if key = strings.TrimSpace(key); !found || key == "" {
			return nil, fmt.Errorf("invalid assignment %q: expected KEY=VALUE", item)
		}
		values[key] = strings.TrimSpace(value)
	}
	return values, nil
}

// parseSettings is parseAssignments for cluster settings, whose keys it normalizes.
func parseSettings(items []string) (map[string]string, error) {
	normalized := make([]string, len(items))
	for index, item := range items {
		normalized[index] = item
		if key, value, found := strings.Cut(item, "="); found {
			normalized[index] = normalizeSettingKey(key) + "=" + value
		}
	}
	return parseAssignments(normalized)
}

func normalizeSettingKey(key string) string { return formatKey(strings.ToLower(key)) }

// addSettingsFlag adds --set, whose values are for parseSettings.
func addSettingsFlag(flags *pflag.FlagSet, assignments *[]string, usage string) {
	flags.StringSliceVar(assignments, "set", nil, usage)
}

func parsePositiveSize(text string) (int64, error) {
	return requirePositive(units.ParseSize(text))
}

func parsePositiveRate(text string) (float64, error) {
	return requirePositive(units.ParseByteRate(text))
}

func requirePositive[T int64 | float64](value T, err error) (T, error) {
	if err == nil && value <= 0 {
		return 0, errors.New("expected a value above 0")
	}
	return value, err
}
