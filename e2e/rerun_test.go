package e2e

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// record is a chunk of 100 keys.
type record struct{ start, revision int }

// buildManifest stores the objects of records.
func (w workspace) buildManifest(dev *devCluster, records ...record) string {
	manifest := manifestHeader
	for _, r := range records {
		manifest += w.storeObject(dev, fmt.Sprint(r.start, "-", r.revision), r.start, r.start+100, buildRows(r.start, r.start+100, r.revision))
	}
	return manifest
}

func (w workspace) requireRecords(records ...record) {
	w.t.Helper()
	var expected strings.Builder
	for _, r := range records {
		expected.WriteString(buildRows(r.start, r.start+100, r.revision))
	}
	require.Equal(w.t, expected.String(), w.runCommand("query events --allow-gaps"))
}

func (w workspace) getBase() string { return strings.TrimSpace(w.runCommand("snapshot")) }

func TestSecondEditOfOneSnapshotIsAConflict(t *testing.T) {
	w := newWorkspace(t)
	w.startWithRows(1, 1, "cycle=100ms")
	first := strings.TrimSpace(w.runCommand("token create --role publisher --name first-editor --dataset events"))
	base := strings.TrimSpace(w.runCommand("snapshot --config %s", first))
	w.writeFile("first.jsonl", buildRows(0, 1, 1)+buildRows(1, 100, 0))
	w.writeFile("second.jsonl", buildRows(0, 99, 0)+buildRows(99, 100, 2))
	const put = "chunk put events %s.jsonl --range 0:100 --base rows.jsonl --wait %s"
	edited := runJSONCommand[struct{ Snapshot uint64 }](w, put, "first", "--based-on "+base+" --config "+first).Snapshot
	for _, flags := range []string{"", "--based-on " + base, "--dry-run"} {
		assert.Regexp(t, fmt.Sprintf("keys 0:100 .*snapshot %d.* by first-editor.*read the data again", edited), w.runConflictingCommand(put, "second", flags))
	}

	merged := buildRows(0, 1, 1) + buildRows(1, 99, 0) + buildRows(99, 100, 2)
	w.writeFile("second.jsonl", merged)
	output := w.runCommand(put, "second", fmt.Sprint("--based-on ", edited))
	assert.Equal(t, merged, w.runCommand("query events"))
	w.runCommand("chunk delete events --range 0:100 --wait %s", regexp.MustCompile(`--after \d+`).FindString(output))
	assert.Empty(t, w.listChunks())
}

// The revision stands for a run ID in the job's output.
func TestRerunOfAnAppendWithOtherBytesKeepsACorrectionAndADeletion(t *testing.T) {
	w := newWorkspace(t)
	w.startWithRows(1, 1, "cycle=100ms")
	const put = "chunk put events job.jsonl --range 100:200 --wait"
	w.writeFile("job.jsonl", buildRows(100, 200, 1))
	w.runCommand(put + " --expect 0")
	w.writeFile("job.jsonl", buildRows(100, 200, 2))

	w.putChunk(100, 200, 7)
	w.runConflictingCommand(put)
	w.requireRecords(record{0, 0}, record{100, 7})

	w.runCommand("chunk delete events --range 100:200 --based-on %s --wait", w.getBase())
	w.runConflictingCommand(put)
	w.runConflictingCommand(put + " --expect 0")
	w.requireRecords(record{0, 0})
}

func TestRerunOfAFinishedCommandKeepsLaterChanges(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "3", "--gateways", "1")
	w.runCommand("dataset create events")
	initial := []record{{0, 0}, {100, 0}, {200, 0}}
	w.writeFile("manifest.csv", w.buildManifest(dev, initial...))
	w.writeFile("first.jsonl", buildRows(0, 100, 1))
	w.writeFile("second.jsonl", buildRows(0, 100, 2))
	const importManifest = "chunk import events manifest.csv --wait"
	var commands []string
	for index, command := range []string{importManifest, "chunk put events first.jsonl --range 0:100", "chunk delete events --range 200:300", "chunk put events second.jsonl --range 0:100"} {
		if index > 0 {
			command += " --wait --based-on " + w.getBase()
		}
		w.runCommand("%s", command)
		assert.Contains(t, w.runCommand("%s", command), "changes nothing")
		commands = append(commands, command)
	}
	w.runConflictingCommand(importManifest + " --atomic")
	assert.Regexp(t, "^nothing was imported\n.*\n.*skips 2 chunks: keys 0:100", w.runCommand(importManifest+" --skip-conflicts"))
	assert.Contains(t, w.runCommand(importManifest+" --skip-conflicts --json"), `"skipped_count": 2`)
	w.putChunk(200, 300, 3)
	for _, command := range commands[:3] {
		w.runConflictingCommand("%s", command)
	}

	w.writeFile("manifest.csv", w.buildManifest(dev, append(initial, record{300, 0})...))
	assert.Contains(t, w.runConflictingCommand(importManifest), "--skip-conflicts")
	w.requireRecords(record{0, 2}, record{100, 0}, record{200, 3})
	assert.Contains(t, w.runCommand(importManifest+" --skip-conflicts"), "only part of the import was applied")
	w.requireRecords(record{0, 2}, record{100, 0}, record{200, 3}, record{300, 0})
	assert.Contains(t, w.runCommand(importManifest+" --force"), "adds 2 chunks")
	w.requireRecords(append(initial, record{300, 0})...)
}

