package manifest

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

func TestLongRecordIsRefusedBeforeItIsParsed(t *testing.T) {
	const size = 16 * maxRecordBytes
	commas := strings.Repeat(",", size)
	for name, test := range map[string]struct{ text, message string }{
		"first line":    {commas, "line 1: the record exceeds the limit of 1 MiB"},
		"later line":    {header + "\n\n" + commas, "line 4: the record exceeds"},
		"several lines": {header + strings.Repeat("\"\n\",,,,,", size/8), "line 2: the record exceeds"},
		"JSON":          {`{"base_sha256":[` + strings.Repeat("0,", size/2) + "0]}", "line 1: expected one JSON object on each line: the record exceeds"},
	} {
		var err error
		byteCount := testenv.MeasureAllocation(func() { _, err = Read(strings.NewReader(test.text)) })
		assert.ErrorContains(t, err, test.message, name)
		assert.Less(t, byteCount, 32*size, name)
	}
	chunks, err := Read(strings.NewReader(expandDigests(header + strings.Repeat("\n", 2*maxRecordBytes) + "0,1,a,1,HASH\n")))
	require.NoError(t, err)
	assert.Len(t, chunks, 1)
}

func FuzzReadTakesLinearMemory(f *testing.F) {
	for _, seed := range []string{cleanCSV, cleanJSON, strings.Repeat(",", 5000), header + strings.Repeat("\"\n\",", 5000), strings.Repeat(`{"a":`, 5000)} {
		f.Add(expandDigests(seed))
	}
	f.Fuzz(func(t *testing.T, text string) {
		require.Less(t, testenv.MeasureAllocation(func() { _, _ = Read(strings.NewReader(text)) }), 8<<20+1000*len(text))
	})
}
