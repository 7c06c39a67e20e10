package gatewaycore

import (
	"cmp"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file finds the workers that do not serve this gateway. A worker gives each gateway a fair
// share, so it answers a short read at any load, and no cause of a failed one needs to be told from another.

const (
	// maxRetestsPerHeartbeat limits the tests of suspected workers, besides that of a random replica.
	maxRetestsPerHeartbeat = 8
	// A test read outlasts every read that is queued before it.
	testReadAttemptTimeouts = 2
	// A worker's score is its failed tests minus its passed ones, since that was last zero. A test counts once
	// more for each attempt timeout that it lasts. maxTestScore bounds the tests that clear a recovered worker.
	failingTestScore, maxTestScore = 4, 8
	// maxSuspectedWorkers bounds Core.testedWorkers, and so a report.
	maxSuspectedWorkers = 256
)

// TestRead is a proven read of about one block of Chunk, at a random position.
type TestRead struct {
	Worker   *snapshot.Worker
	Chunk    *snapshot.Chunk
	KeyField string
	Timeout  time.Duration
}

// TestResult is the end of a TestRead.
type TestResult uint8

const (
	// TestPassed means that the answer was verified within the timeout.
	TestPassed TestResult = iota
	// TestFailed is any end that is neither of the others.
	TestFailed
	// TestNotMade means that no connection could be established, or that the worker was overloaded and
	// the gateway's other reads had taken its share.
	TestNotMade
)

// testedWorker is a worker with a running test, a positive score, or an unanswered read.
type testedWorker struct {
	id uint32
	// version is read by its next test.
	version uint64
	score   int
	// positiveSince is the start of the test that raised score from zero.
	positiveSince time.Duration
	// startedAt is the start of its last test, and scoredAt the end of the last that was made.
	startedAt, scoredAt  time.Duration
	isRunning, isFailing bool
}

// findTestedWorker returns nil if the worker has no entry.
func (c *Core) findTestedWorker(id uint32) *testedWorker {
	if index := slices.IndexFunc(c.testedWorkers, func(entry *testedWorker) bool { return entry.id == id }); index >= 0 {
		return c.testedWorkers[index]
	}
	return nil
}

// findTestableChunk returns nil unless the worker is alive, and must be able to prove a read of the version.
func (c *Core) findTestableChunk(id uint32, version uint64) *snapshot.Chunk {
	chunk := c.current.Version(version)
	if chunk == nil || chunk.ReplacedAt != 0 || chunk.Size == 0 || !chunk.HasRoot() || !slices.Contains(chunk.Replicas, id) {
		return nil
	}
	if worker := c.current.Worker(id); worker.Liveness != pb.Liveness_LIVENESS_ALIVE || c.current.IsRevoked(worker.Name) {
		return nil
	}
	return chunk
}

// requestTest keeps the version of an earlier request for as long as that can be tested.
func (c *Core) requestTest(id uint32, version uint64, now time.Duration) {
	switch entry := c.findTestedWorker(id); {
	case c.findTestableChunk(id, version) == nil:
	case entry == nil && len(c.testedWorkers) < maxSuspectedWorkers:
		c.testedWorkers = append(c.testedWorkers, &testedWorker{id: id, version: version, startedAt: now, scoredAt: now})
	case entry != nil && !entry.isRunning && c.findTestableChunk(id, entry.version) == nil:
		entry.version = version
	}
}

// startTestReads follows a heartbeat, because a gateway without one may list copies that a worker has lost.
func (c *Core) startTestReads(now time.Duration) {
	if now < c.testReadsAt {
		return
	}
	// Heartbeats arrive with jitter, and also between their intervals.
	c.testReadsAt = now + c.settings.HeartbeatInterval*3/4
	timeout := testReadAttemptTimeouts * c.settings.AttemptTimeout()
	c.testedWorkers = slices.DeleteFunc(c.testedWorkers, func(entry *testedWorker) bool {
		return !entry.isRunning && now-entry.scoredAt > c.settings.RepairDelay+timeout
	})
	if chunk := c.current.DrawVersion(c.random); chunk != nil && len(chunk.Replicas) > 0 {
		c.requestTest(chunk.Replicas[c.random.IntN(len(chunk.Replicas))], chunk.Version, now)
	}
	slices.SortStableFunc(c.testedWorkers, func(a, b *testedWorker) int { return cmp.Compare(a.startedAt, b.startedAt) })
	remainingCount := 1 + maxRetestsPerHeartbeat
	for _, entry := range c.testedWorkers {
		if entry.isRunning || remainingCount == 0 {
			continue
		}
		if chunk := c.findTestableChunk(entry.id, entry.version); chunk != nil {
			remainingCount--
			entry.isRunning, entry.startedAt = true, now
			c.output.StartTestRead(TestRead{Worker: c.current.Worker(entry.id), Chunk: chunk, KeyField: c.current.GetKeyField(chunk), Timeout: timeout})
		}
	}
}

// TestReadFinished answers Output.StartTestRead.
func (c *Core) TestReadFinished(workerID uint32, result TestResult, now time.Duration) {
	entry := c.findTestedWorker(workerID)
	entry.isRunning = false
	switch result {
	case TestNotMade:
	case TestPassed:
		entry.score, entry.scoredAt = entry.score-1, now
		entry.isFailing = entry.isFailing && entry.score >= failingTestScore
	case TestFailed:
		if c.findTestableChunk(workerID, entry.version) == nil {
			// The leader knows of the worker's silence, or of its lost copy.
			break
		}
		if entry.score == 0 {
			entry.positiveSince = entry.startedAt
		}
		entry.score, entry.scoredAt = min(entry.score+1+int((now-entry.startedAt)/c.settings.AttemptTimeout()), maxTestScore), now
		entry.isFailing = entry.score >= failingTestScore && now-entry.positiveSince >= c.settings.RepairDelay
	}
	if entry.score <= 0 {
		c.testedWorkers = slices.DeleteFunc(c.testedWorkers, func(other *testedWorker) bool { return other == entry })
	}
}

func (c *Core) listFailedTestReads() (failures []*pb.WorkerFault) {
	for _, entry := range c.testedWorkers {
		if entry.isFailing {
			failures = append(failures, &pb.WorkerFault{Worker: entry.id, Version: entry.version})
		}
	}
	return failures
}
