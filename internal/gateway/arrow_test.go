package gateway_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

const arrowQuery = datasetPath + "/rows?format=arrow"

type textRow struct {
	Key  int64  `parquet:"key"`
	Text string `parquet:"text"`
}

// putTextRows gives each key two rows.
func putTextRows(t *testing.T, cluster *fakecluster.Cluster, start, end int64, text string) {
	var rows []textRow
	for _, key := range listKeyPairs(start, end) {
		rows = append(rows, textRow{key, text})
	}
	cluster.PutObject(start, end, format.Parquet, []byte(formattest.EncodeParquet(t, rows)))
}

func listKeyPairs(start, end int64) (keys []int64) {
	for key := start; key < end; key++ {
		keys = append(keys, key, key)
	}
	return keys
}

type arrowAnswer struct {
	keys     []int64
	metadata []map[string]string
	err      error
}

// readArrow also checks each next_key against the rows around it.
func readArrow(t *testing.T, body []byte) (decoded arrowAnswer) {
	reader, err := ipc.NewReader(bytes.NewReader(body))
	if decoded.err = err; err != nil {
		return decoded
	}
	var nextKey int64
	for reader.Next() {
		batch := reader.RecordBatch()
		if batch.NumRows() > 0 {
			keys := batch.Column(0).(*array.Int64).Int64Values()
			require.GreaterOrEqual(t, keys[0], nextKey)
			decoded.keys = append(decoded.keys, keys...)
		}
		metadata := batch.(arrow.RecordBatchWithMetadata).Metadata().ToMap()
		if text, hasNextKey := metadata["next_key"]; hasNextKey && len(decoded.keys) > 0 {
			nextKey, err = strconv.ParseInt(text, 10, 64)
			require.NoError(t, err)
			require.Less(t, decoded.keys[len(decoded.keys)-1], nextKey)
		}
		decoded.metadata = append(decoded.metadata, metadata)
	}
	decoded.err = reader.Err()
	return decoded
}

func (a arrowAnswer) getLastMetadata() map[string]string { return a.metadata[len(a.metadata)-1] }

func TestArrowBatchesStateTheirProgress(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	putTextRows(t, cluster, 0, 500, strings.Repeat("x", 3000))
	putTextRows(t, cluster, 500, 1000, "y")
	// The rows of one key exceed a batch.
	putTextRows(t, cluster, 1000, 1002, strings.Repeat("z", 3<<20))
	g := startGateway(t, cluster)
	answer := g.get(arrowQuery + "&from=7")
	require.NoError(t, answer.err)
	assert.Equal(t, "application/vnd.apache.arrow.stream", answer.header.Get("Content-Type"))
	decoded := readArrow(t, answer.body)
	require.NoError(t, decoded.err)
	assert.Equal(t, listKeyPairs(7, 1002), decoded.keys)
	assert.Contains(t, decoded.metadata[0], "next_key")
	assert.Contains(t, decoded.metadata, map[string]string{})
	assert.Equal(t, map[string]string{"status": "200", "next_key": "1002"}, decoded.getLastMetadata())

	decoded = readArrow(t, g.send(http.MethodPost, datasetPath+"/rows", strings.NewReader(
		`{"format": "arrow", "limit": 3, "where": [{"text": ["y"]}]}`)).body)
	assert.Equal(t, arrowAnswer{
		keys: listKeyPairs(500, 502), metadata: []map[string]string{{"status": "200", "next_key": "502"}},
	}, decoded)
	assert.Equal(t, int64(4), g.explain(arrowQuery+"&to=2").RowCount)
	assert.Equal(t, arrowAnswer{metadata: []map[string]string{{"status": "200"}}},
		readArrow(t, g.get(arrowQuery+"&from=5&to=5").body))
}

func TestAnotherSchemaEndsAnArrowStreamInsideAMessage(t *testing.T) {
	t.Parallel()
	type reorderedRow struct {
		Text string `parquet:"text"`
		Key  int64  `parquet:"key"`
	}
	cluster := fakecluster.New(t, nil)
	putTextRows(t, cluster, 0, 10, "x")
	cluster.PutObject(10, 20, format.Parquet, []byte(formattest.EncodeParquet(t, []reorderedRow{{"y", 10}, {"y", 10}})))
	cluster.PutObject(20, 30, format.Parquet, []byte(formattest.BuildParquet(t, 20, 30)))
	cluster.PutChunks(30, 40)
	g := startGateway(t, cluster)
	for parameters, nextKey := range map[string]int64{"": 20, "&fields=key": 30} {
		answer := g.get(arrowQuery + parameters)
		require.Error(t, answer.err)
		decoded := readArrow(t, answer.body)
		require.Error(t, decoded.err, "a reader that ignores the metadata must fail")
		assert.Len(t, decoded.keys, 22+int(nextKey-20))
		assert.Subset(t, decoded.getLastMetadata(),
			map[string]string{"status": "422", "code": "schema_changed", "next_key": fmt.Sprint(nextKey)})
	}
	answer := g.get(arrowQuery + "&from=30")
	assert.Equal(t, http.StatusUnprocessableEntity, answer.status)
	assert.Contains(t, string(answer.body), `"no_schema"`)
	assert.Equal(t, http.StatusBadRequest, g.get(datasetPath+"/rows?format=csv").status)
}

func TestSilentArrowStreamHasEmptyBatches(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	putTextRows(t, cluster, 0, 10, "x")
	putTextRows(t, cluster, 10, 20, "y")
	g := startGateway(t, cluster)
	stalledVersion := g.listChunks("").Chunks[1].Version
	stall, endStall := context.WithCancel(t.Context())
	defer endStall()
	cluster.SetFaults(func(_ *fakecluster.Worker, version uint64) (fault fakecluster.Fault) {
		if version == stalledVersion {
			<-stall.Done()
		}
		return fault
	})
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, g.url+arrowQuery, nil)
	require.NoError(t, err)
	request.Header.Set("Chunksched-Keep-Alive", "100")
	response, err := g.client.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	var body bytes.Buffer
	reader, err := ipc.NewReader(io.TeeReader(response.Body, &body))
	require.NoError(t, err)
	for emptyCount := 0; emptyCount < 3; {
		require.True(t, reader.Next(), reader.Err())
		if reader.RecordBatch().NumRows() == 0 {
			emptyCount++
		}
	}
	endStall()
	_, err = io.Copy(&body, response.Body)
	require.NoError(t, err)
	decoded := readArrow(t, body.Bytes())
	require.NoError(t, decoded.err)
	assert.Equal(t, listKeyPairs(0, 20), decoded.keys)
	assert.Contains(t, decoded.metadata, map[string]string{"next_key": "10"})
}
