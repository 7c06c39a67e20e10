package audit

import (
	"cmp"
	"net/http"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
)

func (c *checker) checkRead(r *read) {
	c.checkRule("framing", r.FramingError == "", "%+v", r)
	if r.Status == 0 {
		return
	}
	if r.Style != "" {
		c.counts["style "+r.Style]++
	}
	c.counts["read "+r.Kind+" "+cmp.Or(r.Code, map[bool]string{true: "complete", false: "incomplete"}[r.IsComplete])]++
	c.checkStaleHeader(r)
	chunks := c.findChunks(r.Snapshot, r.From, r.To)
	if r.Kind == readBytes {
		chunks = []chunk{c.versions[r.Version]}
	}
	if r.Status >= http.StatusBadRequest {
		c.checkProblem(r, chunks)
		return
	}
	c.checkRule("min_snapshot", r.Snapshot >= max(r.MinSnapshot, 1), "%+v", r)
	c.checkRule("P6 gaps", r.Kind == readBytes || r.AllowGaps || !hasGap(chunks, r), "a gap was skipped: %+v", r)
	if r.Kind == readListing {
		actual := c.identifyChunks(r.Chunks)
		if !r.IsComplete {
			chunks = chunks[:min(len(chunks), len(actual))]
		}
		isMixed := slices.ContainsFunc(r.PageSnapshots, func(number uint64) bool { return number != r.Snapshot })
		c.checkRule("P2 listing", !isMixed && slices.Equal(actual, chunks), "%+v, expected %v", r, chunks)
		return
	}
	c.content.Reset()
	var expected []byte
	if r.Kind == readBytes {
		c.checkRule("current version", slices.Contains(c.getCatalog(r.ContentSnapshot), chunks[0]), "the named snapshot lacks %v: %+v", chunks[0], r)
		chunks[0].writeRows(&c.content, 0, datasetKeys)
		expected = c.content.Bytes()[min(r.From, int64(c.content.Len())):min(r.To, int64(c.content.Len()))]
	} else {
		for _, part := range chunks {
			if r.Kind == readEngine {
				writeEngineAnswer(&c.content, max(r.From, part.Start), min(r.To, part.End), part.Tag, formatParameters(r))
			} else {
				part.writeRows(&c.content, r.From, r.To)
			}
		}
		expected = c.content.Bytes()
	}
	if !r.IsComplete {
		expected = expected[:min(r.Length, int64(len(expected)))]
		c.checkAvailability(r, chunks)
	}
	c.checkRule("P6 "+r.Kind, r.Length == int64(len(expected)) && r.Digest == xxhash.Sum64(expected), "%+v, expected %d bytes of %v", r, len(expected), chunks)
}

func hasGap(chunks []chunk, r *read) bool {
	covered := r.From
	for _, next := range chunks {
		if next.Start <= covered {
			covered = next.End
		}
	}
	return covered < r.To
}

// getLowerBounds returns the lowest settings that can have been in force at a time.
func (c *checker) getLowerBounds(at time.Duration) (graceWindow, maxQuery time.Duration) {
	if at < c.LoweredAt {
		return initialGraceWindow, c.MaxQuery
	}
	return loweredGraceWindow, loweredMaxQuery
}

// checkStaleHeader requires the header, and the refusal of a query without allow_stale, once a higher snapshot has existed for the grace window.
func (c *checker) checkStaleHeader(r *read) {
	if r.IsStale {
		c.counts["stale answers"]++
	}
	index := sort.Search(len(c.Samples), func(index int) bool { return c.Samples[index].Snapshot > r.Snapshot })
	if r.Snapshot == 0 || index == len(c.Samples) {
		return
	}
	graceWindow := initialGraceWindow
	if r.Snapshot >= c.LoweredSnapshot {
		graceWindow = loweredGraceWindow
	}
	if supersededAt := c.Samples[index].End; r.Start > supersededAt+graceWindow {
		c.checkRule("stale header", r.IsStale, "a higher snapshot existed at %s: %+v", supersededAt, r)
		if r.RequiresLease {
			c.checkRule("P13 lease", r.Status >= http.StatusBadRequest, "a query without allow_stale=true was answered, and a higher snapshot existed at %s: %+v", supersededAt, r)
		}
	}
}

