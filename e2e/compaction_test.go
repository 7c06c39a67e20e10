package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// listChunkRanges returns START:END for each visible chunk.
func (w workspace) listChunkRanges(dataset string) (ranges []string) {
	for _, listed := range runJSONCommand[struct{ Chunks []chunk }](w, "chunk list %s", dataset).Chunks {
		ranges = append(ranges, fmt.Sprintf("%d:%d", listed.Start, listed.End))
	}
	return ranges
}

func TestCompactionKeepsRowsAndCorrections(t *testing.T) {
	w := newWorkspace(t)
	w.startDev("--workers", "3", "--gateways", "1")
	w.runCommand("dataset create events")
	for _, start := range []int{0, 10, 20, 30, 40, 60, 70, 80} {
		w.putChunk(start, start+10, 1)
	}
	require.Contains(t, w.runFailingCommand("compact events"), "has no finalized key")
	w.runCommand("dataset set events --finalized-key 85")
	oldBase := w.getStatus().Snapshot
	w.putChunk(20, 30, 2)
	const query = "query events --allow-gaps"
	expected := w.runCommand(query)

	require.Contains(t, w.runCommand("compact events"), "compacted 2 chunks into 60:80")
	require.Equal(t, []string{"0:20", "20:30", "30:50", "60:80", "80:90"}, w.listChunkRanges("events"))
	base := w.getStatus().Snapshot
	type result struct {
		Changes []struct {
			RowsUnchanged bool `json:"rows_unchanged"`
		}
	}
	require.True(t, runJSONCommand[result](w, "compact events --min-age 0").Changes[0].RowsUnchanged)
	require.Equal(t, []string{"0:50", "60:80", "80:90"}, w.listChunkRanges("events"))
	require.Equal(t, expected, w.runCommand(query))
	require.Contains(t, w.runCommand("compact events --min-age 0"), "nothing to compact")

	w.writeFile("cut.jsonl", buildRows(10, 20, 3))
	require.Contains(t, w.runFailingCommand("chunk put events cut.jsonl --range 10:20 --force"), "overlaps chunk 0:50")
	w.writeFile("whole.jsonl", buildRows(0, 50, 3))
	w.runConflictingCommand("chunk put events whole.jsonl --range 0:50 --based-on %d", oldBase)
	w.runCommand("chunk put events whole.jsonl --range 0:50 --based-on %d --wait", base)
}

func TestCompactionMergesTablesAndAddsIndexes(t *testing.T) {
	w := newWorkspace(t)
	w.startDev("--workers", "3", "--gateways", "1")
	w.runCommand("dataset create chain --key-field block_number,blocks=number")
	for _, start := range []int{0, 1000, 2000, 4000} {
		w.writeChain(fmt.Sprint(start), start, 0)
		w.runCommand("chunk put chain %d --range %[1]d:%d --finalized-key 5000 --wait", start, start+1000)
	}
	w.runCommand("dataset set chain --index logs:address")
	readTables := func() string {
		return w.runCommand("query chain --allow-gaps --table logs") + w.runCommand("query chain --allow-gaps --table blocks")
	}
	expected := readTables()
	w.runCommand("compact chain")
	require.Equal(t, []string{"0:3000", "4000:5000"}, w.listChunkRanges("chain"))
	require.True(t, expected == readTables(), "the rows have changed")
	const lookup = "query chain --allow-gaps --table logs --where address:0x7 --explain"
	require.EqualValues(t, 2, runJSONCommand[client.Explanation](w, lookup).Index.ChunkCount)
	require.Contains(t, w.runCommand("compact chain"), "nothing to compact")

	type narrowRow struct {
		Key int64 `parquet:"key"`
	}
	type wideRow struct {
		Key  int64  `parquet:"key"`
		Note string `parquet:"note"`
	}
	w.runCommand("dataset create events")
	for key := range int64(5) {
		if w.writeFile("rows.parquet", formattest.EncodeParquet(t, []narrowRow{{key}})); key >= 3 {
			w.writeFile("rows.parquet", formattest.EncodeParquet(t, []wideRow{{key, "new"}}))
		}
		w.runCommand("chunk put events rows.parquet --range %d:%d --finalized-key 5 --allow-schema-change --wait", key, key+1)
	}
	expected = w.runCommand("query events")
	w.runCommand("compact events")
	require.Equal(t, []string{"0:3", "3:5"}, w.listChunkRanges("events"))
	require.Equal(t, expected, w.runCommand("query events"))
}

func TestLeaderCountsTheRowsThatACompactionReplaces(t *testing.T) {
	w := newWorkspace(t)
	w.startDev("--workers", "3", "--gateways", "1")
	publisher, ctx := w.openDevClient(), t.Context()
	w.runCommand("dataset create events")
	w.putChunk(0, 10, 1)
	w.putChunk(10, 20, 1)
	w.writeFile("short.jsonl", buildRows(0, 19, 1))
	w.runCommand("dataset create staging")
	w.runCommand("chunk put staging short.jsonl --range 0:20 --wait")

	// An import without tables leaves the counts unknown.
	w.runCommand("dataset create imported --format jsonl")
	for info, err := range publisher.ListChunks(ctx, "events", nil) {
		require.NoError(t, err)
		change, err := publisher.Submit(ctx, "imported", []*pb.ChunkSpec{info.Chunk}, client.ChangeOptions{})
		require.NoError(t, err)
		w.runCommand("change status %d --wait", change.Id)
	}
	w.runCommand("dataset set imported --finalized-key 20")
	request := &pb.ChangeRequest{Dataset: "imported", Compaction: true}
	for info, err := range publisher.ListChunks(ctx, "imported", nil) {
		require.NoError(t, err)
		request.ExpectedVersions = append(request.ExpectedVersions, info.Version)
	}
	for info, err := range publisher.ListChunks(ctx, "staging", nil) {
		require.NoError(t, err)
		info.Chunk.Tables, request.Add = format.SummarizeRows(19), []*pb.ChunkSpec{info.Chunk}
	}
	config, err := client.LoadConfig(w.getPath("cluster", "client.yaml"))
	require.NoError(t, err)
	transport := &http.Transport{TLSClientConfig: config.SchedulerTLS, ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	service := api.NewSchedulerServiceClient(httpserver.NewConnectClient(&http.Client{Transport: transport}, config.Schedulers[0]))
	response, err := service.SubmitChange(ctx, &pb.SubmitChangeRequest{Change: request, CallId: "short"})
	require.NoError(t, err)
	_, err = publisher.Wait(ctx, response.Change.Id, nil)
	require.ErrorContains(t, err, "19 rows would replace 20")

	w.runCommand("compact imported")
	require.Equal(t, []string{"0:20"}, w.listChunkRanges("imported"))
	require.Equal(t, buildRows(0, 20, 1), w.runCommand("query imported"))
}
