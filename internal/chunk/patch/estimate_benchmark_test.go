package patch

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/tempfile"
)

// createEventLog returns a file of 500 MB. Two seeds give the same keys and addresses, and other data.
func createEventLog(b *testing.B, seed byte) File {
	var text bytes.Buffer
	random, data := rand.NewChaCha8([32]byte{seed}), make([]byte, 200)
	for key := range 1_000_000 {
		_, _ = random.Read(data)
		fmt.Fprintf(&text, `{"key":%d,"address":"0x%040x","topic":"transfer","data":"%x"}`+"\n", key, key%977, data)
	}
	file, size, err := tempfile.CreateFrom(&text)
	require.NoError(b, err)
	b.Cleanup(func() { _ = file.Close() })
	return io.NewSectionReader(file, 0, size)
}

func BenchmarkEstimateRewrite(b *testing.B) {
	target, base := createEventLog(b, 1), createEventLog(b, 2)
	for b.Loop() {
		commonBytes, err := EstimateCommonBytes(b.Context(), target, []File{base})
		require.NoError(b, err)
		b.ReportMetric(100*float64(commonBytes)/float64(target.Size()), "%common")
	}
}
