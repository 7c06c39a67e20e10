package checker

import "time"

// FormatVersion is the version of the history format that this package writes. Each
// version only adds to the previous one, so it reads them all.
const FormatVersion = 4

// Time is a monotonic time in microseconds since the start of a history, or a
// difference of two such times.
type Time int64

const second Time = 1_000_000

// FromDuration converts a duration to microseconds.
func FromDuration(duration time.Duration) Time { return Time(duration.Microseconds()) }

// Duration converts t to a duration.
func (t Time) Duration() time.Duration { return time.Duration(t) * time.Microsecond }

// Header is the first line of a history.
type Header struct {
	Version          int    `json:"chunksched_history"`
	Scenario         string `json:"scenario"`
	Seed             uint64 `json:"seed"`
	Cycle            Time   `json:"cycle"`
	GraceWindow      Time   `json:"grace_window"`
	MaxQueryDuration Time   `json:"max_query_duration"`
	RepairDelay      Time   `json:"repair_delay,omitempty"`
	// HasOriginBudget means that work may wait although workers are idle.
	HasOriginBudget bool `json:"has_origin_budget,omitempty"`
	// Floors holds the replica floor of each dataset.
	Floors map[string]int `json:"floors"`
}

// Event is one observation, complete at Time. Exactly one other field is set.
// Events are in order of Time except for queries, origin requests and faults.
type Event struct {
	Time       Time           `json:"t"`
	Worker     *Worker        `json:"worker,omitempty"`
	Submission *Submission    `json:"submission,omitempty"`
	Ack        *Ack           `json:"ack,omitempty"`
	Outcome    *Outcome       `json:"outcome,omitempty"`
	Snapshot   *Snapshot      `json:"snapshot,omitempty"`
	Digest     *Digest        `json:"digest,omitempty"`
	Served     *Served        `json:"served,omitempty"`
	Listing    *Listing       `json:"listing,omitempty"`
	Query      *Query         `json:"query,omitempty"`
	Answers    *Answers       `json:"answers,omitempty"`
	Batch      *Batch         `json:"batch,omitempty"`
	Unsent     *Unsent        `json:"unsent,omitempty"`
	Origin     *OriginRequest `json:"origin,omitempty"`
	Peer       *PeerTransfer  `json:"peer,omitempty"`
	Disk       *DiskScan      `json:"disk,omitempty"`
	Probe      *Probe         `json:"probe,omitempty"`
	Fault      *Fault         `json:"fault,omitempty"`
	// WarmupEnd excludes earlier queries from every count but that of wrong answers.
	WarmupEnd bool `json:"warmup_end,omitempty"`
	// End is the last event. A history without it is truncated.
	End bool `json:"end,omitempty"`
}

// Worker declares a worker's limits. A zero limit is unknown and not checked.
type Worker struct {
	Name     string `json:"name"`
	Operator string `json:"operator"`
	Capacity int64  `json:"capacity"`
	// DownloadBudget is in bytes per second.
	DownloadBudget float64 `json:"download_budget"`
	// QueryCapacity is in chunk reads per second.
	QueryCapacity float64 `json:"query_capacity,omitempty"`
}

// Object is a file in the origin. Each row contains the ID of the object that
// wrote it, so that a client can tell which object it has received.
type Object struct {
	ID    int64 `json:"id"`
	Start int64 `json:"start"`
	End   int64 `json:"end"`
	Size  int64 `json:"size"`
	// MaxKeyGap is the largest number of consecutive keys without a row. The first
	// and the last key of the range have one.
	MaxKeyGap int64 `json:"max_key_gap"`
	// Base, if not zero, is an earlier object with the same rows, apart from those of
	// EditedKeys, which are in order. A revert has a base and no edited key.
	Base       int64   `json:"base,omitempty"`
	EditedKeys []int64 `json:"edited_keys,omitempty"`
}

// Submission declares a change before the first attempt to submit it.
type Submission struct {
	Key     string `json:"key"`
	Dataset string `json:"dataset"`
	// Objects are the additions in key order. They replace the chunks that they overlap.
	Objects []Object `json:"objects"`
}

