package rows_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// rowFormats take a key and a text. Most have something that resembles the key before it.
var rowFormats = []string{
	`{"key":%d,"t":"%s"}`, `{"x":{"key":1},"key":%d,"t":"%s"}`, `{"a":"\"key\":3,", "key" : %d ,"t":"%s"}`,
	`{"k\u0065y":%d,"t":"%s"}`, ` {	"keys":[{"key":9},2],"key":%d,"t":"é%s"}`, `{"\\":"\\","Key":7,"key":%d,"t":"%s"}`,
}

// fileModel knows the rows of a file without parsing it.
type fileModel struct {
	// text ends with the last row's brace.
	text string
	keys []int64
	rows []string
}

func generateFileModel(random *rand.Rand) (model fileModel) {
	var text strings.Builder
	isIrregular, maxTextSize := random.IntN(2) == 0, []int{5, 200, 3000, 40000}[random.IntN(4)]
	maxRowCount := 1 + 600_000/(maxTextSize+30)>>random.IntN(8)
	key := int64(0)
	for range 1 + random.IntN(maxRowCount) {
		key += random.Int64N(3)
		line := fmt.Sprintf(rowFormats[random.IntN(len(rowFormats))], key, strings.Repeat("z", random.IntN(maxTextSize)))
		row := strings.TrimSpace(line) + "\n"
		model.keys, model.rows = append(model.keys, key), append(model.rows, row)
		if isIrregular {
			row = line + []string{"\n", "\r\n", " \n\n"}[random.IntN(3)]
		}
		text.WriteString(row)
	}
	model.text = strings.TrimRight(text.String(), " \r\n")
	return model
}

func (m fileModel) selectRows(from, to int64) string {
	start, _ := slices.BinarySearch(m.keys, from)
	end, _ := slices.BinarySearch(m.keys, to)
	return strings.Join(m.rows[start:end], "")
}

// forgeAnswers returns encodings that a worker could send instead of honest, by name.
func forgeAnswers(t *testing.T, random *rand.Rand, file provenFile, honest []byte, from, to int64) map[string][]byte {
	flipped := bytes.Clone(honest)
	flipped[random.IntN(len(flipped))>>random.IntN(8)] ^= 1 << random.IntN(8)
	size := int64(len(file.data))
	start, otherFrom := random.Int64N(size), from+random.Int64N(5)-2
	return map[string][]byte{
		"flipped bit":     flipped,
		"truncation":      honest[:random.IntN(len(honest))],
		"other span":      file.encodeSpan(t, start, start+1+random.Int64N(size-start)),
		"end of the file": file.encodeSpan(t, size-random.Int64N(6), size),
		"other keys":      file.encodeAnswer(t, otherFrom, max(otherFrom, to+random.Int64N(5)-2), 0),
	}
}

func FuzzAnswersEqualTheModel(f *testing.F) {
	for seed := range uint64(10 * len(fileEndings)) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		model := generateFileModel(random)
		file := newProvenFile(t, model.text+fileEndings[seed%uint64(len(fileEndings))])
		lastKey := slices.Max(model.keys)
		for range 20 {
			from := random.Int64N(lastKey + 2)
			to := from + random.Int64N(lastKey+3)>>random.IntN(8)
			expected, honest := model.selectRows(from, to), file.encodeAnswer(t, from, to, 0)
			answer, err := io.ReadAll(file.newVerifier(honest, from, to, 0))
			require.NoError(t, err)
			require.True(t, expected == string(answer), "proven rows [%d, %d) differ", from, to)
			for name, forged := range forgeAnswers(t, random, file, honest, from, to) {
				answer, err := io.ReadAll(file.newVerifier(forged, from, to, 0))
				require.True(t, strings.HasPrefix(expected, string(answer)), "%s: rows [%d, %d) are wrong", name, from, to)
				require.True(t, err != nil || len(answer) == len(expected), "%s: rows [%d, %d) are incomplete", name, from, to)
			}
		}
	})
}
