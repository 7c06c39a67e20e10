package gatewaycore

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
)

// MaxRestarts bounds the restarts of one query, whose chunks may be corrected repeatedly.
const MaxRestarts = 3

// Outcome is the result of an attempt. None ends a read that another replica can serve.
type Outcome uint8

const (
	// Succeeded means that the worker is sending the answer.
	Succeeded Outcome = iota
	// Unreachable means that no connection could be established.
	Unreachable
	// Broken means that the connection or the worker failed during the attempt.
	Broken
	// Overloaded means that the worker asks for a later retry.
	Overloaded
	// Missing means that the worker has refused the request. That is its fault if it
	// keeps doing so while other replicas serve.
	Missing
	// Rejected means that the worker has refused the request for a valid reason: it has no engine.
	Rejected
	// InvalidProof means that the worker's answer is wrong or incomplete.
	InvalidProof
)

// AttemptKind is why an attempt was started.
type AttemptKind uint8

const (
	// FirstAttempt starts a read.
	FirstAttempt AttemptKind = iota
	// RetryAttempt follows a failure.
	RetryAttempt
	// HedgeAttempt runs beside a slow attempt, within the retry budget.
	HedgeAttempt
	// BypassAttempt runs beside a hung attempt, regardless of the budget.
	BypassAttempt
	// DetourAttempt replaces those kinds for an unreachable worker. Other gateways and the schedulers may forward it.
	DetourAttempt
)

// The errors of ReadOutput.FailRead.
var (
	ErrNoReplica = errors.New("no replica could serve the read")
	ErrRejected  = errors.New("a worker rejected the read, and no other served it")
	ErrDeadline  = errors.New("the query deadline passed")
	ErrRestart   = errors.New("the query restarts on the newest snapshot")
)

// ReadOutput receives the actions of a Read. Its methods must not block or call back.
type ReadOutput interface {
	// StartAttempt sends the request to the worker. The driver answers with
	// AttemptFinished. Attempts are numbered from zero.
	StartAttempt(attempt int, worker *snapshot.Worker, kind AttemptKind)
	// CancelAttempt abandons an attempt. A late answer to it is ignored.
	CancelAttempt(attempt int)
	// TryRestart reports whether the query can start again on the newest snapshot,
	// which has replaced the version. If so, FailRead follows with ErrRestart.
	TryRestart() bool
	// FailRead ends the read. No attempt is pending.
	FailRead(err error)
}

// ReadRequest describes a read of one chunk version.
type ReadRequest struct {
	// Snapshot is the query's pinned snapshot, and Chunk one of its versions.
	Snapshot *snapshot.Snapshot
	Chunk    *snapshot.Chunk
	// AsOf, if not zero, is the earlier snapshot that the query answers from. Its replicas are tried too.
	AsOf uint64
	// Deadline is the end of the query.
	Deadline time.Duration
	// Size is the expected size of the answer, or zero.
	Size int64
	// PreferredWorkerID, if not zero, gets the first attempt unless another replica is in a lower tier.
	PreferredWorkerID uint32
	// Seed determines the random choices.
	Seed uint64
	// Engine marks a request whose duration says nothing about the worker. It is
	// not hedged, has no attempt timeout, and gives no latency sample.
	Engine bool
	// Stale marks a stale query, whose replicas may rightly have been deleted.
	Stale bool
	// IsUnconfirmed means that Chunk is another gateway's claim, so that an invalid proof is no fault of the worker.
	IsUnconfirmed bool
	// IsAnswerStarted, if not nil, is true once the client has a byte of the query's answer. A failure then
	// aborts that answer, so the read waits longer for an overloaded replica.
	IsAnswerStarted *atomic.Bool
	// Operator, if not empty, limits the read to the workers of that operator.
	Operator string
	// IsEligible, if not nil, limits it further.
	IsEligible func(*snapshot.Worker) bool
	// HasRefused, if not nil, selects the replicas whose outcome Missing was not a failure of their engine.
	HasRefused func(*snapshot.Worker) bool
	// IsConnected, if not nil, makes the read prefer the replicas that need no handshake.
	IsConnected func(*snapshot.Worker) bool
}
