package e2e

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"

	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
)

// tinyChunkCharge is the capacity that a chunk of one row occupies: three files of one block.
const tinyChunkCharge = 3 * 4096

// migration is an existing fleet. Object i has the one row with key i, and each
// of the first heldCount objects is a file on replicaCount consecutive workers.
type migration struct {
	objectCount, heldCount, workerCount, replicaCount int
	settings                                          map[string]string
	// startDelay separates the starts of two workers.
	startDelay time.Duration
	// startsWorkersFirst puts the import after the workers' starts.
	startsWorkersFirst bool
	// omitsRoots leaves blake3 out of the manifest, so that the leader hashes each object before its publication.
	omitsRoots bool
}

// The planner starts about 2,048 versions that lack copies, and then waits for downloads.
func TestMigrationAdoptsMoreVersionsThanThePlannerQueues(t *testing.T) {
	runMigration(newWorkspace(t), migration{objectCount: 3000, heldCount: 2997, workerCount: 3, replicaCount: 2})
}

// Each worker starts more than one retention after the previous one.
func TestMigrationKeepsCopiesBetweenTheStartsOfWorkers(t *testing.T) {
	runMigration(newWorkspace(t), migration{objectCount: 40, heldCount: 38, workerCount: 4, replicaCount: 3, startDelay: 5 * time.Second,
		settings: map[string]string{"cycle": "100ms", "heartbeat_interval": "1s", "grace_window": "3s", "max_query_duration": "1s"}})
}

func TestMigrationAllowsWorkersToStartBeforeTheImport(t *testing.T) {
	runMigration(newWorkspace(t), migration{objectCount: 40, heldCount: 38, workerCount: 4, replicaCount: 3, startsWorkersFirst: true, omitsRoots: true})
}

func TestMigrationAdoptsForARepeatedImport(t *testing.T) {
	w, m := newWorkspace(t), migration{objectCount: 8, heldCount: 8, workerCount: 1, replicaCount: 1}
	origin := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		http.ServeFile(writer, request, w.getPath("old", "0", strings.TrimSuffix(request.URL.Path, ".jsonl")+".data"))
	}))
	t.Cleanup(origin.Close)
	m.writeInputs(w, origin.URL)
	cluster, _ := w.openCluster(localcluster.Config{OriginURL: origin.URL, Settings: map[string]string{"cycle": "100ms", "heartbeat_interval": "1s"}})
	worker := addNode(t, cluster, newWorkerSpec("--adopt", w.getPath("old", "0"), "--capacity", fmt.Sprint(m.objectCount*tinyChunkCharge*4/3, "B")))
	w.runCommand("dataset create misspelled --replicas 1")
	w.runCommand("chunk import misspelled manifest.csv --priority bulk --wait")
	w.runCommand("dataset delete misspelled --wait")
	w.runCommand("dataset create events --replicas 1")
	w.runCommand("chunk import events manifest.csv --priority bulk --wait")
	assert.Equal(t, buildRows(0, m.objectCount, 0), w.runCommand("query events"))
	assert.Zero(t, sumMetric(t, worker, "worker_downloaded_bytes_total"))
}

func TestMigrationCannotFinishBeforeAdoption(t *testing.T) {
	w := newWorkspace(t)
	w.startDev("--workers", "1", "--gateways", "1")
	w.runCommand("migration start")
	assert.Contains(t, w.runFailingCommand("migration finish"), "no worker has started with --adopt")
	w.runCommand("dataset create events --replicas 1")
	w.putRows(100, 0)
	assert.ElementsMatch(t, []string{"deletions", "rebalance"}, w.getStatus().Paused)
	w.runCommand("migration finish --force")
	assert.Empty(t, w.getStatus().Paused)
}

func TestMigrationAtFullSize(t *testing.T) {
	if os.Getenv("CHUNKSCHED_FULL_MIGRATION") != "1" {
		t.Skip("it creates two million directory entries; set CHUNKSCHED_FULL_MIGRATION=1")
	}
	runMigration(newWorkspace(t), migration{objectCount: 200_000, heldCount: 199_990, workerCount: 12, replicaCount: 3, settings: map[string]string{}})
}

