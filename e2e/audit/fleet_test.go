package audit

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/workerfiles"
)

// auditFleetLifecycle migrates a fleet while nodes fail, corrects a chunk while schedulers
// are paused, lets a worker leave, and revokes a gateway. No worker is ever declared dead,
// so no repair excuses a download.
func auditFleetLifecycle(t *testing.T, seed uint64) {
	c := startCluster(t, "--set repair_delay=1h --set heartbeat_interval=2s --set grace_window=6s --set max_query_duration=1s")
	random := rand.New(rand.NewPCG(seed, 1))
	c.runCommand("dataset create events --replicas %d", replicaFloor)
	c.runCommand("pause rebalance")
	missingCount := c.migrateUnderFaults(random)
	// The planner duplicates a download that is several cycles late, which at the harness's cycle is a stall
	// of one second. At the default cycle, the stall must be about as long as one that makes a worker suspect.
	c.runCommand("config set cycle=1s")
	c.runCommand("migration finish")
	c.waitUntil("the import is visible", func() bool { return c.getStatus().PendingChanges == 0 })
	require.NoError(t, c.ctx.Err())
	assert.Equal(t, missingCount, c.countDownloads(), "downloads after the migration")

	c.runCommand("config set cycle=%s", cycle)
	c.runCommand("config set max_query_duration=9s")
	c.correctWithPausedSchedulers()
	c.leaveUnderLoad(c.workers[random.IntN(workerCount)], 15*time.Second)
	c.revokeOnOpenConnections()
}

func (c *cluster) countDownloads() (total int) {
	for _, worker := range c.workers {
		count, err := workerfiles.CountDownloads(worker.DataDirectory)
		c.checkError(err)
		total += count
	}
	return total
}

// migrateUnderFaults returns the number of copies that the floor needs and no worker has.
func (c *cluster) migrateUnderFaults(random *rand.Rand) (missingCount int) {
	var manifest []byte
	for start := int64(0); start < datasetKeys; start += slotKeys {
		added := c.prepareChange(&submission{From: start, To: start + slotKeys}, start+slotKeys).request["add"].([]object)[0]
		manifest = appendManifestLine(manifest, added)
		name, copyCount := filepath.Base(added["url"].(string)), []int{0, 1, 2, 3, 3, 3, 4, 5}[random.IntN(8)]
		missingCount += max(0, replicaFloor-copyCount)
		for rank, index := range random.Perm(workerCount) {
			directory := c.workers[index].DataDirectory + ".files"
			c.checkError(os.MkdirAll(directory, 0o755))
			if rank < copyCount {
				c.checkError(os.Link(filepath.Join(c.origin.DataDirectory, "objects", name), filepath.Join(directory, name)))
			}
		}
	}
	c.checkError(os.WriteFile(filepath.Join(c.directory, "manifest.jsonl"), manifest, 0o644))

	ctx, stop := context.WithCancel(c.ctx)
	var observer sync.WaitGroup
	observer.Go(func() { c.forbidDownloadsAndDeletions(ctx) })
	importAfter := random.IntN(workerCount)
	for index, worker := range c.workers {
		worker.Command = append(worker.Command, "--adopt", worker.DataDirectory+".files")
		c.restartNode(worker)
		if index == importAfter {
			c.runCommand("chunk import events manifest.jsonl --priority bulk")
			c.injectFault(faultKill, 0, c.findLeader())
		}
	}
	c.restartNode(c.workers[random.IntN(workerCount)])
	c.injectFault(faultKill, 0, c.schedulers...)
	c.runCommand("chunk import events manifest.jsonl --priority bulk")
	// The surplus copies are retired, and outlast their retention.
	sleepFor(c.ctx, 9*time.Second)
	c.waitUntil("status and the metrics show the unfinished migration", func() bool {
		migration := c.getStatus().Migration
		return migration != nil && migration.AdoptionFinished && c.sumMetric("chunksched_migrating", c.schedulers...) == 1 &&
			c.sumMetric(`chunksched_paused{switch="deletions"}`, c.schedulers...) == 1
	})
	stop()
	observer.Wait()
	return missingCount
}

func (c *cluster) restartNode(n *node) {
	c.recordFault(faultKill, []*node{n}, func() {
		c.killNode(n)
		c.startNode(n)
	})
}

func (c *cluster) forbidDownloadsAndDeletions(ctx context.Context) {
	previous := map[*node]map[uint64]int64{}
	for sleepFor(ctx, pollInterval) {
		if count := c.countDownloads(); count > 0 {
			c.checkError(fmt.Errorf("%d copies were downloaded during the migration", count))
		}
		for _, worker := range c.workers {
			current := c.listFiles(worker, "chunks")
			for version := range previous[worker] {
				if _, isKept := current[version]; !isKept {
					c.checkError(fmt.Errorf("%s deleted version %d during the migration", worker.Name, version))
				}
			}
			previous[worker] = current
		}
	}
}

