package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

const (
	settingsFileFlag     = "settings-file"
	variablePrefix       = "CHUNKSCHED_"
	maxSettingsFileBytes = 1 << 20
)

// applyFlagSources gives each flag that the command line left unset its value from
// a CHUNKSCHED_ variable or, failing that, from the settings file.
func applyFlagSources(flags *pflag.FlagSet) error {
	var failures []error
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := variablePrefix + strings.ToUpper(formatKey(flag.Name))
		if value := os.Getenv(variable); value != "" && !flag.Changed && isConfigurable(flag) {
			if err := flags.Set(flag.Name, value); err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", variable, err))
			}
		}
	})
	path, _ := flags.GetString(settingsFileFlag)
	if len(failures) > 0 || path == "" {
		return errors.Join(failures...)
	}
	if err := applySettingsFile(flags, path); err != nil {
		return fmt.Errorf("settings file %s: %w", path, err)
	}
	return nil
}

// isConfigurable excludes the flags that are actions. CHUNKSCHED_VERSION, above
// all, is a common name in deployment scripts.
func isConfigurable(flag *pflag.Flag) bool { return flag.Name != "help" && flag.Name != "version" }

func formatKey(flagName string) string { return strings.ReplaceAll(flagName, "-", "_") }

func applySettingsFile(flags *pflag.FlagSet, path string) error {
	entries, err := readYAMLMapping(path)
	if err != nil {
		return err
	}
	firstLines := map[string]int{}
	for entry := range slices.Chunk(entries, 2) {
		key, value := entry[0], entry[1]
		flag := flags.Lookup(strings.NewReplacer("_", "-", " ", "-").Replace(strings.ToLower(key.Value)))
		if flag == nil || !isConfigurable(flag) || flag.Name == settingsFileFlag {
			return fmt.Errorf("line %d: unknown key %q: expected one of %s", key.Line, key.Value, strings.Join(listKeys(flags), ", "))
		}
		if line, isRepeated := firstLines[flag.Name]; isRepeated {
			return fmt.Errorf("line %d: key %q repeats line %d", key.Line, key.Value, line)
		}
		firstLines[flag.Name] = key.Line
		if flag.Changed {
			continue
		}
		if err := applyYAMLValue(flags, flag, value); err != nil {
			return fmt.Errorf("line %d: %w", value.Line, err)
		}
	}
	return nil
}

// readYAMLMapping returns the alternating keys and values of the file's only document.
func readYAMLMapping(path string) ([]*yaml.Node, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxSettingsFileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(text) > maxSettingsFileBytes {
		return nil, fmt.Errorf("it is larger than the limit of %d bytes", maxSettingsFileBytes)
	}
	var entries []*yaml.Node
	for decoder := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var document yaml.Node
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			return entries, nil
		} else if err != nil {
			return nil, err
		}
		switch content := document.Content[0]; {
		case content.Tag == "!!null":
		case content.Kind != yaml.MappingNode:
			return nil, fmt.Errorf("line %d: expected lines of the form key: value", content.Line)
		case entries != nil:
			return nil, fmt.Errorf("line %d: expected only one YAML document", content.Line)
		default:
			entries = content.Content
		}
	}
}

// applyYAMLValue sets a flag to a scalar, or a repeatable flag to each item of a
// list or to each KEY=VALUE of a mapping.
func applyYAMLValue(flags *pflag.FlagSet, flag *pflag.Flag, node *yaml.Node) error {
	var value any
	if err := node.Decode(&value); err != nil {
		return err
	}
	var texts []string
	var err error
	_, isRepeatable := flag.Value.(pflag.SliceValue)
	switch value.(type) {
	case nil:
		return fmt.Errorf("%s has no value", formatKey(flag.Name))
	case []any:
		err = node.Decode(&texts)
	case map[string]any, map[any]any:
		var pairs map[string]string
		err = node.Decode(&pairs)
		for key, text := range pairs {
			texts = append(texts, key+"="+text)
		}
	default:
		texts, isRepeatable = make([]string, 1), true
		err = node.Decode(&texts[0])
	}
	if !isRepeatable {
		return fmt.Errorf("%s takes a single value", formatKey(flag.Name))
	}
	for _, text := range texts {
		if err == nil {
			err = flags.Set(flag.Name, text)
		}
	}
	return err
}

func listKeys(flags *pflag.FlagSet) []string {
	var keys []string
	flags.VisitAll(func(flag *pflag.Flag) {
		if isConfigurable(flag) && flag.Name != settingsFileFlag {
			keys = append(keys, formatKey(flag.Name))
		}
	})
	return keys
}
