package rows

import "cmp"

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