func (m migration) listPaths(w workspace, key int) (paths []string) {
	for replica := range m.replicaCount {
		paths = append(paths, w.getPath("old", strconv.Itoa((key+replica)%m.workerCount), strconv.Itoa(key)+".data"))
	}
	return paths
}

// writeInputs writes the workers' files and manifest.csv, and returns the total size of the files.
func (m migration) writeInputs(w workspace, originURL string) (heldBytes int) {
	for index := range m.workerCount {
		require.NoError(w.t, os.MkdirAll(w.getPath("old", strconv.Itoa(index)), 0o700))
	}
	var manifest strings.Builder
	manifest.WriteString("start,end,url,size,sha256,blake3,validated_keys\n")
	for key := range m.objectCount {
		content := []byte(buildRows(key, key+1, 0))
		root := fmt.Sprintf("%x", blake3.Sum256(content))
		if m.omitsRoots {
			root = ""
		}
		fmt.Fprintf(&manifest, "%d,%d,%s/%d.jsonl,%d,%x,%s,key:%d:%d\n", key, key+1, originURL, key, len(content), sha256.Sum256(content), root, key, key+1)
		if key < m.heldCount {
			paths := m.listPaths(w, key)
			require.NoError(w.t, os.WriteFile(paths[0], content, 0o400))
			for _, path := range paths[1:] {
				require.NoError(w.t, os.Link(paths[0], path))
			}
			heldBytes += len(content) * len(paths)
		}
	}
	w.writeFile("manifest.csv", manifest.String())
	return heldBytes
}

