// Command gateway is a custom gateway on package router. GET /count/DATASET?from=A&to=B
// counts the rows with keys in [A, B), completely and in one current snapshot, or fails.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"strconv"
	"time"

	"github.com/fathom-archive/chunksched/router"
)

func main() {
	address := flag.String("listen", "127.0.0.1:8090", "`HOST:PORT` for clients")
	flag.Parse()
	routing, err := router.New(router.Config{JoinToken: os.Getenv("CHUNKSCHED_JOIN"), Site: os.Getenv("CHUNKSCHED_SITE")})
	if err != nil {
		log.Fatal(err)
	}
	go func() { log.Fatal(routing.Run(context.Background())) }()
	if _, err := routing.WaitForSnapshot(context.Background(), 0); err != nil {
		log.Fatal(err)
	}
	listener, err := net.Listen("tcp", *address)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("listening on http://%s\n", listener.Addr())
	http.Handle("GET /count/{dataset}", countHandler{routing})
	log.Fatal((&http.Server{ReadHeaderTimeout: 10 * time.Second}).Serve(listener))
}

type countHandler struct{ routing *router.Router }

func (h countHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	dataset := request.PathValue("dataset")
	from, fromErr := strconv.ParseInt(request.FormValue("from"), 10, 64)
	to, toErr := strconv.ParseInt(request.FormValue("to"), 10, 64)
	if fromErr != nil || toErr != nil || from >= to {
		http.Error(writer, "from and to must be integers, with from below to", http.StatusBadRequest)
		return
	}
	// Pin fails with router.ErrStale after grace_window without schedulers.
	query, err := h.routing.Pin(request.Context(), 0)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	var answer map[string]any
	// Every read of one answer goes through the same Query.
	err = query.RunWithRestart(request.Context(), func(query *router.Query) error {
		rowCount, err := countRows(request.Context(), query, dataset, from, to)
		answer = map[string]any{"snapshot": query.Snapshot().Number(), "row_count": rowCount}
		return err
	})
	switch {
	case errors.Is(err, errGap):
		http.Error(writer, err.Error(), http.StatusNotFound)
	case errors.Is(err, router.ErrNotRows):
		http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	default:
		writer.Header().Set("Content-Type", "application/json")
		if err := json.NewEncoder(writer).Encode(answer); err != nil {
			log.Print(err)
		}
	}
}

var errGap = errors.New("no chunk")

func countRows(ctx context.Context, query *router.Query, dataset string, from, to int64) (int64, error) {
	if start, end, found := query.Snapshot().FindGap(dataset, from, to); found {
		return 0, fmt.Errorf("%w of dataset %q covers the keys [%d, %d)", errGap, dataset, start, end)
	}
	openRows := func(ctx context.Context, chunk *router.Chunk) (*router.Reader, error) {
		return query.OpenRows(ctx, chunk, max(from, chunk.Start), min(to, chunk.End))
	}
	var counter lineCounter
	for reader, err := range router.OpenInOrder(ctx, query.Snapshot().Chunks(dataset, from, to), openRows) {
		if err == nil {
			_, err = io.Copy(&counter, reader)
		}
		if err != nil {
			return 0, err
		}
	}
	return int64(counter), nil
}

type lineCounter int64

func (c *lineCounter) Write(data []byte) (int, error) {
	*c += lineCounter(bytes.Count(data, []byte("\n")))
	return len(data), nil
}
