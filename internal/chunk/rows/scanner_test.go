package rows

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var validRows = []string{
	`{"key":-9223372036854775808}`,
	`{"a":"","key":9223372036854775807,"kez":1}`,
	"{ \"key\" :\t-0 , \"a\" : [ true , false , null , { } , [ ] ] }",
	`{"a":[0,-1.25e+10,3E-2,{"key":"x","\n":1}],"key":10}`,
	`{"key":1,"text":"0123456789abcdef \"\\\/\b\f\n\r\t\u00e9\uD83d größe € 0123456789"}`,
}

// compareWithParser requires scanRow to accept only what the parsers accept, with the same key,
// and findKey to return the key of every valid row.
func compareWithParser(t *testing.T, row []byte) {
	foundKey, findErr := findKey(row, DefaultKeyField)
	expected, err := parseRow(row, DefaultKeyField)
	if err == nil && (findErr != nil || foundKey != expected) {
		t.Fatalf("findKey returned %d and error %v for %q, expected %d", foundKey, findErr, row, expected)
	}
	key, isAccepted := scanRow(row, DefaultKeyField)
	if !isAccepted {
		return
	}
	if err != nil || key != expected || !json.Valid(row) {
		t.Fatalf("scanRow accepted %q with key %d; parseRow returned %d and error %v", row, key, expected, err)
	}
}

func TestScannerAcceptsNoInvalidEditOfARow(t *testing.T) {
	for _, text := range validRows {
		row := []byte(text)
		_, isAccepted := scanRow(row, DefaultKeyField)
		require.True(t, isAccepted, text)
		for offset := range row {
			compareWithParser(t, row[:offset])
			compareWithParser(t, slices.Concat(row[:offset], row[offset+1:]))
			for value := range 256 {
				compareWithParser(t, slices.Concat(row[:offset], []byte{byte(value)}, row[offset+1:]))
				compareWithParser(t, slices.Concat(row[:offset+1], []byte{byte(value)}, row[offset+1:]))
			}
		}
	}
}

func TestValidRowsThatTheScannerRejectsAreParsed(t *testing.T) {
	nested := strings.Repeat("[", maxScanDepth) + strings.Repeat("]", maxScanDepth)
	for _, row := range []string{`{"k\u0065y":7}`, `{"a":` + nested + `,"key":7}`} {
		key, err := validateRow([]byte(row), DefaultKeyField)
		require.NoError(t, err)
		assert.EqualValues(t, 7, key)
	}
}

func TestRowValidationAllocatesNothing(t *testing.T) {
	for _, text := range validRows {
		row := []byte(text)
		var err error
		assert.Zero(t, testing.AllocsPerRun(10, func() { _, err = validateRow(row, DefaultKeyField) }), text)
		assert.NoError(t, err)
	}
}

func FuzzScanRow(f *testing.F) {
	for _, row := range validRows {
		f.Add([]byte(row))
	}
	f.Fuzz(compareWithParser)
}
