//go:build linux

package history

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const clockOffsetVariable = "TEST_CLOCK_OFFSET_SECONDS"

// writeClockOverlay returns a file for `go build -overlay`, with which time.Now adds clockOffsetVariable
// to the wall clock of its own process. The machine's clock and monotonic time stay as they are.
func writeClockOverlay(t *testing.T) string {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	require.NoError(t, err)
	sourcePath := filepath.Join(strings.TrimSpace(string(root)), "src", "time", "time.go")
	source, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	const statement = "sec, nsec, mono := runtimeNow()\n"
	require.Equal(t, 1, strings.Count(string(source), statement), "occurrences of %q in %s", statement, sourcePath)
	directory := t.TempDir()
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{
		sourcePath: filepath.Join(directory, "time.go"),
		filepath.Join(filepath.Dir(sourcePath), "offset.go"): filepath.Join(directory, "offset.go"),
	}})
	require.NoError(t, err)
	for name, content := range map[string]string{
		"overlay.json": string(overlay),
		"time.go":      strings.Replace(string(source), statement, statement+"sec += offsetSeconds\n", 1),
		"offset.go": `package time
			import "syscall"
			var offsetSeconds = func() int64 {
				text, _ := syscall.Getenv("` + clockOffsetVariable + `")
				seconds, _ := atoi(text)
				return int64(seconds)
			}()`,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	return filepath.Join(directory, "overlay.json")
}

// buildEnvironment draws a new clock offset for each process. Any two differ by less than the tolerated day.
func buildEnvironment(directory string) []string {
	const maxOffsetSeconds = 11 * 3600
	return []string{
		"HOME=" + directory, "TMPDIR=" + directory, "GOMAXPROCS=2",
		fmt.Sprintf("%s=%d", clockOffsetVariable, rand.IntN(2*maxOffsetSeconds)-maxOffsetSeconds),
	}
}
