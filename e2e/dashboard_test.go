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
	proxy := w.startProcess(binaryPath, "dashboard")
	var url string
	waitUntil(t, "dashboard prints its URL", func() bool {
		proxy.requireRunning(t)
		url = strings.TrimSpace(regexp.MustCompile(`http://127\.0\.0\.1:\d+/\w{26}/\n`).FindString(readFile(t, proxy.outputPath)))
		return url != ""
	})
	waitForPage := func(path, expected string) (page string) {
		waitUntil(t, "the dashboard shows "+expected, func() bool {
			_, page = fetchText(t, url+path)
			return strings.Contains(page, expected)
		})
		return page
	}
	overview := waitForPage("", "does not fit on workers of 4 distinct operators")
	assert.Contains(t, overview, "the oldest 10 of 12")
	assert.Contains(t, overview, `<td>2</td><td class="name">wide</td>`)

	leader := dev.getNode(w.getStatus().Leader)
	killNode(t, leader)
	waitForPage("", leader.Name+` <b class="unreachable">`)
	assert.Equal(t, 3, strings.Count(waitForPage("chunk?dataset=events&key=7", "Version 1: visible"), "<td>listed</td>"))
	waitForPage("chunk?dataset=events&key=100", "contains key 100")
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
