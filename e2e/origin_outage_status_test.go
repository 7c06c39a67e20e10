package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
)

func TestDeadOriginShowsWithItsRemedyBesideASeparateArchive(t *testing.T) {
	w := newWorkspace(t)
	archiveURL := "file://" + t.TempDir()
	cluster, _ := w.openCluster(localcluster.Config{GetEnvironment: func(*localcluster.Node) []string { return []string{"CHUNKSCHED_ARCHIVE=" + archiveURL} }})
	origin := cluster.ListNodes(localcluster.RoleOrigin)[0]
	origin.Kill()
	assert.Contains(t, waitForPage(t, w.startDashboard(), "does not answer the leader"), "remedy: start the origin")
	waitUntil(t, "the leader's gauge is 1", func() bool {
		return sumMetric(t, node{MetricsURL: cluster.GetNode(w.getStatus().Leader).MetricsURL()}, "origin_failing") == 1
	})

	require.NoError(t, origin.Start())
	waitUntil(t, "the warning ends", func() bool {
		return runJSONCommand[struct {
			Problem string `json:"origin_problem"`
		}](w, "status").Problem == ""
	})
}

func TestDashboardStartsWithoutALeaderAndExplainsSchedulersWithoutState(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, shortRetention)
	schedulers := dev.listNodes("scheduler")
	killNode(t, schedulers[0])
	killNode(t, schedulers[1])
	url := w.startDashboard()
	waitForPage(t, url, "No leader answers")

	killNode(t, schedulers[2])
	killNode(t, dev.listNodes("origin")[0])
	for index := range schedulers {
		w.startNode(&schedulers[index], "--data-dir", t.TempDir())
	}
	page := waitForPage(t, url, "No leader answers")
	assert.Regexp(t, "Remedy:</b> .*(origin|archive)", waitForPage(t, url, "archive"))
	assert.NotContains(t, page, "no scheduler serves the dashboard")
}
