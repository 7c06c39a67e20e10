package e2e

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/origin/origintest"
)

// configureChainedMoves gives the schedulers, for their next start, the moves first=second and second=third.
// second has the current archive, with the dataset "acknowledged", and third has none.
func (w workspace) configureChainedMoves(dev *devCluster) (second node) {
	// The first origin has an outdated archive without a pointer, as if it had been down during its move.
	second = dev.getNode("origin")
	killNode(w.t, second)
	require.NoError(w.t, os.CopyFS(w.getPath("first"), os.DirFS(second.DataDirectory)))
	w.startNode(&second)
	w.runCommand("dataset create acknowledged")
	firstAddress, _ := origintest.StartFileOrigin(w.t, origin.Config{DataDirectory: w.getPath("first"), PlainHTTP: true})
	thirdAddress, _ := origintest.StartFileOrigin(w.t, origin.Config{DataDirectory: w.getPath("third"), PlainHTTP: true})
	thirdURL := "http://" + thirdAddress
	for _, scheduler := range dev.getSchedulers() {
		scheduler.Command = append(removeFlag(scheduler.Command, "--origin"),
			"--origin", thirdURL, "--origin", "http://"+firstAddress+"="+second.URL, "--origin", second.URL+"="+thirdURL)
	}
	return second
}

func TestEmptySchedulersRecoverTheLatestArchiveOfChainedMoves(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	w.configureChainedMoves(dev)
	w.rebootSchedulers(dev.getSchedulers(), os.RemoveAll)
	w.waitForEpoch(1)
	require.Contains(t, w.runCommand("dataset list"), "acknowledged")
	w.runCommand("dataset create later")
}

func TestEmptySchedulersWaitForTheLaterLocationOfChainedMoves(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	second := w.configureChainedMoves(dev)
	killNode(t, second)
	schedulers := w.rebootSchedulers(dev.getSchedulers(), os.RemoveAll)
	waitUntil(t, "a scheduler waits for the second origin", func() bool {
		return slices.ContainsFunc(schedulers, func(scheduler *process) bool {
			output, _ := os.ReadFile(scheduler.outputPath)
			return strings.Contains(string(output), "its former location may have it")
		})
	})
	w.startNode(&second)
	w.waitForEpoch(1)
	require.Contains(t, w.runCommand("dataset list"), "acknowledged")
}
