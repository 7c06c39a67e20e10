package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/ports/portstest"
)

// removeFlag returns command without the flag and its value.
func removeFlag(command []string, flag string) []string {
	command = slices.Clone(command)
	for index := slices.Index(command, flag); index >= 0; index = slices.Index(command, flag) {
		command = slices.Delete(command, index, index+2)
	}
	return command
}

func TestNodesAndClientsFollowTheReplacementOfEveryScheduler(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(2, 2, "heartbeat_interval=1s")
	stopReaders, schedulers := startReaders(t, dev), dev.listNodes("scheduler")
	addresses := map[string]string{}
	credentialsDirectories := map[string]string{"origin": "credentials", "worker-1": "credentials", "gateway-1": "."}
	for _, scheduler := range schedulers {
		addresses[scheduler.Name] = getAddress(scheduler)
	}
	for round, lost := range schedulers {
		killNode(t, lost)
		require.NoError(t, os.RemoveAll(lost.DataDirectory))
		addresses[lost.Name] = portstest.ReserveAddress(t)
		var peers []string
		for name, address := range addresses {
			peers = append(peers, name+"="+address)
		}
		lost.Command = removeFlag(lost.Command, "--peers")
		w.startNode(&lost, "--listen", addresses[lost.Name], "--advertise-address", addresses[lost.Name], "--peers", strings.Join(peers, ","))
		w.waitUntilSchedulersRecover()
		// An upload needs the client, the origin, both workers and the gateway.
		w.putRows(100, round+1)
		// Each node must hear of one replacement before the last original is lost.
		for name, directory := range credentialsDirectories {
			waitUntil(t, name+" has stored the new address", func() bool {
				content, _ := os.ReadFile(filepath.Join(dev.getNode(name).DataDirectory, directory, "schedulers.json"))
				return strings.Contains(string(content), addresses[lost.Name])
			})
		}
	}
	stopReaders()

	// The commands name only the lost addresses.
	for name := range credentialsDirectories {
		restarted := dev.getNode(name)
		killNode(t, restarted)
		w.startNode(&restarted)
		waitUntilNodeIsReady(t, restarted)
	}
	revisionSnapshot := w.putRows(100, 4)
	assert.Equal(t, buildRows(0, 100, 4), w.runCommand("query events --from 0 --to 100 --min-snapshot %d", revisionSnapshot))

	token := strings.TrimSpace(w.runCommand("token create --role gateway --name late"))
	w.startProcess(binaryPath, "gateway", "--join", token, "--listen", "127.0.0.1:0")
	waitUntil(t, "a new token has the new addresses", func() bool { return strings.Contains(w.runCommand("node list"), "late") })
}
