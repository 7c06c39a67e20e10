package rows

import (
	"bytes"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// VisitMembers calls visit with the decoded name and the JSON value of each member of a trimmed
// object. It reports whether that is a valid object, within the limits of a row. It does not check UTF-8.
func VisitMembers(object []byte, visit func(name, value []byte)) bool {
	s := rowScanner{row: object, extraDepth: maxNestingDepth}
	if len(object) > MaxLineSize || s.getByte(0) != '{' {
		return false
	}
	offset := s.skipSpace(1)
	for hasMember := s.getByte(offset) != '}'; hasMember; {
		nameEnd, _ := s.skipString(offset)
		colon := s.skipSpace(nameEnd)
		start := s.skipSpace(colon + 1)
		end := s.skipValue(start, 1)
		if s.getByte(offset) != '"' || s.getByte(colon) != ':' || end > len(object) {
			return false
		}
		visit(DecodeString(object[offset:nameEnd]), object[start:end])
		offset = s.skipSpace(end)
		if hasMember = s.getByte(offset) == ','; hasMember {
			offset = s.skipSpace(offset + 1)
		}
	}
	return s.getByte(offset) == '}' && offset+1 == len(object)
}

// DecodeString takes a valid JSON string. The result may alias it. A lone surrogate keeps
// its three bytes (WTF-8), because encoding/json would make all of them equal to U+FFFD.
func DecodeString(quoted []byte) []byte {
	const escapeLetters, escapedBytes, unicodeEscapeSize = `"\/bfnrt`, "\"\\/\b\f\n\r\t", len(`\u0000`)
	rest := quoted[1 : len(quoted)-1]
	if bytes.IndexByte(rest, '\\') < 0 {
		return rest
	}
	text := make([]byte, 0, len(rest))
	for len(rest) > 0 {
		switch code := parseUnicodeEscape(rest); {
		case rest[0] != '\\':
			text, rest = append(text, rest[0]), rest[1:]
		case code < 0:
			text, rest = append(text, escapedBytes[strings.IndexByte(escapeLetters, rest[1])]), rest[2:]
		case !utf16.IsSurrogate(code):
			text, rest = utf8.AppendRune(text, code), rest[unicodeEscapeSize:]
		default:
			rest = rest[unicodeEscapeSize:]
			if paired := utf16.DecodeRune(code, parseUnicodeEscape(rest)); paired != utf8.RuneError {
				text, rest = utf8.AppendRune(text, paired), rest[unicodeEscapeSize:]
			} else {
				text = append(text, 0xe0|byte(code>>12), 0x80|byte(code>>6)&0x3f, 0x80|byte(code)&0x3f)
			}
		}
	}
	return text
}

// parseUnicodeEscape returns -1 unless text starts with \uXXXX.
func parseUnicodeEscape(text []byte) rune {
	if len(text) < 6 || text[0] != '\\' || text[1] != 'u' {
		return -1
	}
	code, _ := strconv.ParseUint(string(text[2:6]), 16, 16) // The string is valid.
	return rune(code)
}

// NeedsEscape reports whether text has a character that a JSON string must escape.
func NeedsEscape(text []byte) bool { return skipUnescaped(text, 0) < len(text) }
