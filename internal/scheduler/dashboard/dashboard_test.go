package dashboard_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	neturl "net/url"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/dashboard"
	"github.com/fathom-archive/chunksched/internal/scheduler/dashboard/pagetest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// startProxy serves each handler as a scheduler, and returns the overview's URL at a proxy of them.
func startProxy(t *testing.T, handlers ...http.Handler) (string, []*httptest.Server) {
	var schedulers []*httptest.Server
	var addresses []string
	for _, handler := range handlers {
		scheduler := httptest.NewTLSServer(handler)
		t.Cleanup(scheduler.Close)
		schedulers, addresses = append(schedulers, scheduler), append(addresses, scheduler.Listener.Addr().String())
	}
	proxy, err := dashboard.NewProxy(addresses, "", schedulers[0].Client().Transport.(*http.Transport).TLSClientConfig)
	require.NoError(t, err)
	server := httptest.NewServer(proxy.Handler())
	t.Cleanup(server.Close)
	return server.URL + proxy.Path(), schedulers
}

func startDashboard(t *testing.T, source *mockSource) string {
	url, _ := startProxy(t, dashboard.NewHandler(source))
	return url
}

func sendRequest(t *testing.T, method, url string) (status int, body string) {
	request, err := http.NewRequestWithContext(t.Context(), method, url, nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	assert.Contains(t, response.Header.Get("Content-Security-Policy"), "default-src 'none'")
	assert.Equal(t, "no-referrer", response.Header.Get("Referrer-Policy"))
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(text)
}

func fetchPage(t *testing.T, url string, expectedStatus int) pagetest.Element {
	t.Helper()
	status, body := sendRequest(t, http.MethodGet, url)
	require.Equal(t, expectedStatus, status, body)
	return pagetest.ParsePage(t, body)
}

func TestOverviewSummarizesTheFleet(t *testing.T) {
	source := generateFleet(0)
	slow, lagging, dead := newWorker("slow", "a", 0.1), newWorker("late", "a", 0.95), newWorker("lost", "b", 1)
	slow.DownloadCount, slow.DownloadRate = 1, new(workerBudget/4)
	lagging.Lagging, lagging.Applied, lagging.LagSeconds = true, snapshotNumber-1200, 42
	dead.Status.Liveness, dead.Lagging, dead.DownloadCount = pb.Liveness_LIVENESS_DEAD, true, 1
	source.nodes.Workers = []*pb.WorkerInfo{slow, lagging, dead}
	source.status.Paused, source.status.UnavailableChunks = []string{"deletions"}, 2
	page := fetchPage(t, startDashboard(t, source), http.StatusOK)

	grid := page.FindAll(".grid")[0]
	assert.Equal(t, "slow (a): healthy, 10% of 200 GB", grid.FindAll(".fill-0")[0].GetText())
	assert.Equal(t, "lost (b): dead, 100% of 200 GB", grid.FindAll(".dead")[0].GetText())
	assert.Contains(t, page.FindAll(".legend")[0].GetText(), "1 healthy 1 lagging 1 dead")
	assert.Contains(t, page.FindAll(".histogram")[0].GetText(), "10% to 15%: 1 95% to 100%: 1 ")
	assert.Equal(t, "Laggards 2 of 2 Node Behind by late 42s edge-114 gateway 9s", page.FindAll("#laggards")[0].GetText())
	assert.Regexp(t, "1[23]% in use 1[23] GB/h of 100 GB/h; downloading workers: 1 .* slow 1[23] GB/h 25%$", page.FindAll("#budget")[0].GetText())
	assert.Contains(t, page.FindAll("#changes")[0].GetText(), "90034 traces bulk addition 1,412/2,000 1.0 TB 2027-01-09T13:06:40Z chunk 9120000:9121000: queued for download")
	for _, expected := range []string{"Paused: deletions.", "connected worker: 2.", "Watermark age 1.8s watermark 481514", "scheduler-2 leader"} {
		assert.Contains(t, page.GetText(), expected)
	}
}

func TestOverviewShowsRepairsChangesPartsRelaysAndTheArchive(t *testing.T) {
	page := fetchPage(t, startDashboard(t, generateFleet(90)), http.StatusOK)
	for selector, expected := range map[string]string{
		"#repairs": "omits 4,861 more chunks",
		"#history": "90210 blocks replacement \\+1 −1 500 MB [0-9:]+ etl .* 90209 blocks deletion −40 [0-9:]+ etl .* 90208 blocks addition \\+1 500 MB [0-9:]+ etl",
		"#parts":   "Chunks in parts 3 parts take 21 GB",
		"#relays":  "Relays 6 for 10 workers",
		"#archive": "Archive lag 100ms 1 record behind",
	} {
		assert.Regexp(t, expected, page.FindAll(selector)[0].GetText())
	}
}

func TestLinkOfASiteListsOnlyItsWorkers(t *testing.T) {
	url := startDashboard(t, generateFleet(42))
	links := fetchPage(t, url, http.StatusOK).FindAll("#sites")[0].FindAll("a")
	require.Len(t, links, len(siteNames))
	for _, link := range links {
		rows := fetchPage(t, url+link.GetAttribute("href"), http.StatusOK).FindAll("tr")[1:]
		assert.Len(t, rows, 14)
		for _, row := range rows {
			assert.Equal(t, link.GetText(), row.FindAll("td")[2].GetText())
		}
	}
}

func TestGatewaysPageLinksARelayToItsWorkers(t *testing.T) {
	source := generateFleet(28)
	source.status.DetouringGateways, source.nodes.Gateways[200].Silent = []string{"edge-007"}, true
	source.nodes.Workers[17].Status.Liveness = pb.Liveness_LIVENESS_DEAD
	url := startDashboard(t, source)
	rows := fetchPage(t, url+"gateways", http.StatusOK).FindAll("tr")[1:]
	for index, expected := range []string{
		"edge-007 eu-west detouring 481516", "edge-114 eu lagging 481507", "edge-200 us silent",
		"edge-000 eu healthy 481516 edge-000.example.org:7403 1", "edge-001 eu-west healthy 481516 edge-001.example.org:7403 1",
	} {
		assert.Equal(t, expected, rows[index].GetText())
	}
	workers := fetchPage(t, url+rows[4].FindAll("a")[0].GetAttribute("href"), http.StatusOK).FindAll("tr")[1:]
	require.Len(t, workers, 1)
	assert.Regexp(t, "^op001-12 .* relayed by edge-001 and edge-004", workers[0].GetText())
}

func TestStalledDownloadShowsARateOfZero(t *testing.T) {
	source := generateFleet(0)
	stalled, unmeasured := newWorker("stalled", "a", 0.1), newWorker("unmeasured", "b", 0.1)
	stalled.DownloadCount, stalled.DownloadRate, unmeasured.DownloadCount = 1, new(0.0), 1
	source.nodes.Workers = []*pb.WorkerInfo{stalled, unmeasured}
	url := startDashboard(t, source)

	budget := fetchPage(t, url, http.StatusOK).FindAll("#budget")[0]
	assert.Regexp(t, " 0% in use 0 B/. of 100 GB/h; downloading workers: 2 Slowest Rate Of budget stalled 0 B/. 0%$", budget.GetText())
	rows := fetchPage(t, url+"workers", http.StatusOK).FindAll("tr")
	assert.Contains(t, rows[1].GetText(), "50 GB/h 0%")
	assert.NotContains(t, rows[2].GetText(), "50 GB/h 0%")
}

func TestEmptyClusterRenders(t *testing.T) {
	page := fetchPage(t, startDashboard(t, &mockSource{status: &pb.GetStatusResponse{}}), http.StatusOK)
	assert.Contains(t, page.GetText(), "No change is pending.")
	assert.NotContains(t, page.GetText(), "NaN")
}

func TestWorkersAreFilteredAndOrdered(t *testing.T) {
	url := startDashboard(t, generateFleet(2000))
	listRows := func(query string) []pagetest.Element {
		return fetchPage(t, url+"workers?"+query, http.StatusOK).FindAll("tr")[1:]
	}
	assert.Len(t, listRows(""), 500)
	assert.Len(t, listRows("name=op001-01"), 1)
	assert.Len(t, listRows("search=OP001"), 14)
	assert.Len(t, listRows("condition=suspect"), 14)
	assert.Contains(t, listRows("order=applied")[0].GetText(), "lagging")
	assert.Contains(t, fetchPage(t, url+"workers?order=age", http.StatusBadRequest).GetText(), `invalid order "age"`)
	assert.Contains(t, fetchPage(t, url+"workers?condition=odd", http.StatusBadRequest).GetText(), `invalid condition "odd"`)
}

func TestChunkPageListsReplicasOrNamesTheError(t *testing.T) {
	url := startDashboard(t, generateFleet(3)) + "chunk?dataset=blocks&key="
	assert.Contains(t, fetchPage(t, url+"77001", http.StatusOK).GetText(), "op000-02 op000 alive assigned large change 290871 downloading, 462 MB of 500 MB")
	assert.Contains(t, fetchPage(t, url+"77001", http.StatusOK).FindAll(".parts")[0].GetText(), "2 290873 77500:78000 250 MB op000-00 confirmed op000-01 confirmed op000-02 confirmed")
	assert.Empty(t, fetchPage(t, url, http.StatusOK).FindAll("table"))
	assert.Contains(t, fetchPage(t, url+"-1", http.StatusNotFound).GetText(), "no chunk contains key -1")
	invalid := fetchPage(t, url+"1e3", http.StatusBadRequest)
	assert.Contains(t, invalid.GetText(), `invalid key "1e3"`)
	assert.Len(t, invalid.FindAll("form"), 1)
}

func TestUsagePageListsTheWorkersOfAnOperator(t *testing.T) {
	page := fetchPage(t, startDashboard(t, generateFleet(30))+"usage?operator=op001", http.StatusOK)
	assert.Len(t, page.FindAll("tr"), 1+14)
	assert.Regexp(t, `op001-03 \d+ TB-hours 720.0h 3 TB`, page.GetText())
}

var markupPaths = []string{"", "workers?site=" + neturl.QueryEscape(markup), "gateways", "load", "changes", "change?id=7", "usage", "usage?operator=" + neturl.QueryEscape(markup), "chunk?key=1"}

func assertMarkupIsText(t *testing.T, page pagetest.Element) {
	t.Helper()
	assert.Empty(t, page.FindAll("#injected"))
	assert.Contains(t, page.GetText(), markup)
}

func TestSuppliedTextStaysText(t *testing.T) {
	url := startDashboard(t, generateMarkupFleet())
	for _, path := range markupPaths {
		assertMarkupIsText(t, fetchPage(t, url+path, http.StatusOK))
	}
}

func TestProxyRelaysOnlyPagesAndOnlyWithItsSecret(t *testing.T) {
	url, _ := startProxy(t, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { t.Errorf("relayed %s", request.URL) }))
	root := url[:strings.LastIndex(strings.TrimSuffix(url, "/"), "/")]
	for _, refusal := range []struct {
		method, url string
		status      int
	}{
		{http.MethodGet, root + "/", http.StatusNotFound},
		{http.MethodGet, root + "/wrong/", http.StatusForbidden},
		{http.MethodGet, root + dashboard.PathPrefix, http.StatusForbidden},
		{http.MethodGet, url + "..%2fmetrics", http.StatusNotFound},
		{http.MethodPost, url, http.StatusMethodNotAllowed},
	} {
		status, body := sendRequest(t, refusal.method, refusal.url)
		assert.Equal(t, refusal.status, status, refusal.url)
		assert.NotContains(t, body, url[len(root):])
	}
}

func TestProxyFailsOver(t *testing.T) {
	outage := &pb.ListSchedulersResponse{Schedulers: []*pb.SchedulerInfo{{Name: "scheduler-1", State: "unreachable"}}, Cause: "two are down", Remedy: "start one"}
	isolated := dashboard.NewHandler(&mockSource{outage: outage, err: connect.NewError(connect.CodeUnavailable, "no leader")})
	url, schedulers := startProxy(t, isolated, isolated, dashboard.NewHandler(generateFleet(3)))
	schedulers[0].Close()
	assert.Len(t, fetchPage(t, url, http.StatusOK).FindAll(".grid"), 1)
	schedulers[2].Close()
	assert.Regexp(t, "scheduler-1 unreachable No leader answers.*Cause: two are down Remedy: start one", fetchPage(t, url, http.StatusServiceUnavailable).GetText())
	schedulers[1].Close()
	assert.Regexp(t, "no scheduler serves the dashboard.*Remedy: start the schedulers", fetchPage(t, url, http.StatusServiceUnavailable).GetText())
}
