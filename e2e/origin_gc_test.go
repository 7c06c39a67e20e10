package e2e

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	"github.com/fathom-archive/chunksched/internal/origin/origintest"
)

// checkOriginCollection needs a cluster with a short retention. listObjects returns the
// names of the origin's objects of the dataset, and repeatDeletes sends each DELETE again.
func (w workspace) checkOriginCollection(gateway node, listObjects func() []string, repeatDeletes func(names []string)) {
	t := w.t
	collect := func(flags string) (names []string) {
		for _, object := range runJSONCommand[struct{ Objects []struct{ URL string } }](w, "origin gc %s", flags).Objects {
			names = append(names, path.Base(object.URL))
		}
		return names
	}
	getCurrentName := func() string { return path.Base(w.listChunks()[0].URL) }
	foreignNames := listObjects()
	require.NotEmpty(t, foreignNames)
	w.runCommand("dataset create events --replicas 1")
	w.putRows(100, 0)
	firstName := getCurrentName()
	w.putRows(100, 1)
	waitUntil(t, "the first object is unreferenced", func() bool { return len(collect("--older-than 1s --dry-run")) > 0 })
	assert.Empty(t, collect(""), "the default age is 30 days")
	assert.Contains(t, listObjects(), firstName)
	require.Equal(t, []string{firstName}, collect("--older-than 1s"))
	assert.NotContains(t, listObjects(), firstName)
	assert.Contains(t, listObjects(), getCurrentName())
	assert.Contains(t, w.runFailingCommand("change revert 2"), "`origin gc` has deleted")

	w.writeFile("rows.jsonl", buildRows(0, 100, 0))
	w.runCommand("chunk put events rows.jsonl --range 0:100 --force --wait")
	repeatDeletes([]string{firstName})
	assert.Contains(t, listObjects(), getCurrentName())
	requireRevision(t, gateway, 0)

	w.runCommand("dataset delete events --wait")
	requireResponse(t, "GET", gateway.URL+"/v1/datasets/events/rows", "", 404)
	assert.NotContains(t, w.runCommand("dataset list"), "events")
	assert.Contains(t, w.runCommand("change list events"), "0:100", "the history outlasts the dataset")
	waitUntil(t, "only the other cluster's objects remain", func() bool {
		collect("--older-than 0s")
		return slices.Equal(foreignNames, listObjects())
	})
	w.runCommand("dataset create events --replicas 1")
	w.putRows(100, 1)
	requireRevision(t, gateway, 1)
}

// foreignObjectName is what another cluster would call its upload of revision 0.
var foreignObjectName = fmt.Sprintf("%x.%s", sha256.Sum256([]byte(buildRows(0, 100, 0))), strings.Repeat("a", 26))

func TestOriginGCOnTheFileOrigin(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "1", "--gateways", "1", "--set", shortRetention)
	const directory = "cluster/data/origin/objects/events"
	w.writeFile(directory+"/"+foreignObjectName, buildRows(0, 100, 0))
	w.checkOriginCollection(dev.listNodes("gateway")[0], func() []string {
		names, err := fs.Glob(os.DirFS(w.getPath(directory)), "*")
		require.NoError(t, err)
		return names
	}, func(names []string) {
		origin := dev.listNodes("origin")[0]
		status, _ := sendRequest(t, loadCredentials(t, w.getCredentialsDirectory(dev.listNodes("worker")[0])), origin, "DELETE", "/events/"+foreignObjectName, "")
		assert.Equal(t, http.StatusForbidden, status)
		for _, name := range names {
			status, _ = sendRequest(t, loadCredentials(t, w.getCredentialsDirectory(dev.listNodes("scheduler")[0])), origin, "DELETE", "/events/"+name, "")
			assert.Equal(t, http.StatusNoContent, status)
		}
	})
}