// No scheduler learns of the first runs, and each rerun has a new directory and new credentials, as in a new container.
func TestRerunOfAnUnrecordedCommandOnAnotherMachineKeepsLaterChanges(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=2s")
	current := record{100, 0}
	w.writeFile("current.csv", w.buildManifest(dev, current))
	w.runCommand("chunk import events current.csv --wait")
	storeCopy := func(name string) string {
		return manifestHeader + w.storeObject(dev, name, 100, 200, buildRows(100, 200, 0))
	}
	const replace = "import events job --allow-shrink --replace "
	jobs := map[string]struct{ command, input, rerunCommand, rerunInput string }{
		"correction":          {command: "put events job --range 0:100", input: buildRows(0, 100, 1)},
		"append":              {command: "put events job --range 200:300", input: buildRows(200, 300, 1)},
		"emptied range":       {command: "put events job --range 300:400", input: buildRows(300, 400, 1)},
		"deletion":            {command: "delete events --range 0:100"},
		"import":              {command: "import events job", input: w.buildManifest(dev, record{0, 1}, record{500, 1})},
		"gained record":       {command: "import events job", input: w.buildManifest(dev, record{0, 1}), rerunInput: w.buildManifest(dev, record{0, 1}, record{500, 1})},
		"lost record":         {command: "import events job", input: w.buildManifest(dev, record{0, 1}, record{500, 1}), rerunInput: w.buildManifest(dev, record{0, 1})},
		"changed record":      {command: "import events job --atomic", input: w.buildManifest(dev, record{0, 1}), rerunInput: w.buildManifest(dev, record{0, 3})},
		"expectation":         {command: "import events job --expect 0", input: w.buildManifest(dev, record{300, 1}), rerunInput: w.buildManifest(dev, record{300, 1}, record{500, 1})},
		"move":                {command: "import events job", input: storeCopy("failed-move")},
		"changed replacement": {command: replace + "100:600", input: w.buildManifest(dev, current, record{500, 1}), rerunInput: w.buildManifest(dev, current, record{500, 3})},
		"other ranges":        {replace + "100:600", w.buildManifest(dev, current), replace + "100:700", w.buildManifest(dev, current, record{600, 1})},
	}
	base := w.getBase()
	w.restartSchedulers(dev, func() {
		for _, job := range jobs {
			w.writeFile("job", job.input)
			require.Contains(t, w.runFailingCommand("chunk %s --based-on %s --timeout 100ms", job.command, base), "timed out")
		}
	})
	w.putChunk(0, 100, 2)
	w.writeFile("later.csv", w.buildManifest(dev, current, record{200, 2}))
	w.runCommand("chunk import events later.csv --replace 100:300 --force --wait")
	assert.Regexp(t, "(?s)changes nothing.*keys 300:400.*even an append, needs --after", w.runCommand("chunk delete events --range 300:400 --wait"))
	w.writeFile("later.csv", storeCopy("later-move"))
	w.runCommand("chunk import events later.csv --force --wait")

	config := strings.TrimSpace(w.runCommand("token create --role admin --name other-machine --output %s", w.getPath("other-machine")))
	for name, job := range jobs {
		machine := workspace{t: t, directory: t.TempDir()}
		machine.writeFile("job", cmp.Or(job.rerunInput, job.input))
		for _, flags := range []string{"", "--based-on " + base} {
			command := fmt.Sprintf("chunk %s %s --wait --config %s", cmp.Or(job.rerunCommand, job.command), flags, config)
			if name == "move" && flags == "" {
				stdout, stderr, err := machine.tryCommand("%s", command)
				require.NoError(t, err)
				assert.Contains(t, stdout, "changes nothing")
				assert.Contains(t, stderr, "URL was not applied to 1 chunk")
			} else {
				machine.runConflictingCommand("%s", command)
			}
		}
	}
	w.requireRecords(record{0, 2}, current, record{200, 2})
	assert.Contains(t, w.listChunks()[1].URL, "/later-move")
}

