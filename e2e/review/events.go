package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"time"
)

// event is one line of the record, with one other field than At. Times count from the run's start.
type event struct {
	At       time.Duration
	Read     *readEvent     `json:",omitempty"`
	Change   *changeEvent   `json:",omitempty"`
	File     *fileEvent     `json:",omitempty"`
	Usage    *usageEvent    `json:",omitempty"`
	Fault    *fault         `json:",omitempty"`
	Final    *finalEvent    `json:",omitempty"`
	Forged   *forgedCopy    `json:",omitempty"`
	Counters map[string]int `json:",omitempty"`
	// Failure is a refusal or an exit that nothing in the plan explains.
	Failure string `json:",omitempty"`
}

// readEvent is a request for the keys, or for kind "bytes" the offsets, [From, To).
type readEvent struct {
	Kind, Gateway, Dataset string
	Reader                 int
	StartedAt              time.Duration
	From, To               int
	Status                 int
	Snapshot               uint64
	IsStale, IsProven      bool
	// Code is that of an error document. Error is its detail, or the transport's error.
	Code, Error string `json:",omitempty"`
	Size        int
	SHA256      string
	// Chunks is the answer of kind "chunks", or the one chunk whose bytes were requested.
	Chunks []listedChunk `json:",omitempty"`
}

type listedChunk struct {
	Start, End, Size int
	Version          uint64
	SHA256, URL      string `json:",omitempty"`
	Replicas         []string
	// ListedIn is the snapshot of the listing.
	ListedIn uint64
}

// changeEvent says that Dataset has Contents from Snapshot on. A superseded change has no Snapshot.
type changeEvent struct {
	Kind, Dataset string
	StartedAt     time.Duration
	ID, Snapshot  uint64
	Contents      contents
}

// fileEvent is the appearance of a worker's copy or an origin's object or, without SHA256, its removal.
type fileEvent struct{ Node, Name, SHA256 string }

// forgedCopy is a confirmation that a control proxy has added to a report.
type forgedCopy struct {
	Node    string
	Version uint64
}

// usageEvent has the bytes on a worker's disk, and its traffic since StartedAt.
type usageEvent struct {
	Node      string
	StartedAt time.Duration
	DiskBytes int64
	// BudgetBytes are downloads and uploads to peers. PeakCycleBytes is the most of them within one cycle.
	BudgetBytes, PeakCycleBytes int64
	// ResponseBytes is zero for a worker without an upload limit.
	ResponseBytes int64
}

type changeStatus struct {
	ID, Snapshot uint64
	State        string
	PatchSize    int `json:"patch_size"`
}

// finalEvent is the output of `status` and `change list` after the cluster has settled.
type finalEvent struct {
	Snapshot            uint64
	PendingChanges      int   `json:"pending_changes"`
	ChunksBelowFloor    int   `json:"chunks_below_floor"`
	VersionsWithoutRoot int   `json:"versions_without_root"`
	WrongObjects        []any `json:"wrong_objects"`
	FaultyWorkers       []any `json:"faulty_workers"`
	Changes             []changeStatus
}

// run is one process's part of a run.
type run struct {
	*plan
	startedAt       time.Time
	outputDirectory string
	output          *os.File
}

func openRun(p *plan, startedAt time.Time, outputDirectory, name string) (*run, error) {
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return nil, err
	}
	output, err := os.CreateTemp(outputDirectory, name+"-*.events")
	return &run{p, startedAt, outputDirectory, output}, err
}

func (r *run) getTime() time.Duration { return time.Since(r.startedAt) }

func (r *run) writeEvent(e event) {
	e.At = r.getTime()
	if err := json.NewEncoder(r.output).Encode(e); err != nil {
		log.Fatal(err)
	}
}

func (r *run) addCount(name string, count int) {
	r.writeEvent(event{Counters: map[string]int{name: count}})
}

// recordFailure has no effect if err is nil.
func (r *run) recordFailure(subject string, err error) {
	if err != nil {
		r.writeEvent(event{Failure: fmt.Sprintf("%s: %v", subject, err)})
	}
}

// sleepFor reports false if ctx has ended.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