// Ack is a successful response to any attempt to submit the change Key.
type Ack struct {
	Key    string `json:"key"`
	Change uint64 `json:"change"`
	// FirstVersion is the first of the consecutive version IDs of the objects.
	FirstVersion uint64 `json:"first_version"`
}

// The states of an Outcome that the rules distinguish.
const (
	StateUnknown    = "unknown"
	StatePending    = "pending"
	StateVisible    = "visible"
	StateSuperseded = "superseded"
)

// Outcome is the state that the API reports for an acknowledged change, before
// the last snapshot of the history is observed.
type Outcome struct {
	Key   string `json:"key"`
	State string `json:"state"`
	// Detail is the error or the waiting reason.
	Detail string `json:"detail,omitempty"`
}

// Chunk is a chunk version in a snapshot.
type Chunk struct {
	Version  uint64   `json:"version"`
	Dataset  string   `json:"dataset,omitempty"`
	Start    int64    `json:"start"`
	End      int64    `json:"end"`
	Size     int64    `json:"size"`
	Replicas []string `json:"replicas"`
	// The version is visible in the snapshots [VisibleFrom, ReplacedAt).
	// ReplacedAt is zero while it is visible. A Listing has neither.
	VisibleFrom uint64 `json:"visible_from,omitempty"`
	ReplacedAt  uint64 `json:"replaced_at,omitempty"`
	// A part holds the bytes of version Parent from Offset on. It is replaced with its parent, or by the parent's whole copies.
	Parent uint64 `json:"parent,omitempty"`
	Offset int64  `json:"offset,omitempty"`
}

// Snapshot is the first observation of a snapshot number. Numbers increase, and
// may skip.
type Snapshot struct {
	Number uint64 `json:"number"`
	// After is a time at which the preceding Snapshot was still the newest.
	After Time `json:"after"`
	// Full means that Chunks has every version, not only the changed ones.
	Full   bool    `json:"full,omitempty"`
	Chunks []Chunk `json:"chunks,omitempty"`
}

// Digest is a hash of the snapshot Number as one scheduler published it.
type Digest struct {
	Scheduler string `json:"scheduler"`
	Number    uint64 `json:"number"`
	Hash      string `json:"hash"`
}

// Served is the snapshot that a gateway named in response to a request sent at Sent.
type Served struct {
	Gateway  string `json:"gateway"`
	Sent     Time   `json:"sent"`
	Snapshot uint64 `json:"snapshot"`
	Stale    bool   `json:"stale,omitempty"`
	// IsLeaseRequired means that a request without allow_stale=true succeeded.
	IsLeaseRequired bool `json:"lease_required,omitempty"`
}

// Listing is a gateway's list of the chunks that overlap [From, To).
type Listing struct {
	Served
	Dataset string  `json:"dataset"`
	From    int64   `json:"from"`
	To      int64   `json:"to"`
	Chunks  []Chunk `json:"chunks"`
}

// Query is a request for the rows [From, To) and its result. Snapshot is zero
// if no response header named one.
type Query struct {
	Served
	Dataset string `json:"dataset"`
	From    int64  `json:"from"`
	To      int64  `json:"to"`
	// Version is set if the request read the URL of that version.
	Version uint64 `json:"version,omitempty"`
	// Paced is the time over which the client spread its reads.
	Paced Time `json:"paced,omitempty"`
	// Objects has, for each chunk in order, the oldest object with exactly the received bytes.
	Objects []int64 `json:"objects,omitempty"`
	// Mismatch describes received bytes that belong to no object, or an
	// incomplete answer that ended without an error.
	Mismatch string `json:"mismatch,omitempty"`
	// Error describes an explicit failure or a timeout.
	Error string `json:"error,omitempty"`
	// Overloaded means that the error named overload as its cause.
	Overloaded bool `json:"overloaded,omitempty"`
}

// Answers is the compact form of queries that succeeded and were not stale.
type Answers struct {
	Gateway string `json:"gateway"`
	Dataset string `json:"dataset"`
	// Values has AnswerWidth numbers for each query, which read one object.
	Values []int64 `json:"values"`
}

