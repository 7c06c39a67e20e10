package e2e

import (
	"net/http"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDashboardShowsTheQueryLoad(t *testing.T) {
	w := newWorkspace(t)
	w.usesCache = true
	dev := w.startDev("--workers", "3", "--gateways", "1")
	w.runCommand("dataset create events")
	for _, start := range []int{0, 100} {
		w.writeFile("rows.jsonl", buildRows(start, start+100, 0))
		w.runCommand("chunk put events rows.jsonl --range %d:%d --wait", start, start+100)
	}
	gateway, url := dev.listNodes("gateway")[0], w.startDashboard()+"load"
	sendQuery := func(keys, cacheControl string) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, gateway.URL+"/v1/datasets/events/rows?"+keys, nil)
		require.NoError(t, err)
		if cacheControl != "" {
			request.Header.Set("Cache-Control", cacheControl)
		}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
	}
	// The hotter chunk comes first. Then a worker and the gateway follow, with their rates.
	const positiveCell = `\s*<td class="number">[0.]*[1-9]`
	expected := regexp.MustCompile(`(?s)>100:200<.*>0:100<.*Busiest workers.*workers\?name=[^\n]*` + positiveCell +
		`.*` + gateway.Name + `</td>[^\n]*` + positiveCell + `.* ms</td>.*>\d+%</td>`)
	waitUntil(t, "the dashboard shows the load", func() bool {
		for range 9 {
			sendQuery("from=100&to=200", "")
		}
		sendQuery("from=0&to=100", "no-cache")
		_, page := fetchText(t, url)
		return expected.MatchString(page)
	})
	waitForPage(t, url, "No gateway reports a read.")
}
