package server

import (
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"
)

const (
	maxTrackedAnswers = 4096
	// maxFinishedAnswerAge is below the idle timeout of a connection, after which unsent bytes can be lost.
	maxFinishedAnswerAge = time.Minute
)

// trackedAnswer is an engine's answer that has not failed.
type trackedAnswer struct {
	// running is nil from finishedAt on.
	running    *response
	finishedAt time.Duration
}

// startAnswer returns the value of workerapi.AnswerIDHeader. finishAnswer must follow.
func (t *responseTable) startAnswer(r *response) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.answers == nil {
		// A restarted worker must not confirm an answer of its former process.
		t.answers, t.lastAnswerID = map[uint64]trackedAnswer{}, rand.Uint64()
	}
	t.lastAnswerID++
	t.answers[t.lastAnswerID] = trackedAnswer{running: r}
	delete(t.answers, t.lastAnswerID-maxTrackedAnswers)
	return t.lastAnswerID
}

func (t *responseTable) finishAnswer(answerID uint64, isComplete bool, now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if answer, found := t.answers[answerID]; found && isComplete && !answer.running.isPreempted {
		t.answers[answerID] = trackedAnswer{finishedAt: now}
	} else {
		delete(t.answers, answerID)
	}
}

// confirmAnswer reports whether the answer is known to be intact. It restarts the
// stall of a running one, because its gateway is about to drain the socket buffers.
func (t *responseTable) confirmAnswer(answerID uint64, now time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	answer, found := t.answers[answerID]
	if answer.running == nil {
		return found && now-answer.finishedAt < maxFinishedAnswerAge
	}
	if !answer.running.isAnswerVerified.Load() {
		// A handler that is blocked in a write cannot detect a failure of the engine.
		return false
	}
	if startedAt := answer.running.writeStartedAt.Load(); startedAt != 0 {
		answer.running.writeStartedAt.CompareAndSwap(startedAt, int64(now))
	}
	return !answer.running.isPreempted
}

// serveAnswerStatus serves workerapi.EngineAnswerPrefix.
func (s *Server) serveAnswerStatus(writer http.ResponseWriter, encodedID string) {
	answerID, err := strconv.ParseUint(encodedID, 10, 64)
	if err != nil || !s.responses.confirmAnswer(answerID, s.getUptime()) {
		http.Error(writer, "the answer ID is unknown, or its answer was aborted", http.StatusNotFound)
	}
}