// AnswerWidth is the number of values of one query in Answers: the event's time
// minus the send time, the duration, the snapshot, From, To minus From, and the object.
const AnswerWidth = 6

// Unsent counts queries, scheduled since Since, that failed in the client's queue
// because all its connections to the gateway were waiting for answers.
type Unsent struct {
	Gateway string `json:"gateway"`
	Since   Time   `json:"since"`
	Count   int64  `json:"count"`
}

// OriginRequest is a response body of the origin, at the time of its request.
type OriginRequest struct {
	Worker string `json:"worker"`
	Object int64  `json:"object"`
	Offset int64  `json:"offset"`
	Bytes  int64  `json:"bytes"`
	// Patch means that the bytes are of the object's patch.
	Patch bool `json:"patch,omitempty"`
}

// PeerTransfer is a part of a response body from the worker Source to Worker, at
// the time of its arrival.
type PeerTransfer struct {
	Worker    string `json:"worker"`
	Source    string `json:"source"`
	Version   uint64 `json:"version"`
	Requested Time   `json:"requested"`
	// SentAfter is a time after Requested at which Source had not sent these bytes, or zero.
	SentAfter Time  `json:"sent_after,omitempty"`
	Bytes     int64 `json:"bytes"`
}

// DiskScan lists how a worker's complete chunk files differ from the previous scan.
type DiskScan struct {
	Worker  string   `json:"worker"`
	Started Time     `json:"started"`
	Added   []uint64 `json:"added,omitempty"`
	Removed []uint64 `json:"removed,omitempty"`
	// Bytes counts the chunk bytes of complete and partial files.
	Bytes int64 `json:"bytes"`
	// Written is the sum of the growth of each file, complete or partial, since the
	// scan that started at PreviousStarted. It includes bytes from peers, and no holes.
	Written         int64 `json:"written,omitempty"`
	PreviousStarted Time  `json:"previous_started,omitempty"`
	// WrittenByVersion splits Written.
	WrittenByVersion map[uint64]int64 `json:"written_by_version,omitempty"`
	// Injected means that a fault, not the worker, caused the difference.
	Injected bool `json:"injected,omitempty"`
}

// The results of a Probe.
const (
	ProbeFound       = "found"
	ProbeMissing     = "missing"
	ProbeWrongBytes  = "wrong_bytes"
	ProbeUnavailable = "unavailable"
)

// Probe is a direct read from a worker that Snapshot lists for Version.
type Probe struct {
	Worker   string `json:"worker"`
	Version  uint64 `json:"version"`
	Snapshot uint64 `json:"snapshot"`
	Sent     Time   `json:"sent"`
	Result   string `json:"result"`
}

// The effects of a Fault that the rules distinguish.
const (
	// EffectDown is a node that clients or gateways cannot use: crashed, paused or cut off.
	EffectDown = "down"
	// EffectDegraded is a node that still answers, and so excuses no failure.
	EffectDegraded = "degraded"
	// EffectDrain is a worker that has announced its departure. It excuses no failure.
	EffectDrain = "drain"
	// EffectForgery is a worker that alters, shortens or refuses its answers.
	EffectForgery = "forgery"
	// EffectDiskLoss is a disk that was emptied or replaced by an old copy.
	EffectDiskLoss = "disk_loss"
	// EffectClockStep is a change of the wall clock.
	EffectClockStep = "clock_step"
	// EffectCorruption is damage to the worker's copy of Version.
	EffectCorruption = "corruption"
)

// OriginNode is the Node of a fault of the origin.
const OriginNode = "origin"

// Fault is recorded before a fault starts and, with the same ID and Ended set,
// after the node has recovered.
type Fault struct {
	ID      int    `json:"id"`
	Ended   bool   `json:"ended,omitempty"`
	Action  string `json:"action,omitempty"`
	Node    string `json:"node,omitempty"`
	Effect  string `json:"effect,omitempty"`
	Version uint64 `json:"version,omitempty"`
	// KeepsContact means that a worker that is down for gateways still reaches the
	// schedulers, which then need not replace it.
	KeepsContact bool `json:"keeps_contact,omitempty"`
}
