// Command head writes a generated chain with reorganizations to a dataset. It can be killed and started again.
//
//	chunksched dev --dir cluster &
//	chunksched dataset create chain
//	go run ./examples/head -config cluster/client.yaml
//	chunksched compact chain --watch
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"time"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/examples/head/fakechain"
	"github.com/fathom-archive/chunksched/examples/head/ingest"
)

func main() {
	configPath := flag.String("config", "cluster/client.yaml", "client configuration `FILE`")
	ingester, chain := &ingest.Ingester{}, fakechain.Config{}
	flag.StringVar(&ingester.Dataset, "dataset", "chain", "an existing dataset, whose key field is key")
	flag.StringVar(&ingester.Writer, "writer", "example", "the writer's `NAME`")
	flag.DurationVar(&ingester.Interval, "interval", 250*time.Millisecond, "time between two blocks")
	flag.Int64Var(&ingester.EndKey, "blocks", 0, "exit once the chain has `N` blocks (default: never)")
	flag.Uint64Var(&chain.Seed, "seed", 1, "selects the chain")
	flag.Float64Var(&chain.ReorganizationShare, "reorganizations", 0.1, "`SHARE` of the steps that replace blocks")
	flag.Int64Var(&chain.MaxDepth, "depth", 8, "`N` blocks at the head are not final")
	flag.IntVar(&chain.RowsPerBlock, "rows", 4, "`N` rows in each block")
	flag.Parse()
	if chain.MaxDepth < 1 || chain.RowsPerBlock < 1 {
		log.Fatal("-depth and -rows must be positive")
	}

	var err error
	if ingester.Client, err = client.Open(*configPath); err != nil {
		log.Fatal(err)
	}
	ingester.Chain = fakechain.New(chain)
	ingester.OnCall = func(call *client.HeadCall, start int64, isReorganization bool) {
		action := "append"
		if isReorganization {
			action = "reorganize"
		}
		fmt.Printf("sequence %d: %s %d:%d\n", call.Sequence, action, start, ingester.Chain.GetEnd())
	}
	if err := ingester.Run(context.Background()); err != nil {
		log.Fatal(err)
	}
}
