// Command engine is a query engine for `chunksched worker --engine-url`. It sums
// one integer field of a JSON Lines chunk.
package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/text/encoding/unicode"
)

// query is the body that the client sent to the gateway.
type query struct {
	Field string `json:"field"`
}

// result is one line, so that the gateway can concatenate the results of all chunks.
type result struct {
	From     int64 `json:"from"`
	To       int64 `json:"to"`
	RowCount int64 `json:"row_count"`
	Sum      int64 `json:"sum"`
}

type engine struct{ dataDirectory, keyField string }

func main() {
	var handler engine
	address := flag.String("listen", "127.0.0.1:9000", "`HOST:PORT`; keep it on loopback, because requests are not authenticated")
	flag.StringVar(&handler.dataDirectory, "data-dir", "/var/lib/chunksched/worker", "absolute path of the worker's data `DIR`")
	flag.StringVar(&handler.keyField, "key-field", "", "key `FIELD` of all datasets, for a worker that sends no key_field")
	flag.Parse()
	listener, err := net.Listen("tcp", *address)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("listening on http://%s\n", listener.Addr())
	log.Fatal((&http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second}).Serve(listener))
}

// ServeHTTP answers 400 or 422 to fail the query, and 500 to have it run on another replica.
func (e engine) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	parameters := request.URL.Query()
	from, fromErr := strconv.ParseInt(parameters.Get("from"), 10, 64)
	to, toErr := strconv.ParseInt(parameters.Get("to"), 10, 64)
	var body query
	if err := errors.Join(fromErr, toErr, json.NewDecoder(request.Body).Decode(&body)); err != nil {
		http.Error(writer, "invalid query: "+err.Error(), http.StatusBadRequest)
		return
	}
	path := parameters.Get("path")
	relative, err := filepath.Rel(e.dataDirectory, path)
	if err != nil || !filepath.IsLocal(relative) {
		http.Error(writer, fmt.Sprintf("path %q is outside --data-dir %s", path, e.dataDirectory), http.StatusForbidden)
		return
	}
	keyField := cmp.Or(parameters.Get("key_field"), e.keyField)
	if keyField == "" {
		http.Error(writer, "the request has no key_field: upgrade the worker, or set --key-field", http.StatusInternalServerError)
		return
	}
	file, err := os.Open(path)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	defer file.Close()
	total, err := sumField(unicode.UTF8BOM.NewDecoder().Reader(file), keyField, body.Field, from, to)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
		return
	}
	writer.Header().Set("Content-Type", "application/x-ndjson")
	if err := json.NewEncoder(writer).Encode(total); err != nil {
		log.Print(err)
	}
}

func sumField(rows io.Reader, keyField, field string, from, to int64) (result, error) {
	total := result{From: from, To: to}
	for decoder := json.NewDecoder(rows); ; {
		var row map[string]json.RawMessage
		err := decoder.Decode(&row)
		if errors.Is(err, io.EOF) {
			return total, nil
		} else if err != nil {
			return total, err
		}
		key, err := getInteger(row, keyField)
		if err != nil || key >= to {
			return total, err
		}
		if key < from {
			continue
		}
		value, err := getInteger(row, field)
		if err != nil {
			return total, err
		}
		if sum := total.Sum + value; (sum < total.Sum) != (value < 0) {
			return total, fmt.Errorf("the sum of field %q overflows 64 bits at key %d", field, key)
		}
		total.RowCount, total.Sum = total.RowCount+1, total.Sum+value
	}
}

func getInteger(row map[string]json.RawMessage, field string) (int64, error) {
	value, err := strconv.ParseInt(string(row[field]), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("field %q of a row is missing or not an integer", field)
	}
	return value, nil
}
