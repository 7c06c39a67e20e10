package router_test

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"strings"

	"github.com/fathom-archive/chunksched/router"
)

// This gateway prints the rows with keys in [8, 12), which span two chunks.
func Example() {
	// `chunksched token create` prints the token of a real cluster.
	token, stopCluster := startExampleCluster()
	defer stopCluster()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()

	gateway, err := router.New(router.Config{JoinToken: token})
	if err != nil {
		log.Panic(err)
	}
	go func() {
		if err := gateway.Run(ctx); err != nil {
			log.Panic(err)
		}
	}()
	if _, err := gateway.WaitForSnapshot(ctx, 0); err != nil {
		log.Panic(err)
	}

	const dataset, from, to = "events", 8, 12
	query, err := gateway.Pin(ctx, 0)
	if err != nil {
		log.Panic(err)
	}
	if start, end, found := query.Snapshot().FindGap(dataset, from, to); found {
		log.Panicf("no chunk covers [%d, %d)", start, end)
	}
	openRows := func(ctx context.Context, chunk *router.Chunk) (*router.Reader, error) {
		return query.OpenRows(ctx, chunk, max(from, chunk.Start), min(to, chunk.End))
	}
	for reader, err := range router.OpenInOrder(ctx, query.Snapshot().Chunks(dataset, from, to), openRows) {
		if err != nil {
			log.Panic(err)
		}
		rows := bufio.NewScanner(reader)
		for rows.Scan() {
			fmt.Println(strings.TrimSpace(rows.Text()))
		}
		if rows.Err() != nil {
			log.Panic(rows.Err())
		}
	}
	// Output:
	// {"key":8,"version":1}
	// {"key":9,"version":1}
	// {"key":10,"version":2}
	// {"key":11,"version":2}
}
