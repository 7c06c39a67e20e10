package router_test

import (
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/router"
)

// The chunk of pinParts has these keys and this version, and its parts the next six versions.
const partsStart, partsEnd, wholeVersion = 10000, 16000, 2

func pinParts(t *testing.T) (*testRouter, *router.Query, *router.Chunk) {
	r := startRouter(t, map[string]string{"heartbeat_interval": "500ms"}, router.Config{})
	r.cluster.PutChunkInParts(partsStart, 10001, 13000, 14000, 14002, 15000, partsEnd)
	query, _ := r.pinNewest()
	return r, query, query.Snapshot().Lookup(fakecluster.Dataset, partsStart)
}

func readWholeAnswer(reader *router.Reader, err error) (string, error) {
	if err != nil {
		return "", err
	}
	defer reader.Close()
	answer, err := io.ReadAll(reader)
	return string(answer), err
}

func TestPartsGiveTheAnswersOfTheWholeChunk(t *testing.T) {
	r, query, chunk := pinParts(t)
	r.cluster.SetFaults(func(worker *fakecluster.Worker, version uint64) (fault fakecluster.Fault) {
		assert.NotEqualValues(t, wholeVersion, version)
		if worker == r.cluster.Workers[0] {
			fault.Alter = func(data []byte) []byte { data[len(data)-5]++; return data }
		}
		return fault
	})
	whole := string(fakecluster.FormatRows(wholeVersion, partsStart, partsEnd))
	keys := []int64{partsStart, 10001, 10002, 12999, 13000, 14001, 14002, 15999, partsEnd}
	for index, from := range keys {
		for _, to := range keys[index+1:] {
			start, end := (from-partsStart)*fakecluster.RowSize, (to-partsStart)*fakecluster.RowSize
			answer, err := readWholeAnswer(query.OpenRows(t.Context(), chunk, from, to))
			require.NoError(t, err)
			require.True(t, whole[start:end] == answer, "keys %d:%d", from, to)
			for margin := range int64(2) {
				answer, err = readWholeAnswer(query.OpenBytes(t.Context(), chunk, start+margin, end-start-2*margin))
				require.NoError(t, err)
				require.True(t, whole[start+margin:end-margin] == answer, "bytes %d:%d", start+margin, end-margin)
			}
		}
	}
	answer, err := readWholeAnswer(query.OpenRows(t.Context(), chunk, math.MinInt64, math.MaxInt64))
	require.NoError(t, err)
	assert.True(t, whole == answer)
}

func TestLostPartFailsOnlyItsReads(t *testing.T) {
	r, query, chunk := pinParts(t)
	r.cluster.SetFaults(func(_ *fakecluster.Worker, version uint64) (fault fakecluster.Fault) {
		if version == wholeVersion+6 {
			fault.Status = http.StatusInternalServerError
		}
		return fault
	})
	_, err := readWholeAnswer(query.OpenRows(t.Context(), chunk, partsStart, 15000))
	require.NoError(t, err)
	_, err = readWholeAnswer(query.OpenRows(t.Context(), chunk, partsStart, 15001))
	assert.ErrorIs(t, err, router.ErrUnavailable)
}

func TestReadOfARetiredPartContinuesOnAWholeCopy(t *testing.T) {
	r, query, chunk := pinParts(t)
	setPartFault := func(partFault fakecluster.Fault) {
		r.cluster.SetFaults(func(_ *fakecluster.Worker, version uint64) (fault fakecluster.Fault) {
			if version != wholeVersion {
				fault = partFault
			}
			return fault
		})
	}
	setPartFault(fakecluster.Fault{BreakAfter: 100_000})
	reader, err := query.OpenRows(t.Context(), chunk, 10007, partsEnd)
	require.NoError(t, err)
	setPartFault(fakecluster.Fault{Status: http.StatusInternalServerError})
	r.cluster.JoinParts(wholeVersion)
	r.pinNewest()

	answer, err := readWholeAnswer(reader, nil)
	require.NoError(t, err)
	assert.True(t, string(fakecluster.FormatRows(wholeVersion, 10007, partsEnd)) == answer)
}

// Parts do not prove the root of their chunk, and a query can outlast the replacement of a wrong one.
func TestQueryThatHasPinnedAWrongRootReadsNoOtherChunk(t *testing.T) {
	const keyCount = 5000
	r := startRouter(t, nil, cachingConfig)
	query, other := r.pinNewest()
	_, err := readWholeAnswer(query.OpenBytes(t.Context(), other, 0, other.Size))
	require.NoError(t, err)

	version := r.cluster.PutChunkInParts(partsStart, partsStart+keyCount/2, partsStart+keyCount)
	root := r.cluster.Snapshot().Version(version).Root
	r.cluster.SetRoot(version, other.Root)
	query, _ = r.pinNewest()
	chunk := query.Snapshot().Version(version)
	require.Equal(t, other.Size, chunk.Size)
	r.cluster.SetRoot(version, root)
	r.cluster.JoinParts(version)
	r.pinNewest()

	r.cluster.SetFaults(func(_ *fakecluster.Worker, requested uint64) (fault fakecluster.Fault) {
		assert.NotEqual(t, version, requested, "the proof of a whole copy would fail under the pinned root")
		return fault
	})
	answer, err := readWholeAnswer(query.OpenBytes(t.Context(), chunk, 0, chunk.Size))
	require.NoError(t, err)
	assert.True(t, string(fakecluster.FormatRows(version, partsStart, partsStart+keyCount)) == answer)
}

func TestEngineQueryWaitsForWholeCopies(t *testing.T) {
	for name, test := range map[string]struct {
		endWait         func(*fakecluster.Cluster)
		expectedVersion int
	}{
		"join":      {func(cluster *fakecluster.Cluster) { cluster.JoinParts(wholeVersion) }, wholeVersion},
		"successor": {func(cluster *fakecluster.Cluster) { cluster.PutChunks(partsStart, partsEnd) }, wholeVersion + 7},
	} {
		t.Run(name, func(t *testing.T) {
			r, query, chunk := pinParts(t)
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			defer cancel()
			_, err := query.OpenEngine(ctx, chunk, partsStart, partsEnd, router.EngineRequest{})
			require.ErrorIs(t, err, context.DeadlineExceeded)

			time.AfterFunc(100*time.Millisecond, func() { test.endWait(r.cluster) })
			var answer string
			require.NoError(t, query.RunWithRestart(t.Context(), func(query *router.Query) (err error) {
				chunk := query.Snapshot().Lookup(fakecluster.Dataset, partsStart)
				answer, err = readWholeAnswer(query.OpenEngine(t.Context(), chunk, partsStart, partsEnd, router.EngineRequest{Body: []byte("sum")}))
				return err
			}))
			assert.Equal(t, fmt.Sprintln(test.expectedVersion, partsStart, partsEnd, "sum"), answer)
		})
	}
}
