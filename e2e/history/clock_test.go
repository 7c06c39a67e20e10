//go:build linux

package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	clockOffsetVariable = "TEST_CLOCK_OFFSET_SECONDS"
	// clockStepFile is in a process's home directory. Its one byte is a signed number of minutes.
	clockStepFile = "clock-step"
)

// writeClockOverlay returns a file for `go build -overlay`, with which time.Now adds clockOffsetVariable and
// clockStepFile to the wall clock of its own process. The machine's clock and monotonic time stay as they are.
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
		"time.go":      strings.Replace(string(source), statement, statement+"sec += offsetSeconds + 60*int64(int8(stepMinutes[0]))\n", 1),
		"offset.go": `package time
			import "syscall"
			var offsetSeconds = func() int64 {
				text, _ := syscall.Getenv("` + clockOffsetVariable + `")
				seconds, _ := atoi(text)
				return int64(seconds)
			}()
			var stepMinutes = func() []byte {
				home, _ := syscall.Getenv("HOME")
				descriptor, _ := syscall.Open(home+"/` + clockStepFile + `", syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
				if mapping, err := syscall.Mmap(descriptor, 0, 1, syscall.PROT_READ, syscall.MAP_SHARED); err == nil {
					return mapping
				}
				return []byte{0}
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

// setClockStep takes effect at once in a process that started after the first call for n.
func (c *cluster) setClockStep(n *node, minutes int8) {
	// Truncation would raise SIGBUS in the process that has mapped the file.
	file, err := os.OpenFile(n.getPath(clockStepFile), os.O_WRONLY|os.O_CREATE, 0o600)
	c.checkError(err)
	_, err = file.Write([]byte{byte(minutes)})
	c.checkError(errors.Join(err, file.Close()))
}

func (c *cluster) readWallClock(n *node) time.Time {
	response, _, err := c.fetchURL("http://" + n.metricsAddress + "/healthz")
	require.NoError(c.t, err)
	date, err := http.ParseTime(response.Header.Get("Date"))
	require.NoError(c.t, err)
	return date
}

// The archive is unreachable, so only an election, and no recovery, can replace the isolated leader.
func TestClockStepDuringAFailoverBlocksNoElection(t *testing.T) {
	t.Parallel()
	c := startCluster(t, compileProgram(t, "-overlay", writeClockOverlay(t)), storeFile)
	c.publishCorrection()
	for _, minutes := range [][2]int8{{1, 0}, {50, 50}, {-50, 25}} {
		c.waitForSchedulers()
		leader := c.findLeader()
		followers := slices.DeleteFunc(slices.Clone(c.schedulers), func(n *node) bool { return n.name == leader })
		c.setClockStep(followers[0], 0)
		formerTime := c.readWallClock(followers[0])
		endOutage, endIsolation := c.startPartition(isolateNodes(originName)), c.startPartition(isolateNodes(leader))
		for index, follower := range followers {
			c.setClockStep(follower, minutes[index])
			sleepFor(c.ctx, time.Second/2)
		}
		require.InDelta(t, minutes[0], c.readWallClock(followers[0]).Sub(formerTime).Minutes(), 0.5, "the step in minutes")
		c.waitForStatus("another scheduler leads", func(status clusterStatus) bool { return status.Leader != "" && status.Leader != leader })
		endOutage()
		c.publishCorrection()
		endIsolation()
	}
	require.NoError(t, c.ctx.Err())
	require.Zero(t, c.countRecoveries())
}
