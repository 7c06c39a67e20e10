// Package workercore is the logic of a worker: it applies assignments, runs
// downloads within the budget, and reports how the disk differs from the
// assignment. It has no I/O, clock or goroutine, and is deterministic.
//
// The driver must:
//  1. call StreamOpened, Receive and StreamClosed for the control stream, and
//     reopen the stream whenever it closes;
//  2. answer every Fetch, Verify and Delete of Output;
//  3. call Tick at NextDeadline, which any event can change.
package workercore

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Config is the state of a worker at its start.
type Config struct {
	// Seed determines the sessions and all jitter. It must differ at every start.
	Seed uint64
	Spec *pb.WorkerSpec
	// ClusterID and Number are the values of the last SaveCluster, if any.
	ClusterID string
	Number    uint64
	// RevokedNodes is the last result of GetRevokedNodes.
	RevokedNodes []string
	// ArchiveProof is the last result of GetArchiveProof.
	ArchiveProof *pb.ArchiveProof
	// Position is the last result of GetPosition.
	Position []byte
	// Witness is that of the last report of an earlier process, with the leases that remain now, or nil.
	Witness  *pb.WitnessReport
	Copies   []Copy
	Partials []Partial
	Leaving  bool
	// HasLocalFile, if set, reports whether the adopt directory has a file with the
	// chunk's size and SHA-256.
	HasLocalFile func(chunk *pb.ChunkSpec) bool
	// OffersLocalFiles means that the driver will call SetOfferedBelow.
	OffersLocalFiles bool
	// ConnectionWindow is the number of bytes that one of the driver's connections delivers
	// in a round trip. Zero is unlimited.
	ConnectionWindow int64
}

// Copy is a complete copy on disk. Size and SHA256 are those of its order.
type Copy struct {
	Version uint64
	Size    int64
	SHA256  string
	// IsUnreadable lets a Partial of the same version resume.
	IsUnreadable bool
}

// Partial is an unfinished download on disk.
type Partial struct {
	Version  uint64
	Received int64
}

// Core is one worker. It is not safe for concurrent use.
type Core struct {
	output           Output
	random           *rand.Rand
	spec             *pb.WorkerSpec
	hasLocalFile     func(chunk *pb.ChunkSpec) bool
	connectionWindow int64
	leaving          bool
	// offeredBelow is the value of the last SetOfferedBelow.
	offeredBelow uint64
	// awaitsFirstOffer means that a new data directory may yet adopt the copies that its
	// name has in the records. Reporting them absent would start their downloads elsewhere.
	awaitsFirstOffer bool

	settings settings.Settings
	// hasCommittedSettings is false while settings are defaults or from a Welcome.
	hasCommittedSettings bool
	revokedNodes         []string

	clusterID string
	// highestNumber never decreases, even across sessions.
	highestNumber uint64
	archiveProof  *pb.ArchiveProof
	position      positionState
	stream        streamState
	session       sessionState
	witness       witnessState
	// registerAt is when the next session starts, or Never.
	registerAt time.Duration
	// evictionCount is the number of Unregistered updates in quick succession.
	evictionCount int

	replicas map[uint64]replica
	contents contentIndex
	// referenceCounts holds the number of replicas that use each file.
	referenceCounts map[sharedFile]int32
	// usedBytes is the sum of all charges, one for each shared file; transientBytes, of patches
	// and of the files being deleted.
	usedBytes, transientBytes int64
	// sharedMetadataBytes is the metadata of each shared file's further copies, which usedBytes omits.
	sharedMetadataBytes int64
	reporter            reporter
	diskError           string
	peerFaults          []peerFault

	// downloads has every version with an ASSIGNED entry, a partial file or a
	// verification in flight.
	downloads map[uint64]*download
	// queue holds the downloads that can make progress, in priority order.
	queue []*download
	// overtakingBytes were requested ahead of the oldest download, less those that it has requested since.
	overtakingBytes int64
	// fetches holds the ranges in flight.
	fetches []*fetch
	// verifying holds the downloads with a verification in flight, or waiting in builds, whose transfer is complete.
	verifying []*download
	builds    buildQueue
	budget    budget
	slot      pacingSlot
	// originDelays has the key download.getOrigin.
	originDelays map[string]sourceDelays
	// slowUntil holds the slow sources, with the end of each mark.
	slowUntil map[sourceKey]time.Duration
	// errorSizes holds the size of each source's last error response, until it delivers a range.
	errorSizes   map[sourceKey]int64
	requestRates map[sourceKey]requestRate
	// scheduleAt is when a waiting download can next start a range.
	scheduleAt time.Duration
}

