package frozen

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// testdata/record-logs also compiles this file into the released builds. Commands are text, so
// that each build omits the fields that it does not know.

var (
	recordPath    = flag.String("record-path", "", "file that TestRecordLogs writes")
	recordVersion = flag.Int("record-version", 1, "command version at which each log starts")
	recordRaise   = flag.Int("record-raise", 0, "command version that each log commits after three quarters of its steps")
)

func TestRecordLogs(t *testing.T) {
	if *recordPath == "" {
		t.Skip("testdata/record-logs runs this in the released builds")
	}
	logs := make([][]recordedEntry, 200)
	for seed := range logs {
		logs[seed] = generateLog(t, seed, *recordVersion, *recordRaise)
	}
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	require.NoError(t, gob.NewEncoder(writer).Encode(logs))
	require.NoError(t, writer.Close())
	require.NoError(t, os.WriteFile(*recordPath, buffer.Bytes(), 0o600))
}

// logGenerator draws commands from few keys, contents and URLs, so that requests collide.
type logGenerator struct {
	// reachesVersion3 means that submissions have calls, and that no version names an upload before its registration, as with random tokens.
	reachesVersion3 bool
	t               *testing.T
	random          *rand.Rand
	state           *State
	term            uint64
	log             []recordedEntry
	requests        []string
	backup          []byte

	keyCount, contentCount int
}

func generateLog(t *testing.T, seed, firstVersion, raisedVersion int) []recordedEntry {
	const stepCount = 60
	g := &logGenerator{t: t, random: rand.New(rand.NewPCG(uint64(seed), 0)), state: New(), term: 1, reachesVersion3: raisedVersion >= 3}
	g.keyCount, g.contentCount = []int{1, 3, 3}[seed%3], []int{1, 2, 3, 100}[seed%4]
	g.applyCommand(`command_version: %d initialize {cluster_id: "cluster"}`, firstVersion)
	g.applyCommand(`create_dataset {name: "events" replicas: 1}`)
	g.connectWorker()
	for step := range stepCount {
		if step == stepCount*3/4 {
			g.applyCommand("command_version: %d barrier {}", raisedVersion)
		}
		pending := slices.Collect(g.state.PendingChanges())
		switch choice := g.random.IntN(20); {
		case choice < 3:
			g.applyAdministrativeCommand()
		case choice < 13 || len(pending) == 0:
			g.submitRequest()
		case choice < 15:
			g.applyCommand("cancel_change {id: %d}", pending[g.random.IntN(min(2, len(pending)))].ID)
		case choice < 16:
			g.applyOperation(`FAIL_CHANGE change: %d message: "failed"`, pending[g.random.IntN(len(pending))].ID)
		default:
			g.publishChange(pending[0])
		}
	}
	return g.log
}

func (g *logGenerator) appendEntry(entry recordedEntry) {
	entry.Term = g.term
	g.state, entry.Digest = applyRecordedEntry(g.t, g.state, entry)
	g.log = append(g.log, entry)
}

func (g *logGenerator) applyCommand(format string, arguments ...any) {
	command := &pb.Command{}
	require.NoError(g.t, prototext.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(fmt.Appendf(nil, format, arguments...), command))
	data, err := proto.Marshal(command)
	require.NoError(g.t, err)
	g.appendEntry(recordedEntry{Command: data})
}

func (g *logGenerator) applyOperation(format string, arguments ...any) {
	g.applyCommand("cycle {term: %d base: %d expired_number: %[2]d operations {kind: OPERATION_KIND_%s}}", g.term, g.state.Number(), fmt.Sprintf(format, arguments...))
}

func (g *logGenerator) applyWorkerOperations(versionID uint64, kinds ...string) {
	worker := g.state.WorkerByName("worker")
	for _, kind := range kinds {
		g.applyOperation("%s version: %d worker: %d incarnation: %d applied: %d", kind, versionID, worker.ID, worker.Incarnation, g.state.Number())
	}
}

func (g *logGenerator) connectWorker() {
	g.applyOperation(`REGISTER_WORKER registration {name: "worker" operator: "operator" session: %d
		spec {address: "worker:1" capacity: 1000000 download_budget: 100}}`, len(g.log))
	g.applyWorkerOperations(0, "SET_LIVENESS liveness: LIVENESS_ALIVE", "RECORD_PROBE", "RECONCILE_WORKER")
}

func (g *logGenerator) drawRequest() string {
	request := `dataset: "events"`
	if g.random.IntN(5) == 0 {
		request += fmt.Sprintf(` idempotency_key: "%d"`, g.random.IntN(8))
	}
	if g.random.IntN(6) == 0 {
		request += " force: true"
	}
	if g.random.IntN(8) == 0 {
		return request + fmt.Sprint(" revert_change: ", g.state.lastChange-min(g.state.lastChange, g.random.Uint64N(5)))
	}
	if g.random.IntN(8) == 0 {
		request += fmt.Sprint(" expected_versions: ", g.state.LastVersion()*g.random.Uint64N(2))
	}
	start := g.random.IntN(g.keyCount)
	end := start + 1 + g.random.IntN(g.keyCount-start)
	hasAddition := g.random.IntN(6) > 0
	if hasAddition {
		patch := []string{"", "", "", fmt.Sprintf(`patch {base_sha256: "%064x" url: "http://origin.test/patch" size: 1}`, 1)}[g.random.IntN(4)]
		request += fmt.Sprintf(` add {start: %d end: %d size: 1 url: "http://origin.test/%s" sha256: "%064x" format: %d %s}`, start, start+1+g.random.IntN(end-start),
			[]string{"upload.token", "import.jsonl"}[g.random.IntN(2)], 1+g.random.IntN(g.contentCount), g.random.IntN(3), patch)
	}
	if !hasAddition || g.random.IntN(2) == 0 {
		return request + fmt.Sprintf(" replace {start: %d end: %d}", start, end)
	}
	return request + fmt.Sprint(" skip_outdated: ", g.random.IntN(2) == 0)
}

