package clientfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzReadAcceptsWhatItWrites(f *testing.F) {
	f.Add("version: 1\nschedulers: ['a:1']\ncredentials: admin\ngateways: [http://g]\ngateway_ca: /ca.pem\n")
	path := filepath.Join(f.TempDir(), "client.yaml")
	f.Fuzz(func(t *testing.T, text string) {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		file, err := Read(path)
		if err != nil {
			return
		}
		require.True(t, file.Credentials == "" && len(file.Schedulers) == 0 || filepath.IsAbs(file.Credentials))
		require.NoError(t, Write(path, file))
		again, err := Read(path)
		require.NoError(t, err)
		require.Equal(t, file.Credentials, again.Credentials)
	})
}
