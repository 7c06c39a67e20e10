package e2e

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startStalledCommand returns once the command is reading the file name. finishCommand supplies content, and returns the exit status.
func (w workspace) startStalledCommand(subcommand, name, content string, flags ...string) (finishCommand func() int) {
	require.NoError(w.t, syscall.Mkfifo(w.getPath(name), 0o600))
	command := w.startProcess(append([]string{binaryPath, "chunk", subcommand, "events", name, "--wait", "--timeout", testTimeout.String()}, flags...)...)
	input, err := os.OpenFile(w.getPath(name), os.O_WRONLY, 0)
	require.NoError(w.t, err)
	return func() int {
		_, err := input.WriteString(content)
		require.NoError(w.t, err)
		require.NoError(w.t, input.Close())
		<-command.exited
		return command.ProcessState.ExitCode()
	}
}

func (w workspace) restartSchedulers(dev *devCluster, duringOutage func()) {
	schedulers := dev.listNodes("scheduler")
	w.waitUntilSchedulersRecover()
	for _, scheduler := range schedulers {
		killNode(w.t, scheduler)
	}
	duringOutage()
	for _, scheduler := range schedulers {
		w.startNode(&scheduler)
	}
}

func TestStalledCommandKeepsALaterCorrection(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=2s")
	single := w.buildManifest(dev, record{0, 1})
	startCommands := func(prefix string) map[string]func() int {
		commands := map[string]func() int{}
		for _, flag := range []string{"--based-on=" + w.getBase(), "--force"} {
			commands["put "+flag] = w.startStalledCommand("put", prefix+"put"+flag, buildRows(0, 100, 1), "--range=0:100", flag)
			commands["single "+flag] = w.startStalledCommand("import", prefix+"single"+flag, single, flag)
			commands["batch "+flag] = w.startStalledCommand("import", prefix+"batch"+flag, w.buildManifest(dev, record{0, 2}, record{100, 0}), flag)
		}
		return commands
	}
	finishCommands := func(commands map[string]func() int) {
		for name, finishCommand := range commands {
			assert.Equal(t, 3, finishCommand(), name)
		}
		assert.Equal(t, buildRows(0, 100, 3), w.runCommand("query events"))
	}
	first, second := startCommands("first-"), startCommands("second-")
	w.runCommand("leader transfer")
	w.putChunk(0, 100, 3)
	finishCommands(first)
	w.restartSchedulers(dev, func() {})
	finishCommands(second)
	w.putChunk(0, 100, 4)
}
