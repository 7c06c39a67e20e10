package rows

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

func FuzzVisitMembersAgreesWithTheStandardLibrary(f *testing.F) {
	for _, seed := range []string{
		`{}`, `{ "a" : 1 , "\u0062\"" : {"c\n":[1,{}]} }`, `{"a":1,}`, `{"a":1}x`, `{"a" 1}`, `{a":1}`, `{"a":}`, `{"a":1`, `[1]`, `{,}`,
		`{"a":` + strings.Repeat("[", 5000) + strings.Repeat("]", 5000) + `}`,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		row := trimLine(line)
		if !utf8.Valid(row) || bytes.Count(row, []byte("[")) >= maxNestingDepth {
			t.Skip()
		}
		var expected map[string]json.RawMessage
		isObject, actual := json.Unmarshal(row, &expected) == nil && expected != nil, map[string]json.RawMessage{}
		require.Equal(t, isObject, VisitMembers(row, func(name, value []byte) { actual[string(name)] = value }))
		if isObject {
			require.Equal(t, expected, actual)
		}
	})
}
