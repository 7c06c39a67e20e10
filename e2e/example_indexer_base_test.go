package e2e

import (
	"context"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
)

// The snapshot of the example's first change includes the other chunk, so as a base it would permit its replacement.
func TestExampleIndexerKeepsTheChunkOfAnotherPublisher(t *testing.T) {
	type block struct {
		Height int64  `parquet:"height"`
		Hash   string `parquet:"hash"`
	}
	type event struct {
		Height    int64  `parquet:"height"`
		BlockHash string `parquet:"block_hash"`
		Address   string `parquet:"address"`
		Amount    int64  `parquet:"amount"`
	}
	w := newWorkspace(t)
	w.startDev("--workers", "3", "--gateways", "1")
	w.runCommand("dataset create chain --key-field height")
	w.writeFile("tables/blocks.parquet", formattest.EncodeParquet(t, []block{{10, "other"}}))
	w.writeFile("tables/logs.parquet", formattest.EncodeParquet(t, []event{{10, "other", "0x07", 1}}))
	w.runCommand("chunk put chain tables --range 10:20 --wait")

	binary := w.getPath("example-indexer")
	output, err := exec.Command("go", "build", "-o", binary, "../examples/indexer").CombinedOutput()
	require.NoError(t, err, "%s", output)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	output, err = w.newCommand(ctx, binary, "--config", w.getPath("cluster", "client.yaml")).CombinedOutput()
	assert.Error(t, err)
	assert.Contains(t, string(output), "10:20")
	assert.Contains(t, string(output), "Nothing was changed")
	assert.Equal(t, `{"height":10,"hash":"other"}`+"\n", w.runCommand("query chain --table blocks --from 10 --to 20"))
}
