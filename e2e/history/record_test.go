//go:build linux

package history

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// A chunk covers one slot of keys, or the two slots of a group.
	slotKeys, groupSlots = 4, 2
	graceWindow          = 4 * time.Second
	repairDelay          = 10 * time.Second
	maxQueryDuration     = 30 * time.Second
	never                = time.Duration(math.MaxInt64)
)

// interval is measured on the test's monotonic clock, from the start of the cluster.
type interval struct{ Start, End time.Duration }

func (i interval) overlaps(other interval) bool { return i.Start <= other.End && other.Start <= i.End }

// slotRange is half-open.
type slotRange struct{ From, To int }

func (r slotRange) overlaps(other slotRange) bool { return r.From < other.To && other.From < r.To }

func (r slotRange) formatKeys() string { return fmt.Sprintf("%d:%d", r.From*slotKeys, r.To*slotKeys) }

// chunk determines the bytes of a file. Its zero value is the content of an empty slot.
type chunk struct {
	Job          int
	Slots        slotRange
	PaddingBytes int
	// RepeatCount is the number of rows of each key after its first.
	RepeatCount int
}

func (c chunk) buildRows(slots slotRange) []byte {
	return c.buildKeyRows(slots.From*slotKeys, slots.To*slotKeys)
}

func (c chunk) buildKeyRows(fromKey, toKey int) (rows []byte) {
	padding := make([]byte, c.PaddingBytes/2)
	for key := max(fromKey, c.Slots.From*slotKeys); key < min(toKey, c.Slots.To*slotKeys); key++ {
		generator := rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, c.Job, key)))
		for range 1 + c.RepeatCount {
			_, _ = generator.Read(padding)
			rows = fmt.Appendf(rows, `{"key":%d,"job":%d,"padding":"%x"}`+"\n", key, c.Job, padding)
		}
	}
	return rows
}

