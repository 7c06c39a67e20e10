package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

type indexedLog struct {
	BlockNumber int64    `parquet:"block_number"`
	Address     string   `parquet:"address"`
	Topics      []string `parquet:"topics,list"`
	Revision    int      `parquet:"revision"`
}

// writeChain writes 1,000 blocks with 20 logs each. The contract 0x7 has two of those.
func (w workspace) writeChain(directory string, start, revision int) {
	var logs []indexedLog
	var blocks strings.Builder
	for number := range 20_000 {
		logs = append(
			logs,
			indexedLog{
				int64(start + number/20),
				fmt.Sprintf("0x%x", number%10_000),
				[]string{fmt.Sprint("t", number)},
				revision,
			},
		)
	}
	for number := start; number < start+1000; number++ {
		fmt.Fprintf(&blocks, "{\"number\":%d,\"hash\":\"h%d\"}\n", number, number)
	}
	w.writeFile(directory+"/logs.parquet", formattest.EncodeParquet(w.t, logs))
	w.writeFile(directory+"/blocks.jsonl", blocks.String())
}

func formatRevisions(start, revision int) string {
	return fmt.Sprintf(
		"{\"block_number\":%d,\"revision\":%d}\n{\"block_number\":%d,\"revision\":%[2]d}\n",
		start,
		revision,
		start+500,
	)
}

func TestQueryUsesAnIndexThroughACorrectionAndALostWorker(t *testing.T) {
	w := newWorkspace(t)
	cluster := w.startDev("--workers", "3", "--gateways", "1")
	w.runCommand("dataset create chain --key-field block_number,blocks=number")
	w.writeChain("plain", 0, 0)
	w.runCommand("chunk put chain plain --range 0:1000 --wait")
	assert.Contains(
		t,
		w.runCommand("dataset set chain --index logs:address,topics[0] --index blocks:hash"),
		"indexes blocks:hash logs:address,topics[0]",
	)
	for _, start := range []int{1000, 2000} {
		w.writeChain(fmt.Sprint(start), start, 0)
		w.runCommand("chunk put chain %d --range %[1]d:%d --wait", start, start+1000)
	}
	const query = "query chain --table logs --where address:0x7 --fields block_number,revision"
	assert.Equal(t, formatRevisions(0, 0)+formatRevisions(1000, 0)+formatRevisions(2000, 0), w.runCommand(query))
	explanation := runJSONCommand[client.Explanation](w, query+" --explain")
	assert.Equal(
		t,
		[]int64{6, 2, 1},
		[]int64{explanation.RowCount, explanation.Index.ChunkCount, explanation.Pages.ChunkCount},
	)
	explanation = runJSONCommand[client.Explanation](w, query+" --explain --from 2000")
	assert.Equal(t, []int64{1, 0}, []int64{explanation.Index.RequestCount, explanation.Pages.RequestCount})
	assert.Less(t, explanation.Index.Size, int64(10_000))
	assert.Regexp(
		t,
		`index +2 .*\npages +1 .*\npages were read because the chunk has no index`,
		w.runCommand(query+" --explain"),
	)
	assert.Equal(
		t,
		"{\"number\":2345,\"hash\":\"h2345\"}\n",
		w.runCommand("query chain --table blocks --where hash:h2345"),
	)
	assert.Equal(
		t,
		"{\"address\":\"0x10\"}\n",
		w.runCommand("query chain --table logs --where topics[0]:t16 --from 1000 --fields address --limit 1"),
	)

	// Adding or removing an index is no change of the tables.
	w.runCommand("chunk put chain plain --range 0:1000 --force --wait")
	w.writeChain("corrected", 1000, 1)
	w.runCommand("chunk put chain corrected --range 1000:2000 --force --base 1000 --wait")
	killNode(t, cluster.listNodes("worker")[0])
	assert.Equal(t, formatRevisions(0, 0)+formatRevisions(1000, 1)+formatRevisions(2000, 0), w.runCommand(query))
	assert.EqualValues(t, 3, runJSONCommand[client.Explanation](w, query+" --explain").Index.ChunkCount)
	assert.Contains(t, w.runFailingCommand("query chain --table logs.index"), "expected one of blocks, logs")
}

func TestIndexThatCannotBeRightIsRefused(t *testing.T) {
	w := newWorkspace(t)
	w.startDev("--workers", "3", "--gateways", "1")
	w.runCommand("dataset create events --format jsonl")
	assert.Contains(
		t,
		w.runFailingCommand("dataset set events --index logs:address"),
		"an index needs a dataset of tables",
	)
	assert.Contains(t, w.runFailingCommand("dataset set events --index logs.address"), "expected TABLE:FIELD")
	assert.Contains(
		t,
		w.runFailingCommand("dataset create other --key-field logs=number"),
		"expected FIELD, or FIELD,TABLE=FIELD",
	)
	w.runCommand("dataset create chain --key-field block_number,blocks=number --index logs:account")
	w.writeChain("tables", 0, 0)
	assert.Contains(
		t,
		w.runFailingCommand("chunk put chain tables --range 0:1000"),
		`"account" is none of "block_number", "address"`,
	)
	w.runCommand("dataset set chain --index logs: --index log:address")
	assert.Contains(
		t,
		w.runFailingCommand("chunk put chain tables --range 0:1000"),
		`index of table "log", which the directory lacks`,
	)
	w.writeFile("rows.jsonl", "{\"block_number\":1}\n")
	assert.Contains(t, w.runFailingCommand("chunk put chain rows.jsonl --range 0:1000"), "has the format zip")
}

// The cluster has no worker, and the submission claims a validation, so only the leader's read of the directory can
// refuse the chunk.
func TestLeaderRefusesAnIndexOfOtherBytes(t *testing.T) {
	w := newWorkspace(t)
	origin := httptest.NewServer(http.FileServer(http.Dir(w.getPath("objects"))))
	t.Cleanup(origin.Close)
	w.openCluster(localcluster.Config{OriginURL: origin.URL, Settings: map[string]string{"cycle": "100ms"}})
	w.runCommand("dataset create events --index blocks:hash")
	publisher, err := client.Open(w.getPath("cluster", "client.yaml"))
	require.NoError(t, err)
	dataset, err := publisher.GetDataset(t.Context(), "events")
	require.NoError(t, err)
	directory := formattest.BuildDirectory(map[string]string{"blocks.jsonl": "{\"key\":1,\"hash\":\"first\"}\n"})
	packed, size, err := client.PackTables(directory, client.WithIndexes(t.Context(), dataset))
	require.NoError(t, err)
	defer packed.Close()
	data, err := io.ReadAll(io.NewSectionReader(packed, 0, size))
	require.NoError(t, err)
	stale := sampleFile{
		"stale.zip",
		format.Zip,
		string(formattest.ReplaceMember(t, data, "blocks.jsonl", "{\"key\":1,\"hash\":\"other\"}\n")),
	}
	w.writeFile("objects/stale.zip", stale.content)

	const message = `file "blocks.index": invalid index`
	assert.Contains(t, w.runFailingCommand("chunk put events objects/stale.zip --range 0:1000"), message)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	change, err := publisher.Submit(
		ctx,
		"events",
		[]*pb.ChunkSpec{describeAsValid(t, stale, origin.URL+"/stale.zip", 0)},
		client.ChangeOptions{},
	)
	if err == nil {
		_, err = publisher.Wait(ctx, change.GetId(), nil)
	}
	assert.ErrorContains(t, err, message)
}
