package formattest

import (
	"archive/zip"
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

// ReplaceMember returns a valid ZIP file in which one member has other contents, as `zip -0 --update` would leave it.
func ReplaceMember(t testing.TB, archive []byte, name, content string) []byte {
	reader, err := zip.NewReader(bytes.NewReader(archive), int64(len(archive)))
	require.NoError(t, err)
	var output bytes.Buffer
	writer := zip.NewWriter(&output)
	for _, member := range reader.File {
		if member.Name != name {
			require.NoError(t, writer.Copy(member))
			continue
		}
		replaced, err := writer.CreateHeader(&zip.FileHeader{Name: name, Extra: member.Extra})
		require.NoError(t, err)
		_, err = io.WriteString(replaced, content)
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	return output.Bytes()
}
