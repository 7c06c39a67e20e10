// Package enumname gives the values of protocol enums the names that users see.
package enumname

import (
	"strconv"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// Format returns a value's name in lower case, without the prefix of its type, or
// its number if this build does not know it.
func Format(value protoreflect.Enum) string {
	return FormatNumber(value.Descriptor(), value.Number())
}

// FormatNumber is Format for a value that was read by reflection.
func FormatNumber(enum protoreflect.EnumDescriptor, number protoreflect.EnumNumber) string {
	value := enum.Values().ByNumber(number)
	if value == nil {
		return strconv.Itoa(int(number))
	}
	prefix := strings.TrimSuffix(string(enum.Values().ByNumber(0).Name()), "UNSPECIFIED")
	return strings.ToLower(strings.TrimPrefix(string(value.Name()), prefix))
}
