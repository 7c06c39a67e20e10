package checker

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/tidwall/btree"
)

// publication bounds the time at which the previously observed snapshot stopped
// being the newest.
type publication struct {
	number        uint64
	after, before Time
}

// versionState is the timeline of one chunk version.
type versionState struct {
	Chunk
	firstObserved Time
	// listings has one entry for each time that a worker was listed.
	listings []*listedReplica
	// parts is ordered by offset.
	parts []*versionState
}

// listedReplica says that the snapshots [from, until) list a worker for a version.
type listedReplica struct {
	worker      string
	version     *versionState
	from, until uint64
	// observed is when the snapshot from was observed.
	observed Time
}

const stillListed = math.MaxUint64

func (v *versionState) isVisibleIn(number uint64) bool {
	return v.VisibleFrom <= number && (v.ReplacedAt == 0 || number < v.ReplacedAt)
}

func (v *versionState) getReplicasIn(number uint64) []string {
	var workers []string
	for _, replica := range v.listings {
		if replica.from <= number && number < replica.until {
			workers = append(workers, replica.worker)
		}
	}
	slices.Sort(workers)
	return workers
}

// datasetState indexes the versions of one dataset by their start key.
type datasetState struct {
	visible btree.Map[int64, *versionState]
	all     btree.Map[int64, []*versionState]
	// maxWidth bounds how far before a key a version that contains it can start.
	maxWidth int64
}

// catalog is the sequence of observed snapshots.
type catalog struct {
	publications []publication
	versions     map[uint64]*versionState
	datasets     map[string]*datasetState
	digests      map[uint64]*Digest
}

func newCatalog() catalog {
	return catalog{versions: map[uint64]*versionState{}, datasets: map[string]*datasetState{}, digests: map[uint64]*Digest{}}
}

func (c *catalog) getNewestNumber() uint64 {
	if len(c.publications) == 0 {
		return 0
	}
	return c.publications[len(c.publications)-1].number
}

// findPublication returns the first observed snapshot at or above number.
func (c *catalog) findPublication(number uint64) publication {
	index := sort.Search(len(c.publications), func(i int) bool { return c.publications[i].number >= number })
	if index == len(c.publications) {
		return publication{number: stillListed, after: never, before: never}
	}
	return c.publications[index]
}

// findChunks returns the versions that overlap [from, to) in a snapshot, in key order.
func (c *catalog) findChunks(dataset string, from, to int64, number uint64) []*versionState {
	var found []*versionState
	state := getOrCreate(c.datasets, dataset)
	state.all.Ascend(from-state.maxWidth, func(start int64, versions []*versionState) bool {
		for _, version := range versions {
			if start < to && version.End > from && version.isVisibleIn(number) {
				found = append(found, version)
			}
		}
		return start < to
	})
	return found
}

// isCovered tells whether chunks, which are in key order, leave no gap in [from, to).
func isCovered(chunks []*versionState, from, to int64) bool {
	for _, chunk := range chunks {
		if chunk.Start > from {
			return false
		}
		from = max(from, chunk.End)
	}
	return from >= to
}

func (c *Checker) addDigest(digest *Digest, now Time) {
	if first := c.digests[digest.Number]; first == nil {
		c.digests[digest.Number] = digest
	} else if first.Hash != digest.Hash {
		c.report(ruleConflictingSnapshots, now, "%s and %s published different snapshots %d", first.Scheduler, digest.Scheduler, digest.Number)
	}
}

func (c *Checker) addSnapshot(snapshot *Snapshot, now Time) error {
	previous, number := c.getNewestNumber(), snapshot.Number
	if number <= previous {
		return fmt.Errorf("snapshot %d follows snapshot %d", number, previous)
	}
	c.publications = append(c.publications, publication{number, snapshot.After, now})
	chunks := snapshot.Chunks
	if snapshot.Full {
		chunks = append(c.findOmittedChunks(snapshot), chunks...)
	}
	var added, replaced []*versionState
	for _, chunk := range chunks {
		version, isKnown := c.versions[chunk.Version]
		if !isKnown {
			version = c.addVersion(chunk, now)
			added = append(added, version)
		}
		if isRewritten(version.Chunk, chunk, isKnown, previous) {
			c.report(ruleRewrittenVersion, now, "snapshot %d contradicts snapshot %d about version %d", number, previous, chunk.Version)
		}
		if isKnown && version.ReplacedAt == 0 && chunk.ReplacedAt != 0 {
			replaced = append(replaced, version)
		}
		version.ReplacedAt = chunk.ReplacedAt
		c.updateListings(version, chunk.Replicas, number, now)
	}
	added = c.addParts(added, now)
	// A commit can publish several generations. A full snapshot may follow commits that were not observed.
	firstNumber := previous + 1
	if snapshot.Full {
		firstNumber = number
	}
	c.checkTransition(added, c.checkRetiredParts(replaced, firstNumber, number, now), firstNumber, number, now)
	c.checkDeferredAnswers()
	return nil
}

