package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const volunteerFlags = "--capacity 1GB --download-budget 50GB/h --listen 127.0.0.1:0"

type invitation struct {
	ID, Token string
	Workers   []string
	Revoked   bool
}

func (w workspace) startVolunteer(token, directory string, arguments ...string) *process {
	return w.startProcess(slices.Concat([]string{binaryPath, "worker", "--join", token, "--data-dir", directory}, strings.Fields(volunteerFlags), arguments)...)
}

func (w workspace) runRefusedVolunteer(token, directory string, arguments ...string) string {
	return w.runFailingCommand("worker --join %s --data-dir %s %s %s", token, directory, volunteerFlags, strings.Join(arguments, " "))
}

// waitForJoin returns the name of the worker once it is ready, or "" if its process has exited.
func (w workspace) waitForJoin(started *process, directory string) (name string) {
	waitUntil(w.t, "the worker is ready or refused", func() bool {
		select {
		case <-started.exited:
			return true
		default:
		}
		if output, _ := os.ReadFile(started.outputPath); strings.Contains(string(output), "msg=ready") {
			name = runJSONCommand[struct{ Name string }](w, "worker status --data-dir %s", directory).Name
		}
		return name != ""
	})
	return name
}

func (w workspace) listInvitations() []invitation {
	return runJSONCommand[struct{ Invitations []invitation }](w, "token list").Invitations
}

func TestInvitationAdmitsExactlyItsUsesAcrossAFailoverAndARecovery(t *testing.T) {
	const useCount, workerCount = 3, 8
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	// This administrator's directory has no CA key.
	config := strings.TrimSpace(w.runCommand("token create --dir cluster --role admin --name remote --output remote"))
	created := runJSONCommand[invitation](w, "token create --config %s --role worker --operator alice --uses %d", config, useCount)
	leaked := runJSONCommand[invitation](w, "token create --dir cluster --role worker --operator bob --uses 5")
	assert.Contains(t, w.runCommand("token revoke %s --config %s", leaked.Token, config), leaked.ID)

	schedulers, leaderName := dev.getSchedulers(), w.getStatus().Leader
	leader := schedulers[slices.IndexFunc(schedulers, func(scheduler *node) bool { return scheduler.Name == leaderName })]
	var workers []*process
	for index := range workerCount {
		workers = append(workers, w.startVolunteer(created.Token, fmt.Sprint("w", index)))
	}
	killNode(t, *leader)
	var names []string
	var joinedIndex int
	for index, started := range workers {
		if name := w.waitForJoin(started, fmt.Sprint("w", index)); name != "" {
			names, joinedIndex = append(names, name), index
			assert.Regexp(t, `^alice\.[0-9a-f]{8}$`, name)
		} else {
			waitForOutput(t, started, "has no use left")
		}
	}
	require.Len(t, names, useCount)
	w.startNode(leader)
	w.rebootSchedulers(schedulers, os.RemoveAll)
	w.waitUntilSchedulersRecover()

	invitations := w.listInvitations()
	require.Len(t, invitations, 2)
	assert.ElementsMatch(t, names, invitations[0].Workers)
	assert.Regexp(t, `alice +3 of 3 .* remote +used up\n.* bob +0 of 5 .* revoked`, w.runCommand("token list"))
	assert.Contains(t, w.runRefusedVolunteer(created.Token, "further"), "has no use left")
	assert.Contains(t, w.runRefusedVolunteer(leaked.Token, "further"), "is revoked")

	// A worker that has lost its disk needs no further use.
	directory := fmt.Sprint("w", joinedIndex)
	workers[joinedIndex].stop(t, syscall.SIGKILL)
	require.NoError(t, os.RemoveAll(w.getPath(directory)))
	assert.Equal(t, names[useCount-1], w.waitForJoin(w.startVolunteer(created.Token, directory), directory))
}

func TestRevokedOperatorLosesEveryWorkerTokenAndInvitation(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "1", "--gateways", "1", "--set", "heartbeat_interval=500ms")
	token := strings.TrimSpace(w.runCommand("token create --role worker --operator alice --uses 5"))
	namedToken := strings.TrimSpace(w.runCommand("token create --role worker --operator alice --name unused"))
	assert.Contains(t, w.runRefusedVolunteer(token, "nas", "--name", "b.nas"), "a suffix without a dot")
	started := w.startVolunteer(token, "nas", "--name", "nas")
	require.Equal(t, "alice.nas", w.waitForJoin(started, "nas"))
	w.runCommand("dataset create events --replicas 2")
	w.putRows(100, 0)

	assert.Contains(t, w.runCommand("node revoke --operator alice"), "alice.nas")
	waitForOutput(t, started, "is revoked")
	assert.Regexp(t, `alice.nas .* dead`, w.runCommand("node list"))
	requireRevision(t, dev.getNode("gateway-1"), 0)
	w.rebootSchedulers(dev.getSchedulers(), os.RemoveAll)
	w.waitUntilSchedulersRecover()

	for _, refused := range []string{token, namedToken} {
		assert.Regexp(t, `operator "alice" .*is revoked`, w.runRefusedVolunteer(refused, "further"))
	}
	assert.Contains(t, w.runFailingCommand("token create --role worker --operator alice --uses 1"), "is revoked")
	assert.True(t, w.listInvitations()[0].Revoked)
	for arguments, message := range map[string]string{
		"create --role worker --uses 2":                           "needs --role worker and --operator",
		"create --role worker --operator bob --uses 0":            "must be from 1 to 10000",
		"create --role worker --operator bob --uses 2 --name bob": "excludes --name",
		"create --role worker --operator b/b --uses 2":            "invalid operator name",
		"revoke 000000000000":                                     "does not exist",
		"revoke " + namedToken:                                    "node revoke unused",
	} {
		assert.Contains(t, w.runFailingCommand("token %s", arguments), message)
	}
}
