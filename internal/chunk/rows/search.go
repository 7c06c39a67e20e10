package rows

import "bytes"

// FindLastKey takes the output of a Verifier, with at least one row. It returns the key of the last row, and the
// offset of the first row with that key.
func FindLastKey(rows []byte, keyField string) (key int64, offset int, err error) {
	lastStart := bytes.LastIndexByte(rows[:len(rows)-1], '\n') + 1
	if key, err = findKey(rows[lastStart:], keyField); err == nil {
		offset, err = BisectRows(rows[:lastStart], keyField, key)
	}
	return key, offset, err
}
