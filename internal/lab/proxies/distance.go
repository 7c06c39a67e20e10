package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/httpcodec"
)

// distantHost is an address of runWithDistantHost.
const distantHost = "127.0.0.2"

// measureDistance times queries over 1,000 small chunks at distant workers. Each round has a new
// gateway, whose first query must open its connections, and whose second finds them.
func measureDistance(ctx context.Context, o options) error {
	return runWithDistantHost(ctx, o.workerDelay, func() error { return timeDistantQueries(ctx, o) })
}

func timeDistantQueries(ctx context.Context, o options) error {
	var content []byte
	// The engine returns the first row of its range.
	engine := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		from, _ := strconv.Atoi(request.URL.Query().Get(workerapi.FromParameter)) // A wrong row fails the query.
		_, _ = writer.Write(content[from*rowSize:][:rowSize])
	}))
	defer engine.Close()
	shape := layout{workerCount: o.workerCount, chunkCount: 1000, rowCount: 32, isDistant: true, engineURL: "http://" + engine.Listener.Addr().String()}
	o.skipNginx, o.skipHAProxy = true, true
	return runTestbed(ctx, o, shape, func(t *testbed) error {
		content = t.content
		engine.Start()
		var firstRows []byte
		for index := range t.chunkCount {
			firstRows = append(firstRows, content[index*t.rowCount*rowSize:][:rowSize]...)
		}
		fmt.Println("query    round  first-s  second-s")
		for round := range o.roundCount {
			err := t.timeDistantQuery(ctx, o, round, "rows", &httpcodec.Request{Method: http.MethodGet}, content)
			if err == nil {
				err = t.timeDistantQuery(ctx, o, round, "query", &httpcodec.Request{Method: http.MethodPost, Body: []byte("{}")}, firstRows)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (t *testbed) timeDistantQuery(ctx context.Context, o options, round int, endpoint string, request *httpcodec.Request, expected []byte) error {
	gateway, err := t.startGateway(ctx, fmt.Sprint(endpoint, "-", round), o.binary)
	if err != nil {
		return err
	}
	defer gateway.Kill()
	request.URI = fmt.Sprintf("/v1/datasets/%s/%s", datasetName, endpoint)
	var seconds [2]float64
	for index := range seconds {
		startedAt := time.Now()
		if err := t.frontends[len(t.frontends)-1].pool.verifyAnswer(request, expected, startedAt.Add(time.Minute)); err != nil {
			return fmt.Errorf("%s: %w", request.URI, err)
		}
		seconds[index] = time.Since(startedAt).Seconds()
	}
	fmt.Printf("%-8s %5d  %7.2f  %8.2f\n", endpoint, round+1, seconds[0], seconds[1])
	return nil
}
