package e2e

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startDashboard returns the URL that the command prints.
func (w workspace) startDashboard() (url string) {
	proxy := w.startProcess(binaryPath, "dashboard")
	waitUntil(w.t, "dashboard prints its URL", func() bool {
		proxy.requireRunning(w.t)
		url = strings.TrimSpace(regexp.MustCompile(`http://127\.0\.0\.1:\d+/\w{26}/\n`).FindString(readFile(w.t, proxy.outputPath)))
		return url != ""
	})
	return url
}

func waitForPage(t *testing.T, url, expected string) (page string) {
	waitUntil(t, "the dashboard shows "+expected, func() bool {
		_, page = fetchText(t, url)
		return strings.Contains(page, expected)
	})
	return page
}

func TestDashboardShowsTheClusterThroughAFailover(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "3", "--gateways", "1")
	w.runCommand("dataset create events")
	w.putRows(100, 0)
	w.runCommand("dataset create wide --replicas 4")
	for start := range 12 {
		w.writeFile("rows.jsonl", buildRows(start, start+1, 0))
		w.runCommand("chunk put wide rows.jsonl --range %d:%d", start, start+1)
	}
	url := w.startDashboard()
	overview := waitForPage(t, url, "does not fit on workers of 4 distinct operators")
	assert.Contains(t, overview, "the oldest 10 of 12")
	assert.Contains(t, overview, `<td>2</td><td class="name">wide</td>`)

	leader := dev.getNode(w.getStatus().Leader)
	killNode(t, leader)
	assert.Contains(t, waitForPage(t, url, leader.Name+` <b class="unreachable">`), "remedy: start or reconnect "+leader.Name)
	assert.Equal(t, 3, strings.Count(waitForPage(t, url+"chunk?dataset=events&key=7", "Version 1: visible"), "<td>listed</td>"))
	waitForPage(t, url+"chunk?dataset=events&key=100", "contains key 100")

	leader = dev.getNode(w.getStatus().Leader)
	killNode(t, leader)
	assert.Regexp(t, "Remedy:</b> .*start or reconnect "+leader.Name, waitForPage(t, url, "No leader answers"))
}

func TestDashboardNeedsAnAdministrator(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "1", "--gateways", "1")
	w.runCommand("token create --role publisher --name etl --dataset * --output etl")
	w.runCommand("token create --role admin --name viewer --output viewer")
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM([]byte(readFile(t, w.getPath("etl", "ca.pem")))))
	fetchStatus := func(scheduler node, credentials string) int {
		config := &tls.Config{RootCAs: roots}
		if credentials != "" {
			certificate, err := tls.LoadX509KeyPair(w.getPath(credentials, "node.pem"), w.getPath(credentials, "node.pem"))
			require.NoError(t, err)
			config.Certificates = []tls.Certificate{certificate}
		}
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}, Timeout: testTimeout}
		response, err := client.Get(scheduler.URL + "/dashboard/")
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	for _, scheduler := range dev.listNodes("scheduler") {
		waitUntil(t, scheduler.Name+" serves the dashboard", func() bool { return fetchStatus(scheduler, "viewer") == http.StatusOK })
		assert.Equal(t, http.StatusUnauthorized, fetchStatus(scheduler, ""))
		assert.Equal(t, http.StatusForbidden, fetchStatus(scheduler, "etl"))
	}
	assert.Contains(t, w.runFailingCommand("dashboard --config etl/client.yaml"), "may not call")
	w.runCommand("node revoke viewer")
	assert.Equal(t, http.StatusForbidden, fetchStatus(dev.getNode(w.getStatus().Leader), "viewer"))
}
