package rows_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/proof"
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

// BenchmarkProvenRows has the rows of "proxies cost". It rotates over queries, because the cost depends on their alignment.
func BenchmarkProvenRows(b *testing.B) {
	const fileRowCount, queryCount = 65536, 64
	var text strings.Builder
	for key := range fileRowCount {
		fmt.Fprintf(&text, "{\"key\":%-10d,\"text\":\"%099x\"}\n", key, key)
	}
	file := newProvenFile(b, text.String())
	data, tree, size := &proof.CachedObject{Data: file.data}, bytes.NewReader(file.tree), int64(len(file.data))
	for _, rowCount := range []int64{32, 8192} {
		var queries [queryCount]rows.Query
		var encodings [queryCount][]byte
		random := rand.New(rand.NewPCG(1, 1))
		for index := range queries {
			from := random.Int64N(fileRowCount - rowCount)
			queries[index] = rows.Query{Root: file.root, Size: size, From: from, To: from + rowCount}
			encodings[index] = file.encodeAnswer(b, from, from+rowCount, 0)
		}
		b.Run(fmt.Sprint("encode/rows=", rowCount), func(b *testing.B) {
			for index := 0; b.Loop(); index = (index + 1) % queryCount {
				start, end, err := file.index.FindProofSpan(data, queries[index].From, queries[index].To, 0)
				err = errors.Join(err, proof.EncodeWithRange(io.Discard, data, tree, size, start, end))
				if err != nil {
					b.Fatal(err)
				}
			}
		})
		b.Run(fmt.Sprint("verify/rows=", rowCount), func(b *testing.B) {
			verifier, source := new(rows.Verifier), new(bytes.Reader)
			for index := 0; b.Loop(); index = (index + 1) % queryCount {
				source.Reset(encodings[index])
				verifier.Reset(source, queries[index])
				if _, err := io.Copy(io.Discard, verifier); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
