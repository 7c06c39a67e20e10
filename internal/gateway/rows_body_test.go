package gateway_test

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

func (g *testGateway) postRows(body string) answer {
	return g.send(http.MethodPost, datasetPath+"/rows", strings.NewReader(body))
}

func formatAmounts(amounts ...int) (rows []byte) {
	for _, amount := range amounts {
		rows = fmt.Appendf(rows, "{\"amount\":%d}\n", amount)
	}
	return rows
}

func TestBodySelectsAlternativesRangesAndElements(t *testing.T) {
	t.Parallel()
	g := startGateway(t, newIndexedCluster(t, 2))
	for members, amounts := range map[string][]int{
		`"where": [{"address": ["a3"], "topics[0]": ["t0"]}]`:                     {3, 18, 33},
		`"where": [{"address": "a3"}, {"topics[0]": ["t0", "t9"]}], "to": 5`:      {0, 3, 6, 8, 9},
		`"where": {"amount": {"gte": 9, "lt": "1.2e1"}}`:                          {9, 10, 11},
		`"where": [{"address": ["a3"], "amount": {"gte": 30}}], "snapshot": null`: {33, 38},
		`"where": [{"address": []}]`:                                              {},
		`"where": [{"address": []}, {}], "from": 19`:                              {38, 39},
		`"where": [{"topics[1]": [null]}], "limit": 3`:                            {0, 1, 2, 3},
	} {
		requireBody(
			t,
			g.postRows("\ufeff{\"table\": \"logs\", \"fields\": [\"amount\"], "+members+"}\r\n"),
			http.StatusOK,
			formatAmounts(amounts...),
		)
	}

	values := make([]string, 100_000)
	for number := range values {
		values[number] = fmt.Sprintf(`"0x%064x"`, number)
	}
	values[777] = `"a3"`
	formatBody := func() string { return `{"table": "logs", "where": [{"address": [` + strings.Join(values, ",") + `]}]}` }
	requireBody(t, g.postRows(formatBody()), http.StatusOK, formatAddressAnswer(0, 20))
	values = append(values, "1")
	assert.Contains(
		t,
		requireProblem(t, g.postRows(formatBody()), http.StatusBadRequest, "invalid_parameter"),
		"limit of 100000 values",
	)
}

func TestInvalidBodyIsRefusedWithItsCause(t *testing.T) {
	t.Parallel()
	g := startGateway(t, newIndexedCluster(t, 1))
	for body, message := range map[string]string{
		`{"where": []}`:                 "where is empty",
		`{"where": ["address:a3"]}`:     "expected objects",
		`{"where": [{"a": [["x"]]}]}`:   "expected a list of values",
		`{"where": [{"a": {"gt": 1}}]}`: `"gte"`,
		`{"where": [{"a": {}}]}`:        `"gte"`,
		`{"where": [{"a[x]": [1]}]}`:    "brackets",
		`{"fields": []}`:                "fields is empty",
		`{"fields": ["a", "a"]}`:        "repeats a name",
		`{"form": 1}`:                   `unknown parameter "form"`,
		`{"from": 1, "from": 2}`:        "from occurs twice",
		`{"from": [1]}`:                 "expected one value",
		`{"from": 1.5}`:                 "expected a 64-bit integer",
		`{"limit": 0}`:                  "expected a positive integer",
		`{"min_snapshot": "x"}`:         "invalid min_snapshot",
		`{"where": [` + strings.Repeat(`{"a": 1},`, 256) + `{"a": 1}]}`: "limit of 256 alternatives",
		`{"where": {` + strings.Repeat(`"a": 1,`, 16) + `"a": 1}}`:      "limit of 16 conditions",
	} {
		assert.Contains(t, requireProblem(t, g.postRows(body), http.StatusBadRequest, "invalid_parameter"), message)
	}
	for _, body := range []string{"", "[]", `{"from": 1`, "{\"table\": \"\xff\"}", `{"where": ` + strings.Repeat("[", 1<<20)} {
		requireProblem(t, g.postRows(body), http.StatusBadRequest, "invalid_body")
	}
	request := fmt.Sprintf(
		"POST %s/rows HTTP/1.1\r\nHost: a\r\nConnection: close\r\nContent-Length: %d\r\n\r\n",
		datasetPath,
		8<<20+1,
	)
	refusal := make([]byte, len("HTTP/1.1 413"))
	_, err := io.ReadFull(g.sendRaw(request), refusal)
	require.NoError(t, err)
	assert.Equal(t, "HTTP/1.1 413", string(refusal))
}

