package scan

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestJSONValuesAreComparedByTheirType(t *testing.T) {
	const file = `{"key":1,"n":9007199254740993,"s":"\u00e9","b":true,"o":{"x":1}}
{"key":2,"n":9007199254740992,"s":"5","b":false,"o":null}
{"key":3,"n":-1.50e2,"s":null}
{"key":4,"\u006e":-0.0,"s":"null","o":{"x":10}}`
	for where, keys := range map[string]string{
		"n:9007199254740993": "1", "n:-150,0": "34", "n:150": "", "s:é,5": "12", "s:null": "3", `s:"null"`: "4",
		"b:false,null": "234", "o.x:1e1": "4", "o.x:null": "23", "b:true,false s:5": "2",
	} {
		var expected []string
		for _, key := range keys {
			expected = append(expected, fmt.Sprintf(`{"key":%c}`, key))
		}
		requireRows(t, file, where, "key", expected...)
	}
	requireRows(t, file, "key:1,3", "o n", `{"o":{"x":1},"n":9007199254740993}`, `{"o":null,"n":-1.50e2}`)
	requireRefusal(t, file, "n:1,x", "", ErrWrongType, `field "n" is 9007199254740993, which cannot be compared with "x", in a row with the key 1`)
	requireRefusal(t, file, "key:9 b:1", "", ErrWrongType, `field "b" is true`)
	requireRefusal(t, file, "o:1", "", ErrWrongType, "no lists or objects")
	requireRefusal(t, file, "s.x:1", "", ErrWrongType, "expected an object")
	requireRefusal(t, file, "o.y:1", "", ErrUnknownField, `"o.y"`)
	requireRefusal(t, `{"key":1,"a":1,"a":2}`, "a:2", "", ErrUnsupported, "occurs twice")
	requireRefusal(t, "{\"key\":2}\n[1]", "", "", ErrUnsupported, "no JSON object")
}

func TestAnUnknownJSONFieldIsRefusedBeforeAnyRow(t *testing.T) {
	var file, expected strings.Builder
	const rowCount = outputSize / 4
	for key := range rowCount {
		fmt.Fprintf(&file, "{\"key\":%d}\n", key)
		fmt.Fprintf(&expected, "{\"key\":%d,\"late\":null}\n", key)
	}
	requireRefusal(t, file.String(), "", "key late", ErrUnknownField, `no row of the key range has the field "late"`)
	last := fmt.Sprintf(`{"key":%d,"late":1}`, rowCount)
	requireRows(t, file.String()+last, "", "key late", expected.String()+last)
}

func TestKeyRangesOfUntidyJSONLinesAreExact(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	file, rowsByKey := "\xef\xbb\xbf", make([]string, 300)
	for key := range rowsByKey {
		for range random.IntN(4) {
			row := fmt.Sprintf(`{"key":%d,"text":"%s"}`, key, strings.Repeat("x", []int{0, 10, 100, 900, 40000}[min(random.IntN(40), random.IntN(5))]))
			file += []string{"", " ", "\n\n", strings.Repeat("\n", 4000)}[min(random.IntN(12), random.IntN(4))] + row + []string{"\n", "\r\n"}[random.IntN(2)]
			rowsByKey[key] += row + "\n"
		}
	}
	counted := &countingFile{content: strings.TrimSpace(file)}
	for range 200 {
		request := newRequest(t, nil, nil, counted.getChunk(0, 300))
		request.From = random.Int64N(300)
		request.To = min(request.From+1+random.Int64N(1<<random.IntN(9)), 300)
		actual, err := runRequest(t, request)
		require.NoError(t, err)
		require.Equal(t, strings.Join(rowsByKey[request.From:request.To], ""), actual)
	}
	request := newRequest(t, nil, nil, counted.getChunk(0, 300))
	request.From, request.To = 150, 151
	counted.byteCount.Store(0)
	_, err := runRequest(t, request)
	require.NoError(t, err)
	assert.Less(t, int(counted.byteCount.Load()), len(file)/2)
}