func (c *checker) checkProblem(r *read, chunks []chunk) {
	if r.Status == http.StatusTooManyRequests || r.Status == http.StatusServiceUnavailable {
		c.checkRule("Retry-After", r.HasRetryAfter, "%+v", r)
	}
	switch r.Code {
	case "range_gap":
		c.checkRule("P6 gaps", !r.AllowGaps && hasGap(chunks, r), "no gap exists: %+v", r)
	case "stale_snapshot":
		c.checkRule("P1 refusal", r.RequiresLease && r.IsStale, "a query with allow_stale=true was refused: %+v", r)
	case "chunk_unavailable":
		c.checkAvailability(r, chunks)
	case "version_expired", "unknown_version":
		c.checkRule("URL retention", !c.isRetained(r) && r.Code == "version_expired", "%+v", r)
	case "query_timeout":
		_, maxQuery := c.getLowerBounds(r.End)
		c.checkRule("query timeout", r.End-r.Start >= maxQuery, "%+v", r)
	default:
		c.checkRule("error codes", r.Code == "not_ready" || r.Code == "snapshot_behind" || r.isShed() && c.Load.End > 0, "%+v", r)
	}
}

// isCovered reports whether the read's snapshot was provably the newest within the grace window.
func (c *checker) isCovered(r *read) bool {
	graceWindow, _ := c.getLowerBounds(r.HeaderAt)
	return !r.IsStale || c.getLastNewestTime(r.Snapshot) > r.HeaderAt-graceWindow
}

// checkAvailability requires a cause for a failed read: faults of its gateway, or of a whole floor of copies.
func (c *checker) checkAvailability(r *read, chunks []chunk) {
	if _, maxQuery := c.getLowerBounds(r.End); r.End-r.Start >= maxQuery || !c.isCovered(r) || r.IsAbandoned && r.Code == "" {
		return
	}
	if c.hasGatewayFault(r) {
		return
	}
	damagedCount := 0
	for version, workers := range c.damaged {
		if slices.Contains(chunks, c.versions[version]) {
			damagedCount = max(damagedCount, len(workers))
		}
	}
	// A replaced version is not repaired, and its URL is promised only for the retention.
	isReplaced := r.Kind == readBytes && !slices.Contains(c.getCatalog(r.Snapshot), chunks[0])
	mayBeExpiring := isReplaced && !c.isRetained(r)
	c.checkRule("P1 availability", mayBeExpiring || len(c.findFaultyWorkers(r.interval))+damagedCount > replicaFloor-r.getRequiredReplicaCount(), "avoidable failure: %+v", r)
}

func (r *read) getRequiredReplicaCount() int {
	if r.NeedsTwoReplicas {
		return 2
	}
	return 1
}

func (c *checker) hasGatewayFault(r *read) bool {
	return slices.ContainsFunc(c.Faults, func(f fault) bool { return f.overlaps(r.interval) && f.Node == r.Gateway && f.Kind != faultIsolate })
}

func (c *checker) findFaultyWorkers(period interval) map[string]bool {
	workers := map[string]bool{}
	for _, f := range c.Faults {
		if f.overlaps(period) && strings.HasPrefix(f.Node, "worker") {
			workers[f.Node] = true
		}
	}
	return workers
}

// isRetained reports whether the read's version was provably visible within the retention.
func (c *checker) isRetained(r *read) bool {
	graceWindow, maxQuery := c.getLowerBounds(r.End)
	return slices.ContainsFunc(c.Samples, func(s *sample) bool {
		return s.Start > r.End-graceWindow-maxQuery && s.Snapshot <= r.Snapshot &&
			slices.ContainsFunc(s.Chunks, func(listed listedChunk) bool { return listed.Version == r.Version })
	})
}

// checkMonotonicity compares each read with those that its gateway had answered before it started.
func (c *checker) checkMonotonicity() {
	answered := slices.DeleteFunc(slices.Clone(c.Reads), func(r *read) bool { return r.Snapshot == 0 })
	started := slices.Clone(answered)
	slices.SortFunc(answered, func(a, b *read) int { return cmp.Compare(a.HeaderAt, b.HeaderAt) })
	slices.SortFunc(started, func(a, b *read) int { return cmp.Compare(a.Start, b.Start) })
	highest := map[string]uint64{}
	for _, r := range started {
		for ; len(answered) > 0 && answered[0].HeaderAt < r.Start; answered = answered[1:] {
			highest[answered[0].Gateway] = max(highest[answered[0].Gateway], answered[0].Snapshot)
		}
		c.checkRule("P2 monotonic", r.Snapshot >= highest[r.Gateway], "after snapshot %d: %+v", highest[r.Gateway], r)
	}
}
