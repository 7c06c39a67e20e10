// Command indexer publishes a small blockchain as chunks of two tables. At the same time it follows
// the head as an indexer would: it prints one contract's logs, and takes back those of a reorganization.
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
	"os"
	"path/filepath"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/fathom-archive/chunksched/client"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	dataset, contract          = "chain", "0x07"
	blocksPerChunk, lastHeight = 10, 30
)

type block struct {
	Height int64  `parquet:"height" json:"height"`
	Hash   string `parquet:"hash" json:"hash"`
}

type event struct {
	Height    int64  `parquet:"height" json:"height"`
	BlockHash string `parquet:"block_hash" json:"block_hash"`
	Address   string `parquet:"address" json:"address"`
	Amount    int64  `parquet:"amount" json:"amount"`
}

func main() {
	configPath := flag.String("config", "client.yaml", "client configuration `FILE`")
	flag.Parse()
	if err := run(context.Background(), *configPath); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, configPath string) error {
	cluster, err := client.Open(configPath)
	if err != nil {
		return err
	}
	defer cluster.Close()
	if _, err := cluster.CreateDataset(ctx, &pb.Dataset{Name: dataset, KeyField: "height"}); err != nil {
		return err
	}
	firstID, err := publishBlocks(ctx, cluster, 0, "a")
	if err != nil {
		return err
	}
	go func(previousID uint64) {
		// The second chunk is reorganized before the third follows.
		for _, step := range []struct {
			start int64
			fork  string
		}{{10, "a"}, {10, "b"}, {20, "b"}} {
			var err error
			if previousID, err = publishBlocks(ctx, cluster, step.start, step.fork, previousID); err != nil {
				log.Fatal(err)
			}
		}
	}(firstID)
	return followHead(ctx, cluster)
}

// publishBlocks returns the ID of its change once both tables of the chunk are visible. It may replace only what afterIDs wrote.
func publishBlocks(ctx context.Context, cluster *client.Client, start int64, fork string, afterIDs ...uint64) (uint64, error) {
	var blocks []block
	var events []event
	for height := start; height < start+blocksPerChunk; height++ {
		hash := fmt.Sprint(fork, height)
		blocks = append(blocks, block{height, hash})
		events = append(events, event{height, hash, fmt.Sprintf("0x%02d", height%10), 100 * height})
	}
	directory, err := os.MkdirTemp("", "indexer-")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(directory)
	if err := errors.Join(parquet.WriteFile(filepath.Join(directory, "blocks.parquet"), blocks), parquet.WriteFile(filepath.Join(directory, "logs.parquet"), events)); err != nil {
		return 0, err
	}
	content, size, err := client.PackTables(os.DirFS(directory))
	if err != nil {
		return 0, err
	}
	defer content.Close()
	object := client.Object{Start: start, End: start + blocksPerChunk, Content: content, Size: size}
	change, err := cluster.Put(ctx, dataset, object, client.PutOptions{ChangeOptions: client.ChangeOptions{After: afterIDs}})
	if err == nil {
		change, err = cluster.Wait(ctx, change.Id, nil)
	}
	return change.GetId(), err
}

// followHead indexes what exists, and then each range that changes. A real indexer
// stores the cursor with its rows, and starts again on the code history_expired.
func followHead(ctx context.Context, cluster *client.Client) error {
	head, err := cluster.ReadHead(ctx, dataset)
	if err != nil {
		return err
	}
	if err := indexRange(ctx, cluster, head.Snapshot, *head.Start, *head.End); err != nil {
		return err
	}
	query := client.FeedQuery{Dataset: dataset, Since: head.Snapshot, Wait: time.Minute}
	for end := *head.End; end < lastHeight; {
		feed, err := cluster.ReadFeed(ctx, query)
		if err != nil {
			return err
		}
		for _, changed := range feed.Ranges {
			if err := indexRange(ctx, cluster, feed.Snapshot, changed.Start, changed.End); err != nil {
				return err
			}
			end = max(end, changed.End)
		}
		query.Cursor = feed.NextCursor
	}
	return nil
}

// indexRange joins the tables. Both come from one snapshot, so every log finds its block.
func indexRange(ctx context.Context, cluster *client.Client, snapshot uint64, from, to int64) error {
	query := client.Query{Dataset: dataset, Table: "blocks", From: from, To: to, Snapshot: snapshot, AllowGaps: true}
	blocks, err := readTable[block](ctx, cluster, query)
	if err != nil {
		return err
	}
	query.Table, query.Where, query.Fields = "logs", []string{client.FormatCondition("address", contract)}, []string{"block_hash", "amount"}
	events, err := readTable[event](ctx, cluster, query)
	if err != nil {
		return err
	}
	heights := map[string]int64{}
	for _, current := range blocks {
		heights[current.Hash] = current.Height
	}
	fmt.Printf("replace %d:%d\n", from, to)
	for _, current := range events {
		height, isFound := heights[current.BlockHash]
		if !isFound {
			return fmt.Errorf("a log has the unknown block %s", current.BlockHash)
		}
		fmt.Printf("log %d %s %d\n", height, current.BlockHash, current.Amount)
	}
	return nil
}

func readTable[Row any](ctx context.Context, cluster *client.Client, query client.Query) (rows []Row, err error) {
	text, _, err := cluster.ReadRows(ctx, query)
	for decoder := json.NewDecoder(bytes.NewReader(text)); err == nil; {
		var row Row
		if err = decoder.Decode(&row); err == nil {
			rows = append(rows, row)
		}
	}
	if err == io.EOF { //nolint:errorlint // Only the decoder returns it unwrapped.
		return rows, nil
	}
	return nil, err
}
