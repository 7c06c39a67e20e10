package measure

import (
	"slices"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/bench/chunkdata"
	"github.com/fathom-archive/chunksched/internal/lab/bench/observer"
	"github.com/fathom-archive/chunksched/internal/lab/report"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

// repairCauses are the faults after which the scheduler may replace a worker's replicas.
var repairCauses = []scenario.Action{scenario.CrashWorkers, scenario.PauseWorkers, scenario.PartitionWorkers, scenario.ForgeAnswers}

type transferKey struct {
	worker string
	object uint64
}

// transfer is one worker's download of one object.
type transfer struct {
	transferKey
	// reason is empty while a hot copy cannot be told from a move for balance.
	reason string
	// replicaCount is the number of listed replicas at the start.
	replicaCount    int
	unreportedBytes int64
	lastActivity    time.Time
}

// Transfers attributes downloaded bytes to a reason, which it infers from the
// snapshot and the injected faults. It is safe for concurrent use.
type Transfers struct {
	scenario *scenario.Scenario
	store    *chunkdata.Store
	observer *observer.Observer
	recorder *report.Recorder
	hasFault func(node string, actions ...scenario.Action) bool

	mutex      sync.Mutex
	incomplete map[transferKey]*transfer
	unresolved []*transfer
}

// NewTransfers returns a tracker that reports to recorder.
func NewTransfers(s *scenario.Scenario, store *chunkdata.Store, snapshots *observer.Observer, recorder *report.Recorder, hasFault func(string, ...scenario.Action) bool) *Transfers {
	return &Transfers{scenario: s, store: store, observer: snapshots, recorder: recorder, hasFault: hasFault, incomplete: map[transferKey]*transfer{}}
}

// AddBytes counts bytes that a worker has received for an object, from any source.
// The object is nil for a version whose change is not yet acknowledged.
func (t *Transfers) AddBytes(worker string, object *chunkdata.Object, byteCount int64) {
	if object == nil {
		t.recorder.AddBytesMoved("change", byteCount)
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.getTransfer(transferKey{worker, object.Object})
	current.lastActivity = time.Now()
	if current.reason == "" {
		current.unreportedBytes += byteCount
	} else {
		t.recorder.AddBytesMoved(current.reason, byteCount)
	}
}

// AddCompleteFile ends a transfer.
func (t *Transfers) AddCompleteFile(worker string, version uint64) {
	object := t.store.GetByVersion(version)
	if object == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.incomplete, transferKey{worker, object.Object})
}

func (t *Transfers) getTransfer(key transferKey) *transfer {
	if known := t.incomplete[key]; known != nil {
		return known
	}
	started := &transfer{transferKey: key}
	started.reason, started.replicaCount = t.inferReason(key)
	if started.reason == "" {
		t.unresolved = append(t.unresolved, started)
	}
	t.incomplete[key] = started
	return started
}

func (t *Transfers) inferReason(key transferKey) (reason string, replicaCount int) {
	chunk := t.observer.GetVisibleChunk(t.store.GetVersion(key.object))
	// A chunk has no replicas while it is served from parts.
	if chunk == nil || len(chunk.Replicas) == 0 {
		return "change", 0
	}
	floor := t.scenario.Datasets[t.store.Get(key.object).Dataset].Replicas
	live := slices.DeleteFunc(slices.Clone(chunk.Replicas), func(worker string) bool { return t.hasFault(worker, repairCauses...) })
	switch {
	case len(live) < floor:
		reason = "repair"
	case slices.ContainsFunc(live, func(worker string) bool { return t.hasFault(worker, scenario.DrainWorkers) }):
		reason = "drain"
	}
	return reason, len(live)
}

// ResolveReasons decides the transfers that have been idle for three heartbeat
// intervals, or all of them: a copy that raised the number of listed replicas was
// for a hot chunk, and any other was for balance.
func (t *Transfers) ResolveReasons(isFinal bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.unresolved = slices.DeleteFunc(t.unresolved, func(current *transfer) bool {
		if !isFinal && time.Since(current.lastActivity) < t.scenario.Settings.SilenceTimeout() {
			return false
		}
		current.reason = "balance"
		chunk := t.observer.GetVisibleChunk(t.store.GetVersion(current.object))
		if chunk != nil && len(chunk.Replicas) > current.replicaCount {
			current.reason = "hot"
		}
		t.recorder.AddBytesMoved(current.reason, current.unreportedBytes)
		return true
	})
}
