package manifest

import (
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Indexes of a record. The required fields precede formatField.
const (
	startField = iota
	endField
	urlField
	sizeField
	sha256Field
	formatField
	fieldCount
)

const requiredFieldList = "start,end,url,size,sha256"

var fieldNames = [fieldCount]string{"start", "end", "url", "size", "sha256", "format"}

// record holds the text of each field; a missing one is empty.
type record [fieldCount]string

// findField returns the index of the named field, or -1.
func findField(name string) int { return slices.Index(fieldNames[:], normalizeName(name)) }

func normalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}

func (r record) parse() (*pb.ChunkSpec, error) {
	for field := range r {
		if r[field] = strings.TrimSpace(r[field]); r[field] == "" && field < formatField {
			return nil, fmt.Errorf("%s is missing or empty", fieldNames[field])
		}
	}
	chunk := &pb.ChunkSpec{Url: r[urlField], Sha256: strings.ToLower(r[sha256Field])}
	var err error
	if chunk.Start, err = r.parseInteger(startField); err != nil {
		return nil, err
	}
	if chunk.End, err = r.parseInteger(endField); err != nil {
		return nil, err
	}
	if chunk.Size, err = r.parseInteger(sizeField); err != nil {
		return nil, err
	}
	if chunk.Format, err = ParseFormat(r[formatField]); err != nil {
		return nil, err
	}
	digest, err := hex.DecodeString(chunk.Sha256)
	switch {
	case err != nil || len(digest) != 32:
		return nil, fmt.Errorf("sha256 %.80q is not 64 hexadecimal digits", r[sha256Field])
	case chunk.Start >= chunk.End:
		return nil, fmt.Errorf("invalid range %d:%d: start must be below end", chunk.Start, chunk.End)
	case chunk.Size < 0:
		return nil, fmt.Errorf("size %d is negative", chunk.Size)
	case strings.ContainsRune(chunk.Url, unicode.ReplacementChar):
		return nil, fmt.Errorf("url %.200q is not valid UTF-8: save the manifest as UTF-8", chunk.Url)
	case strings.ContainsFunc(chunk.Url, unicode.IsControl):
		return nil, fmt.Errorf("url %.200q has a control character", chunk.Url)
	}
	return chunk, nil
}

var (
	// zeroFractionPattern matches an integer that a spreadsheet formatted with
	// decimals. It has at most 15 digits, because a float may have rounded more.
	zeroFractionPattern = regexp.MustCompile(`^([+-]?\d{1,15})[.,]00?$`)
	// groupedPattern matches thousands separators that cannot be a decimal separator.
	groupedPattern = regexp.MustCompile(`^[+-]?\d{1,3}((,\d{3}){2,}|(\.\d{3}){2,}|([\p{Zs}'’_]\d{3})+)$`)
	separators     = regexp.MustCompile(`[^\d+-]`)
)

func (r record) parseInteger(field int) (int64, error) {
	text := r[field]
	if value, err := strconv.ParseInt(text, 10, 64); err == nil {
		return value, nil
	}
	digits := zeroFractionPattern.ReplaceAllString(text, "$1")
	if groupedPattern.MatchString(text) {
		digits = separators.ReplaceAllString(text, "")
	}
	value, err := strconv.ParseInt(digits, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s %.80q is not an unambiguous 64-bit integer: write plain digits, without separators, exponent or unit", fieldNames[field], text)
	}
	return value, nil
}

// ParseFormat parses the name of a chunk format. The empty name is "auto".
func ParseFormat(name string) (pb.ChunkFormat, error) {
	switch normalizeName(name) {
	case "", "auto":
		return pb.ChunkFormat_CHUNK_FORMAT_UNSPECIFIED, nil
	case "jsonl", "jsonlines", "ndjson":
		return pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES, nil
	case "opaque":
		return pb.ChunkFormat_CHUNK_FORMAT_OPAQUE, nil
	}
	return 0, fmt.Errorf("unknown format %.80q: expected auto, jsonl or opaque", name)
}

// InferFormat returns the format that a file name or URL implies, if any.
func InferFormat(name string) pb.ChunkFormat {
	if name = strings.ToLower(name); strings.HasSuffix(name, ".jsonl") || strings.HasSuffix(name, ".ndjson") {
		return pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES
	}
	return pb.ChunkFormat_CHUNK_FORMAT_UNSPECIFIED
}
