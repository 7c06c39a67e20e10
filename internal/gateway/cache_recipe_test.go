package gateway_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

func TestRecipeOfTheManualKeepsACacheCurrent(t *testing.T) {
	t.Parallel()
	manual, err := os.ReadFile("../../docs/gateway-api.md")
	require.NoError(t, err)
	var parameters string
	step := regexp.MustCompile(`(?m)^2\. Drop the listed ranges.*`).Find(manual)
	for _, match := range regexp.MustCompile("`(\\w+=\\w+)`").FindAllSubmatch(step, -1) {
		parameters += "&" + string(match[1])
	}
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 1, 2, 3, 4, 5)
	g, cache := startGateway(t, cluster), map[int64][]byte{}
	storeRows := func(rows answer) {
		require.Equal(t, http.StatusOK, rows.status, "%s", rows.body)
		for line := range bytes.Lines(rows.body) {
			var row struct{ Key int64 }
			require.NoError(t, json.Unmarshal(line, &row))
			cache[row.Key] = line
		}
	}
	first := g.get(datasetPath + "/rows")
	storeRows(first)
	position := "since=" + first.header.Get("Chunksched-Snapshot")
	for _, applyChange := range []func() uint64{
		func() uint64 { cluster.DeleteChunks(2, 5); return cluster.PutChunks(2, 3) },
		func() uint64 { return cluster.DeleteChunks(1, 2) },
		func() uint64 { return cluster.PutChunks(1, 4) },
	} {
		var feed struct {
			Snapshot   uint64
			Ranges     []struct{ Start, End int64 }
			NextCursor string `json:"next_cursor"`
		}
		require.NoError(t, json.Unmarshal(g.get(fmt.Sprintf("%s/changes?%s&min_snapshot=%d", datasetPath, position, applyChange())).body, &feed))
		for _, keys := range feed.Ranges {
			maps.DeleteFunc(cache, func(key int64, _ []byte) bool { return keys.Start <= key && key < keys.End })
			storeRows(g.get(fmt.Sprintf("%s/rows?from=%d&to=%d&min_snapshot=%d%s", datasetPath, keys.Start, keys.End, feed.Snapshot, parameters)))
		}
		position = "cursor=" + feed.NextCursor
		var cached []byte
		for _, key := range slices.Sorted(maps.Keys(cache)) {
			cached = append(cached, cache[key]...)
		}
		require.Equal(t, string(cluster.FormatAnswer(0, 5)), string(cached))
	}
}