func (g *logGenerator) submitRequest() {
	request := g.drawRequest()
	if g.requests = append(g.requests, request); g.random.IntN(5) == 0 {
		request = g.requests[g.random.IntN(len(g.requests))]
	}
	staging := ""
	if g.random.IntN(12) == 0 {
		staging = "staging_id: 1 staged_part_count: 1"
		g.applyCommand(`stage_chunks {staging_id: 1 part {add {start: 3 end: 4 size: 1 url: "http://origin.test/staged" sha256: "%064x"}}}`, 1+g.random.IntN(3))
		g.term += g.random.Uint64N(4) / 3
	}
	call := ""
	if g.reachesVersion3 && g.random.IntN(2) == 0 {
		key := fmt.Sprintf("%016d", g.random.IntN(40))
		staging += fmt.Sprintf(" receipt_keys: %q", key)
		call = fmt.Sprintf("unix_milliseconds: %d call {receipt_key: %q beginning {change: %d version: %d}}",
			len(g.log), key, g.random.Uint64N(g.state.lastChange+1), g.random.Uint64N(g.state.LastVersion()+1))
	}
	g.applyCommand("%s records_deletions: %t submit_changes {requests {%s} %s}", call, g.random.IntN(10) > 0, request, staging)
	for _, change := range slices.Collect(g.state.PendingChanges()) {
		if !change.Started && g.random.IntN(2) == 0 {
			g.applyOperation("START_CHANGE change: %d", change.ID)
		}
	}
}

func (g *logGenerator) publishChange(change *Change) {
	g.applyOperation("START_CHANGE change: %d", change.ID)
	for _, version := range change.Adds {
		g.applyWorkerOperations(version.ID, "ASSIGN reason: REASON_REPAIR", "RECORD_COMPLETE")
		if _, isKnown := pb.OperationKind_value["OPERATION_KIND_SET_OBJECT_STATE"]; isKnown {
			g.applyOperation("SET_OBJECT_STATE version: %d object_state: %d", version.ID, []int{0, 0, 0, 2, 2, 3}[g.random.IntN(6)])
		}
	}
	g.applyOperation("PUBLISH_CHANGE change: %d", change.ID)
}

func (g *logGenerator) applyAdministrativeCommand() {
	switch g.random.IntN(8) {
	case 0:
		g.applyCommand(`delete_dataset {name: "events"}`)
		g.applyCommand(`create_dataset {name: "events" replicas: 1 format: %d}`, g.random.IntN(3))
	case 1:
		g.applyCommand(`update_dataset {name: "events" replicas: 1 format: %d}`, g.random.IntN(3))
	case 2:
		namesUpload := func(version *Version) bool { return version.URL == "http://origin.test/upload.token" }
		if g.reachesVersion3 && slices.ContainsFunc(slices.Collect(g.state.Versions()), namesUpload) {
			return
		}
		g.applyCommand(`register_upload {content_url: "http://origin.test/upload" token: "token" size: 1}`)
	case 3:
		g.applyCommand(`collect_uploads {urls: "http://origin.test/upload.token" older_than_nanoseconds: 3600000000000}`)
		g.applyCommand(`forget_uploads {names: "http://origin.test/upload.%s"}`, []string{"token", "other"}[g.random.IntN(2)])
	case 4:
		g.applyCommand(`update_settings {values {key: "grace_window" value: "%dm"}}`, 10+g.random.IntN(3))
	case 5:
		g.backUpOrRestore()
	default:
		g.applyCommand("barrier {watermark: %d elapsed_since: %[1]d elapsed_nanoseconds: 100000000000000}", g.state.Number())
		for _, version := range slices.Collect(g.state.ReplacedVersions()) {
			g.applyOperation("EXPIRE_VERSION version: %d", version.ID)
			g.applyWorkerOperations(version.ID, []string{"DROP", "RECORD_ABSENT"}[:g.random.IntN(3)]...)
		}
	}
}

func (g *logGenerator) backUpOrRestore() {
	if g.backup == nil {
		var buffer bytes.Buffer
		checkpoint := g.state.BeginCheckpoint()
		defer checkpoint.Release()
		require.NoError(g.t, checkpoint.EncodeBackup(&buffer, &sync.Mutex{}))
		g.backup = buffer.Bytes()
		return
	}
	g.appendEntry(recordedEntry{Backup: g.backup})
	g.connectWorker()
	g.applyOperation("END_RESTORE")
}
