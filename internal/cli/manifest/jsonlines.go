package manifest

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/fathom-archive/chunksched/internal/chunk/patch"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// parseJSONLines parses text, whose first line has the number firstLine.
func parseJSONLines(text string, firstLine int, required requiredFields) ([]entry, error) {
	var entries []entry
	number := firstLine
	for line := range strings.Lines(text) {
		if line = strings.TrimSpace(line); !isSkipped(line) {
			chunk, err := parseJSONObject(line, required)
			if err != nil {
				return nil, fmt.Errorf("line %d: %w", number, err)
			}
			entries = append(entries, entry{chunk, number})
		}
		number++
	}
	return entries, nil
}

func parseJSONObject(line string, required requiredFields) (*pb.ChunkSpec, error) {
	if len(line) > maxRecordBytes {
		return nil, fmt.Errorf("expected one JSON object on each line: %w", errLongRecord)
	}
	// Unlike gjson, encoding/json limits the nesting depth.
	if err := json.Unmarshal([]byte(line), new(json.RawMessage)); err != nil {
		return nil, fmt.Errorf("expected one JSON object on each line: %w", err)
	}
	object := gjson.Parse(line)
	if !object.IsObject() {
		return nil, errors.New("expected one JSON object on each line")
	}
	var fields record
	for key, value := range object.ForEach {
		switch field := findField(key.Str); {
		case field < 0 || value.Type == gjson.Null:
		case fields[field] != "":
			return nil, fmt.Errorf("field %s appears twice", fieldNames[field])
		case value.Type == gjson.String:
			fields[field] = value.Str
		case value.Type == gjson.Number && field != urlField && field != patchURLField:
			fields[field] = value.Raw // A float64 would round keys above 2^53.
		case field == baseSHA256Field && value.IsArray() && len(value.Array()) <= patch.MaxBaseCount:
			for _, digest := range value.Array() {
				fields[field] += digest.String() + " "
			}
		default:
			return nil, fmt.Errorf("%s has the invalid value %.80s", fieldNames[field], value.Raw)
		}
	}
	return fields.parse(required)
}
