package rows

import (
	"bytes"
	"cmp"
)

// ReadKey returns the key of a line. isRow is false for a blank or invalid line.
// An empty keyField selects DefaultKeyField.
func ReadKey(line []byte, keyField string) (key int64, isRow bool) {
	row := trimLine(line)
	if len(row) == 0 {
		return 0, false
	}
	key, err := validateRow(row, cmp.Or(keyField, DefaultKeyField))
	return key, err == nil
}

// TrimLine returns the row of a line, which is empty for a blank one. Only a file's first line may have a byte order mark.
func TrimLine(line []byte, isFirst bool) []byte {
	if isFirst {
		line = bytes.TrimPrefix(line, byteOrderMark)
	}
	return trimLine(line)
}
