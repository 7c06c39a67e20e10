package rows

import (
	"bytes"
	"cmp"
	"strconv"
	"strings"
)

// splitNumber takes a JSON number, which is sign times digits times 10^exponent. The digits have no zero
// at either end, and use the capacity of buffer.
func splitNumber(buffer []byte, number string) (sign int, digits []byte, exponent int) {
	if index := strings.IndexAny(number, "eE"); index >= 0 {
		// An exponent that overflows is clamped, far beyond those that a filter accepts.
		parsed, _ := strconv.ParseInt(number[index+1:], 10, 32)
		number, exponent = number[:index], int(parsed)
	}
	number, isNegative := strings.CutPrefix(number, "-")
	whole, fraction, _ := strings.Cut(number, ".")
	buffer = append(append(buffer[:0], whole...), fraction...)
	digits = bytes.TrimRight(buffer, "0")
	exponent += len(buffer) - len(digits) - len(fraction)
	switch digits = bytes.TrimLeft(digits, "0"); {
	case len(digits) == 0:
		return 0, nil, 0
	case isNegative:
		return -1, digits, exponent
	}
	return 1, digits, exponent
}

// FormatCanonicalNumber returns a text that is equal for equal JSON numbers, in the capacity of buffer. Indexes store
// its hash.
func FormatCanonicalNumber(buffer []byte, number string) []byte {
	sign, digits, exponent := splitNumber(buffer, number)
	if sign == 0 {
		return nil
	}
	if sign < 0 {
		digits = append(digits, '-')
	}
	return strconv.AppendInt(append(digits, 'e'), int64(exponent), 10)
}

// CompareNumbers orders two JSON numbers exactly.
func CompareNumbers(a, b string) int {
	var buffers [2][32]byte
	aSign, aDigits, aExponent := splitNumber(buffers[0][:], a)
	bSign, bDigits, bExponent := splitNumber(buffers[1][:], b)
	magnitudeOrder := cmp.Or(
		cmp.Compare(aExponent+len(aDigits), bExponent+len(bDigits)),
		bytes.Compare(aDigits, bDigits),
	)
	return cmp.Or(cmp.Compare(aSign, bSign), aSign*magnitudeOrder)
}
