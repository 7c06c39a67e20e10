package dashboard_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	neturl "net/url"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/html"

	"github.com/fathom-archive/chunksched/internal/scheduler/dashboard"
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
	proxy, err := dashboard.NewProxy(addresses, schedulers[0].Client().Transport.(*http.Transport).TLSClientConfig)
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

// element is a node of a parsed page.
type element struct{ *html.Node }

func parsePage(t *testing.T, text string) element {
	root, err := html.Parse(strings.NewReader(text))
	require.NoError(t, err)
	return element{root}
}

func fetchPage(t *testing.T, url string, expectedStatus int) element {
	t.Helper()
	status, body := sendRequest(t, http.MethodGet, url)
	require.Equal(t, expectedStatus, status, body)
	return parsePage(t, body)
}

// findAll takes a tag name, #ID or .CLASS.
func (e element) findAll(selector string) (matches []element) {
	for node := range e.Descendants() {
		if node.Type == html.ElementNode && (node.Data == selector || slices.ContainsFunc(node.Attr, func(attribute html.Attribute) bool {
			return attribute.Key == "id" && "#"+attribute.Val == selector || attribute.Key == "class" && "."+attribute.Val == selector
		})) {
			matches = append(matches, element{node})
		}
	}
	return matches
}

// getText returns the text nodes, separated by single spaces.
func (e element) getText() string {
	var words []string
	for node := range e.Descendants() {
		if node.Type == html.TextNode {
			words = append(words, strings.Fields(node.Data)...)
		}
	}
	return strings.Join(words, " ")
}

func TestOverviewSummarizesTheFleet(t *testing.T) {
	source := generateFleet(0)
	slow, lagging, dead := newWorker("slow", "a", 0.1), newWorker("late", "a", 0.95), newWorker("lost", "b", 1)
	slow.DownloadCount, slow.DownloadRate = 1, new(workerBudget/4)
	lagging.Lagging, lagging.Applied = true, snapshotNumber-1200
	dead.Status.Liveness, dead.Lagging, dead.DownloadCount = pb.Liveness_LIVENESS_DEAD, true, 1
	source.nodes.Workers = []*pb.WorkerInfo{slow, lagging, dead}
	source.status.Paused, source.status.UnavailableChunks = []string{"deletions"}, 2
	page := fetchPage(t, startDashboard(t, source), http.StatusOK)

	grid := page.findAll(".grid")[0]
	assert.Equal(t, "slow (a): healthy, 10% of 200 GB", grid.findAll(".fill-0")[0].getText())
	assert.Equal(t, "lost (b): dead, 100% of 200 GB", grid.findAll(".dead")[0].getText())
	assert.Contains(t, page.findAll(".legend")[0].getText(), "1 healthy 1 lagging 1 dead")
	assert.Contains(t, page.findAll(".histogram")[0].getText(), "10% to 15%: 1 95% to 100%: 1 ")
	assert.Equal(t, "Laggards 2 of 2 Node Commits behind late 1,200 edge-114 gateway 9", page.findAll("#laggards")[0].getText())
	assert.Regexp(t, "1[23]% in use 1[23] GB/h of 100 GB/h; downloading workers: 1 .* slow 1[23] GB/h 25%$", page.findAll("#budget")[0].getText())
	assert.Contains(t, page.findAll("#changes")[0].getText(), "90034 traces bulk 1,412/2,000 1.0 TB chunk 9120000:9121000: queued for download")
	for _, expected := range []string{"Paused: deletions.", "connected worker: 2.", "Watermark age 1.8s watermark 481514", "scheduler-2 leader"} {
		assert.Contains(t, page.getText(), expected)
	}
}

