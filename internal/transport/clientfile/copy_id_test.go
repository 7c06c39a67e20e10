package clientfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWriteCopyIDKeepsTheRestOfTheFile(t *testing.T) {
	const original = "# Staging.\ncredentials: ../admin # shared\nschedulers: ['a:1', 'b:1']\n"
	target, link := filepath.Join(t.TempDir(), "client.yaml"), filepath.Join(t.TempDir(), "link.yaml")
	require.NoError(t, os.WriteFile(target, []byte(original), 0o600))
	require.NoError(t, os.Symlink(target, link))
	for _, step := range []struct{ copyID, expectedLine string }{{"first", "copy_id: first\n"}, {"second", "copy_id: second\n"}, {"", ""}} {
		require.NoError(t, WriteCopyID(link, step.copyID))
		text, err := os.ReadFile(target)
		require.NoError(t, err)
		assert.Equal(t, original+step.expectedLine, string(text))
	}
}