func TestPendingChangeIsSharedOrSupersededAndStaysCancelled(t *testing.T) {
	w := newWorkspace(t)
	w.startWithRows(1, 1, "cycle=100ms")
	w.runCommand("pause downloads")
	w.writeFile("first.jsonl", buildRows(0, 100, 1))
	w.writeFile("second.jsonl", buildRows(0, 100, 2))
	put := "chunk put events %s.jsonl --range 0:100 --based-on " + w.getBase()
	first := runJSONCommand[changeStatus](w, put, "first").ID
	assert.Equal(t, first, runJSONCommand[changeStatus](w, put, "first").ID)
	assert.Contains(t, w.runConflictingCommand(put, "second"), fmt.Sprint("--supersede ", first))
	second := runJSONCommand[changeStatus](w, put+" --supersede %d", "second", first).ID
	assert.Contains(t, w.runFailingCommand("change status %d --wait", first), fmt.Sprintf("change %d superseded it", second))

	w.runCommand("change cancel %d", second)
	nextBase := "--based-on " + w.getBase()
	w.runCommand("resume downloads")
	w.runConflictingCommand(put, "first")
	w.runConflictingCommand(put, "second")
	w.requireRecords(record{0, 0})
	w.runCommand(put+" %s --wait", "second", nextBase)
	w.requireRecords(record{0, 2})
}

func TestRegroupedImportWaitsForThePendingChangesThatItShares(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "cycle=100ms")
	w.runCommand("pause downloads")
	w.writeFile("job.csv", w.buildManifest(dev, record{100, 0}, record{200, 0}))
	w.runCommand("chunk import events job.csv --atomic")
	assert.Contains(t, w.runCommand("chunk import events job.csv"), "shares 2 with pending changes")
	assert.Contains(t, w.runFailingCommand("chunk import events job.csv --wait --timeout 2s"), "timed out")
	w.runCommand("resume downloads")
	w.runCommand("chunk import events job.csv --wait")
	w.requireRecords(record{0, 0}, record{100, 0}, record{200, 0})
}

func TestIdempotencyKeyNeverHidesAFailureOrOtherContents(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "3", "--gateways", "1")
	w.runCommand("dataset create events")
	w.runCommand("pause downloads")
	w.writeFile("job.csv", w.buildManifest(dev, record{0, 0}, record{100, 0}))
	w.writeFile("other.csv", w.buildManifest(dev, record{0, 1}, record{100, 0}))
	w.writeFile("one.csv", w.buildManifest(dev, record{0, 0}))
	const importBoth = "chunk import events job.csv --idempotency-key job"
	assert.Equal(t, w.runCommand(importBoth), w.runCommand(importBoth))
	assert.Contains(t, w.runFailingCommand("chunk import events other.csv --idempotency-key job"), "other contents")
	assert.Contains(t, w.runFailingCommand("chunk import events one.csv --idempotency-key job"), "other contents")

	w.runCommand("change cancel 2")
	assert.Regexp(t, "change 2 was cancelled.*new --idempotency-key", w.runFailingCommand(importBoth))
	assert.Contains(t, w.runCommand("change status 2"), "cancelled")
}

var releasesWithoutStamps = []string{"b376605", "673dc45", "43b8777"}

func TestReleasedClientAppendsAndExpects(t *testing.T) {
	for _, commit := range releasesWithoutStamps {
		t.Run(commit, func(t *testing.T) {
			w := newWorkspace(t)
			release := w.withRelease(commit)
			dev := w.startDev("--workers", "1", "--gateways", "1", "--set", "cycle=100ms")
			w.runCommand("dataset create events --replicas 1")
			const put = "chunk put events rows.jsonl --range 0:100 --wait"
			w.writeFile("rows.jsonl", buildRows(0, 100, 0))
			w.writeFile("job.csv", w.buildManifest(dev, record{100, 0}, record{200, 0}))
			for range 2 {
				release.runCommand(put)
				release.runCommand("chunk import events job.csv --wait")
			}
			w.writeFile("rows.jsonl", buildRows(0, 100, 1))
			w.writeFile("job.csv", w.buildManifest(dev, record{100, 1}, record{300, 0}))
			for _, command := range []string{put, "chunk import events job.csv", "chunk delete events --range 200:300"} {
				assert.Regexp(t, "--based-on.*upgrade", release.runFailingCommand("%s", command))
				assert.Regexp(t, "--based-on.*upgrade", release.runFailingCommand("%s --force", command))
			}
			chunks := w.listChunks()
			release.runCommand(put+" --expect %d", chunks[0].Version)
			release.runCommand("chunk import events job.csv --atomic --expect %d --wait", chunks[1].Version)
			release.runCommand("chunk delete events --range 200:300 --expect %d --wait", chunks[2].Version)
			w.requireRecords(record{0, 1}, record{100, 1}, record{300, 0})
		})
	}
}
