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
	// encoding/json decodes each lone surrogate as U+FFFD.
	var replacements []string
	for code := range 0x800 {
		replacements = append(replacements, string([]byte{0xed, 0xa0 | byte(code>>6), 0x80 | byte(code)&0x3f}), "\ufffd")
	}
	surrogateReplacer := strings.NewReplacer(replacements...)
	f.Add([]byte(`{"\ud800\ud800\udc00\udfff\/\b\f\r\t\\":1}`))
	f.Fuzz(func(t *testing.T, line []byte) {
		row := trimLine(line)
		if !utf8.Valid(row) || bytes.Count(row, []byte("[")) >= maxNestingDepth {
			t.Skip()
		}
		var expected map[string]json.RawMessage
		isObject, actual := json.Unmarshal(row, &expected) == nil && expected != nil, map[string]json.RawMessage{}
		require.Equal(t, isObject, VisitMembers(row, func(name, value []byte) { actual[surrogateReplacer.Replace(string(name))] = value }))
		if isObject {
			require.Equal(t, expected, actual)
		}
	})
}
