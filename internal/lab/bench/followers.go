package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/tidwall/gjson"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/lab/bench/chunkdata"
	"github.com/fathom-archive/chunksched/internal/lab/checker"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
)

// runFollowers records the batches of the scenario's followers until ctx ends. Each starts on another gateway.
func (r *run) runFollowers(ctx context.Context, config client.Config) error {
	followers, datasets := r.scenario.Followers, r.scenario.FindDatasets(r.scenario.Followers.Dataset)
	var group sync.WaitGroup
	defer group.Wait()
	for index := range followers.Count {
		config.Gateways = slices.Concat(config.Gateways[1:], config.Gateways[:1])
		gateways, err := client.New(config)
		if err != nil {
			return err
		}
		dataset := r.scenario.Datasets[datasets.First+index%datasets.Count]
		from := int64(max(dataset.Chunks-followers.NewestCount, 0)) * scenario.KeysPerChunk
		group.Go(func() {
			defer gateways.Close()
			r.runFollower(
				ctx,
				gateways,
				checker.Batch{Follower: index, Dataset: dataset.Name, From: from, NextKey: from},
			)
		})
	}
	return nil
}

func (r *run) runFollower(ctx context.Context, gateways *client.Client, previous checker.Batch) {
	query := client.Query{Dataset: previous.Dataset, From: previous.From, To: client.DatasetEnd}
	for cursor := ""; ctx.Err() == nil; {
		for batch, err := range gateways.FollowRows(ctx, query, cursor) {
			recorded := previous
			recorded.Voided, recorded.Reads, recorded.Mismatch = nil, nil, ""
			if ctx.Err() != nil || errors.Is(err, client.ErrUnavailable) {
				break
			} else if err != nil {
				recorded.Mismatch = err.Error()
				r.log.Record(checker.Event{Batch: &recorded})
				return
			}
			if err := r.describeBatch(&recorded, batch); err != nil {
				recorded.Mismatch = err.Error()
			}
			r.log.Record(checker.Event{Batch: &recorded})
			previous, cursor = recorded, batch.Cursor
		}
	}
}

// describeBatch verifies the rows of the keys that batch has voided or added. recorded has the former NextKey.
func (r *run) describeBatch(recorded *checker.Batch, batch *client.Batch) error {
	lacking := []snapshot.KeyRange{{Start: recorded.NextKey, End: math.MaxInt64}}
	recorded.Snapshot, recorded.NextKey = batch.Snapshot, batch.NextKey
	for _, keys := range batch.Voided {
		recorded.Voided = append(recorded.Voided, [2]int64{keys.Start, keys.End})
		lacking = append(lacking, snapshot.KeyRange(keys))
	}
	unread := []snapshot.KeyRange{{Start: batch.NextKey, End: math.MaxInt64}}
	rows := batch.Rows
	for _, keys := range snapshot.SubtractRanges(snapshot.MergeRanges(lacking), unread) {
		var verifier chunkdata.Verifier
		verifier.Reset(r.store, keys.Start, keys.End)
		for row := range bytes.Lines(rows) {
			if gjson.GetBytes(row, "key").Int() >= keys.End || verifier.Add(row) != nil {
				break
			}
			rows = rows[len(row):]
		}
		recorded.Reads = append(recorded.Reads, checker.BatchRead{
			From: keys.Start, To: keys.End, Objects: verifier.GetObjects(),
		})
		if err := verifier.Finish(); err != nil {
			return err
		}
	}
	if len(rows) > 0 {
		return fmt.Errorf("the row %.80q has a key that is neither new nor voided", rows)
	}
	return nil
}