func TestOriginGCOnS3(t *testing.T) {
	w := newWorkspace(t)
	s3, bucket := origintest.StartSeaweedFS(t)
	cluster, gateway := w.openCluster(localcluster.Config{
		OriginURL: "s3://archive/chunks",
		Settings:  map[string]string{"cycle": "100ms", "heartbeat_interval": "1s", "grace_window": "3s", "max_query_duration": "1s"},
		GetEnvironment: func(*localcluster.Node) []string {
			return []string{"AWS_ACCESS_KEY_ID=" + s3.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + s3.SecretAccessKey, "CHUNKSCHED_S3_ENDPOINT=" + s3.Endpoint}
		},
	})
	addNode(t, cluster, newWorkerSpec())
	const prefix = "chunks/events/"
	content := strings.NewReader(buildRows(0, 100, 0))
	_, err := bucket.PutObject(t.Context(), "archive", prefix+foreignObjectName, content, content.Size(), minio.PutObjectOptions{})
	require.NoError(t, err)
	w.checkOriginCollection(gateway, func() (names []string) {
		for object := range bucket.ListObjects(t.Context(), "archive", minio.ListObjectsOptions{Prefix: prefix}) {
			require.NoError(t, object.Err)
			names = append(names, path.Base(object.Key))
		}
		return names
	}, func(names []string) {
		for _, name := range names {
			require.NoError(t, bucket.RemoveObject(t.Context(), "archive", prefix+name, minio.RemoveObjectOptions{}))
		}
	})
}

func TestMissingObjectOfAVisibleChunkIsReported(t *testing.T) {
	for name, loseChunk := range map[string]func(workspace, *devCluster){
		"restore after origin gc": func(w workspace, dev *devCluster) {
			// A new cluster waits that long for a holder of the chunk.
			w.runCommand("config set repair_delay=10s")
			w.runCommand("backup cluster.backup")
			w.putRows(100, 1)
			waitUntil(w.t, "the first object is deleted", func() bool {
				return strings.Contains(w.runCommand("origin gc --older-than 0s"), "deleted 1 object")
			})
			waitUntil(w.t, "its copy is dropped", func() bool { return strings.Contains(w.runCommand("status"), " 0 B retired") })
			assert.Contains(w.t, w.runFailingCommand("restore cluster.backup"), "the origin lacks the object of 1 chunk")
			assert.Equal(w.t, 2, w.listChunks()[0].Version)
			_, stderr, err := w.tryCommand("restore cluster.backup --force")
			require.NoError(w.t, err)
			assert.Contains(w.t, stderr, "1 chunk, whose keys were not restored")
			requireRevision(w.t, dev.listNodes("gateway")[0], 1)

			w.loseSchedulerDisksAndArchive(dev)
			assert.Contains(w.t, w.runFailingCommand("restore cluster.backup"), "the origin lacks the object of 1 chunk")
			_, stderr, err = w.tryCommand("restore cluster.backup --force")
			require.NoError(w.t, err)
			assert.Contains(w.t, stderr, "1 chunk, whose reads fail")
		},
		"deletion outside the cluster": func(w workspace, dev *devCluster) {
			require.NoError(w.t, os.Remove(w.getPath("cluster/data/origin/objects/events", path.Base(w.listChunks()[0].URL))))
			worker := dev.listNodes("worker")[0]
			killNode(w.t, worker)
			require.NoError(w.t, os.RemoveAll(worker.DataDirectory))
			w.startProcess(worker.Command...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			dev := w.startDev("--workers", "1", "--gateways", "1", "--set", shortRetention)
			w.runCommand("dataset create events --replicas 1")
			w.putRows(100, 0)
			loseChunk(w, dev)
			waitUntil(t, "status warns", func() bool { return strings.Contains(w.runCommand("status"), "missing or wrong for 1 version") })
			waitUntil(t, "the repair names the cause", func() bool { return strings.Contains(w.runCommand("chunk below-floor"), "404") })

			w.putRows(100, 0)
			requireRevision(t, dev.listNodes("gateway")[0], 0)
			assert.NotContains(t, w.runCommand("status"), "missing or wrong")
		})
	}
}

