package rows_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestLargeWritesGiveResultOfSmallOnes(t *testing.T) {
	const rowCount = 2000
	valid := make([]string, rowCount)
	for key := range valid {
		valid[key] = fmt.Sprintf(`{"key":%d,"text":"%01000d"}`, key, key)
	}
	oddLines := []string{"", " \r", "{", `{"key":0}`, `{"key":-1}`, "\xef\xbb\xbf{\"key\":0}", strings.Repeat(" ", 700_000)}
	rapid.Check(t, func(t *rapid.T) {
		lines := slices.Clone(valid)
		for range rapid.IntRange(0, 3).Draw(t, "odd line count") {
			lines[rapid.IntRange(0, rowCount-1).Draw(t, "index")] = oddLines[rapid.IntRange(0, len(oddLines)-1).Draw(t, "kind")]
		}
		file := []byte(strings.Join(lines, "\n"))
		validateFile := func(writeSize int) []any {
			validator := rows.NewValidator(&pb.ChunkSpec{End: rowCount, Size: int64(len(file))}, "")
			for part := range slices.Chunk(file, writeSize) {
				_, _ = validator.Write(part)
			}
			index, err := validator.Finish()
			return []any{index, fmt.Sprint(err)}
		}
		require.Equal(t, validateFile(10_000), validateFile(rapid.IntRange(600_000, len(file)).Draw(t, "write size")))
	})
}
