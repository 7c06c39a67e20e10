package e2e

import (
	"fmt"
	"maps"
	"net/http"
	neturl "net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/dashboard/pagetest"
)

// startDegradedCluster makes the dashboard show each of its tables. It has a deletion, a pending
// backfill of more than one page of changes, a dead worker, and chunks below their floor.
func (w workspace) startDegradedCluster() (dashboardURL string) {
	dev := w.startDev("--workers", "3", "--gateways", "2", "--sites", "eu,eu-west", "--capacity", "200kB", "--set", "heartbeat_interval=1s")
	importChunks := func(dataset string, chunkCount int, flags string) {
		manifest := manifestHeader
		for key := range chunkCount {
			manifest += w.storeObject(dev, fmt.Sprint(dataset, key), key, key+1, buildRows(key, key+1, 0))
		}
		w.writeFile("manifest.csv", manifest)
		w.runCommand("chunk import %s manifest.csv %s", dataset, flags)
	}
	w.runCommand("dataset create events")
	importChunks("events", 13, "--wait")
	w.runCommand("chunk delete events --range 12:13 --based-on %s --wait", w.getBase())
	w.runCommand("dataset create wide --replicas 4")
	importChunks("wide", 210, "")
	killNode(w.t, dev.getNode("worker-3"))
	dashboardURL = w.startDashboard()
	waitForPage(w.t, dashboardURL, "1 suspect")
	w.runCommand("node mark-dead worker-3")
	return dashboardURL
}

// listLinks returns the relative URLs of a page's links, and of its forms with their fields empty.
func listLinks(page pagetest.Element) (links []string) {
	for _, anchor := range page.FindAll("a") {
		links = append(links, anchor.GetAttribute("href"))
	}
	for _, form := range page.FindAll("form") {
		links = append(links, form.GetAttribute("action"))
	}
	return links
}

// crawlDashboard loads the links that can be reached from the overview, once for each result of getKey, and returns those results.
func crawlDashboard(t *testing.T, url string, getKey func(link string) string, loadPage func(url, key string) pagetest.Element) []string {
	isVisited := map[string]bool{}
	for queue := []string{"./"}; len(queue) > 0; queue = queue[1:] {
		link := queue[0]
		if key := getKey(link); !isVisited[key] {
			isVisited[key] = true
			page := loadPage(url+strings.TrimPrefix(link, "./"), key)
			require.NotEmpty(t, page.FindAll("section"), "%s: %s", link, page.GetText())
			queue = append(queue, listLinks(page)...)
		}
	}
	return slices.Sorted(maps.Keys(isVisited))
}

func TestEveryLinkOfTheDashboardWorks(t *testing.T) {
	url := newWorkspace(t).startDegradedCluster()
	fetchPage := func(url, _ string) pagetest.Element {
		status, body := fetchText(t, url)
		require.Equal(t, http.StatusOK, status, "%s: %s", url, body)
		return pagetest.ParsePage(t, body)
	}
	overview := fetchPage(url, "")
	// Each worker that is not dead has 12 or 13 copies of 12 KiB.
	assert.Regexp(t, `^Disk used [78]\d% \d+ kB of 400 kB`, overview.FindAll("#disk")[0].GetText())
	assert.Contains(t, overview.FindAll("#history")[0].GetText(), "events deletion −1 12:13")
	assert.Contains(t, overview.FindAll("#repairs")[0].GetText(), "omits 2 more chunks")
	assert.NotContains(t, fetchPage(url+"workers?site=eu", "").GetText(), "eu-west")
	links := crawlDashboard(t, url, func(link string) string { return link }, fetchPage)
	assert.Subset(t, links, []string{"workers?site=eu", "workers?site=eu-west", "workers?name=worker-3"})

	t.Run("in a browser", func(t *testing.T) {
		// Links with the same path and parameter names differ only in their data.
		getLinkKind := func(link string) string {
			parsed, err := neturl.Parse(link)
			require.NoError(t, err)
			return strings.Join(slices.Insert(slices.Sorted(maps.Keys(parsed.Query())), 0, strings.Replace(parsed.Path, "./", "overview", 1)), "-")
		}
		kinds := crawlDashboard(t, url, getLinkKind, func(url, kind string) pagetest.Element {
			page, _ := pagetest.RenderPage(t, url, kind)
			return page
		})
		assert.Equal(t, []string{
			"change-id", "changes", "changes-before", "chunk", "chunk-dataset-key", "gateways", "load", "overview", "usage", "usage-operator",
			"workers", "workers-condition", "workers-name", "workers-operator", "workers-order", "workers-site",
		}, kinds)
	})
}
