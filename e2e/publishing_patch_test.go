package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
)

func TestPublishedPatchesCoverEditsGrowthMergesAndSplits(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "3", "--gateways", "1")
	w.runCommand("dataset create events")
	type result struct {
		ID            uint64
		PatchFraction float64 `json:"patch_fraction"`
		NoPatchReason string  `json:"no_patch_reason"`
	}
	putContent := func(content, arguments string) result {
		w.writeFile("new.jsonl", content)
		return runJSONCommand[result](w, "chunk put events new.jsonl --force --wait %s", arguments)
	}
	requirePatched := func(content, arguments string) result {
		put := putContent(content, arguments)
		require.Positive(t, put.PatchFraction, "%s: %s", arguments, put.NoPatchReason)
		require.Less(t, put.PatchFraction, 0.02, arguments)
		require.True(t, content == w.runCommand("query events"), arguments)
		return put
	}
	buildVersion := func(end int, seed uint64) string {
		return formattest.BuildRandomRows(0, 10, seed) + formattest.BuildRandomRows(10, end, 0)
	}

	assert.Zero(t, putContent(buildVersion(5000, 0), "--range 0:5000").PatchFraction)
	w.writeFile("old.jsonl", buildVersion(5000, 0))
	const editArguments = "--range 0:5000 --base old.jsonl --idempotency-key edit"
	edit := requirePatched(buildVersion(5000, 1), editArguments)
	assert.Equal(t, result{ID: edit.ID}, putContent(buildVersion(5000, 1), editArguments), "a rerun returns the first change")
	requirePatched(buildVersion(5000, 2), "--range 0:5000")
	requirePatched(buildVersion(5100, 2), "--range 0:5100 --replace 0:5100")
	putContent(formattest.BuildRandomRows(5100, 9000, 0), "--range 5100:9000")
	requirePatched(buildVersion(9000, 2), "--range 0:9000 --replace 0:9000")

	var attestedCount, hashedBytes float64
	for _, scheduler := range dev.listNodes("scheduler") {
		attestedCount += sumMetric(t, scheduler, "attested_objects_total")
		hashedBytes += sumMetric(t, scheduler, "object_check_bytes_total")
	}
	assert.GreaterOrEqual(t, attestedCount, 4.0)
	assert.Zero(t, hashedBytes)

	const objects = "cluster/data/origin/objects/"
	var manifest strings.Builder
	for start, content := range map[int]string{0: buildVersion(4500, 3), 4500: formattest.BuildRandomRows(4500, 9000, 0)} {
		name := fmt.Sprint("half-", start)
		w.writeFile(objects+name, content)
		record := runJSONCommand[map[string]any](w, "chunk diff new.jsonl %[1]s --output %[1]s.patch", objects+name)
		assert.Less(t, record["patch_size"], 1000.0)
		url := dev.getNode("origin").URL + "/" + name
		record["start"], record["end"], record["url"], record["patch_url"] = start, start+4500, url, url+".patch"
		require.NoError(t, json.NewEncoder(&manifest).Encode(record))
	}
	w.writeFile("split.jsonl", manifest.String())
	w.runCommand("chunk import events split.jsonl --replace 0:9000 --wait --force")
	assert.Len(t, w.listChunks(), 2)
	assert.True(t, buildVersion(9000, 3) == w.runCommand("query events"))

	w.writeFile("edit.jsonl", buildVersion(4500, 4))
	assert.Regexp(t, `its patch has \d+ ?B, 0\.\d+% of the file`, w.runCommand("chunk put events edit.jsonl --range 0:4500 --force --wait"))
	assert.Contains(t, putContent(formattest.BuildRandomRows(0, 4500, 5), "--range 0:4500").NoPatchReason, "less than 20%")
}

func TestDiffDoesNotOverwriteItsInputs(t *testing.T) {
	w := newWorkspace(t)
	w.writeFile("old", "old")
	w.writeFile("new", "new")
	for _, name := range []string{"old", "new"} {
		assert.Contains(t, w.runFailingCommand("chunk diff old new --output ./%s", name), "other than OLD and NEW")
		content, err := os.ReadFile(w.getPath(name))
		require.NoError(t, err)
		assert.Equal(t, name, string(content))
	}
}
