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
	// passesToClear is the number of consecutive tests that clear a recovered worker.
	passesToClear = 5
	// These limit testedWorker.halfScore and thirdScore.
	maxHalfScore, maxThirdScore = 8, 12
	// Core.testFailureRate averages about testRateWindow tests. From maxCommonFailureRate on, the gateway's
	// own link is the likelier cause of occasional failures, and thirdScore is ignored.
	testRateWindow, maxCommonFailureRate = 32, 0.25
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

// testScore is the weight of a worker's failed tests minus its passed ones, since that was last zero.
type testScore struct {
	value int
	// positiveSince is the start of the test that raised value from zero.
	positiveSince time.Duration
	isFailing     bool
}

func (s *testScore) addPass(maxValue int) {
	s.value = max(s.value-1, 0)
	s.isFailing = s.isFailing && s.value > maxValue-passesToClear
}

func (s *testScore) addFailure(weight, maxValue int, startedAt, maxPositiveSince time.Duration) {
	if s.value == 0 {
		s.positiveSince = startedAt
	}
	s.value = min(s.value+weight, maxValue)
	s.isFailing = s.value > maxValue-passesToClear && s.positiveSince <= maxPositiveSince
}

// testedWorker is a worker with a running test, a positive score, or an unanswered read.
type testedWorker struct {
	id uint32
	// version is read by its next test.
	version uint64
	// halfScore rises if over half of the tests fail, and a test counts once more for each attempt timeout
	// that it lasts. thirdScore counts each failure twice, so it rises if over a third fail.
	halfScore, thirdScore testScore
	// startedAt is the start of its last test, and scoredAt the end of the last that was made.
	startedAt, scoredAt time.Duration
	isRunning           bool
	// isDrawn means that its next result is a random sample of the fleet's.
	isDrawn bool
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
		id := chunk.Replicas[c.random.IntN(len(chunk.Replicas))]
		c.requestTest(id, chunk.Version, now)
		if entry := c.findTestedWorker(id); entry != nil {
			entry.isDrawn = true
		}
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
		c.recordTestResult(entry, 0, now)
		entry.halfScore.addPass(maxHalfScore)
		entry.thirdScore.addPass(maxThirdScore)
	case TestFailed:
		if c.findTestableChunk(workerID, entry.version) == nil {
			// The leader knows of the worker's silence, or of its lost copy.
			break
		}
		c.recordTestResult(entry, 1, now)
		entry.halfScore.addFailure(1+int((now-entry.startedAt)/c.settings.AttemptTimeout()), maxHalfScore, entry.startedAt, now-c.settings.RepairDelay)
		entry.thirdScore.addFailure(2, maxThirdScore, entry.startedAt, now-c.settings.RepairDelay)
	}
	if entry.halfScore.value+entry.thirdScore.value == 0 {
		c.testedWorkers = slices.DeleteFunc(c.testedWorkers, func(other *testedWorker) bool { return other == entry })
	}
}

func (c *Core) recordTestResult(entry *testedWorker, failureCount float64, now time.Duration) {
	if entry.isDrawn {
		c.testFailureRate += (failureCount - c.testFailureRate) / testRateWindow
	}
	entry.scoredAt, entry.isDrawn = now, false
}

func (c *Core) listFailedTestReads() (failures []*pb.WorkerFault) {
	for _, entry := range c.testedWorkers {
		if entry.halfScore.isFailing || entry.thirdScore.isFailing && c.testFailureRate < maxCommonFailureRate {
			failures = append(failures, &pb.WorkerFault{Worker: entry.id, Version: entry.version})
		}
	}
	return failures
}