// correctWithPausedSchedulers makes the CLI repeat requests that may still be committed: it pauses
// the followers, and then the leader. Only the CLI's call ID identifies such a request.
func (c *cluster) correctWithPausedSchedulers() {
	countChanges := func() int {
		var page struct{ Changes []changeStatus }
		c.callUntilAnswered("ListChanges", object{}, &page)
		return len(page.Changes)
	}
	initialCount := countChanges()
	for _, pausesLeader := range []bool{false, true} {
		p, leader := c.prepareChange(&submission{To: slotKeys}, slotKeys), c.findLeader()
		c.checkError(os.WriteFile(filepath.Join(c.directory, "correction.jsonl"), appendManifestLine(nil, p.request["add"].([]object)[0]), 0o644))
		paused := slices.DeleteFunc(slices.Clone(c.schedulers), func(n *node) bool { return (n == leader) != pausesLeader })
		var fault sync.WaitGroup
		fault.Go(func() { c.injectFault(faultPause, 2*time.Second, paused...) })
		_, err := c.tryCommand(c.ctx, "chunk import events correction.jsonl --force --wait")
		c.checkError(err)
		fault.Wait()
		c.history.Submissions[0] = p.submission
	}
	assert.Equal(c.t, initialCount+2, countChanges(), "the number of changes")
}

// leaveUnderLoad requires the whole dataset from every complete answer, and the floor without the worker.
func (c *cluster) leaveUnderLoad(worker *node, retention time.Duration) {
	expected := xxhash.New()
	for _, s := range c.history.Submissions[:datasetKeys/slotKeys] {
		s.Adds[0].writeRows(expected, 0, datasetKeys)
	}
	snapshot := c.getStatus().Snapshot
	readDataset := func(gateway *node) bool {
		r := &read{Gateway: gateway.Name, To: datasetKeys, MinSnapshot: snapshot}
		c.readRows(r, 0)
		if r.IsComplete {
			assert.Equal(c.t, expected.Sum64(), r.Digest, "%+v", r)
		}
		return r.IsComplete
	}
	ctx, stop := context.WithCancel(c.ctx)
	for _, gateway := range c.gateways {
		c.readers.Go(func() {
			for sleepFor(ctx, heartbeatInterval) {
				readDataset(gateway)
			}
		})
	}
	start, heldCount := c.getTime(), len(c.listFiles(worker, "chunks"))
	leave := c.newCommand(c.ctx, "worker leave --data-dir "+worker.DataDirectory)
	timer := time.AfterFunc(waitTimeout, c.abort)
	output, err := leave.CombinedOutput()
	timer.Stop()
	stop()
	c.readers.Wait()
	require.NoError(c.t, err, "%s", output)
	c.t.Logf("%s left with %d copies in %s", worker.Name, heldCount, c.getTime()-start)
	assert.GreaterOrEqual(c.t, c.getTime()-start, retention)
	c.killNode(worker)
	c.waitUntil("the dataset is read without the worker", func() bool { return readDataset(c.gateways[0]) })
	var s *sample
	c.waitUntil("the chunks are listed", func() bool { s = c.takeSample(); return s != nil })
	require.NotNil(c.t, s)
	for _, listed := range s.Chunks {
		assert.NotContains(c.t, listed.Replicas, worker.Name)
		assert.GreaterOrEqual(c.t, len(listed.Replicas), replicaFloor)
	}
	c.history.Samples = append(c.history.Samples, s)
}

// revokeOnOpenConnections reads from a worker with the credentials of a gateway and of an administrator.
func (c *cluster) revokeOnOpenConnections() {
	listed := c.history.Samples[0].Chunks[0]
	worker, gateway := findNode(c.workers, listed.Replicas[0]), c.gateways[0]
	// The returned function gives the status of a request with the extra fields, or zero.
	connect := func(directory, fields string) func() int {
		config := c.loadIdentity(directory)
		config.InsecureSkipVerify = true // A worker's certificate names no host.
		connection, err := tls.Dial("tcp", strings.TrimPrefix(worker.URL, "https://"), config)
		if err != nil {
			return func() int { return 0 }
		}
		c.t.Cleanup(func() { connection.Close() })
		reader := bufio.NewReader(connection)
		return func() int {
			_ = connection.SetDeadline(time.Now().Add(waitTimeout))
			_, _ = fmt.Fprintf(connection, "GET /v1/versions/%d HTTP/1.1\r\nHost: worker\r\nRange: bytes=0-99\r\n%s\r\n", listed.Version, fields)
			response, err := http.ReadResponse(reader, nil)
			if err != nil {
				return 0
			}
			defer response.Body.Close()
			_, _ = io.Copy(io.Discard, response.Body)
			return response.StatusCode
		}
	}
	credentials := gateway.DataDirectory
	// The second connection moves to net/http at its first request.
	connections := []func() int{connect(credentials, ""), connect(credentials, "Content-Length: 0\r\n")}
	for _, sendRequest := range connections {
		require.Equal(c.t, http.StatusPartialContent, sendRequest())
	}
	assert.Zero(c.t, connect(filepath.Join(c.directory, "pki", "admin"), "")(), "an administrator has no access to a worker")
	assert.Equal(c.t, http.StatusRequestHeaderFieldsTooLarge, connect(credentials, "Padding: "+strings.Repeat("x", 40<<10)+"\r\n")())

	c.runCommand("node revoke %s", gateway.Name)
	c.waitUntil("a new connection is refused", func() bool { return connect(credentials, "")() == 0 })
	for _, sendRequest := range connections {
		assert.Equal(c.t, http.StatusForbidden, sendRequest())
	}
}
