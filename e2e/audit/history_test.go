package audit

import (
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"
)

// The cluster's parameters. The dataset is larger than the socket buffers, so that
// a gateway opens the last chunks of a slow read late. Capacity and budget both bind.
const (
	workerCount, gatewayCount, replicaFloor = 6, 3, 3
	capacityBytes, budgetBytesPerSecond     = 12_000_000, 3_000_000
	cycle, heartbeatInterval                = 100 * time.Millisecond, 500 * time.Millisecond
	initialGraceWindow, loweredGraceWindow  = 3 * time.Second, 2 * time.Second
	initialMaxQuery, loweredMaxQuery        = 5 * time.Second, 3 * time.Second

	// A chunk is one or more slots of one group.
	slotKeys, groupKeys, datasetKeys = 64, 4 * 64, 32 * 64
)

// interval is a span of the recorder's monotonic clock.
type interval struct{ Start, End time.Duration }

func (i interval) overlaps(other interval) bool { return i.Start <= other.End && other.Start <= i.End }

// chunk is a key range whose rows carry Tag, the index of the submission that added it.
type chunk struct {
	Start, End int64
	Tag        int
}

var padding = func() []byte {
	random, text := rand.New(rand.NewPCG(1, 1)), make([]byte, 1<<16)
	for index := range text {
		text[index] = byte('a' + random.IntN(26))
	}
	return text
}()

// writeRows writes the chunk's rows with keys in [from, to).
func (c chunk) writeRows(writer io.Writer, from, to int64) {
	for key := max(from, c.Start); key < min(to, c.End); key++ {
		offset := (key*7919 + int64(c.Tag)*104729) % 60000
		_, _ = fmt.Fprintf(writer, "{\"key\":%d,\"tag\":%d,\"pad\":\"%s\"}\n", key, c.Tag, padding[offset:offset+3000+offset%2000])
	}
}

// changeStatus is a change as the scheduler API returns it.
type changeStatus struct {
	ID           uint64 `json:"id,string"`
	State        string `json:"state"`
	FirstVersion uint64 `json:"firstVersion,string"`
	Snapshot     uint64 `json:"snapshot,string"`
	SupersededBy uint64 `json:"supersededBy,string"`
	Served       bool   `json:"served"`
	Error        string `json:"error"`
	Priority     string `json:"priority"`
	AddedCount   int    `json:"addedCount"`
	RemovedCount int    `json:"removedCount"`
	SkippedCount int    `json:"skippedCount"`
}

const (
	statePending, stateVisible  = "CHANGE_STATE_PENDING", "CHANGE_STATE_VISIBLE"
	stateFailed, stateCancelled = "CHANGE_STATE_FAILED", "CHANGE_STATE_CANCELLED"
)

// submission is one idempotency key, with all of its attempts.
type submission struct {
	// From and To bound the keys that it replaces.
	From, To int64
	Adds     []chunk
	// Base is the snapshot that the publisher read first.
	Base                    uint64
	IsReplace, HasWrongHash bool
	// IsAmbiguous means that an attempt had no definite answer.
	IsAmbiguous, IsRefused, IsCancelled bool
	// Answers holds every status received, and Final the one after the cluster settled.
	Answers []changeStatus
	Final   changeStatus
	// Wait runs from the first attempt until the change was served in ServedSnapshot.
	Wait           interval
	ServedSnapshot uint64
	// AnsweredAt follows the last attempt, and FailedAt the change's failure, if that was observed.
	AnsweredAt, FailedAt time.Duration
}

// rerun repeats submissions that have been visible, without their idempotency keys.
type rerun struct {
	IsRefused bool
	Answer    changeStatus
}

type listedChunk struct {
	Start    int64    `json:"start"`
	End      int64    `json:"end"`
	Version  uint64   `json:"version"`
	URL      string   `json:"url"`
	Replicas []string `json:"replicas"`
}

const readRows, readListing, readBytes, readEngine = "rows", "listing", "bytes", "engine"

// read is one request to a gateway, or a whole paged listing.
type read struct {
	interval
	Kind, Gateway string
	// From and To are keys, or byte offsets of Version.
	From, To             int64
	Version, MinSnapshot uint64
	AllowGaps            bool
	// Style is set for a read on a raw connection. IsAbandoned means that the client closed it, or half of it.
	Style       string
	IsAbandoned bool
	// IsFlood means that it came from a second client address.
	IsFlood bool
	// NeedsTwoReplicas lets the read fail while one replica of a chunk is healthy.
	NeedsTwoReplicas bool
	// FramingError describes a response that a client cannot delimit.
	FramingError string
	// TransportError is why no response arrived. SendCount is above one if net/http repeated the request after such an error.
	TransportError string
	SendCount      int

	HeaderAt time.Duration
	// Snapshot is the gateway's. ContentSnapshot is the one that the answer names, which is lower for a replaced version.
	Snapshot, ContentSnapshot uint64
	IsStale, HasRetryAfter    bool
	// RequiresLease omits allow_stale=true from the request.
	RequiresLease bool
	// Status is zero without a response. Code and Detail are those of a problem document.
	Status       int
	Code, Detail string
	IsComplete   bool
	Length       int64
	Digest       uint64
	Chunks       []listedChunk
	// PageSnapshots holds the snapshot of each page of a listing.
	PageSnapshots []uint64
}

// sample is a linearizable read of the catalog, followed by the leader's view of the gateways.
type sample struct {
	interval
	Snapshot       uint64
	Chunks         []listedChunk
	GatewayApplied map[string]uint64
}

// diskScan holds the file sizes in a worker's directory, by version.
type diskScan struct {
	interval
	// Generation counts the replacements of the disk.
	Generation        int
	Complete, Partial map[uint64]int64
	// Digests covers the complete files that the previous scan lacked.
	Digests map[uint64]uint64
}

type fault struct {
	interval
	Node, Kind string
}

type replica struct {
	Worker  string
	Version uint64
}

// history is the record of one run. Samples and each worker's scans are in time order.
type history struct {
	// MaxQuery is the initial max_query_duration.
	MaxQuery      time.Duration
	CapacityBytes int64
	// Load is when queries arrived in an open loop, so that refusals for overload were possible.
	// Overload is the part of it in which they exceeded the gateways' capacity.
	Load, Overload interval
	// HasFlood means that the reads with IsFlood caused the overload, so that only they may be refused.
	HasFlood bool

	Submissions []*submission
	// ChangeIDs are all changes that the scheduler listed, except those of reruns.
	ChangeIDs []uint64
	Reruns    []rerun
	Reads     []*read
	Samples   []*sample
	Scans     map[string][]*diskScan
	Faults    []fault
	// Damaged holds the copies that a fault removed or altered.
	Damaged []replica
	// LoweredAt is just before the retention was lowered, and LoweredSnapshot has the new values.
	LoweredAt       time.Duration
	LoweredSnapshot uint64
	Recoveries      []interval
	// RecoveredSnapshots holds a snapshot from the end of each recovery.
	RecoveredSnapshots []uint64
}

// recorder serializes the updates of a history.
type recorder struct {
	startedAt time.Time
	mutex     sync.Mutex
	history   history
}

func (r *recorder) getTime() time.Duration { return time.Since(r.startedAt) }

func (r *recorder) updateHistory(update func(h *history)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.history)
}