// sessionState is reset at every new session.
type sessionState struct {
	// id is zero during the pause after an Unregistered.
	id        uint64
	startedAt time.Duration
	// incarnation is zero until the first full assignment.
	incarnation, applied, checksum, sequence uint64
	entryCount, deletionCount                int
	status                                   *pb.WorkerStatus
	receivedBytes                            int64
	// busyTime is the time with a non-empty queue, up to busyUntil.
	busyTime, busyUntil time.Duration
	busy                bool
}

// New returns a worker with a new session and no stream.
func New(config Config, output Output, now time.Duration) *Core {
	c := &Core{
		output:           output,
		random:           rand.New(rand.NewPCG(config.Seed, 0)),
		spec:             config.Spec,
		hasLocalFile:     config.HasLocalFile,
		connectionWindow: config.ConnectionWindow,
		awaitsFirstOffer: config.OffersLocalFiles && len(config.Copies) == 0,
		leaving:          config.Leaving,
		settings:         settings.Default(),
		clusterID:        config.ClusterID,
		highestNumber:    config.Number,
		revokedNodes:     config.RevokedNodes,

		archiveProof:    config.ArchiveProof,
		position:        positionState{received: config.Position, stored: config.Position},
		witness:         resumeWitness(config.Witness, now),
		replicas:        make(map[uint64]replica, len(config.Copies)),
		referenceCounts: map[sharedFile]int32{},
		downloads:       map[uint64]*download{},
		budget:          budget{startedAt: now},
		contents:        contentIndex{keys: make([]contentKey, 0, len(config.Copies)), revision: 1},
		originDelays:    map[string]sourceDelays{},
		errorSizes:      map[sourceKey]int64{},
		requestRates:    map[sourceKey]requestRate{},
		slowUntil:       map[sourceKey]time.Duration{},
		scheduleAt:      timeline.Never,
	}
	c.reporter.phase = c.random.Float64()
	for _, partial := range config.Partials {
		c.replicas[partial.Version] = replica{file: filePartial, charge: partial.Received}
		c.downloads[partial.Version] = &download{
			version: partial.Version, received: partial.Received, nextOffset: partial.Received, untrusted: true,
			// With nothing to resume, as after an interrupted build, any method may be selected.
			restarting: partial.Received == 0,
		}
	}
	for _, held := range config.Copies {
		if partial, found := c.replicas[held.Version]; found && held.IsUnreadable {
			partial.shadowed = shadowedCopy{held.Size, fileUnreadable}
			c.replicas[held.Version] = partial
			continue
		}
		fingerprint := nodeprotocol.ComputeFingerprint(held.SHA256)
		c.replicas[held.Version] = replica{file: fileComplete, charge: held.Size, fingerprint: fingerprint}
		c.contents.keys = append(c.contents.keys, contentKey{fingerprint, held.Version})
		delete(c.downloads, held.Version)
	}
	slices.SortFunc(c.contents.keys, compareContentKeys)
	for version, held := range c.replicas {
		c.usedBytes += c.getSpace(held.charge) + c.getSpace(held.shadowed.charge)
		if held.file == fileComplete {
			c.shareFile(&held)
			c.replicas[version] = held
		}
	}
	c.startSession(now)
	return c
}

// NextDeadline returns when Tick is next due, or Never.
func (c *Core) NextDeadline() time.Duration {
	deadline := min(c.scheduleAt, c.registerAt)
	if c.stream.open {
		deadline = min(deadline, c.stream.contactDeadline, c.getReportDeadline())
	}
	for _, f := range c.fetches {
		deadline = min(deadline, f.deadline)
	}
	return deadline
}

// Tick runs the timers that are due.
func (c *Core) Tick(now time.Duration) {
	if now >= c.registerAt {
		c.renewSession(now)
	}
	c.checkContact(now)
	c.cancelHungFetches(now)
	if now >= c.scheduleAt {
		c.scheduleDownloads(now)
	}
	c.sendDueReport(now)
}

// SetSpec registers a new session with another spec.
func (c *Core) SetSpec(spec *pb.WorkerSpec, now time.Duration) {
	c.spec = spec
	c.renewSession(now)
}

// SetLeaving starts or stops asking for a drain.
func (c *Core) SetLeaving(leaving bool, now time.Duration) {
	c.leaving = leaving
	c.reporter.changed = true
	c.sendDueReport(now)
}

// SetOfferedBelow says that AdoptLocalFile has been called for every version below
// this ID that has a file in the adopt directory.
func (c *Core) SetOfferedBelow(version uint64) { c.offeredBelow = version }

// finishEvent ends every event that can change the queue or the differences.
func (c *Core) finishEvent(now time.Duration) {
	c.scheduleDownloads(now)
	c.sendDueReport(now)
}

// addJitter returns a random duration in [duration/2, duration].
func (c *Core) addJitter(duration time.Duration) time.Duration {
	return duration/2 + time.Duration(c.random.Int64N(int64(duration/2)+1))
}
