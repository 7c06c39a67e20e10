package router_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"log"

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
			var row struct{ Key, Version int64 }
			if err := json.Unmarshal(rows.Bytes(), &row); err != nil {
				log.Panic(err)
			}
			fmt.Printf("%+v\n", row)
		}
		if rows.Err() != nil {
			log.Panic(rows.Err())
		}
	}
	// Output:
	// {Key:8 Version:1}
	// {Key:9 Version:1}
	// {Key:10 Version:2}
	// {Key:11 Version:2}
}
