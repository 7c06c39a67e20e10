// Command head writes a generated chain with reorganizations to a dataset, or follows it. The writer can be
// killed and started again.
//
//	chunksched dev --dir cluster &
//	chunksched dataset create chain
//	go run ./examples/head -config cluster/client.yaml
//	go run ./examples/head -config cluster/client.yaml -follow
//	chunksched compact chain --watch
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"time"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/examples/head/fakechain"
	"github.com/fathom-archive/chunksched/examples/head/ingest"
	"github.com/fathom-archive/chunksched/examples/head/mirror"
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
	follows := flag.Bool("follow", false, "mirror the dataset instead, and check that it has one fork after each batch")
	flag.Parse()
	if chain.MaxDepth < 1 || chain.RowsPerBlock < 1 {
		log.Fatal("-depth and -rows must be positive")
	}

	var err error
	if ingester.Client, err = client.Open(*configPath); err != nil {
		log.Fatal(err)
	}
	if *follows {
		if err := followChain(ingester.Client, ingester.Dataset, chain.RowsPerBlock, ingester.EndKey); err != nil {
			log.Fatal(err)
		}
		return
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

var errEndReached = errors.New("the mirror has the requested blocks")

// followChain returns once it has the blocks below endKey, unless that is zero.
func followChain(gateways *client.Client, dataset string, rowsPerBlock int, endKey int64) error {
	follower := &mirror.Mirror{Client: gateways, Query: client.Query{Dataset: dataset, To: client.DatasetEnd}}
	follower.OnBatch = func(batch *client.Batch) error {
		for _, voided := range batch.Voided {
			fmt.Printf("snapshot %d voids the blocks %d:%d\n", batch.Snapshot, voided.Start, voided.End)
		}
		end, err := fakechain.CheckRows(follower.EncodeRows(), rowsPerBlock)
		if err != nil {
			return err
		}
		fmt.Printf("snapshot %d has one fork of %d blocks\n", batch.Snapshot, end)
		if endKey != 0 && end >= endKey {
			return errEndReached
		}
		return nil
	}
	if err := follower.Run(context.Background()); !errors.Is(err, errEndReached) {
		return err
	}
	return nil
}
