package manifest

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/patch"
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
	blake3Field
	schemaHashField
	validatedKeysField
	originChecksumField
	tablesField
	partsField
	partClaimsField
	partsDigestField
	patchURLField
	patchSizeField
	baseSHA256Field
	fieldCount
)

// UnknownSize is the size of a chunk whose record has none.
const UnknownSize = -1

// requiredFields is the number of leading fields that each record must have.
type requiredFields int

func (f requiredFields) String() string { return strings.Join(fieldNames[:f], ",") }

var fieldNames = [fieldCount]string{
	"start", "end", "url", "size", "sha256", "format", "blake3", "schema_hash", "validated_keys", "origin_checksum",
	"table_summaries", "part_hashes", "part_claims", "parts_digest", "patch_url", "patch_size", "base_sha256",
}

var normalizedFieldNames = func() (names [fieldCount]string) {
	for field, name := range fieldNames {
		names[field] = normalizeName(name)
	}
	return names
}()

// record holds the text of each field; a missing one is empty.
type record [fieldCount]string

// findField returns the index of the named field, or -1.
func findField(name string) int { return slices.Index(normalizedFieldNames[:], normalizeName(name)) }

func normalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}

func (r record) parse(required requiredFields) (*pb.ChunkSpec, error) {
	for field := range r {
		r[field] = strings.TrimSpace(r[field])
	}
	if err := r.requireFields(startField, int(required)); err != nil {
		return nil, err
	}
	chunk := &pb.ChunkSpec{Size: UnknownSize, ValidatedKeys: r[validatedKeysField]}
	var failures [fieldCount]error
	chunk.Start, failures[startField] = r.parseInteger(startField)
	chunk.End, failures[endField] = r.parseInteger(endField)
	chunk.Url, failures[urlField] = r.parseURL(urlField)
	if r[sizeField] != "" {
		chunk.Size, failures[sizeField] = r.parseInteger(sizeField)
	}
	if r[sha256Field] != "" {
		chunk.Sha256, failures[sha256Field] = parseDigest(sha256Field, r[sha256Field])
	}
	chunk.Format, failures[formatField] = ParseFormat(r[formatField])
	if r[blake3Field] != "" {
		chunk.Root, failures[blake3Field] = parseDigest(blake3Field, r[blake3Field])
	}
	if r[schemaHashField] != "" {
		var err error
		if chunk.SchemaHash, err = strconv.ParseUint(r[schemaHashField], 16, 64); err != nil {
			failures[schemaHashField] = fmt.Errorf("schema_hash %.80q is not 16 hexadecimal digits", r[schemaHashField])
		}
	}
	if r[originChecksumField] != "" {
		var err error
		if chunk.OriginChecksum, err = strconv.ParseUint(r[originChecksumField], 16, 64); err != nil {
			failures[originChecksumField] = fmt.Errorf("origin_checksum %.80q is not 16 hexadecimal digits", r[originChecksumField])
		}
	}
	if chunk.Tables, failures[tablesField] = format.ParseTables(r[tablesField]); failures[tablesField] != nil {
		failures[tablesField] = fmt.Errorf("table_summaries: %w", failures[tablesField])
	}
	if cmp.Or(r[patchURLField:]...) != "" {
		chunk.Patch, failures[patchURLField] = r.parsePatch()
	}
	err := cmp.Or(failures[:]...)
	switch {
	case err != nil:
		return nil, err
	case chunk.Start >= chunk.End:
		return nil, fmt.Errorf("invalid range %d:%d: start must be below end", chunk.Start, chunk.End)
	case chunk.Size < 0 && r[sizeField] != "":
		return nil, fmt.Errorf("size %d is negative", chunk.Size)
	case r[partsField] != "":
		if err := r.addParts(chunk); err != nil {
			return nil, fmt.Errorf("%w; run `chunksched chunk manifest` without the field part_hashes", err)
		}
	}
	return chunk, nil
}

// requireFields checks the fields with indexes in [start, end).
func (r record) requireFields(start, end int) error {
	index := slices.Index(r[start:end], "")
	if index >= 0 {
		return fmt.Errorf("%s is missing or empty", fieldNames[start+index])
	}
	return nil
}

func (r record) parsePatch() (*pb.Patch, error) {
	if err := r.requireFields(patchURLField, fieldCount); err != nil {
		return nil, fmt.Errorf("%w: a patch needs %s", err, strings.Join(fieldNames[patchURLField:], ", "))
	}
	url, urlError := r.parseURL(patchURLField)
	size, sizeError := r.parseInteger(patchSizeField)
	bases := strings.FieldsFunc(r[baseSHA256Field], func(character rune) bool {
		return unicode.IsSpace(character) || strings.ContainsRune(",;|", character)
	})
	err := cmp.Or(urlError, sizeError)
	switch {
	case err != nil:
		return nil, err
	case size <= 0:
		return nil, fmt.Errorf("patch_size %d is not positive", size)
	case len(bases) == 0 || len(bases) > patch.MaxBaseCount:
		return nil, fmt.Errorf("base_sha256 has %d hashes, expected 1 to %d", len(bases), patch.MaxBaseCount)
	}
	for index, text := range bases {
		bases[index], err = parseDigest(baseSHA256Field, text)
		if err != nil {
			return nil, err
		}
	}
	return &pb.Patch{Url: url, Size: size, BaseSha256: bases}, nil
}

func parseDigest(field int, text string) (string, error) {
	digest, err := hex.DecodeString(text)
	if err != nil || len(digest) != sha256.Size {
		return "", fmt.Errorf("%s %.80q is not 64 hexadecimal digits", fieldNames[field], text)
	}
	return strings.ToLower(text), nil
}

func (r record) parseURL(field int) (string, error) {
	switch {
	case strings.ContainsRune(r[field], unicode.ReplacementChar):
		return "", fmt.Errorf("%s %.200q is not valid UTF-8: save the manifest as UTF-8", fieldNames[field], r[field])
	case strings.ContainsFunc(r[field], unicode.IsControl):
		return "", fmt.Errorf("%s %.200q has a control character", fieldNames[field], r[field])
	}
	return r[field], nil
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
		return format.Unspecified, nil
	case "jsonl", "jsonlines", "ndjson":
		return format.JSONLines, nil
	case "parquet":
		return format.Parquet, nil
	case "zip":
		return format.Zip, nil
	case "opaque":
		return format.Opaque, nil
	}
	return 0, fmt.Errorf("unknown format %.80q: expected auto, jsonl, parquet, zip or opaque", name)
}
