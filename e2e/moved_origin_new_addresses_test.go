package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/origin/origintest"
)

func TestEmptySchedulersAtNewAddressesFindTheArchiveOfAMovedOrigin(t *testing.T) {
	testenv.ExpectFailure(t, "the schedulers have started a new cluster")
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	w.runCommand("dataset create acknowledged")
	currentAddress, _ := origintest.StartFileOrigin(t, origin.Config{DataDirectory: w.getPath("moved"), PlainHTTP: true})
	currentURL := "http://" + currentAddress
	for _, scheduler := range dev.getSchedulers() {
		killNode(t, *scheduler)
		scheduler.Command = append(removeFlag(scheduler.Command, "--origin"), "--origin", currentURL, "--origin", dev.getNode("origin").URL+"="+currentURL)
	}
	_, addresses := w.startSchedulersElsewhere(dev, func(node) string { return t.TempDir() })
	flag := w.redirectClient(w.getPath("cluster", "client.yaml"), addresses)
	var datasets string
	waitUntil(t, "a leader lists the datasets", func() bool {
		_, _, err := w.tryCommand("recover %s", flag)
		if err == nil {
			datasets, _, err = w.tryCommand("dataset list %s", flag)
		}
		return err == nil
	})
	require.Contains(t, datasets, "acknowledged", "the schedulers have started a new cluster")
}
