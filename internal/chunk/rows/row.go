// Package rows validates, indexes and reads chunks in the JSON Lines format.
//
// A row is a line without its surrounding white space, followed by a line feed.
// A byte order mark, CRLF line ends, blank lines and a missing final line feed
// therefore do not affect the rows of a file.
package rows

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"unicode/utf8"
	"unsafe"

	"github.com/tidwall/gjson"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// MaxLineSize is the limit on the length of a line, in bytes.
	MaxLineSize = 16 << 20
	// DetectionSize is the number of leading bytes that DetectFormat examines.
	DetectionSize = 4096
	// DefaultKeyField is the key field of a dataset that names none.
	DefaultKeyField = "key"

	// maxNestingDepth is the limit that encoding/json enforces.
	maxNestingDepth = 10000
	maxExcerptSize  = 60
)

var byteOrderMark = []byte("\xef\xbb\xbf")

// DetectFormat returns the format of an object that starts with prefix, which
// holds its first DetectionSize bytes or all of it. White space alone is a JSON
// Lines object without rows.
func DetectFormat(prefix []byte) pb.ChunkFormat {
	text := trimLine(bytes.TrimPrefix(prefix[:min(len(prefix), DetectionSize)], byteOrderMark))
	isBinary := func(character rune) bool { return character < ' ' && !isSpace(byte(character)) }
	if len(text) > 0 && (text[0] != '{' || bytes.ContainsFunc(text, isBinary)) {
		return pb.ChunkFormat_CHUNK_FORMAT_OPAQUE
	}
	return pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES
}

func isSpace(character byte) bool {
	return character == ' ' || character == '\t' || character == '\r' || character == '\n'
}

// trimLine removes JSON white space from both ends of line.
func trimLine(line []byte) []byte {
	for len(line) > 0 && isSpace(line[len(line)-1]) {
		line = line[:len(line)-1]
	}
	for len(line) > 0 && isSpace(line[0]) {
		line = line[1:]
	}
	return line
}

// validateRow checks that a trimmed, non-empty line is a JSON object, and returns its key.
func validateRow(row []byte, keyField string) (int64, error) {
	key, isAccepted := scanRow(row, keyField)
	if isAccepted {
		return key, nil
	}
	return parseRow(row, keyField)
}

// findKey returns the key of a row that has been validated.
func findKey(row []byte, keyField string) (int64, error) {
	key, isAccepted := scanKey(row, keyField)
	if isAccepted {
		return key, nil
	}
	return parseKey(row, keyField, false)
}

// parseRow decides on any row, and names the defect of an invalid one.
func parseRow(row []byte, keyField string) (int64, error) {
	if err := checkSyntax(row); err != nil {
		return 0, err
	}
	return parseKey(row, keyField, true)
}

// checkSyntax requires that a trimmed, non-empty line is a JSON object.
func checkSyntax(row []byte) error {
	// gjson is faster but recurses without a limit, so it gets only rows that
	// are too short to exceed maxNestingDepth.
	if len(row) > maxNestingDepth || !gjson.ValidBytes(row) {
		if !json.Valid(row) {
			return fmt.Errorf("invalid JSON %s: %w", quoteExcerpt(string(row)), json.Unmarshal(row, new(json.RawMessage)))
		}
	}
	if row[0] != '{' {
		return fmt.Errorf("expected a JSON object, got %s", quoteExcerpt(string(row)))
	}
	if !utf8.Valid(row) {
		return errors.New("the text is not valid UTF-8")
	}
	return nil
}

// parseKey returns the top-level field keyField of a valid JSON object. Parsers
// disagree on which of two equal field names counts, hence rejectDuplicate.
func parseKey(row []byte, keyField string, rejectDuplicate bool) (int64, error) {
	var literal string
	matchCount := 0
	// No reference to the aliased string outlives this call.
	gjson.Parse(unsafe.String(unsafe.SliceData(row), len(row))).ForEach(func(name, value gjson.Result) bool {
		if name.Str != keyField {
			return true
		}
		literal = value.Raw
		matchCount++
		return rejectDuplicate
	})
	if matchCount == 0 {
		return 0, fmt.Errorf("no key field %q in %s", keyField, quoteExcerpt(string(row)))
	}
	if matchCount > 1 {
		return 0, fmt.Errorf("key field %q occurs %d times", keyField, matchCount)
	}
	key, err := strconv.ParseInt(literal, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("key field %q is %s: expected a 64-bit integer without quotes, fraction or exponent", keyField, quoteExcerpt(literal))
	}
	return key, nil
}

func quoteExcerpt(text string) string {
	if len(text) > maxExcerptSize {
		return fmt.Sprintf("%#q...", text[:maxExcerptSize])
	}
	return fmt.Sprintf("%#q", text)
}