// runMigration follows docs/migration.md.
func runMigration(w workspace, m migration) {
	t := w.t
	var heldRequestCount, otherRequestCount, checkCount atomic.Int64
	var hashCount atomic.Int64
	checksByKey := make([]struct{ sizeCount, hashCount atomic.Int64 }, m.objectCount)
	origin := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodHead && request.URL.Path == "/probe" {
			// The leader tests whether the origin answers.
			writer.WriteHeader(http.StatusNotFound)
			return
		}
		key, err := strconv.Atoi(strings.TrimSuffix(request.URL.Path[1:], ".jsonl"))
		assert.NoError(t, err)
		switch {
		case strings.Contains(request.UserAgent(), "scheduler"):
			if request.Header.Get("Range") == "bytes=0-0" {
				checksByKey[key].sizeCount.Add(1)
			} else {
				checksByKey[key].hashCount.Add(1)
				hashCount.Add(1)
			}
			checkCount.Add(1)
		case key < m.heldCount:
			heldRequestCount.Add(1)
		default:
			otherRequestCount.Add(1)
		}
		http.ServeContent(writer, request, "", time.Time{}, strings.NewReader(buildRows(key, key+1, 0)))
	}))
	t.Cleanup(origin.Close)
	heldBytes := m.writeInputs(w, origin.URL)
	cluster, _ := w.openCluster(localcluster.Config{OriginURL: origin.URL, Settings: m.settings})
	startedAt := time.Now()
	logProgress := func(step string) { t.Logf("%.1f s: %s", time.Since(startedAt).Seconds(), step) }

	w.runCommand("dataset create events --replicas %d", m.replicaCount)
	importManifest := func() {
		w.runCommand("chunk import events manifest.csv --priority bulk")
		logProgress("imported")
	}
	if !m.startsWorkersFirst {
		importManifest()
	}
	var workers []node
	for index := range m.workerCount {
		workers = append(workers, addNode(t, cluster, newWorkerSpec("--adopt", w.getPath("old", strconv.Itoa(index)))))
		time.Sleep(m.startDelay)
	}
	logProgress("started the workers")
	if m.startsWorkersFirst {
		importManifest()
	}
	sumWorkerMetric := func(name string) (sum int) {
		for _, worker := range workers {
			sum += int(sumMetric(t, worker, name))
		}
		return sum
	}
	type migrationStatus struct {
		Downloads        int
		AdoptionFinished bool `json:"adoption_finished"`
		IncompleteChunks int  `json:"incomplete_chunks"`
	}
	var status migrationStatus
	for deadline := time.Now().Add(testTimeout * time.Duration(1+m.objectCount/10_000)); !status.AdoptionFinished; time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "adoption has not finished: %+v", status)
		status = runJSONCommand[migrationStatus](w, "status")
		require.Zero(t, status.Downloads, "an adoption is not a download")
	}
	require.Equal(t, heldBytes, sumWorkerMetric("worker_adopted_bytes_total"), "status reported the end of adoption early")
	assert.Equal(t, m.objectCount-m.heldCount, status.IncompleteChunks)
	assert.Contains(t, w.runCommand("status"), "adoption has finished")
	logProgress("adopted")
	countVisible := func() int {
		return runJSONCommand[struct {
			VisibleChunks int `json:"visible_chunks"`
		}](w, "status").VisibleChunks
	}
	// A change of the import has about a thousandth of its chunks, and waits for all of them.
	waitForCount(t, "visible chunks", m.heldCount-m.objectCount/1000, countVisible)
	logProgress("published the adopted chunks")
	assert.Zero(t, heldRequestCount.Load()+otherRequestCount.Load(), "workers' origin requests during the migration")
	checksPerObject := 2
	if m.omitsRoots {
		checksPerObject = 1
	}
	waitForCount(t, "checks of sizes and hashes", checksPerObject*(m.heldCount-m.objectCount/1000), func() int { return int(checkCount.Load()) })

	w.runCommand("pause rebalance") // A later move would count as a download of a held object.
	w.runCommand("migration finish")
	waitForCount(t, "visible chunks", m.objectCount, countVisible)
	logProgress("published every chunk")
	w.runCommand("config set max_query_duration=%s", testTimeout) // A short retention also limits the query.
	rows := w.runCommand("query events --from 0 --to %d --min-snapshot %d", m.objectCount, w.getStatus().Snapshot)
	assert.True(t, rows == buildRows(0, m.objectCount, 0), "the rows differ from the objects")
	logProgress(fmt.Sprintf("read every row; origin requests: %d for held objects, %d for others", heldRequestCount.Load(), otherRequestCount.Load()))

	assert.Zero(t, heldRequestCount.Load())
	assert.Equal(t, m.replicaCount*len(buildRows(m.heldCount, m.objectCount, 0)), sumWorkerMetric("worker_downloaded_bytes_total"))
	assert.Equal(t, heldBytes, sumWorkerMetric("worker_adopted_bytes_total"))
	assert.Equal(t, m.replicaCount*m.objectCount*tinyChunkCharge, sumWorkerMetric("worker_used_bytes"), "no copy is deleted")
	waitForCount(t, "checks of hashes", m.objectCount, func() int { return int(hashCount.Load()) })
	for key := range m.objectCount {
		require.EqualValues(t, 1, checksByKey[key].hashCount.Load(), "checks of the hash of object %d", key)
		// A check of the hash that supplies a pending version's root also covers the size.
		require.LessOrEqual(t, checksByKey[key].sizeCount.Load(), int64(1), "checks of the size of object %d", key)
	}
	for key := range m.heldCount {
		for _, path := range m.listPaths(w, key) {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, buildRows(key, key+1, 0), string(content))
		}
	}
}

// waitForCount waits until getCount reaches expected. It fails once the count has not risen for testTimeout.
func waitForCount(t *testing.T, description string, expected int, getCount func() int) {
	t.Helper()
	for count := getCount(); count < expected; {
		previous := count
		waitUntil(t, fmt.Sprintf("the %s rise from %d toward %d", description, count, expected), func() bool {
			time.Sleep(10 * pollInterval)
			count = getCount()
			return count > previous
		})
	}
}