// findOmittedChunks returns the visible versions that a full snapshot lacks,
// marked as replaced in it.
func (c *Checker) findOmittedChunks(snapshot *Snapshot) []Chunk {
	omitted := maps.Clone(c.versions)
	for _, chunk := range snapshot.Chunks {
		delete(omitted, chunk.Version)
	}
	var chunks []Chunk
	for _, version := range omitted {
		if chunk := version.Chunk; chunk.ReplacedAt == 0 {
			chunk.ReplacedAt = snapshot.Number
			chunks = append(chunks, chunk)
		}
	}
	slices.SortFunc(chunks, func(a, b Chunk) int { return cmp.Compare(a.Version, b.Version) })
	return chunks
}

// isRewritten tells whether update changes what the snapshots up to previous showed.
func isRewritten(known, update Chunk, isKnown bool, previous uint64) bool {
	switch {
	case !isKnown:
		return update.VisibleFrom <= previous
	case known.Dataset != update.Dataset || known.Start != update.Start || known.End != update.End ||
		known.Size != update.Size || known.VisibleFrom != update.VisibleFrom || known.Parent != update.Parent || known.Offset != update.Offset:
		return true
	case known.ReplacedAt != 0:
		return update.ReplacedAt != known.ReplacedAt
	}
	return update.ReplacedAt != 0 && update.ReplacedAt <= previous
}

func (c *Checker) addVersion(chunk Chunk, now Time) *versionState {
	version := &versionState{Chunk: chunk, firstObserved: now}
	c.versions[chunk.Version] = version
	if chunk.Parent != 0 {
		return version
	}
	dataset := getOrCreate(c.datasets, chunk.Dataset)
	sameStart, _ := dataset.all.Get(chunk.Start)
	dataset.all.Set(chunk.Start, append(sameStart, version))
	dataset.maxWidth = max(dataset.maxWidth, chunk.End-chunk.Start)
	return version
}

func (c *Checker) updateListings(version *versionState, workers []string, number uint64, now Time) {
	if version.ReplacedAt != 0 {
		workers = nil // The replicas of a replaced version are retired, not listed.
	}
	listed := version.getReplicasIn(number)
	for _, replica := range version.listings {
		if replica.until == stillListed && !slices.Contains(workers, replica.worker) {
			replica.until = number
		}
	}
	for _, worker := range workers {
		if !slices.Contains(listed, worker) {
			replica := &listedReplica{worker: worker, version: version, from: number, until: stillListed, observed: now}
			version.listings = append(version.listings, replica)
			state := c.getWorker(worker)
			state.required = append(state.required, replica)
		}
	}
}

// checkTransition checks the versions that one snapshot adds and replaces, and the floors of those from firstNumber on.
func (c *Checker) checkTransition(added, replaced []*versionState, firstNumber, number uint64, now Time) {
	for _, version := range replaced {
		visible := &c.datasets[version.Dataset].visible
		if indexed, _ := visible.Get(version.Start); indexed == version {
			visible.Delete(version.Start)
		}
	}
	for _, version := range added {
		if version.ReplacedAt != 0 {
			continue
		}
		visible := &c.datasets[version.Dataset].visible
		visible.Descend(version.End-1, func(_ int64, other *versionState) bool {
			if other.End > version.Start {
				c.report(ruleOverlap, now, "snapshot %d shows the overlapping versions %d and %d", number, other.Version, version.Version)
			}
			return false
		})
		visible.Set(version.Start, version)
		if version.VisibleFrom >= firstNumber {
			c.checkFloors(version, number, now)
		}
	}
	for _, version := range replaced {
		successors := c.findChunks(version.Dataset, version.Start, version.End, number)
		if !isCovered(successors, version.Start, version.End) {
			c.report(ruleGap, now, "snapshot %d removes version %d and leaves a gap in [%d, %d)", number, version.Version, version.Start, version.End)
		}
		for _, successor := range successors {
			// Version IDs are issued in order of submission.
			if successor.Version < version.Version {
				c.report(ruleReorderedChange, now, "snapshot %d replaces version %d by the earlier version %d", number, version.Version, successor.Version)
			}
		}
	}
}

func (c *Checker) checkFloor(version *versionState, number uint64, now Time) {
	replicas, operators := version.getReplicasIn(number), map[string]bool{}
	for _, worker := range replicas {
		operators[c.getWorker(worker).Operator] = true
	}
	if floor := c.header.Floors[version.Dataset]; len(operators) < floor {
		c.report(ruleVisibleBelowFloor, now, "version %d became visible on %v, which have %d operators: expected at least %d",
			version.Version, replicas, len(operators), floor)
	}
}