func hashBytes(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

// job is one command line, which may run several times. Its own publisher name identifies its changes.
type job struct {
	ID        int
	Kind      string
	Arguments string
	Slots     slotRange
	// Chunks replace all content of Slots, except in a revert.
	Chunks []chunk
	// Base is the snapshot that the job has read, or 0 for an append.
	Base                        uint64
	IsForced, HasIdempotencyKey bool
	Reverts, Supersedes         uint64
	// CreatedAt follows the read of Base.
	CreatedAt time.Duration
}

const (
	jobPut, jobDelete, jobRevert = "put", "delete", "revert"
	// jobImport has one change for each chunk.
	jobImport, jobAtomicImport = "import", "atomic import"
)

func (j *job) getAuthor() string { return fmt.Sprint("job-", j.ID) }

// result is the outcome of one run of the CLI. ExitStatus is -1 if the test killed it.
type result struct {
	interval
	ExitStatus int
	Stderr     string
	stdout     []byte
}

type attempt struct {
	result
	Job       int
	ChangeIDs []uint64
}

type cancellation struct {
	result
	ChangeID uint64
}

const statePending, stateVisible, stateFailed = "pending", "visible", "failed"

// changeReport is a change as the CLI prints it.
type changeReport struct {
	ID           uint64
	Author       string
	State        string
	Error        string
	Snapshot     uint64
	AddedCount   int `json:"added_count"`
	RemovedCount int `json:"removed_count"`
	Ranges       []struct{ Start, End int }
	ReceivedAt   time.Duration
}

func (r changeReport) getSlots() slotRange {
	if len(r.Ranges) == 0 {
		return slotRange{}
	}
	return slotRange{r.Ranges[0].Start / slotKeys, r.Ranges[len(r.Ranges)-1].End / slotKeys}
}

// numberReport is a snapshot number or a setting, which a command has read or written.
type numberReport struct {
	interval
	Value uint64
}

type listedChunk struct {
	Start, End int
	Version    uint64
	SHA256     string
}

// versionRead fetches the URL of a chunk that an earlier listing had.
type versionRead struct {
	Read           read
	ListedAt       time.Duration
	Replicas       []string
	Parts          []listedPart
	HasListedBytes bool
}

// byteRangeRead fetches a range of a chunk that an earlier listing had.
type byteRangeRead struct {
	// StaleSnapshot is that of the listing if it was stale, and otherwise zero.
	StaleSnapshot uint64 `json:",omitempty"`
	Read          read
	ListedAt      time.Duration
	Version       uint64
	// HasSubmittedBytes also covers the listed size and the ETag.
	HasSubmittedBytes bool
}

// keyRangeRead fetches the rows of the keys [FromKey, ToKey).
type keyRangeRead struct {
	Read           read
	FromKey, ToKey int
	// Hash and ByteCount also describe the received part of an aborted answer.
	Hash           string
	ByteCount      int
	SkipsAgreement bool `json:",omitempty"`
}

// snapshotRead names the snapshot of an earlier listing.
type snapshotRead struct {
	Read      read
	Requested uint64
	ListedAt  time.Duration
}

type read struct {
	interval
	Gateway                        string
	Slots                          slotRange
	IsListing, AllowStale, IsStale bool
	Snapshot                       uint64
	// Failure is the problem code or the transport's error, and empty for a complete answer.
	Failure, Detail string
	// SlotHashes has the SHA-256 of the rows of each slot. Together they cover every byte of the answer.
	SlotHashes []string
	Chunks     []listedChunk
	// ByteRange is the request's Range header.
	ByteRange string `json:",omitempty"`
	// EngineQuery is the body of a POST.
	EngineQuery string `json:",omitempty"`
	entityTag   string
}

// fault lasts until its nodes work again.
type fault struct {
	interval
	Name string
	// Target is a node's name, or roleScheduler.
	Target string
}

func (f fault) losesFiles() bool {
	return f.Name == faultEmptied || f.Name == faultRolledBack || f.Name == faultCorrupted
}

// hindersReads applies to a worker's fault, and to reads without an engine.
func (f fault) hindersReads() bool { return f.Name != faultDrained && f.Name != faultBrokenEngine }

// revocationProbe is a call with a name whose revocation was acknowledged earlier.
type revocationProbe struct {
	result
	Name string
}

// diskScan describes the files of a worker.
type diskScan struct {
	Worker string
	// Generation counts the replacements of the disk.
	Generation int
	// PinnedFile is the inode and modification time of the chunk that every worker must hold.
	PinnedFile string
}

// idleDownload is what a worker downloaded during a recovery without publishers.
type idleDownload struct {
	Worker                           string
	DownloadedBytes, NewContentBytes int
}

type history struct {
	// Jobs[i] has the ID i+1.
	Jobs                         []*job
	Attempts                     []attempt
	Cancellations                []cancellation
	ChangeReports, FinalChanges  []changeReport
	Snapshots                    []numberReport
	SettingWrites, SettingReads  []numberReport
	RevocationProbes             []revocationProbe
	Reads                        []read
	VersionReads                 []versionRead
	Faults                       []fault
	DiskScans                    []diskScan
	IdleDownloads                []idleDownload
	ByteRangeReads, ParquetReads []byteRangeRead
	KeyRangeReads, EngineReads   []keyRangeRead
	SnapshotReads                []snapshotRead
	RevisionReads                []revisionRead
	FloorScans                   []floorScan
	SpaceScans                   []spaceScan
	Transfers                    []transfer
	FeedReads                    []feedRead
	FollowedBatches, LastBatches []followedBatch
	RefusedCursors               []string
	HolderListings               []holderListing
	WholeCopies                  []wholeCopy
	// StalledChanges describes each change that stayed pending for stallTimeout, without a fault or a download.
	StalledChanges   []string
	RemainingParts   []string
	InvitedWorkers   []string
	FinalInvitations []invitationReport
}

type recorder struct {
	startedAt time.Time
	mutex     sync.Mutex
	history   history
}

func (r *recorder) getTime() time.Duration { return time.Since(r.startedAt) }

func appendRecord[T any](c *cluster, records *[]T, values ...T) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	*records = append(*records, values...)
}

func copyRecords[T any](c *cluster, records *[]T) []T {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(*records)
}

type listedPart struct{ Replicas []string }
