package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
)

// startExample builds and starts a Go example, and returns its URL.
func (w workspace) startExample(name string, arguments ...string) string {
	w.t.Helper()
	source, binary := "../examples/"+name, w.getPath("example-"+name)
	imports, err := exec.Command("go", "list", "-f", "{{.Imports}}", source).CombinedOutput()
	require.NoError(w.t, err, "%s", imports)
	require.NotContains(w.t, string(imports), "/internal/", "another module must be able to build the example")
	output, err := exec.Command("go", "build", "-o", binary, source).CombinedOutput()
	require.NoError(w.t, err, "%s", output)
	started := w.startProcess(append([]string{binary, "--listen", "127.0.0.1:0"}, arguments...)...)
	var match [][]byte
	waitUntil(w.t, "the example listens", func() bool {
		started.requireRunning(w.t)
		output, _ := os.ReadFile(started.outputPath)
		match = regexp.MustCompile(`listening on (\S+)\n`).FindSubmatch(output)
		return match != nil
	})
	return string(match[1])
}

// putChunk publishes the keys [start, end) of "events".
func (w workspace) putChunk(start, end, revision int) {
	w.t.Helper()
	w.writeFile("rows.jsonl", buildRows(start, end, revision))
	w.runCommand("chunk put events rows.jsonl --range %d:%d --force --wait", start, end)
}

func requireResponse(t *testing.T, method, url, body string, expectedStatus int) string {
	t.Helper()
	request, err := http.NewRequest(method, url, strings.NewReader(body))
	require.NoError(t, err)
	response, err := httpClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, expectedStatus, response.StatusCode, "%s", content)
	return string(content)
}

func TestExampleEngineAnswersThroughAGateway(t *testing.T) {
	w := newWorkspace(t)
	cluster, gateway := w.openCluster(localcluster.Config{})
	engineURL := w.startExample("engine", "--data-dir", w.getPath("cluster", "data"))
	for range 2 {
		addNode(t, cluster, newWorkerSpec("--engine-url", engineURL))
	}
	w.runCommand("dataset create events --replicas 2")
	w.putChunk(0, 100, 1)
	w.putChunk(100, 200, 2)

	url := gateway.URL + "/v1/datasets/events/query?from=90&to=105"
	const expected = `{"from":90,"to":100,"row_count":10,"sum":10}` + "\n" + `{"from":100,"to":105,"row_count":5,"sum":%d}` + "\n"
	assert.Equal(t, fmt.Sprintf(expected, 10), requireResponse(t, "POST", url, `{"field":"revision"}`, 200))
	assert.Equal(t, fmt.Sprintf(expected, 10), requireResponse(t, "POST", url+"&require_agreement=false", `{"field":"revision"}`, 200))
	w.putChunk(100, 200, 7)
	assert.Equal(t, fmt.Sprintf(expected, 35), requireResponse(t, "POST", url, `{"field":"revision"}`, 200))
	w.writeFile("rows.jsonl", "\ufeff"+buildRows(100, 200, 8))
	w.runCommand("chunk put events rows.jsonl --range 100:200 --force --wait")
	assert.Equal(t, fmt.Sprintf(expected, 40), requireResponse(t, "POST", url, `{"field":"revision"}`, 200))
	assert.Contains(t, requireResponse(t, "POST", url, `{"field":"price"}`, 400), "missing or not an integer")
	assert.Contains(t, requireResponse(t, "POST", url, `{`, 400), "invalid query")
	requireResponse(t, "POST", engineURL+"?from=0&to=1&path="+w.getPath("rows.jsonl"), `{"field":"revision"}`, 403)

	w.runCommand("dataset create blocks --replicas 2 --key-field height")
	w.writeFile("rows.jsonl", `{"height":1,"key":500,"price":7}`+"\n")
	w.runCommand("chunk put blocks rows.jsonl --range 0:10 --wait")
	assert.Contains(t, requireResponse(t, "POST", gateway.URL+"/v1/datasets/blocks/query?from=0&to=10", `{"field":"price"}`, 200), `"sum":7`)
	assert.Contains(t, requireResponse(t, "POST", engineURL+"?from=0&to=1&path="+w.getPath("cluster", "data"), `{}`, 500), "no key_field")
}

func TestExampleGatewayCountsRowsWithFailover(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(2, 2, "cycle=100ms")
	// The last row has no line end.
	w.writeFile("rows.jsonl", strings.TrimSpace(buildRows(100, 150, 0)))
	w.runCommand("chunk put events rows.jsonl --range 100:200 --force --wait")
	token := w.runCommand("token create --dir cluster/pki --role gateway --name custom-1")
	w.environment = append(w.environment, "CHUNKSCHED_JOIN="+strings.TrimSpace(token))
	url := w.startExample("gateway") + "/count/"

	assert.Contains(t, requireResponse(t, "GET", url+"events?from=90&to=200", "", 200), `"row_count":60,`)
	assert.Contains(t, requireResponse(t, "GET", url+"events?from=0&to=300", "", 404), "[200, 300)")
	requireResponse(t, "GET", url+"other?from=0&to=1", "", 404)
	requireResponse(t, "GET", url+"events?from=0", "", 400)
	w.putChunk(100, 200, 1)
	killNode(t, dev.getNode("worker-1"))
	// Each range starts lower, so that the router's cache cannot answer it.
	assert.Contains(t, requireResponse(t, "GET", url+"events?from=80&to=200", "", 200), `"row_count":120,`)
	killNode(t, dev.getNode("worker-2"))
	requireResponse(t, "GET", url+"events?from=70&to=200", "", 503)
}