func TestStalledDownloadShowsARateOfZero(t *testing.T) {
	source := generateFleet(0)
	stalled, unmeasured := newWorker("stalled", "a", 0.1), newWorker("unmeasured", "b", 0.1)
	stalled.DownloadCount, stalled.DownloadRate, unmeasured.DownloadCount = 1, new(0.0), 1
	source.nodes.Workers = []*pb.WorkerInfo{stalled, unmeasured}
	url := startDashboard(t, source)

	budget := fetchPage(t, url, http.StatusOK).findAll("#budget")[0]
	assert.Regexp(t, " 0% in use 0 B/. of 100 GB/h; downloading workers: 2 Slowest Rate Of budget stalled 0 B/. 0%$", budget.getText())
	rows := fetchPage(t, url+"workers", http.StatusOK).findAll("tr")
	assert.Contains(t, rows[1].getText(), "50 GB/h 0%")
	assert.NotContains(t, rows[2].getText(), "50 GB/h 0%")
}

func TestEmptyClusterRenders(t *testing.T) {
	page := fetchPage(t, startDashboard(t, &mockSource{status: &pb.GetStatusResponse{}}), http.StatusOK)
	assert.Contains(t, page.getText(), "No change is pending.")
	assert.NotContains(t, page.getText(), "NaN")
}

func TestWorkersAreFilteredAndOrdered(t *testing.T) {
	url := startDashboard(t, generateFleet(2000))
	listRows := func(query string) []element {
		return fetchPage(t, url+"workers?"+query, http.StatusOK).findAll("tr")[1:]
	}
	assert.Len(t, listRows(""), 500)
	assert.Len(t, listRows("name=op001-01"), 1)
	assert.Len(t, listRows("search=OP001"), 14)
	assert.Len(t, listRows("condition=suspect"), 14)
	assert.Contains(t, listRows("order=applied")[0].getText(), "lagging")
	assert.Contains(t, fetchPage(t, url+"workers?order=age", http.StatusBadRequest).getText(), `invalid order "age"`)
	assert.Contains(t, fetchPage(t, url+"workers?condition=odd", http.StatusBadRequest).getText(), `invalid condition "odd"`)
}

func TestChunkPageListsReplicasOrNamesTheError(t *testing.T) {
	url := startDashboard(t, generateFleet(3)) + "chunk?dataset=blocks&key="
	assert.Contains(t, fetchPage(t, url+"77001", http.StatusOK).getText(), "op000-02 op000 alive assigned large change 290871 downloading, 462 MB of 500 MB")
	assert.Empty(t, fetchPage(t, url, http.StatusOK).findAll("table"))
	assert.Contains(t, fetchPage(t, url+"-1", http.StatusNotFound).getText(), "no chunk contains key -1")
	invalid := fetchPage(t, url+"1e3", http.StatusBadRequest)
	assert.Contains(t, invalid.getText(), `invalid key "1e3"`)
	assert.Len(t, invalid.findAll("form"), 1)
}

func TestUsagePageListsTheWorkersOfAnOperator(t *testing.T) {
	page := fetchPage(t, startDashboard(t, generateFleet(30))+"usage?operator=op001", http.StatusOK)
	assert.Len(t, page.findAll("tr"), 1+14)
	assert.Regexp(t, `op001-03 \d+ TB-hours 720.0h 3 TB`, page.getText())
}

var markupPaths = []string{"", "workers", "changes", "usage", "usage?operator=" + neturl.QueryEscape(markup), "chunk?key=1"}

func assertMarkupIsText(t *testing.T, page element) {
	t.Helper()
	assert.Empty(t, page.findAll("#injected"))
	assert.Contains(t, page.getText(), markup)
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
	isolated := dashboard.NewHandler(&mockSource{err: connect.NewError(connect.CodeUnavailable, "no leader")})
	url, schedulers := startProxy(t, isolated, isolated, dashboard.NewHandler(generateFleet(3)))
	schedulers[0].Close()
	assert.Len(t, fetchPage(t, url, http.StatusOK).findAll(".grid"), 1)
	schedulers[2].Close()
	assert.Regexp(t, "no scheduler serves the dashboard.*cannot reach a leader", fetchPage(t, url, http.StatusServiceUnavailable).getText())
}