func TestImportOfAnotherClustersUploadNeedsForce(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "1", "--gateways", "1")
	w.runCommand("dataset create events --replicas 1")
	rows := buildRows(0, 100, 0)
	w.writeFile("cluster/data/origin/objects/events/"+foreignObjectName, rows)
	w.writeFile("manifest.jsonl", fmt.Sprintf(`{"start":0,"end":100,"url":"https://%s/events/%s","size":%d,"sha256":"%x"}`,
		getAddress(dev.listNodes("origin")[0]), foreignObjectName, len(rows), sha256.Sum256([]byte(rows))))
	assert.Contains(t, w.runFailingCommand("chunk import events manifest.jsonl"), "an upload of another cluster")
	w.runCommand("chunk import events manifest.jsonl --force --wait")
	w.runCommand("chunk import events manifest.jsonl")
	requireRevision(t, dev.listNodes("gateway")[0], 0)
}

func TestOriginGCReportsNoObjectThatWasNeverStored(t *testing.T) {
	w := newWorkspace(t)
	w.startWithRows(1, 1, shortRetention)
	w.writeFile("dry.jsonl", buildRows(100, 200, 0))
	w.runCommand("chunk put events dry.jsonl --range 100:200 --dry-run")
	// The second correction's retention certainly outlasts that of the dry run's registration.
	for revision := 1; revision <= 2; revision++ {
		replacedURL := w.listChunks()[0].URL
		w.putRows(100, revision)
		var output string
		waitUntil(t, "an object is deleted", func() bool {
			output = w.runCommand("origin gc --older-than 0s")
			return !strings.Contains(output, "deleted 0 objects")
		})
		assert.Contains(t, output, "deleted 1 object ")
		assert.Contains(t, output, replacedURL)
	}
}

func TestOriginGCContinuesAfterARefusedObject(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, shortRetention)
	// The same origin under another name leaves the first upload outside the configured ones.
	formerAddress := getAddress(dev.listNodes("origin")[0])
	for _, scheduler := range dev.listNodes("scheduler") {
		killNode(t, scheduler)
		for index, argument := range scheduler.Command {
			scheduler.Command[index] = strings.ReplaceAll(argument, formerAddress, strings.Replace(formerAddress, "127.0.0.1", "localhost", 1))
		}
		w.startNode(&scheduler)
		w.waitUntilSchedulersRecover()
	}
	w.writeFile("rows.jsonl", buildRows(100, 200, 0))
	w.runCommand("chunk put events rows.jsonl --range 100:200 --wait")
	deletableURL := w.listChunks()[1].URL
	w.runCommand("dataset delete events --wait")
	waitUntil(t, "both objects are unreferenced", func() bool { return strings.Contains(w.runCommand("origin gc --older-than 0s --dry-run"), "2 objects") })
	stdout, stderr, err := w.tryCommand("origin gc --older-than 0s")
	require.Error(t, err)
	assert.Contains(t, stderr, "outside the configured origins")
	assert.Contains(t, stdout, deletableURL)
	assert.NotContains(t, w.runCommand("origin gc --older-than 0s --dry-run"), deletableURL)
}

// A file origin's clock shows only in the modification times of its objects.
func TestOriginGCIgnoresTheClockOfTheFileOrigin(t *testing.T) {
	w := newWorkspace(t)
	w.startWithRows(1, 1, shortRetention)
	objectPath := w.getPath("cluster/data/origin/objects/events", path.Base(w.listChunks()[0].URL))
	w.runCommand("dataset delete events --wait")
	waitUntil(t, "the object is unreferenced", func() bool {
		return len(runJSONCommand[struct{ Objects []any }](w, "origin gc --older-than 1s --dry-run").Objects) > 0
	})
	require.NoError(t, os.Chtimes(objectPath, time.Time{}, time.Now().AddDate(-1, 0, 0)))
	w.runCommand("origin gc")
	require.FileExists(t, objectPath)
	require.NoError(t, os.Chtimes(objectPath, time.Time{}, time.Now().AddDate(1, 0, 0)))
	w.runCommand("origin gc --older-than 1s")
	assert.NoFileExists(t, objectPath)
}
