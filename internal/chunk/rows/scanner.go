package rows

import (
	"encoding/binary"
	"math/bits"
	"strconv"
	"strings"
	"unicode/utf8"
)

// This file validates a row in one pass, without allocation. Each skip function takes
// the offset of a JSON element, and returns the offset after it, or rejected.

const (
	// rejected is above every offset, so each later step fails its own bounds check.
	rejected = MaxLineSize + 1
	// maxScanDepth bounds the recursion.
	maxScanDepth = 64
)

// rowScanner holds a row of at most MaxLineSize bytes.
type rowScanner struct {
	row      []byte
	keyField string
	// keyStart and keyEnd delimit the value of keyField. They are zero until it is found.
	keyStart, keyEnd int
	// extraDepth is added to maxScanDepth.
	extraDepth int
}

// scanRow returns the key of a valid, trimmed row. It rejects every invalid row, and
// valid ones with an escape in a top-level name or more than maxScanDepth levels.
func scanRow(row []byte, keyField string) (key int64, isAccepted bool) {
	s := rowScanner{row: row, keyField: keyField}
	if s.skipValue(0, 0) != len(row) || s.keyEnd == 0 || !utf8.Valid(row) {
		return 0, false
	}
	return s.decodeKey()
}

// scanKey is scanRow for a row that is known to be valid. It stops after the key.
func scanKey(row []byte, keyField string) (key int64, isAccepted bool) {
	s := rowScanner{row: row[:min(len(row), MaxLineSize)], keyField: keyField}
	offset, delimiter := 0, byte('{')
	for s.keyEnd == 0 && s.getByte(offset) == delimiter {
		memberEnd := s.skipMember(s.skipSpace(offset+1), 1)
		offset, delimiter = s.skipSpace(memberEnd), ','
	}
	isDelimited := s.getByte(offset) == ',' || s.getByte(offset) == '}'
	if s.keyEnd == 0 || !isDelimited {
		return 0, false
	}
	return s.decodeKey()
}

func (s *rowScanner) decodeKey() (key int64, isInteger bool) {
	key, err := strconv.ParseInt(string(s.row[s.keyStart:s.keyEnd]), 10, 64)
	return key, err == nil
}

// getByte returns zero, which is invalid anywhere in JSON, beyond the end of the row.
func (s *rowScanner) getByte(offset int) byte {
	if uint(offset) < uint(len(s.row)) {
		return s.row[offset]
	}
	return 0
}

func (s *rowScanner) skipSpace(offset int) int {
	for s.getByte(offset) <= ' ' && isSpace(s.getByte(offset)) {
		offset++
	}
	return offset
}

func (s *rowScanner) skipValue(offset, depth int) int {
	switch s.getByte(offset) {
	case '"':
		end, _ := s.skipString(offset)
		return end
	case '{':
		return s.skipContainer(offset, depth+1, '}')
	case '[':
		return s.skipContainer(offset, depth+1, ']')
	case 't':
		return s.skipLiteral(offset, "true")
	case 'f':
		return s.skipLiteral(offset, "false")
	case 'n':
		return s.skipLiteral(offset, "null")
	}
	return s.skipNumber(offset)
}

func (s *rowScanner) skipLiteral(offset int, literal string) int {
	if end := offset + len(literal); end <= len(s.row) && string(s.row[offset:end]) == literal {
		return end
	}
	return rejected
}

// skipContainer skips an object or an array, which ends with closer.
func (s *rowScanner) skipContainer(offset, depth int, closer byte) int {
	if depth > maxScanDepth+s.extraDepth {
		return rejected
	}
	offset = s.skipSpace(offset + 1)
	if s.getByte(offset) == closer {
		return offset + 1
	}
	for {
		if closer == '}' {
			offset = s.skipMember(offset, depth)
		} else {
			offset = s.skipValue(offset, depth)
		}
		offset = s.skipSpace(offset)
		switch s.getByte(offset) {
		case ',':
			offset = s.skipSpace(offset + 1)
		case closer:
			return offset + 1
		default:
			return rejected
		}
	}
}

func (s *rowScanner) skipMember(offset, depth int) int {
	if s.getByte(offset) != '"' {
		return rejected
	}
	nameEnd, hasEscape := s.skipString(offset)
	colon := s.skipSpace(nameEnd)
	if s.getByte(colon) != ':' || depth == 1 && hasEscape {
		return rejected
	}
	start := s.skipSpace(colon + 1)
	end := s.skipValue(start, depth)
	if depth == 1 && string(s.row[offset+1:nameEnd-1]) == s.keyField {
		if s.keyEnd != 0 {
			return rejected
		}
		s.keyStart, s.keyEnd = start, end
	}
	return end
}

func (s *rowScanner) skipString(offset int) (end int, hasEscape bool) {
	for offset++; ; hasEscape = true {
		offset = skipUnescaped(s.row, offset)
		switch s.getByte(offset) {
		case '"':
			return offset + 1, hasEscape
		case '\\':
			offset = s.skipEscape(offset)
		default:
			return rejected, false
		}
	}
}

// skipUnescaped stops at a quote, a backslash or a control character. It tests eight bytes at a time.
func skipUnescaped(row []byte, offset int) int {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	for ; offset+8 <= len(row); offset += 8 {
		word := binary.LittleEndian.Uint64(row[offset : offset+8])
		// A subtraction sets the high bit of a matching byte. Its borrow affects later bytes only.
		matches := ((word - ones*' ') | ((word ^ ones*'"') - ones) | ((word ^ ones*'\\') - ones)) &^ word & highBits
		if matches != 0 {
			return offset + bits.TrailingZeros64(matches)/8
		}
	}
	for offset < len(row) && row[offset] >= ' ' && row[offset] != '"' && row[offset] != '\\' {
		offset++
	}
	return offset
}

func (s *rowScanner) skipEscape(offset int) int {
	switch s.getByte(offset + 1) {
	case '"', '\\', '/', 'b', 'f', 'n', 'r', 't':
		return offset + 2
	case 'u':
		for index := range 4 {
			if strings.IndexByte("0123456789abcdefABCDEF", s.getByte(offset+2+index)) < 0 {
				return rejected
			}
		}
		return offset + 6
	}
	return rejected
}

func (s *rowScanner) skipNumber(offset int) int {
	if s.getByte(offset) == '-' {
		offset++
	}
	if s.getByte(offset) == '0' {
		offset++
	} else {
		offset = s.skipDigits(offset)
	}
	if s.getByte(offset) == '.' {
		offset = s.skipDigits(offset + 1)
	}
	if exponent := s.getByte(offset); exponent == 'e' || exponent == 'E' {
		offset++
		if s.getByte(offset) == '+' || s.getByte(offset) == '-' {
			offset++
		}
		offset = s.skipDigits(offset)
	}
	return offset
}

// skipDigits requires at least one digit.
func (s *rowScanner) skipDigits(start int) int {
	offset := start
	for s.getByte(offset)-'0' <= 9 {
		offset++
	}
	if offset == start {
		return rejected
	}
	return offset
}
