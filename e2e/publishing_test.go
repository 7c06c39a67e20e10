package e2e

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const manifestHeader = "start,end,url,size,sha256\n"

// storeObject writes an object into the file origin, and returns its manifest line.
func (w workspace) storeObject(dev *devCluster, name string, start, end int, content string) string {
	w.writeFile("cluster/data/origin/objects/"+name, content)
	return fmt.Sprintf("%d,%d,%s/%s,%d,%x\n", start, end, dev.getNode("origin").URL, name, len(content), sha256.Sum256([]byte(content)))
}

func TestBadChangesAreExplainedAndLeaveTheDataAlone(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "4", "--gateways", "1", "--capacity", "1MB")
	w.runCommand("dataset create events")
	w.putRows(100, 0)
	version := w.listChunks()[0].Version

	correction, unsorted, outside := buildRows(0, 100, 1), buildRows(5, 9, 1)+buildRows(2, 3, 1), buildRows(98, 101, 1)
	w.writeFile("good.jsonl", correction)
	w.writeFile("unsorted.jsonl", unsorted)
	w.writeFile("outside.jsonl", outside)
	w.writeFile("text.jsonl", "not JSON\n")
	w.writeFile("large.bin", strings.Repeat("x", 2_000_000))
	w.writeFile("hash.csv", manifestHeader+w.storeObject(dev, "swapped", 0, 100, correction))
	w.storeObject(dev, "swapped", 0, 100, buildRows(0, 100, 2))
	good := w.storeObject(dev, "good", 0, 100, correction)
	w.writeFile("missing.csv", manifestHeader+strings.Replace(good, "/good", "/absent", 1))
	w.writeFile("unsorted.csv", manifestHeader+w.storeObject(dev, "unsorted", 0, 100, unsorted))
	w.writeFile("outside.csv", manifestHeader+w.storeObject(dev, "outside", 0, 100, outside))
	w.writeFile("range.csv", manifestHeader+good+w.storeObject(dev, "empty", 300, 200, ""))
	w.writeFile("overlap.csv", manifestHeader+w.storeObject(dev, "empty", -100, -50, "")+w.storeObject(dev, "empty", 50, 150, ""))

	requireUnchanged := func(cause string) {
		chunks := w.listChunks()
		require.Len(t, chunks, 1, cause)
		require.Equal(t, version, chunks[0].Version, cause)
		require.Equal(t, buildRows(0, 100, 0), w.runCommand("query events --from -100 --to 300 --allow-gaps"), cause)
	}
	for _, test := range []struct{ command, expected string }{
		{"put events good.jsonl --range 100:0", `invalid range "100:0"`},
		{"import events range.csv", "line 3: invalid range 300:200"},
		{"put events good.jsonl --range 0:150", "chunk 0:150 overlaps chunk 0:100"},
		{"import events overlap.csv --allow-empty", "chunk 50:150 overlaps chunk 0:100"},
		{"delete events --range 0:50", "covers only part of chunk 0:100"},
		{"import events hash.csv", fmt.Sprintf("expected %x", sha256.Sum256([]byte(correction)))},
		{"import events missing.csv", "/absent: status 404"},
		{"put events unsorted.jsonl --range 0:100", "unsorted.jsonl: line 5: key 2"},
		{"import events unsorted.csv --allow-shrink", "line 5: key 2"},
		{"put events outside.jsonl --range 0:100", "outside.jsonl: line 3: key 100 is outside"},
		{"import events outside.csv --allow-shrink", "line 3: key 100 is outside"},
		{"put events text.jsonl --range 0:100", "text.jsonl: line 1"},
	} {
		assert.Contains(t, w.runFailingCommand("chunk %s --force --wait", test.command), test.expected)
		requireUnchanged(test.command)
	}
	assert.Contains(t, w.runConflictingCommand("chunk put events good.jsonl --range 0:100 --expect 999"), "expected to replace versions [999]")

	type change struct {
		ID            uint64
		WaitingReason string `json:"waiting_reason"`
	}
	id := runJSONCommand[change](w, "chunk put events large.bin --range 0:100 --format opaque --force").ID
	waitUntil(t, "the change has its waiting reason", func() bool {
		return strings.Contains(runJSONCommand[change](w, "change status %d", id).WaitingReason, "does not fit")
	})
	assert.Regexp(t, "timed out waiting for change .* does not fit", w.runFailingCommand("change status %d --wait --timeout 3s", id))
	assert.Contains(t, w.runCommand("chunk explain events 5"), "does not fit")
	requireUnchanged("a chunk that fits nowhere")
	w.runCommand("change cancel %d", id)
	assert.Contains(t, w.runFailingCommand("change status %d --wait", id), "was cancelled")
	requireUnchanged("a cancelled change")

	w.runCommand("chunk put events good.jsonl --range 0:100 --expect %d --force --wait", version)
	assert.Equal(t, correction, w.runCommand("query events --from 0 --to 100"))
}

func TestPipelineCanRerunAndRepartition(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "3", "--gateways", "1")
	w.runCommand("dataset create events")
	w.runCommand("dataset create other")
	config := strings.TrimSpace(w.runCommand("token create --role publisher --name etl --dataset events"))
	manifest := manifestHeader
	for start := 0; start < 200; start += 10 {
		manifest += w.storeObject(dev, fmt.Sprint("events/part-", start), start, start+10, buildRows(start, start+10, 0))
	}
	w.writeFile("manifest.csv", manifest)
	type result struct {
		ID           uint64
		AddedCount   int `json:"added_count"`
		RemovedCount int `json:"removed_count"`
	}
	runPublisher := func(command string) result { return runJSONCommand[result](w, "%s --config %s", command, config) }

	assert.Equal(t, result{AddedCount: 20}, runPublisher("chunk import events manifest.csv --dry-run"))
	assert.Empty(t, w.listChunks())
	assert.Equal(t, result{AddedCount: 20}, runPublisher("chunk import events manifest.csv --priority bulk --wait"))
	assert.Equal(t, result{}, runPublisher("chunk import events manifest.csv --wait"))
	assert.Equal(t, buildRows(0, 200, 0), w.runCommand("query events --from 0 --to 200 --config %s", config))

	w.writeFile("merged.jsonl", buildRows(0, 100, 1))
	merge := "chunk put events merged.jsonl --range 0:100 --replace 0:100 --idempotency-key merge --wait --based-on " + w.getBase()
	first := runPublisher(merge)
	assert.Equal(t, 10, first.RemovedCount)
	w.putRows(100, 2)
	assert.Equal(t, first, runPublisher(merge), "a stale job must not overwrite a newer correction")
	assert.Equal(t, 5, runPublisher("chunk delete events --range 150:200 --force --wait").RemovedCount)
	assert.Equal(t, buildRows(0, 100, 2)+buildRows(100, 150, 0), w.runCommand("query events --from 0 --to 150"))
	assert.Contains(t, w.runFailingCommand("query events --from 0 --to 200"), "[150, 200)")

	assert.Contains(t, w.runFailingCommand("chunk import other manifest.csv --config %s", config), `"other"`)
	assert.Contains(t, w.runFailingCommand("pause deletions --config %s", config), `publisher "etl" may not`)
	w.runCommand("node revoke etl")
	waitUntil(t, "the publisher is refused", func() bool {
		_, stderr, _ := w.tryCommand("dataset list --config %s", config)
		return strings.Contains(stderr, "revoked")
	})
}