func TestPagesOfALimitAddUpToTheAnswer(t *testing.T) {
	t.Parallel()
	g := startGateway(t, newIndexedCluster(t, 5))
	gatewayClient, err := client.New(client.Config{Gateways: []string{g.url}})
	require.NoError(t, err)
	defer gatewayClient.Close()
	for _, query := range []client.Query{
		{Limit: 3},
		{Limit: 4, Where: []string{"address:a3"}},
		{Limit: 1, Alternatives: []client.Alternative{{"address": {Values: []string{"a0", "a1"}}}, {"amount": {AtLeast: new("97")}}}},
	} {
		query.Dataset, query.Table, query.To = fakecluster.Dataset, "logs", 50
		whole := query
		whole.Limit = 0
		expected, _, err := gatewayClient.ReadRows(t.Context(), whole)
		require.NoError(t, err)
		var actual []byte
		for query.From < query.To {
			answer, err := gatewayClient.QueryRows(t.Context(), query)
			require.NoError(t, err)
			page, err := io.ReadAll(answer)
			require.NoError(t, cmp.Or(err, answer.Close()))
			nextKey, isKnown := answer.NextKey()
			require.True(t, isKnown && nextKey > query.From)
			rowCount := int64(strings.Count(string(page), "\n"))
			require.True(
				t,
				rowCount <= query.Limit+1 && (rowCount >= query.Limit || nextKey == query.To),
				"%d rows",
				rowCount,
			)
			actual, query.From, query.Snapshot = append(actual, page...), nextKey, answer.Snapshot
		}
		assert.Equal(t, string(expected), string(actual))
	}
	requireBody(
		t,
		g.get(datasetPath+"/rows?table=logs&where=address:none", "Chunksched-Progress", "true"),
		http.StatusOK,
		[]byte("\x1e"+`{"status":200,"next_key":50}`),
	)
}

func TestScanReportsItsProgressBeforeItsFirstRow(t *testing.T) {
	t.Parallel()
	cluster := newIndexedCluster(t, 3)
	g := startGateway(t, cluster)
	var isReported atomic.Bool
	cluster.SetFaults(func(_ *fakecluster.Worker, version uint64) fakecluster.Fault {
		for deadline := time.Now().Add(waitTimeout); version == 3 && !isReported.Load() && time.Now().Before(deadline); {
			time.Sleep(10 * time.Millisecond)
		}
		return fakecluster.Fault{}
	})
	request, err := http.NewRequest(
		http.MethodGet,
		g.url+datasetPath+"/rows?table=logs&where=amount:45&fields=amount",
		nil,
	)
	require.NoError(t, err)
	request.Header.Set("Chunksched-Progress", "true")
	request.Header.Set("Chunksched-Keep-Alive", "100")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	var body []byte
	for buffer := make([]byte, 100); err == nil; {
		var count int
		count, err = response.Body.Read(buffer)
		body = append(body, buffer[:count]...)
		isReported.Store(strings.Contains(string(body), `"next_key":20}`))
	}
	assert.Regexp(
		t,
		"^(\x1e[^}]*})*\x1e"+`{"status":102,"next_key":20}`+"(\x1e[^}]*})*"+`{"amount":45}`+"\n(\x1e[^}]*})*\x1e"+`{"status":200,"next_key":30}$`,
		string(body),
	)
}
