package rows

import (
	"bytes"
	"encoding/json"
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

// DecodeString takes a valid JSON string. The result may alias it.
func DecodeString(quoted []byte) []byte {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1]
	}
	var text string
	_ = json.Unmarshal(quoted, &text)
	return []byte(text)
}

// NeedsEscape reports whether text has a character that a JSON string must escape.
func NeedsEscape(text []byte) bool { return skipUnescaped(text, 0) < len(text) }
