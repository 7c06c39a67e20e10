package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers/gorillamux"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
)

// listChunkURLs returns the gateway's URLs of the chunks of "events".
func listChunkURLs(t *testing.T, gateway node) (urls []string) {
	var page struct{ Chunks []struct{ URL string } }
	require.NoError(t, json.Unmarshal([]byte(requireResponse(t, "GET", gateway.URL+"/v1/datasets/events/chunks?allow_gaps=true", "", 200)), &page))
	for _, listed := range page.Chunks {
		urls = append(urls, listed.URL)
	}
	return urls
}

func TestGatewayConformsToItsOpenAPIDocument(t *testing.T) {
	w := newWorkspace(t)
	cluster, gateway := w.openCluster(localcluster.Config{})
	addNode(t, cluster, newWorkerSpec("--engine-url", w.startExample("engine", "--data-dir", w.getPath("cluster", "data"))))
	w.runCommand("dataset create empty")
	w.runCommand("dataset create events --replicas 1")
	firstSnapshot := w.putRows(100, 0)
	w.putChunk(200, 300, 0)
	w.runCommand("dataset create chain --replicas 1")
	w.writeFile("tables/logs.jsonl", buildRows(0, 10, 0))
	w.runCommand("chunk put chain tables --range 0:10 --wait")

	document, err := openapi3.NewLoader().LoadFromFile("../docs/openapi.yaml")
	require.NoError(t, err)
	require.NoError(t, document.Validate(t.Context()))
	document.Servers[0].URL = gateway.URL
	routes, err := gorillamux.NewRouter(document)
	require.NoError(t, err)

	const events = "/v1/datasets/events"
	version := strings.TrimPrefix(listChunkURLs(t, gateway)[0], gateway.URL)
	calledOperations := map[string]bool{}
	for _, call := range []struct {
		method, path, header, body string
		status                     int
	}{
		{"GET", "/v1/datasets", "", "", 200},
		{"GET", "/v1/datasets?min_snapshot=9000000000000000", "", "", 503},
		{"GET", events + "/chunks?limit=1&allow_gaps=true", "", "", 200},
		{"GET", events + "/chunks?from=0&to=300&allow_gaps=true", "", "", 200},
		{"GET", "/v1/datasets/empty/chunks", "", "", 200},
		{"GET", events + "/chunks?from=0&to=300", "", "", 404},
		{"GET", events + "/chunks?cursor=damaged", "", "", 400},
		{"GET", events + "/changes?since=" + fmt.Sprint(firstSnapshot), "", "", 200},
		{"GET", events + "/changes?cursor=1.0.other", "", "", 410},
		{"GET", "/v1/datasets/chain", "", "", 200},
		{"GET", "/v1/datasets/empty", "", "", 200},
		{"GET", "/v1/datasets/chain/rows?table=logs&where=key:1,2&where=revision:0&fields=key", "", "", 200},
		{"GET", "/v1/datasets/chain/rows?table=logs&where=key:1&limit=1&explain=true", "", "", 200},
		{"POST", "/v1/datasets/chain/rows", "Content-Type: application/json", `{"table":"logs","where":[{"key":[1]},{"key":{"gte":8}}]}`, 200},
		{"GET", "/v1/datasets/chain/rows?table=logs&fields=other", "", "", 400},
		{"GET", events + "/changes?wait=1ms&since=" + fmt.Sprint(firstSnapshot), "", "", 200},
		{"GET", "/v1/datasets/chain/chunks", "", "", 200},
		{"GET", "/v1/datasets/chain/chunks?table=logs", "", "", 200},
		{"GET", "/v1/datasets/chain/chunks?table=other", "", "", 404},
		{"GET", strings.TrimPrefix(getTableURL(t, gateway, "chain", "logs"), gateway.URL), "", "", 200},
		{"GET", events + "/rows?snapshot=" + fmt.Sprint(firstSnapshot), "", "", 200},
		{"GET", path.Dir(version), "", "", 200},
		{"GET", version, "", "", 200},
		{"GET", version, "Range: bytes=1-5", "", 206},
		{"GET", version, "If-None-Match: *", "", 304},
		{"GET", version, `If-Match: "0"`, "", 412},
		{"GET", version, "Range: bytes=99999-", "", 416},
		{"HEAD", version, "", "", 200},
		{"GET", events + "/rows?from=0&to=10", "", "", 200},
		{"GET", events + "/rows?from=5&to=5", "", "", 200},
		{"GET", events + "/rows?from=10&to=0", "", "", 400},
		{"GET", "/v1/datasets/other/rows", "", "", 404},
		{"POST", events + "/query?from=0&to=10&require_agreement=false", "Content-Type: application/json", `{"field":"revision"}`, 200},
		{"POST", events + "/query?from=0&to=10&require_agreement=false", "Content-Type: application/json", `{}`, 400},
		{"POST", events + "/query?from=0&to=10", "Content-Type: application/json", `{"field":"revision"}`, 502},
		{"GET", "/healthz", "", "", 200},
		{"GET", "/readyz", "", "", 200},
		{"GET", "/metrics", "", "", 200},
	} {
		request, err := http.NewRequest(call.method, gateway.URL+call.path, strings.NewReader(call.body))
		require.NoError(t, err)
		if name, value, found := strings.Cut(call.header, ": "); found {
			request.Header.Set(name, value)
		}
		route, parameters, err := routes.FindRoute(request)
		require.NoError(t, err, call)
		calledOperations[route.Operation.OperationID] = true
		input := &openapi3filter.RequestValidationInput{Request: request, PathParams: parameters, Route: route, Options: &openapi3filter.Options{SkipSettingDefaults: true}}
		require.NoError(t, openapi3filter.ValidateRequest(t.Context(), input), call)
		response, err := httpClient.Do(request)
		require.NoError(t, err, call)
		assert.Equal(t, call.status, response.StatusCode, call)
		assert.NoError(t, openapi3filter.ValidateResponse(t.Context(), &openapi3filter.ResponseValidationInput{
			RequestValidationInput: input, Status: response.StatusCode, Header: response.Header, Body: response.Body,
			Options: &openapi3filter.Options{IncludeResponseStatus: true},
		}), call)
		response.Body.Close()
	}
	for _, item := range document.Paths.Map() {
		for _, operation := range item.Operations() {
			assert.Contains(t, calledOperations, operation.OperationID)
		}
	}
}
