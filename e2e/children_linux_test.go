package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// readProcessState returns the state letter and the parent of a process, or "" if there is none.
func readProcessState(pid int) (state string, parentPID int) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	_, _ = fmt.Sscan(string(text[strings.LastIndexByte(string(text), ')')+1:]), &state, &parentPID)
	return state, parentPID
}

func listChildren(parentPID int) (children []int) {
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil {
			if _, parent := readProcessState(pid); parent == parentPID {
				children = append(children, pid)
			}
		}
	}
	return children
}

func TestNoChildOutlivesItsParent(t *testing.T) {
	t.Parallel()
	scenarioPath, err := filepath.Abs("../scenarios/small.yaml")
	require.NoError(t, err)
	for _, arguments := range [][]string{{"dev", "--dir", "cluster"}, {"demo"}, {"bench", scenarioPath}} {
		for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
			t.Run(arguments[0]+" "+signal.String(), func(t *testing.T) {
				parent := newWorkspace(t).startProcess(append([]string{binaryPath}, arguments...)...)
				var children []int
				waitUntil(t, "schedulers and workers are running", func() bool {
					parent.requireRunning(t)
					children = listChildren(parent.Process.Pid)
					return len(children) >= 8
				})
				require.NoError(t, syscall.Kill(children[0], syscall.SIGSTOP))
				children = append(children, listChildren(parent.Process.Pid)...)
				parent.stop(t, signal)
				waitUntil(t, "every child has exited", func() bool {
					// An ID is dropped once its process is gone, because it can be reused.
					children = slices.DeleteFunc(children, func(pid int) bool {
						state, _ := readProcessState(pid)
						return state == "" || state == "Z"
					})
					return len(children) == 0
				})
			})
		}
	}
}
