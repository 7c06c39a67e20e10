package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/origin/origintest"
)

func TestEmptySchedulersFindTheArchiveOfAMovedOriginThatIsListedSecond(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	otherAddress, _ := origintest.StartFileOrigin(t, origin.Config{DataDirectory: w.getPath("other"), PlainHTTP: true})
	currentAddress, _ := origintest.StartFileOrigin(t, origin.Config{DataDirectory: w.getPath("moved"), PlainHTTP: true})
	currentURL := "http://" + currentAddress
	w.runCommand("dataset create acknowledged")
	for _, scheduler := range dev.getSchedulers() {
		scheduler.Command = append(removeFlag(scheduler.Command, "--origin"),
			"--origin", "http://"+otherAddress, "--origin", currentURL, "--origin", dev.getNode("origin").URL+"="+currentURL)
	}
	w.rebootSchedulers(dev.getSchedulers(), os.RemoveAll)
	w.waitForEpoch(1)
	require.Contains(t, w.runCommand("dataset list"), "acknowledged")
	w.runCommand("dataset create later")
}