func TestExampleGatewayRefusesAStaleSnapshot(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "cycle=100ms,heartbeat_interval=1s,grace_window=3s")
	token := w.runCommand("token create --dir cluster/pki --role gateway --name custom-1")
	w.environment = append(w.environment, "CHUNKSCHED_JOIN="+strings.TrimSpace(token))
	url := w.startExample("gateway") + "/count/events?from=0&to=100"
	for _, scheduler := range dev.listNodes("scheduler") {
		killNode(t, scheduler)
	}
	waitUntil(t, "the example reports that it is stale", func() bool {
		response, err := httpClient.Get(url)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return response.StatusCode == http.StatusServiceUnavailable && strings.Contains(string(body), "stale")
	})
}

// pythonCluster is a cluster with the dataset "events", for Python programs to write and read.
type pythonCluster struct {
	workspace
	interpreter, repository                string
	gatewayURL, originURL, objectDirectory string
}

// findPython returns the path of a python3 that has the modules.
func findPython(t *testing.T, modules string) string {
	output, err := exec.Command("python3", "-c", "import sys, "+modules+"; print(sys.executable)").CombinedOutput()
	if err != nil && os.Getenv("CHUNKSCHED_REQUIRE_PROGRAMS") != "1" {
		t.Skipf("python3 with %s is not on PATH", modules)
	}
	require.NoError(t, err, "%s", output)
	return strings.TrimSpace(string(output))
}

func startPythonCluster(t *testing.T, modules string) pythonCluster {
	c := pythonCluster{workspace: newWorkspace(t), interpreter: findPython(t, modules), objectDirectory: t.TempDir()}
	repository, err := filepath.Abs("..")
	require.NoError(t, err)
	origin := httptest.NewServer(http.FileServer(http.Dir(c.objectDirectory)))
	t.Cleanup(origin.Close)
	cluster, gateway := c.openCluster(localcluster.Config{OriginURL: origin.URL})
	addNode(t, cluster, newWorkerSpec())
	addNode(t, cluster, newWorkerSpec())
	c.runCommand("dataset create events --replicas 2")
	c.environment = append(c.environment, "PYTHONPATH="+filepath.Join(repository, "examples", "parquet"), "PYTHONDONTWRITEBYTECODE=1")
	c.repository, c.gatewayURL, c.originURL = repository, gateway.URL, origin.URL
	return c
}

// runScript takes a path in the repository, and returns the script's standard output.
func (c pythonCluster) runScript(script string, arguments ...string) string {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	var stderr strings.Builder
	command := c.newCommand(ctx, append([]string{c.interpreter, filepath.Join(c.repository, script)}, arguments...)...)
	command.Stderr = &stderr
	stdout, err := command.Output()
	require.NoError(c.t, err, stderr.String())
	return string(stdout)
}

func TestExampleParquetReaderNeverMixesVersions(t *testing.T) {
	c := startPythonCluster(t, "aiohttp, fsspec, pyarrow.parquet")
	var revisions []int
	output := c.runScript("e2e/testdata/correct_parquet.py", binaryPath, c.gatewayURL, c.originURL, c.objectDirectory)
	require.NoError(t, json.Unmarshal([]byte(output), &revisions))
	t.Logf("revisions read: %v", revisions)
	assert.IsNonDecreasing(t, revisions)
	assert.Equal(t, 6, revisions[len(revisions)-1])
	rows := c.runScript("examples/parquet/read_parquet.py", c.gatewayURL, "events", "--from", "29998", "--to", "30002")
	assert.Equal(t, buildRows(29998, 30002, 6), rows)
}

func TestParquetExamplesPrintExactRowsOrFail(t *testing.T) {
	c := startPythonCluster(t, "aiohttp, duckdb, fsspec, pyarrow.parquet")
	assert.Empty(t, c.runScript("e2e/testdata/check_example_values.py", binaryPath, c.gatewayURL, c.originURL, c.objectDirectory))
}

// Both bounds are inside a chunk.
func TestExampleDuckDBReadsExactlyARangeOfOverAThousandChunks(t *testing.T) {
	c := startPythonCluster(t, "aiohttp, duckdb, fsspec, pyarrow.parquet")
	c.writeFile("manifest.csv", c.runScript("e2e/testdata/write_parquet_chunks.py", c.originURL, c.objectDirectory, "1100"))
	c.runCommand("chunk import events manifest.csv --atomic --force --wait")
	rows := c.runScript("examples/duckdb/read_range.py", c.gatewayURL+"/v1/datasets/events", "--from", "3", "--to", "2197")
	assert.Equal(t, buildRows(3, 2197, 0), rows)
}

// Python's iteration over a response ends without an error when the response is aborted.
func TestAbortedRowsFailAPythonLoopOverLines(t *testing.T) {
	w := newWorkspace(t)
	python := findPython(t, "json")
	cluster, gateway := w.openCluster(localcluster.Config{})
	addNode(t, cluster, newWorkerSpec())
	w.runCommand("dataset create events --replicas 1")
	w.putChunk(0, 100, 0)
	w.putChunk(100, 200, 0)
	w.runCommand("pause downloads")
	require.NoError(t, filepath.WalkDir(w.getPath("cluster", "data"), func(path string, _ os.DirEntry, _ error) error {
		if content, _ := os.ReadFile(path); string(content) == buildRows(100, 200, 0) {
			return os.WriteFile(path, make([]byte, len(content)), 0o600)
		}
		return nil
	}))

	const script = "import json, sys, urllib.request; print(len([json.loads(line) for line in urllib.request.urlopen(sys.argv[1])]))"
	countRows := func(to int) string {
		output, _ := w.newCommand(t.Context(), python, "-c", script, fmt.Sprint(gateway.URL, "/v1/datasets/events/rows?to=", to)).CombinedOutput()
		return string(output)
	}
	assert.Equal(t, "100\n", countRows(100))
	assert.Contains(t, countRows(200), "JSONDecodeError")
}
