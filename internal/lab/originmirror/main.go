// Command originmirror serves the objects of a running `chunksched bench` from another host.
// One host cannot send the parts of a rewrite as fast as an object store does.
//
//	originmirror SCENARIO LISTEN_ADDRESS BENCH_ORIGIN_URL
package main

import (
	"log"
	"net/http"
	"net/url"
	"os"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/bench/httporigin"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: originmirror SCENARIO LISTEN_ADDRESS BENCH_ORIGIN_URL")
	}
	spec, err := scenario.Load(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	primaryURL, err := url.ParseRequestURI(os.Args[3])
	if err != nil {
		log.Fatal(err)
	}
	handler, err := httporigin.NewMirror(primaryURL, spec.OriginFirstByte, func(err error) { log.Print(err) })
	if err != nil {
		log.Fatal(err)
	}
	server := http.Server{Addr: os.Args[2], ReadHeaderTimeout: time.Minute, Handler: handler}
	log.Fatal(server.ListenAndServe())
}
