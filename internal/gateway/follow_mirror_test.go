package gateway_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/router"
)

type followedQuery struct {
	client.Query
	// handleBatch, if not nil, runs after each batch. The follower reconnects if it returns true.
	handleBatch func(*mirror, *client.Batch) bool
}

// mirror applies the batches of the Go client.
type mirror struct {
	t     *testing.T
	mutex sync.Mutex
	rows  [][]byte
	last  client.Batch
}

func clientConfig(gateways ...*testGateway) client.Config {
	config := client.Config{RetryTimeout: time.Minute}
	for _, g := range gateways {
		config.Gateways = append(config.Gateways, g.url)
	}
	return config
}

func getKey(row []byte) int64 { return gjson.GetBytes(row, "key").Int() }

func startMirror(t *testing.T, config client.Config, query followedQuery) *mirror {
	gateways, err := client.New(config)
	require.NoError(t, err)
	m := &mirror{t: t}
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	t.Cleanup(func() { cancel(); group.Wait(); gateways.Close() })
	query.Dataset = fakecluster.Dataset
	group.Go(func() {
		for {
			for batch, err := range gateways.FollowRows(ctx, query.Query, m.last.Cursor) {
				if err != nil {
					assert.ErrorIs(t, err, context.Canceled)
					return
				}
				if m.applyBatch(batch); query.handleBatch != nil && query.handleBatch(m, batch) {
					break
				}
			}
		}
	})
	return m
}

func (m *mirror) applyBatch(batch *client.Batch) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, keys := range batch.Voided {
		m.rows = slices.DeleteFunc(
			m.rows,
			func(row []byte) bool { return keys.Start <= getKey(row) && getKey(row) < keys.End },
		)
	}
	if m.rows, m.last = slices.AppendSeq(m.rows, bytes.Lines(batch.Rows)), *batch; len(batch.Voided) > 0 {
		slices.SortStableFunc(m.rows, func(a, b []byte) int { return int(getKey(a) - getKey(b)) })
	}
}

func (m *mirror) formatRows() []byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return bytes.Join(m.rows, nil)
}

func (m *mirror) waitForKey(nextKey int64) {
	require.Eventually(m.t, func() bool {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		return m.last.NextKey == nextKey
	}, 4*waitTimeout, pollInterval)
}

// changeRandomly publishes an append, a reorganization, a correction, a deletion, a compaction or an expiry.
func changeRandomly(cluster *fakecluster.Cluster, random *rand.Rand) {
	const width = 4
	current := cluster.Snapshot()
	_, end, _ := current.Dataset(fakecluster.Dataset).Bounds()
	slot := random.Int64N(end/width+1) * width
	switch chunk, kind := current.Lookup(fakecluster.Dataset, slot), random.IntN(12); {
	case chunk == nil:
		cluster.PutChunks(slot, slot+width)
	case kind == 0 && end-chunk.Start < 10*width:
		cluster.Reorganize(chunk.Start, chunk.Start+width*(1+random.Int64N(3)))
	case kind == 1:
		cluster.PutChunks(chunk.Start, chunk.End)
	case kind == 2:
		cluster.DeleteChunks(chunk.Start, chunk.End)
	case kind <= 5 && current.Lookup(fakecluster.Dataset, chunk.End) != nil:
		cluster.Compact(chunk.Start, current.Lookup(fakecluster.Dataset, chunk.End).End)
	case kind == 6:
		cluster.ExpireHistory()
	default:
		cluster.PutChunks(end, end+width)
	}
}

func TestEachMirrorEqualsTheSnapshotOfItsMarker(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	gateways := []*testGateway{
		launchGateway(t, cluster, cachingConfig).waitUntilCurrent(), startGateway(t, cluster), startGateway(t, cluster),
	}
	var snapshots sync.Map
	snapshots.Store(cluster.Snapshot().Number(), cluster.Snapshot())
	var mirrors []*mirror
	for index := range 12 {
		random := rand.New(rand.NewPCG(uint64(index), 1))
		query := followedQuery{Query: client.Query{From: int64(index % 3 * 7), AllowGaps: index%2 == 0}}
		isSelected := func(int64) bool { return true }
		if index%4 == 3 {
			isSelected = func(key int64) bool { return key < 50 }
			query.Alternatives = []client.Alternative{{"key": {Below: new("50")}}}
		}
		query.handleBatch = func(m *mirror, batch *client.Batch) bool {
			var published any
			for ; published == nil; time.Sleep(time.Millisecond) {
				published, _ = snapshots.Load(batch.Snapshot)
			}
			var expected []byte
			for row := range bytes.Lines(cluster.ConcatenateChunks(published.(*router.Snapshot), 0, batch.NextKey)) {
				if key := getKey(row); query.From <= key && key < batch.NextKey && isSelected(key) {
					expected = append(expected, row...)
				}
			}
			assert.Equal(t, string(expected), string(m.formatRows()), "follower %d, batch %+v", index, batch)
			if random.IntN(10) == 0 {
				time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
			}
			return random.IntN(5) == 0
		}
		config := clientConfig(slices.Concat(gateways[index%3:], gateways[:index%3])...)
		mirrors = append(mirrors, startMirror(t, config, query))
	}
	seed := rand.Uint64()
	t.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	for step := range 400 {
		changeRandomly(cluster, random)
		snapshots.Store(cluster.Snapshot().Number(), cluster.Snapshot())
		if time.Sleep(2 * time.Millisecond); step%150 == 149 {
			gateways[step/150].stop()
		}
	}
	_, end, _ := cluster.Snapshot().Dataset(fakecluster.Dataset).Bounds()
	cluster.PutChunks(0, end+100)
	snapshots.Store(cluster.Snapshot().Number(), cluster.Snapshot())
	for _, m := range mirrors {
		m.waitForKey(end + 100)
	}
}
