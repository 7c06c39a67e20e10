package e2e

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// In the test's group, a paused node would get SIGHUP when the shell that started the test exits.
func TestStartedProcessHasItsOwnProcessGroup(t *testing.T) {
	started := newWorkspace(t).startProcess("sleep", "60")
	group, err := syscall.Getpgid(started.Process.Pid)
	require.NoError(t, err)
	require.Equal(t, started.Process.Pid, group)
}
