package scan

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzFilterTakesLinearMemory(f *testing.F) {
	for _, seed := range []string{`a.b:1,"x",null`, `"\ud800":"\udc00\n"`, strings.Repeat("a.", 15000) + "a:1", "a:" + strings.Repeat("1,", 15000) + "1", strings.Repeat(`"a",`, 7000) + "b"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		conditions, _ := ParseConditions([]string{text})
		fields, _ := ParseFields(text)
		newJSONFilter(Filter{Conditions: conditions, Fields: fields}, "key")
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(1<<20+600*len(text)))
	})
}
