package origin

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func BenchmarkStoreUpload(b *testing.B) {
	content := bytes.Repeat([]byte("0123456789"), 50_000_000)
	digest, err := computeDigest(bytes.NewReader(content))
	require.NoError(b, err)
	store, err := openObjectStore(b.TempDir())
	require.NoError(b, err)
	defer store.close()
	b.SetBytes(int64(len(content)))
	for b.Loop() {
		// Like a request's body, the reader has no WriteTo.
		_, err := store.put("blocks/"+digest, digest, struct{ io.Reader }{bytes.NewReader(content)})
		require.NoError(b, err)
		b.StopTimer()
		require.NoError(b, store.delete("blocks/"+digest))
		b.StartTimer()
	}
}
