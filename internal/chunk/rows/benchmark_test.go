package rows_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func BenchmarkValidate(b *testing.B) {
	for _, test := range []struct{ name, format string }{
		{"flat", `{"key":%d,"object":%d,"data":"%s"}`},
		{"nested", `{"ok": true, "key": %d, "logs": [{"topics": [1, 2.5e3, null], "gas": %d}, {"data": "0x%s"}], "memo": "caf\u00e9 \"größe\"\n"}`},
	} {
		b.Run(test.name, func(b *testing.B) {
			var file []byte
			random := rand.New(rand.NewPCG(1, 1))
			for key := 0; len(file) < 1_000_000; key++ {
				file = fmt.Appendf(file, test.format+"\n", key, random.IntN(200_000), strings.Repeat("a", 40+random.IntN(100)))
			}
			b.SetBytes(int64(len(file)))
			b.ReportAllocs()
			for b.Loop() {
				_, err := rows.Validate(bytes.NewReader(file), &pb.ChunkSpec{End: math.MaxInt64, Size: int64(len(file))}, "")
				require.NoError(b, err)
			}
		})
	}
}
