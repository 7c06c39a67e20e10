package testenv

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// BuildProgram returns the path of the binary of a main package, whose directory is relative to the module's.
func BuildProgram(t testing.TB, directory string) string {
	path := filepath.Join(t.TempDir(), filepath.Base(directory))
	importPath := "github.com/fathom-archive/chunksched/" + directory
	output, err := exec.Command("go", "build", "-buildvcs=false", "-o", path, importPath).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

// RequireTunnels ends a test that may not create a TUN device in a network namespace of its own.
func RequireTunnels(t testing.TB) {
	output, err := exec.Command("unshare", "--map-root-user", "--net", "ip", "tuntap", "add", "mode", "tun").
		CombinedOutput()
	if err != nil {
		SkipUnlessRequired(t, "cannot create a TUN device in a network namespace: %v: %s", err, output)
	}
}
